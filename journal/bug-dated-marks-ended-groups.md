# The date of a mark could end a group too early

**Who found it.** A developer, by reading an earlier fix.

**How it showed.** Two scripts lost a parcel within its keep time. They were written after reading [the fix that gave marks a date](bug-late-behind-an-unwatched-mark.md).

- One join reached only server 0, and a much later join only server 1. The watcher of server 0 passed on the little time that was left of the first join, and then took the marks of both joins away. Server 2 never got the second join's time.
- A member joined just before its group's end, and missed a server. The server that it had reached was then paused for longer than the keep time. When both came back, the watcher passed on no time at all, although the member was running and had only been waiting.

**The causes.** A watcher took away each mark that had no more time than its own entry's word, although the date had made it pass on less than that. And the date counted time in which no server had answered.

**The fix** is in `parcels/ahead.rs`.

- A watcher takes another mark away only if it has passed on that mark's time.
- At first, a clock never shortened the time to below 2.9 s. The next section replaces that rule.

**The tests** are `pass_on_an_older_mark` and `wait_for_both_servers` in `suites/groups/leftovers.rs`.

## A member had only 2.9 s to come back

**How it showed.** A reviewer found three more losses by reading. In each, a join misses a server, and every server is then paused or cut off for the whole keep time.

- The running member had only 2.9 s to reach the server that it had missed.
- If the marked server was removed just then, the removal passed on only what the date had left, which was nothing.
- A watcher that was paused together with its server kept its session. It took the pause for time in which the server had answered, and so looked for no mark.

**The cause.** Clocks cannot tell whether a member was able to renew. Only a watcher's count can.

**The fix.** A date still limits the time that is passed on, but the mark stays for as long as its entry has time that nobody has counted. While a mark stays, another entry ends only when its own server has let members in for a whole keep time. A watcher starts that span again after a gap of over 2.9 s between two scans. A removal passes on all the time in the leaving entry's word.

**The tests** are `wait_for_both_servers`, `pass_on_a_mark_that_lags`, `pass_on_a_spent_mark` and `pause_the_wardens_too` in `suites/groups/leftovers.rs`, and `remove_a_spent_mark` and `pause_with_the_warden` in `suites/groups/outages.rs`.

**The cost.** Behind a mark that had no watcher for a while, a group ends later by that while, unless its other servers have had a watcher for the keep time. A watcher whose scans are always that slow must still end groups. So of several such pauses in a row, each but the first counted for 2.9 s, until [a later fix](bug-brief-pause-ended-a-group.md) made every gap start the span again.
