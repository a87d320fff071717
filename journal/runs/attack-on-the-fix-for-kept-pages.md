# An attack on the fix for pages that were kept for a busy worker

An independent tester tried to break [that fix](../bug-single-return-kept-for-seconds.md) on commit f7536219, with commit 8cd8b781 as the control.
The node and the warden were unchanged release programs, and the clients used the C library. There was one server, the machine was busy, and no faults were injected.

**What held.** The twelve earlier cases about late returns and starving callers all passed.
The fix does what it says. An idle client was refused 9 or 70 single pages, and then the whole pool was returned. Another client had every page after 0.7 s, where the control took 5.2 s.

**What broke.** The fix lets a caller starve that asks seldom, but more than eight times at each visit. That breaks promise 4.
The refusals of all of a client's threads add up, and the client forgets the caller anew at every visit.
In the first four rows, eight busy clients shared a pool's last 200 pages. In the last, one did, so the limit there is 1 s.

| A newcomer's visits | Its wait on the control | Its wait with the fix |
|---|---|---|
| Eight tries every 2.1 s | 2.1 s | 2.1 s |
| Ten tries every 2.1 s | 2.1 s | Over 6.3 s, in three runs of three |
| One try by each of 48 threads every 2.1 s | 2.4 s at most | Over 6.6 s, in three runs of three |
| Ten tries every 1.9 s | 1.9 s | 3.8 s |
| Ten tries every 0.6 s | 0.6 s at most | 1.2 s, in 8 runs of 18 |

A trial remedy expected such a caller from its second visit on. It brought the second and third rows down to 4.2 and 4.4 s, and did not cure the last.

**The part that was known to be open.** A page is kept for 5 s after up to eight refusals, and not only after a lone one. Each such client keeps one, so 30 clients kept 30 pages.
The client that missed such a page was told `Busy`. It was not seen to be told `Empty`.

**What was not tried.** The tester did not repeat the fault test that first showed the bug, and did not try distant callers with many tries, or clients at their limit.
