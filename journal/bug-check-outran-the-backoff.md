# A check gave up on a witness that it had not dialled

**Outcome.** The age marks and their witnesses have since been deleted, with their tests and what was open here about restores. [Decision 310](310-ask-the-hypervisor.md) says why.

**Who found it.** An independent tester of [the fixes for restored servers](bug-distant-witness-passed-for-silent.md#no-timer-until-a-witness-has-answered), with real processes.

**How it showed.** A client was paused while one server was restored, and while the only witness with the mark restarted. It woke and got pages that another client held.

**The cause.** After a lapse, the last server to answer gets 30 ms. But the driver of that server paused for 25 to 75 ms before it dialled again.

**The fix.** A check that finds a driver in that pause ends the pause, and gives the server at least 30 ms and six round trips from then. It does so once for each question, so a server that keeps failing cannot hold it up.

**The test.** `wake_after_a_witness_has_restarted` in the suite `restores`, with the planted bug `age-check-outruns-the-backoff`.

**The cost.** Each check can cause one early attempt to reach each other server, and can wait up to 30 ms longer for a silent one.

## A long attempt counted for nothing

With that fix, seed 187 of the simulator's suite `parcels` met two silent servers. An attempt to reach one of them had begun just before the question, and took 4.5 s to fail. The check then waited for another.
An attempt now also counts if it fails 2 s or more after the question, since its silence then followed the question. That seed is the test.
