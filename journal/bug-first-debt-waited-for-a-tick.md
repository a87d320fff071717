# A caller that asked every 0.6 s waited for 1.2 s

**Who found it.** An independent test of promise 4. It had held at 94b4ce5a.

**How it showed.** One busy client lived on a pool's last 200 pages. A newcomer was refused, was refused again 0.6 s later, and got its page only at the third try.

**The cause.** A client that reuses its returns owes some to the waiters, and is meant to pay the first debt at once. But the debt's date was bounded below by the age of the oldest return, and reuse takes the oldest returns. A client that reuses every millisecond therefore paid only at its tick. It also learns of a waiter at a tick, so it paid a whole 450 ms later. In our trace it saw the waiter after 306 ms, and the page arrived after 779 ms.

**The fix.** While all of its rings are dry, such a client pays a debt 450 ms after its last give, whatever the outbox's age. The first debt is thus due at once.

**The cost.** A client gives at most once more in 450 ms, and only while another client waits at dry rings. The scene `turns/fed-fleet` keeps its bound of 25 round trips a second.

**What is left.** The page can still need 450 ms and one poll of 56 ms. So a caller that pauses for just over half a second can miss it, and one that misses a burst of returns is still a known issue.

**The tests.** The scene `turns/slow-caller-beside-the-fed` catches the planted bug `first-debt-waits-for-the-tick`. Its first two versions did not: their rivals returned pages only every 10 ms and every 2 ms, which lets an outbox grow old enough. The case `caller_every_600_ms_is_late` runs real processes.
