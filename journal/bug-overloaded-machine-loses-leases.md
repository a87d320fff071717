# Two open questions of the large pool, on one machine

**Found by** [the large pool's runs](runs/large-pool.md). Neither repeat led to a change of the product.

## Leases on an overloaded machine

Clients of the C library shared one core with spinning processes of their priority, for 25 s. They could not raise their threads' priority. Four nodes and a warden had other cores. Each row is one run.

| Clients | Spinners | Leases lost | The loser's wait for a core, by its own log |
|---|---|---|---|
| 30 | 150 | 0 of 120 | |
| 30 | 500 | 0 of 120 | |
| 200 | 600 | 32 of 800 | 4.0 to 10.8 s |
| 30 | 1,500 | 35 of 120 | 4.2 to 19.5 s |

So each loser's background thread had waited for a lease or more in all. We read 20 of the records in full. In each, the thread had run for under 7 ms, and the node had ended its session.
Some first heard of that after only 2.8 to 3.9 s, and lost the lease while they reconnected. That is [the train of pauses with a broken session](340-a-guess-extends-no-channel.md#what-no-protocol-can-do), which stays open.
Packets do not wait on loopback, so these runs say nothing of a machine whose network thread starves.

**A short scheduler slice saves those leases.** Twenty clients shared a core with 1,500 spinners. From outside, we gave the threads of every other one a slice of 0.1 ms with `sched_setattr`, which needs no privilege.
In each of two runs on Linux 7.3, those ten kept their leases, and the other ten lost theirs. [Decision 175](175-one-window.md) measured its cost: the worst client's misses rose from 2.9% to 18%.
No loss comes first, so `outrank_workers` now sets that slice, where the priority cannot be raised in full. Eight clients without `CAP_SYS_NICE`, beside 1,500 spinners for 25 s, lost eight leases before and none after, in one run each. We did not measure the cost again. The test is `a_thread_without_privilege_gets_a_short_slice`. Linux before 6.12 has no such slices.

**The checker** used to take a slow handshake for a cut, and so excused about 8,200 lost leases. Now only a declared fault or a measured stall excuses one. `neither_a_stalled_worker_nor_a_slow_server_excuses_an_eviction` tests that.

## Run 7's 50 million lost pages

We repeated its faults with 16 servers of 4 GiB in eight racks, and 48 clients. One rack was cut off and six clients were paused from 14 to 34 s. All three wardens were killed from 50 to 55 s. One node was paused for half of every 0.1 s.
The final drain ran dry, and no page was lost in any of three seeds. That fits the belief that run 7's drain had not finished. It is no proof, since this pool had a 256th of the pages.
