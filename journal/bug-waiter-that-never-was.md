# The wait list counted a waiter that never was

**How it showed.** In six seeds of `last-pages`, a store that fitted got `TooFew`.

**The cause.** More clients can leave the list than have joined it. A joiner made up for that deficit in its FAA, and several joiners with the same old view each did so. The others then left a batch for waiters that did not exist.

**The fix.** A joiner makes up for the deficit with a CAS, which only one can win, and then adds one for itself.

**The test.** `joiners_with_one_old_view` in [`shortages.rs`](../testing/sim/src/suites/shortages.rs).

**The cost.** One more atomic in the same round trip, when the list has a deficit.
