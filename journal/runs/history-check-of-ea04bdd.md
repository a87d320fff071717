# A check of commit ea04bdd by its history

An independent tester repeated [the check of 5e5ad6e](history-check-of-5e5ad6e.md) against [the same list of promises](promise-list.md), without reading the implementation.
**The check was not clean.** A probe found a new way to lose data: a server that keeps failing can end the group of a distant member that is running.
Of the 20 runs of the standard scenarios, 19 were clean, and one met a fault of the checker. None of those runs lost, doubled or corrupted a page or a parcel.

The checker was unchanged, and recorded 556,802 calls. The runs shared four cores with the probes, and with builds at the lowest priority. The relay measured 44 stalls of the machine, and the longest lasted 0.18 s.
Some page had an excuse for lateness in 42% to 93% of a run, and only 58 events were judged for starvation. So these runs say more about data and answers than about time bounds.

## The new defect

**A running member loses its parcels if it is far away, and their server has one outage after another.** That breaks G1 and G4.

The pool has three servers and a near warden. The group's only member is 300 ms from every server, and has the default keep time. One node is killed and restarted on its region for 38 s, each time down for 0.3 s and up for 1.5 s.
Afterwards the parcel on that server is `Gone`, although the member has kept its lease there. A list gives an error, so no answer is wrong.

| Variation | The parcel |
|---|---|
| None | Lost in three runs of three |
| Round trips of 0.2, 0.3 or 0.5 s, with the node up for 1.3, 1.8 or 3 s | Lost in each |
| The server's connections are reset in place of each restart | Lost |
| The node is paused in place of each restart | Lost at 0.5 s, and kept at 0.3 s |
| Random restarts, with the warden | Lost at 0.5 s, and kept in three runs at 0.15 and 0.3 s |
| Brief clients watch in place of the warden, at 0.3 s | Lost in two runs of six |
| The node stays up for 2.4 s or more at 0.3 s, or for 5.5 s at 0.5 s | Kept in five runs |
| Round trips of 0.15 s or less, or no outage, or no watcher | Kept in eight runs |
| One outage only, at up to 0.5 s | Kept in nine runs |

The likely cause comes from [the protocol](../../docs/protocol.md#the-failure-detector). A watcher counts a seat's silence only once its session has lasted for ten of the holder's published round trips. A group's entry seems to have no such protection.

## Every run

| Scenario | Clean seeds | Other seeds |
|---|---|---|
| operator | 530101, 530111, 530116 | |
| wipes | 530102, 530112, 530117 | |
| joins | 530103, 530113, 530118 | |
| parcels | 530104, 530114, 530119 | |
| keep-times | 530105, 530115, 530120 | |
| storm | | 530106: 1 `odd_status`, a fault of the checker |
| waiters, transfers, scarce, drought | 530107, 530108, 530109, 530110 | |
| New: machines and region files are restored under load | 530201, 530204, 530205, and 530206 with lopsided distances | |
| New: the key is changed under load | 530202 | |
| New: every server loses its memory at once | | 530203: 36 `group_ended` and 80 `wrong_list`, a fault of the checker |
| New: kills, pauses and restarts on the stand-in for RDMA | 530207, in which the machine stalled for up to 2.5 s | |

None of these runs was repeated. The restores took over a second, and the judge had one more rule: no call may succeed on a restored server.

- In the `storm` run, a client was paused for 35 s while it waited for a submitted write. The checker's client makes up an `INTERNAL` if its one wait of 20 s gives no completion.
  A set scene confirmed that cause. After such a pause, 4 of 24 first waits gave nothing, and every transfer still got exactly one completion.
- The judge does not know that a group ends when all servers lose it. Each of the 36 calls used a membership from before such a loss. Each of the 80 lists was of a later join, and lacked only parcels from before the loss.
- The judge caught all 24 forgeries with seed 530298, but **only 21 with seed 530299**, where it missed the three late pages. That record was not kept, so the seed was run again to trace this.
  The judge then caught those three, but under the name `false_empty`. The first miss is unexplained, and is one more reason to trust these runs little on time bounds.

## The probes

| Probes | Result |
|---|---|
| 135 cases of older defects, with those for Python, Dask and the stand-in | 128 hold, and 2 are broken. One failed in its own script, and 4 need btrfs or speak an older wire. |
| The 24 tests of the known issues, many of them simulated | 22 showed their bugs. The instant restore with two holders and the crowd of distant callers did not, in one run each. |
| 26 set scenes with a restored machine, among them the three defects of [an earlier check](history-check-of-b976c56.md) | No restored server was believed. One scene went on to use a client whose `connect` had been refused, and held four times once that was corrected. |
| `connect` beside one distant server | It took 3.0 s at a round trip of 0.3 s, and 4.7 s at 0.5 s. That is a known issue. |
| 13 random walks of faults and commands, against a model | All hold. |

One broken older case is the known issue that a node which keeps restarting puts a reclaim off for over 30 s. The other is a reference from a larger pool, which gives `Unreachable`, as the documents now say.
The case that failed in its own script is the grab beside a flush. Its grab probably ended before the script had noted the time of the return. In six timed trials, the page came within 0.04 s.

The scenarios have no verdict for the following rows of the list. Each held in its probes.

| Rows | What was tried |
|---|---|
| B10 | Without a client or a warden, no byte of a region changed in 15 s, although a lease and a group had run out. |
| L12, L13 | Copied, renamed and rolled-back regions, and a freeze of 38 s without the keep-alive. No damage was planted for a repair. |
| T6, T7, T8 | Buffers after a failed read, 48 threads of transfers beside a warden, and a full tmpfs. |
| G14, S3, S4, C5 | Python's streams, writers and readers against a model under faults, reads of many parcels, and a thread that holds the GIL. |
| O10, O11 | Changes of key, a restart beside a silent server, power cuts, and a warden beside a node with another boot id, machine id or path. |
| C1 to C4 | Altered handles and references, returns that race with writes, forks, structs of other sizes, and a C++ page that outlives its client. |
| C6 | One run and five cases on the stand-in. No link was cut in that run. |
| E1 | 77 joins and shuffles had the rows of pandas while 90 workers were killed, and six more raised the documented error. Without faults, 112 joins of mixed dtypes had the right rows too. |
| E2 | Five of the project's own Spark checks: `executors`, `servers`, `wide`, `pause` and `fallback`. |
| X1 to X5 | Replayed handshakes, a search for the key on the wire, in regions and in Dask's graph, floods, a retired key, mangled requests, and random words in the servers' memory. The known issues with relays still break X1. |

Two more probes were wrong at first, and were corrected without a second reviewer. The replay's proxy listened on the wrong address. The first two Dask runs took the reserves of running workers for pages that had not come back.

## What was not tried

DataFusion (E3), the Rust API itself, real RDMA or Soft-RoCE, the Debian package, several machines, a real reboot, and Tidewell's full size. Nor were the three hand-made attacks with a retired key.
