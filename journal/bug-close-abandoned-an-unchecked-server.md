# A close abandoned a healthy server in the middle of its release

**Who found it.** An independent tester of [the fixes for restored servers](bug-distant-witness-passed-for-silent.md#no-timer-until-a-witness-has-answered), with real processes.

**How it showed.** A connection broke just before a distant client closed. The close gave `Unreachable` after a second, and left most of the pages to a reclaim.

**The cause.** The server counted as unreachable until the new session's check had passed. A closing client's check never ends, because it has left the witnesses.

**The fix.** The driver now says when it begins to release its pages, and the server counts as reachable from then on.

**The test.** `close_before_the_check` in the suite `restores`, with the planted bug `close-is-not-told-of-a-release`.

**The cost.** None.
