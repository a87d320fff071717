# `except keelring.LostError` did not catch a Dask job's loss

**Who found it.** A review of the records against the guide.

**How it showed.** The guide said that a job fails with `LostError`. The program got a `RuntimeError`, whose cause was the `LostError`.

**The cause.** Dask wraps every error of a shuffle's task, except those of its own kinds.

**The fix.** The error is now both a `LostError` and Dask's `P2PConsistencyError`. It is still a `RuntimeError` with the same cause, so older handlers keep working. It costs nothing.

**The tests.** Those that looked at the error's cause now look at the error itself, and two in `test_pool.py` still check the cause. `test_a_masked_array_goes_by_its_values_and_its_mask` failed before for this reason too.
