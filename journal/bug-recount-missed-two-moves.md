# A recount missed two moves that cancel out

**How it showed.** An independent tester of parcels broke a distant member's seal while a near member sealed and freed parcels of one size. In 4 of 88 runs the group's count of pages stayed wrong for good.

**The cause.** [The recount](bug-broken-session-miscounts-a-group.md) read the count before the table. One move before the first READ of the table, and the opposite move after the last, passed unseen.

**The fix.** The count is also read between the two READs of the table, and must not have changed. Those READs now compare the stamps of empty slots too, which show a part that has come and gone.

**The test.** `recount_a_busy_group` in the simulator's suite `groups`, with the planted bug `recount-takes-an-early-count`.

**The cost.** A recount takes one more round trip.
