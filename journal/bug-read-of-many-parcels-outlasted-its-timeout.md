# A read of many parcels outlasted its timeout

**Who found it.** An independent test at the limits.

**How it showed.** A cut-off client read 60,000 parcels of 200 servers with a timeout of 1 s. The call took 10 s.

**The cause.** Each attempt found one more silent server, and began again with all parcels. That loop never looked at the deadline.

**The fix.** An attempt that fails names all of its servers that have no working session. None begins again after the deadline. Both rules are in [`batch.rs`](../crates/keelring/src/data/parcels/many/batch.rs).

**The result.** The same call takes 1.4 to 1.7 s from Python. With 400 parcels it takes 1.0 s. We have not measured how much of the rest is the last attempt, and how much is the making of 60,000 errors.

**The cost.** None that we know of.

**The tests.** `one_attempt_names_every_closed_server` and `no_attempt_begins_again_after_the_deadline`.
