# Calls on parcels overran their deadline by up to a second

**How it showed.** In an outage, an independent check saw a put and a read with deadlines of 3 s take up to 4 s.

**Cause.** These calls hand steps to the background thread. Several steps wait up to 2 s for a silent server and know no deadline: the survey by which a seal finds its group's entry, and the question whether a reader's server has left the pool. The caller waited a whole second beyond its deadline for such a step.

**Fix.** The caller waits only 50 ms beyond its deadline, in the one place through which all such calls go. It then names the servers that are silent, as the step would have done.

**Test.** `no_call_outlasts_its_deadline_for_a_silent_server`, in `crates/keelring/tests/client/parcel_deadlines.rs`.

**Cost.** A call that would have succeeded within that second now fails. Its step goes on in the background, so the parcel may exist after all, as `Group::seal` has always said.
