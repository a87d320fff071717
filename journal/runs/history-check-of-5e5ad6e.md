# A check of commit 5e5ad6e by its history

An independent reviewer checked this commit against [the list of promises](promise-list.md), without reading the implementation.
**The check was not clean.** Three of twenty runs broke a promise, and probes found five new defects, one of which loses data.

## The method

Each memory node, the warden and each client was a process on one machine, and all traffic passed a relay over TCP. The clients used the C library, and logged every call before and after it.
A script killed, paused, cut off and delayed those processes for 45 s, and a fresh client then had to get every page of the pool. A separate judge compared the logs with the promises.
The checker was written from the documents alone, and is not in this repository. A seed fixes its choices, but not the timing.

The runs had four cores, which they shared with the probes below, at a lower priority. The machine's other cores were busy with builds. The relay measured eight stalls of the machine, and the longest lasted 0.32 s.

The judge excuses a late page for some seconds after a fault. Some page of a server had such an excuse for 32% to 95% of a run, so these runs say more about data and answers than about time bounds.

## Every run

| Scenario | Load and faults | Seed | Result | Seed | Result |
|---|---|---|---|---|---|
| transfers | Grabs, returns and transfers, under faults of clients, links, nodes and the warden | 51701 | clean | 51801 | clean |
| parcels | Groups and parcels, under the same faults | 51702 | clean | 51802 | clean |
| storm | Both loads, under several faults a second | 51703 | clean | 51803 | clean |
| joins | Short-lived groups, under partitions and restarts of all nodes | 51704 | clean | 51804 | clean |
| keep-times | Sealed pages, under few faults | 51705 | clean | 51805 | clean |
| wipes | Servers are wiped, or removed by force | 51706 | clean | 51806 | clean |
| operator | An operator's commands, some of them killed and run again | 51707 | **9 `unserved`, 1 `hung`** | 51807 | **10 `unserved`** |
| scarce | Fast and slow callers in an exhausted pool | 51708 | clean | 51808 | clean |
| drought | 25 callers wait, and all but one are paused | 51709 | clean | 51809 | clean |
| waiters | Callers that ask seldom, are distant, or run beside a flush | 51710 | **1 `starved`** | 51810 | clean |

No run lost, doubled or corrupted a page or a parcel. No run was repeated, and no violation was a fault of the checker.

- Eighteen `unserved` calls were joins by an evicted client, which said that a server was unreachable. That defect was known.
- The `hung` call, which also counts as `unserved`, was an evicted client's read. It is the fifth defect below.
- The `starved` grab waited for 6 s while another thread of its client kept flushing. That defect was known.

## What was tried by other means

The reviewer wrote 106 probes, each a set scene with real processes. In a last run of all of them, 97 held, and nine failed on the first four defects below. The fifth defect has two reproducers of its own.

| Area | What the probes tried |
|---|---|
| The C library | Every changed bit of a handle and a reference, extreme numbers, other sizes of structs, calls after a fork or a close, returns that race with transfers, and buffers after failed transfers |
| Parcels | Writers under faults, reads of many parcels, parcels that span servers or exceed 4 GiB, full tables, a full tmpfs, and keep times and lists across outages, wipes, drains and additions |
| Operations | Commands that race, are suspended, have an old pool file or run on two sides of a partition; swapped, blank and restored regions; changes of key; a reboot and a power cut |
| Hostile input | Random words in a region, mangled and replayed requests, a flood of the metrics port, long freezes without the keep-alive, and page traffic on a link of 10 Mbit/s |
| Python | Streams and files against a model and under faults, odd buffers, closes that race with calls, and a thread that keeps the GIL |
| Dask | Joins and shuffles against pandas with thirty pairs of key types, later steps on the results, the fallback, and killed workers and nodes |

Some probes were wrong at first and were corrected, without a second reviewer. They failed to set their scene up, did not wait for a node to stop, or demanded more than the documents promise.
For example, Python accepts overlapping buffers and NumPy arrays of objects as the target of a read, and no document says that it refuses them.

### The new defects

1. **Two `server add` commands can give two machines one number.** The second command must have an older pool file, and reach only servers that missed the first. Both succeed. The first machine then leaves the pool, and its pages and parcels are lost.
2. A list of the surviving parcels includes a lost parcel, if the parcel's root is on a server that survived.
3. Beside a silent server, a list, a free and a close overrun their deadline by a second. A read of open and unopened parcels together takes two deadlines.
4. Beside a silent server, one reference to a server that the reader does not know fails every read of a batch.
5. Two refusals are wrong. Joining and closing one name about 256 times in quick succession can give `TableFull`, although no group is open. An evicted client's `keelring_read_parcels` from a server that was added later says `Busy`, a second after its deadline.

## What was not tried

- RDMA, Spark, DataFusion, the Rust API itself, the C++ classes, the Debian package and upgrades.
- Several machines, and Tidewell's full size.
- Floods of a node by peers without the key, nodes with stuck threads or no free files, and a machine that is restored together with its `.witness` file.
- The rule that a client takes nothing from the ring for a second after a flush.
- Whether the servers run allocator logic, which only a reader of the code can judge.
