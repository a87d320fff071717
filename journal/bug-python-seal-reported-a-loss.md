# Python reported a loss for a seal that may have succeeded

**Found by** a review of the promises, which saw that C and Python disagree. With a paused node, a seal raised `LostError`, and the group then listed its parcel.

**Cause.** A failed seal uses its writer up, so the binding turned `Busy` into `LostError`, which says that the data no longer exists.

**Fix.** It raises `InDoubtError`, which is a `BusyError`, as C's status is. Its message says to look at the group's list first.
It is also a `LostError`, because the guide of commit 80dc559a tells programs to catch that. Such a program still writes the parcel again, as one that repeats a timed-out put does. A plain `BusyError` lost, since it would have ended those programs.

**Cost.** A program that catches `BusyError` first, and seals the same writer again, gets `ClosedError`.

**Tests.** The case `timed_out_seal_reports_a_loss`, and `test_each_parcel_call_takes_a_timeout`.
