# 570. A grab of several pages has a fast path too

**Status:** stands. It amends [236](236-a-cold-grab-waits-for-its-misses-together.md).

## The problem

The peak's p99 had risen from 2.3 us to between 2.6 and 3.1. Redis's had doubled, and Redis shares only the cache with us.

Of the peak's calls, 3% ask for 8 to 256 pages, and 0.9% are the first after a wake-up. So those two kinds decide the p99. Every grab of several pages took the slow path, which reads the clock, adds up the reserves and walks over the servers.
Homes had made that path longer: a set of 1,024 servers in place of one word, and the pool's size from another page of memory. A thread runs it three times after each wake-up, so it is always cold.

**Misses follow the time spent in grabs, and little else.** In a slice of 96 clients on five cores, 650 grabs a second missed. A trace of the scheduler showed 570 preemptions of workers a second, and about a fifth of a worker's time is in timed calls.
We take the rest for interrupts, which cost 20 to 45 us on these machines. By the histogram, the 3% of slowest calls had half of the timed time.

## What changed

1. `Cache::try_grab_all` copies any number of pages from the thread's last reserve straight into the caller's array, and claims them with one CAS. It gives up after two lost races if it wants over 64.
2. Each pop prefetches the reserve's next two cache lines, and each C grab the next three of its table.
3. C's hint of addresses had eight stripes, so a thread's was about 2,000 pages old, and named other pages of memory. Every sixteenth grab renewed it in a function that was marked cold. There is now one hint, which is renewed in line.
4. The lab's own table of C's functions had slid 8 KiB away from its client, when the limit on servers rose. That added a walk of the page tables to each cold call, and was no cost of the library's.

Redis gets the first two. We did not time the four apart, but Redis shows the first two alone.

| `tidewell` on 32 cores: p99, us | Before | After, on another such machine |
|---|---|---|
| Through Redis | 1.7, 1.5, 1.5 | 0.67, 0.67, 0.64 |
| Through C | 3.1, 2.6, 2.7 | 2.0, 2.3, 2.0 |

## A regression that the peak hid

Those runs of C had a fault. Once the loop that turns pages into handles was inlined, the compiler no longer inlined what that loop calls. Each handle then passed through the stack three times in a `Result`, and stalled at each copy.
A grab of 4,096 pages took 86 us in place of 43, and `large` missed 1.5, 1.2 and 1.0% in place of 0.82, 0.51 and 0.45%. The peak still gained, so only a run of `large` showed it. The loop now has no `Result`. [573](573-what-the-main-job-still-misses.md) has the later figures.

## On paper

| Design | Why not |
|---|---|
| A handle's generation is its page's number in the reserve, so that a grab never reads C's table | A stale handle would be refused by chance, and no longer for certain. |
| The next few ids lie in the client's own page | It saves one of three waits in a row, and needs a second queue ahead of the reserve, with the same rules for lost leases. |
