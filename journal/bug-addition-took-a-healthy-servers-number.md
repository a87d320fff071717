# An addition gave a healthy server's number away

**How it showed.** An independent tester of the operator's tools founded a pool from an older file, which lacked the healthy server 2. `server add` with the latest file then gave the number 2 to a new node, and overwrote that entry in the file. Clients with that file were told that the healthy server's parcels were gone.

**The cause.** An addition took any number that was no member's.

**The fix.** An addition skips a number for which the pool file has another address, if the founding has never heard of that number. The file keeps such an entry, and keeps it marked as added.

**The test.** `add_beside_an_unheard_of_server` in [`halfway.rs`](../testing/sim/src/suites/histories/halfway.rs), with the planted bug `addition-takes-an-unheard-of-number`.

**The cost.** None was found.

## A number that an earlier machine has

**How it showed.** An independent tester of this fix founded a pool from a file that had an earlier machine as server 2. `server add` with the latest file then overwrote the healthy server 2 in that file. `status` and `audit` said nothing of a server that the founding lacked.

**The cause.** The commands asked only whether the founding had heard of the number, while clients also ask about the machine.

**The fix.** The commands now ask as clients do. The file keeps such a server, and no addition takes its number. `status`, `audit` and `doctor` name it and fail.

**The tests.** `the_file_keeps_a_server_whose_number_an_earlier_machine_has_in_a_new_founding` and `status_and_audit_report_a_server_that_the_founding_has_never_heard_of` in [`strays.rs`](../crates/cli/tests/commands/strays.rs).

**The cost.** `status` and `audit` also fail with a file that lists a server which is yet to be added, or which left before the pool was founded again.
