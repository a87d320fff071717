# An idle client kept a page for 5 s, and a small grab went uncounted

**Who found it.** [The review of an earlier fix](bug-single-return-kept-for-seconds.md#what-is-still-open), and [a campaign of seeds](690-a-million-seeds.md).

## The kept page

**How it showed.** An idle client was refused one page. The pool came back, and another client got all of it but one page, for 5 s. A caller that asked seldom also waited for 6 s if its client had just been busy.

**The cause.** The client fetched a page for its caller, and kept it against all waiters once 128 pages had been returned. The earlier fix guessed from recent work whether the caller would come back.

**The fix.** That guess is deleted. The client still waits in its caller's stead for 5 s. But it keeps the page only while nobody else waits, or while at least 64 pages in each 0.55 s reach those who do. Otherwise it gives the page up, and fetches none until that changes. While it keeps a page, it looks at the ring at every tick.

**Why a page is kept at all.** A grab that does not wait can only get a page that is at hand. Keeping only a place would starve such a caller beside busy clients.

**The cost.** Take a caller that does not wait, is refused, and stays away for over a second. One burst of pages comes back, and another client wants them all. If the caller never returns, the last page is due to the other client within a second. If it returns, promise 4 owes it that page. Until then the two runs are the same, so no client can be right in both.
The return now comes first. Such a caller is served only if pages keep coming back. A long deadline is no remedy, since an empty pool refuses at once.
The argument covers gaps of over a second, but the page goes after 0.55 s, since noticing and handing over take time too. So callers with gaps in between can also miss a single burst, which no proof excuses.

**The tests.** `turns/flood-after-a-long-rest`, `turns/seldom-caller-after-work` and `turns/kept-page`, with the planted bug `kept-page-outlasts-the-flow`. The last scene used to demand that the page be kept for 4.5 s against three askers. It now demands that an asker gets it within 1 s, that the caller finds it if nobody asks, and as before that nobody is told `Empty` meanwhile.

## A failed attempt to undo it

An independent test showed that eight clients which ask once a second pass four pages around for 9 to over 25 s. Before the fix that took 1 to 14 s. So commit 0a8be478 undid the fix.
Seed 11 of `leases/train-of-a-waiter` then lost a lease, and we took that commit back. That loss had [another cause](bug-list-without-a-renewal-wasted-a-run.md), which is fixed, so it no longer speaks against the undoing.
In the simulator, the eight clients take 1.4 to 18.7 s in twelve seeds. We have no such figure for the undoing, and have not repeated it.

## The uncounted waiter

**How it showed.** Beside two large grabs that the pool could not satisfy, a grab of one page waited for over 2 s.

**The cause.** A waiter left the list before it had seen that it was skipped, and so was counted as gone twice. The large grabs then saw nobody waiting, and kept what they had gathered.

**The fix.** The reply to the departure's FAA shows the skip, and the client then takes its FAA back. That costs a round trip in this case only.

**The test.** `turns/skipped-as-it-leaves`, with the planted bug `skipped-waiter-leaves-twice`.
