# The date of a mark could end a group too early

**How it showed.** Two scripts lost a parcel within its keep time. They were written after reading [the fix that gave marks a date](bug-late-behind-an-unwatched-mark.md).

- One join reached only server 0, and a much later join only server 1. The watcher of server 0 passed on the little time that was left of the first join, and then took the marks of both joins away. Server 2 never got the second join's time.
- A member joined just before its group's end, and missed a server. The server that it had reached was then paused for longer than the keep time. When both came back, the watcher passed on no time at all, although the member was running and had only been waiting.

**The causes.** A watcher took away each mark that had no more time than its own entry's word, although the date had made it pass on less than that. And the date counted time in which no server had answered.

**The fix** is in `parcels/ahead.rs`.

- A watcher takes another mark away only if it has passed on that mark's time.
- A clock shortens the time by no more than the receiving nodes' uptime, so time in which they were down does not count. A paused node's uptime runs on, so a clock also never shortens the time to below 2.9 s.
- An entry's word can lag behind its watcher's count by 2.45 s. An entry that has the time only by so narrow a margin now gets a new heartbeat, which cancels that count.

**The tests** are `pass_on_an_older_mark` and `wait_for_both_servers` in `suites/groups/leftovers.rs`.

**The cost.** A group whose last join missed a server can end up to 2.45 s later there. If the marked entry's first watcher comes at the very end of the keep time, that can be 2.9 s more.

**What is left.** Suppose that every server of such a group is paused or cut off for the whole keep time. Its member then has only 2.9 s to reach the server that it missed, before the usual rule for a member that was cut off applies. Its lists then report the loss.
