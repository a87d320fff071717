# A check of commit 2279c50 by its history

An independent tester repeated [the check of 5e5ad6e](history-check-of-5e5ad6e.md) against [the same list of promises](promise-list.md), without reading the implementation.
**The check was not clean.** One of 30 runs broke a time bound, in `connect`. A second met a fault of the checker, and a third probably did. No run lost, doubled or corrupted a page or a parcel.

The method was the same, and the checker was unchanged. Three runs at a time had four cores each, on a machine of 32 cores that other work shared, with a load average of 16 to 104. They recorded 783,627 calls.
The relay measured four stalls of the machine, in the runs 418723, 418726 and 418729, and the longest lasted 0.08 s. The three runs that failed had none.
Some page had an excuse for lateness in 41% to 91% of a run, so these runs say more about data and answers than about time bounds.

## Every run

| Scenario | Clean seeds | Other seeds |
|---|---|---|
| transfers | 418707 | |
| parcels | 418704, 418711, 418716, 418726 | **418721: 1 `hung`** |
| storm | 418701 | |
| joins | 418705, 418712, 418717, 418722, 418727 | |
| keep-times | 418706, 418718, 418723, 418728 | 418713: 1 `late_return`, probably a fault of the checker |
| wipes | 418703, 418719, 418724, 418729 | 418714: 4 `guessed`, a fault of the checker |
| operator | 418702, 418715, 418720, 418725, 418730 | |
| scarce | 418709 | |
| drought | 418710 | |
| waiters | 418708 | |

None of these runs was repeated.

- **A client needed 3.27 s to connect,** where the judge allows 3.25 s for P10. One server was 300 ms away, one was paused, and the third was near and well.
  This is the product's defect, and [the last check](history-check-of-b976c56.md) met it too: `connect` [still waits for about ten round trips of its slowest server](../bug-distant-witness-passed-for-silent.md#what-is-still-open).
  In a set scene with one far server and two near ones, it took 2.8 s at a round trip of 0.3 s, 5.1 s at 0.5 s, 8.7 s at 0.9 s, and 0.7 s without the delay. The documents bound only the wait for a silent server, at about a second.
- In the `wipes` run, a client grabbed, wrote and read on a server in the last 0.2 s of a cut between the two. But the server had been removed by force and added again during that cut.
  A client learns an added server's address from the pool, and the checker cuts only the private address that it gave to that client. So the server was within reach: the client read the right bytes of two parcels that another client had sealed there since.
- In the `keep-times` run, two pages reached a thread 4.3 s after their return, and 2.1 s after a hungry client was first refused. The judge wants 2 s of hunger, but counts across grabs that succeed.
  In those 2.1 s, 61 of that client's 70 grabs succeeded, and no refusal followed another. Two busy clients used the pages just before those two, in order and in turns, so the two were probably in their reserves, and a claimed page counts as grabbed.
  The record does not show claims, so that is not proved. Like the `drought` run of the last check, this is at the edge of P9, which gives a busy client "about a second" to give up its reserve.

## Which promises this did not judge

The scenarios have no verdict for these 24 rows of the list, and this check had no probes for them.

| Subject | Rows |
|---|---|
| Whether the servers run allocator logic | B10 |
| Copied or rolled-back regions, and a pool without the keep-alive | L12, L13 |
| Buffers after a failure, renewals under heavy traffic, and a full file system | T6, T7, T8 |
| Reads of many parcels, and streams | G14, S3, S4 |
| A change of key, and catching up after a restart or a power cut | O10, O11 |
| Bad handles, forks, versions of structs, C++, Python and RDMA | C1, C3, C4, C5, C6 |
| Dask, Spark and DataFusion | E1, E2, E3 |
| Security | X1 to X5 |

The rows P10, L3, L4, T1, T2, S1, S2, O2, O8 and C2 were judged only in part, as the list says.
The evidence on time bounds is thin. The judge weighed only 55 events for starvation, and excused 91,318 events for late reclaims, against 21,393 that it judged. One clean run of `waiters` does not show that distant callers no longer starve.

## What was not tried

The last check's probes were not repeated, except the one for `connect`. So this says nothing about restored machines, or about keep times without a warden. The forgeries that show that each verdict can fail were not repeated either.
Nor were the Rust API itself, the Debian package, several machines, or Tidewell's full size tried.
