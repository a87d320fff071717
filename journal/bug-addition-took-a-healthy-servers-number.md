# An addition gave a healthy server's number away

**How it showed.** An independent tester of the operator's tools founded a pool from an older file, which lacked the healthy server 2. `server add` with the latest file then gave the number 2 to a new node, and overwrote that entry in the file. Clients with that file were told that the healthy server's parcels were gone.

**The cause.** An addition took any number that was no member's.

**The fix.** An addition skips a number for which the pool file has another address, if the founding has never heard of that number. The file keeps such an entry, and keeps it marked as added.

**The test.** `add_beside_an_unheard_of_server` in [`halfway.rs`](../testing/sim/src/suites/foundings/halfway.rs), with the planted bug `addition-takes-an-unheard-of-number`.

**The cost.** None was found.
