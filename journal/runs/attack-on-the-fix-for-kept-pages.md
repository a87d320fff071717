# An attack on the fix for pages that were kept for a busy worker

[That bug](../bug-single-return-kept-for-seconds.md) was fixed twice, and the second fix replaced the first.

## The first fix

An independent tester tried to break it on commit f7536219, with commit 8cd8b781 as the control.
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

## The second fix

Another independent tester tried the C library of commit 43ef8bb2 in the same way, against the same control. The node and the warden were those of commit e5d3abc4, since the fix changes only clients.

**What held.** The twelve earlier cases passed again. The first fix's starvation is gone: the first four rows above took as long as on the control, which was 2.6 s at most.
So did the last row, but there most newcomers were served at their first visit, so it shows little.

The fix does what it says. A client got 16 pages, rested for 0.3 to 1.2 s, and was refused one or nine single pages. Then the whole pool was returned.
Another client had every page within 0.9 s in six runs of six. The control took about 5 s in five of six.

**What broke.** The fix's known cost breaks promise 4 in plain use, and two pages are enough to bring it on. A newcomer got some pages in a row, rested, and then tried for one page at fixed gaps.
Its wait counts from its first refused try. Runs in which it was never refused are left out.

| Rivals, and the limit | Pages | Rest | Gap | Its wait on the control | Its wait with the fix |
|---|---|---|---|---|---|
| One, 1 s | 2 | 0.3 s | 0.6 s | 0.6 s | 1.2 s, in 6 runs of 10 |
| One, 1 s | 16 | 0.7 s | 0.6 s | 0.6 s | 1.2 s, in 8 runs of 12 |
| One, 1 s | 2 | 0.5 s | 0.9 s | 0.9 s | 1.8 s, in 10 runs of 19 |
| Eight, 5 s | 2 | 0.7 s | 2.45 s | 2.5 s | 4.9 s |
| Eight, 5 s | 2 | 0.7 or 1.3 s | 3 s | 3 s | 6 s, in 8 runs of 8 |
| Eight, 5 s | 2 | 1.6 or 2.2 s | 3 s | 3 s | 3 s |
| Eight, 5 s | 1 | 0.7 s | 3 s | 3 s | 3 s |

The last two rows leave the trigger out. The project's checker does not judge gaps of over 2.5 s. The delay recurs: three clients that each went through this four times waited 6 s in 9 cases of 12.
That library came from a build of the whole workspace, which turns the feature `testing` on. So some cases were repeated with the plain library and command of commit 43ef8bb2, with like results.
There, one caller of four waited 6 s even after a rest of 1.6 s. The likely cause is that the 1.5 s count from when the client notices the pages, which can be up to 450 ms late.

**The part that was known to be open.** After a rest of 1.7 s or more, a page is still kept for 5 s, as on the control. That now holds for any number of refusals again: 1, 9 and 70 were tried.
The client that missed the page was told `Busy`, and was not seen to be told `Empty`.

**What was not tried.** The tester did not run the fault test that first showed the bug, nor the simulator, and did not try distant callers, several servers or faults.
