# An idle client kept a page for 5 s, and a small grab went uncounted

**Who found it.** [The review of an earlier fix](bug-single-return-kept-for-seconds.md#what-is-still-open), and [a campaign of seeds](690-a-million-seeds.md).

## The kept page

**How it showed.** An idle client was refused one page. The pool came back, and another client got all of it but one page, for 5 s. A caller that asked seldom also waited for 6 s if its client had just been busy.

**The cause.** The client fetched a page for its caller, and kept it against all waiters once 128 pages had been returned. The earlier fix guessed from recent work whether the caller would come back.

**A fix that was undone.** We deleted that guess. The client kept the page only while nobody else waited, or while at least 64 pages in each 0.55 s reached those who did. Both open tests then passed.
But an independent tester had eight clients each try a grab once a second, and returned four pages. The clients waited in their callers' stead, and yielded to each other. The last page reached a thread after 9 to over 25 s, where it had mostly taken 1 to 4 s.
A reviewer also saw a caller that asked every 0.95 s miss a burst of returns. That is worse than one late page, so the old rule is back, and **the bug stays open**.

**Why no client can keep both promises.** A grab that does not wait can only get a page that is at hand, and an empty pool refuses even a patient grab at once. So a place in the queue is not enough.
Take a caller that is refused, and stays away for over a second. One burst of pages comes back, and another client wants them all. If the caller never returns, the last page is due to the other client within a second. If it returns, promise 4 owes it that page. Until then the two runs are the same.

**What is left to try.** The wait list could tell a waiting thread from a client that only stands in for one, and a kept page could yield only to the former.

**The tests** are `page_is_kept_for_a_caller_that_has_gone` and `seldom_caller_is_forgotten_after_work`, which are expected to fail.

## The uncounted waiter

**How it showed.** Beside two large grabs that the pool could not satisfy, a grab of one page waited for over 2 s.

**The cause.** A waiter left the list before it had seen that it was skipped, and so was counted as gone twice. The large grabs then saw nobody waiting, and kept what they had gathered.

**The fix.** The reply to the departure's FAA shows the skip, and the client then takes its FAA back. That costs a round trip in this case only.

**The test.** `turns/skipped-as-it-leaves`, with the planted bug `skipped-waiter-leaves-twice`.
