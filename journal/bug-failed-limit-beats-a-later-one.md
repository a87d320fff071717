# A limit that failed can beat a later one

**How it shows.** An independent tester paused two servers of three, and ran `limit 500` on a machine whose clock was a minute ahead. The command failed. Then only the first server was paused, and `limit 55` succeeded.
When all servers answered again, the limit was 500, and a client got 56 pages. With equal clocks, the later limit held.

**The cause.** The failed command had left its change on one server. The majority that stored the second change never saw the first, so only the time of day in their revisions orders them.
That breaks [the promise](../docs/promises.md) that the readings of clocks are never compared. [An earlier fix](bug-earlier-limit-beat-a-later-one.md) covers only changes that were both confirmed.

**Why it is open.** No fix has been tried yet. A change could reserve its revision on a majority before it stores a value anywhere, so that every later change would see that revision.

**The test.** `failed-limit-beats-a-later-one` in [`settings.py`](../testing/known-issues/settings.py) is expected to fail.
