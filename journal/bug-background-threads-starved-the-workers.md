# Background threads kept the workers from a core for seconds

**Status:** open. The cause is traced, and the fix below was [taken back](#why-it-was-taken-back).

**Found by** the large pool's runs and by independent workloads.

**How it showed.** In a wide pool that was running dry, a grab with a deadline of 5 ms took up to 7.3 s. [`five-cores.toml`](1410/five-cores.toml), laid over `full-32`, shows about 4 s on five cores.

**The cause.** Such a grab waits for a core. In a traced run, the kernel's run queue had 99% of the time of the overdue grabs, so no lock and no rule held them. In the runs below, the checker found the same for every overdue grab.
The clients' background threads and the nodes filled the cores. [Each has the highest priority](42-the-background-thread-outranks-the-workers.md), and so weighs as much as 87 workers.
Beside fourteen of them, a worker that has run for 3 ms waits for 3.7 s. The workers' returns are what those threads were hunting for.

**The fix.** A thread that waits for a core for a tenth of its time, in spite of its priority, is among its equals. It then steps down to the weight of the other threads of its process, and takes a short slice.
It steps up again when it waits less. It also does so when it waits 200 times as long as it runs, since something else then outranks it and its leases come first.
Only a worker's wake-up makes it look, so an idle client pays nothing. A thread without the privilege, or on Linux before 6.12, stays as it was. The code is in [a patch](1410/step-down-when-crowded.patch).

These runs were in turn, through C, on a busy machine and at three fresh seeds. The new client also had [entry 1410](1410-no-wait-for-a-sick-servers-pages.md).

| | Before | After |
|---|---|---|
| The longest grab, s | 4.3, 3.9, 3.9 | 0.57, 0.49, 0.57 |
| Grabs that were over 100 ms overdue | 3,163, 2,750, 2,634 | 756, 313, 763 |
| Late, % | 80, 80, 80 | 31, 21, 34 |
| Missed, % | 50.4, 50.7, 50.6 | 49.8, 50.2, 50.1 |
| Refused, % | 7, 6, 5 | **49, 50, 49** |
| A refusal's p99, us | 1.5, 1.3, 1.6 | **7.7, 7.7, 7.4** |
| Its p99.9, ms | 168, 151, 302 | 34, 23, 36 |
| A client's round trips a second | 214, 199, 207 | 138, 160, 143 |
| Returns through the ring, % | 48, 49, 50 | 47, 48, 44 |

Before, most missed grabs were dropped without a call, because their threads were over a second behind. Now they are made, and refused. More refusals are then the first after a sleep, which probably explains the p99.

**The cost.** On a crowded machine, a privileged client's thread gets a smaller share beside other programs. We did not measure that, nor the rule at full size or under a mere overload.

**The test.** `a_crowded_thread_steps_down_until_the_crowd_is_gone_or_it_is_starved`, which needs `CAP_SYS_NICE` to see a step.

## Why it was taken back

An independent test ran one client of 100 servers, in a pool that was 90% free, beside 250 busy processes on its core. Once its thread had stepped down, 89 to 97% of its grabs were refused for 10 to 15 s on end, against none before.
At the lower priority the thread was certain to wait for a tenth of its time, and did not wait 200 times as long as it ran. So it never stepped up. A thread that has stepped down cannot tell from its own waits whether it is among its equals.

We preferred overdue grabs on a machine that clients saturate to refusals in a healthy pool. On eight quiet cores, the rule had cut the longest refusal of `full-32+on-128` from 1.8 to 2.8 s to 0.30 to 0.39 s, and the late grabs from 39 to 47% to 4.5 to 6.4%.
The guard `stepped_down_thread_never_steps_up` now holds any further attempt to that test.

## The other options

These are single runs of the same workload, or two where there are two figures.

| | The longest grab, s | Over 100 ms overdue | Late, % |
|---|---|---|---|
| Entry 1410 alone | 3.8, 3.8 | 2,782, 2,990 | 80, 80 |
| Always nice -3, with a short slice | 0.29 | 46 | 10 |
| The same with the usual slice | 0.54 | 206 | 23 |
| [Step down while grabs are refused at dry rings](1410/step-down-in-a-shortage.patch) | 1.4, 1.2 | 1,874, 1,623 | 54, 47 |
| Step down when crowded, but up at a wait of 80% of the time | 1.8 | 2,104 | 65 |
| Step down when crowded, and never up for starvation | 0.44 | 435 | 25 |
| The same, and look every 225 ms too | 0.37 | 357 | 24 |

A low priority at all times does best here. But it gives up the priority on machines where that costs nothing, and entry 42 found that a short slice interrupts more grabs.
A rule that follows a client's own shortage starts too late. It would also put the hungry clients below the fed ones.

## What stands in the way

The machine is still full: the background takes 2.4 of its five cores, and the nodes 1.3 at the highest priority. So hundreds of grabs are still overdue, and only fewer round trips can end that.
Two runs of other options each had one grab that the checker called `hung`, with 0.10 and 0.13 s beyond its wait for a core. We did not trace those.

A refusal's p99 is not always under 12 us either. One run of `full-small` had 17 us, and the old client had 13 to 14 us in two runs of `main-job-small`. Those pools are small, so the number of servers is not the cause.
We guess that it is the refusals which wake the background thread.

## A wrong turn

Our first runs wrote a line to one file after each late run of grabs. The longest grab then took only 0.4 s, probably because the workers slept on that file, and we nearly concluded that the priority mattered little.
