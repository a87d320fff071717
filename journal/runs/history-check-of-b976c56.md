# A check of commit b976c56 by its history

An independent tester repeated [the check of 5e5ad6e](history-check-of-5e5ad6e.md) against [the same list of promises](promise-list.md), without reading the implementation.
**The check was not clean.** Two of 37 runs broke a time bound, and we take three more failures for faults of the checker. No run lost, doubled or corrupted a page or a parcel.
But probes found that a server whose machine was restored from a snapshot can still be believed, and that can give a page two holders.

The method was the same. The runs shared four cores with the probes, and for some minutes with a build at the lowest priority. The relay measured 53 stalls of the machine, and the longest lasted 0.10 s. None explains a failure.
Some page had an excuse for lateness in 44% to 96% of a run, so these runs say more about data and answers than about time bounds. The judge caught all 24 forgeries of a further record, with seed 97810.

## Every run

| Scenario | Clean seeds | Other seeds |
|---|---|---|
| transfers | 97608, 97705 | |
| parcels | 97604, 97614, 97619, 97712 | |
| storm | 97607, 97703, 97710 | 97706: 2 `odd_status`, probably a fault of the checker |
| joins | 97603, 97613, 97618, 97709 | |
| keep-times | 97605, 97615, 97620 | |
| wipes | 97602, 97612, 97617, 97707, 97713 | |
| operator | 97601, 97611, 97616, 97708, 97714 | |
| scarce | 97609, 97704 | |
| drought | 97702, 97711 | 97610: 2 `late_return`, probably a fault of the checker |
| waiters | | **97606: 2 `hung`. 97701: 1 `hung`.** |
| A new mix of a storm, wipes and lopsided distances | 97801, 97802 | 97803: 1 `unserved`, a fault of the checker |

None of these runs was repeated.

- **A client that is 300 ms away needed 3.3 to 3.4 s to connect,** where the judge allows 3.25 s. That is the fifth defect below, and no earlier check met it.
- In the `storm` run, a client was paused for 35 s just after it had submitted two transfers. The checker's own client makes up an `INTERNAL` when one wait of 20 s does not give exactly one completion. [The last check](history-check-after-the-fixes.md) met the same, and the number of completions is still not logged.
- In the `drought` run, a caller was refused for 1.3 s as the pool first ran dry, while other running clients used up the last 63 pages of their reserves. The judge wants 2 s of hunger, but had counted across grabs that succeeded. The documents give a busy client "about a second" to give up its reserve, so this is at the edge of P9.
- In the mixed run, a read of a parcel that was gone got `Unreachable`. Its node had restarted, and could not catch up, because the other two were paused in turn. The documents allow that, and the judge does not know it.

## The probes

| Probes | Hold | Broken | No verdict |
|---|---|---|---|
| 130 cases of older defects, six of them in Python or Dask | 124 | 2 | 4, which need btrfs or speak an older wire |
| 69 runs of new set scenes | 49 | 19, on the five defects below | 1, whose scene was wrong |
| 253 random walks of cuts, outages, wipes, commands and interrupted calls, each against a model | 248 | 0 | 5, which met a busy port, a table of nine groups, or a removal that the model could not decide |
| 8 probes of handles, forks, buffers, files under faults, mangled requests, a restarting node, and a long freeze without the keep-alive | 8 | 0 | 0 |
| The six tests of the known issues that need no simulator | 0 | 6 | 0 |

One broken older case is that a node which keeps restarting puts a reclaim off for over 30 s. The pages were back within 80 s, and the documents admit about a minute.
The other is a reference from a larger pool, which now gives `Unreachable` in place of `Gone`, as the changelog says.

Two of the eight probes were wrong at first, and were corrected without a second reviewer. A first batch of scenes and walks could not start, because the tester's relay could not reuse its ports, and is not counted.
Of 210 random Dask joins, none had other rows than pandas. One raised a `TypeError` inside pandas, for an index of `uint64` with an index of `Int64`.

### The new defects

The first three need a server's machine to be restored with its RAM. The restore takes over a second and breaks every connection, and the other servers keep answering. So these are neither the known issue nor the documented limit.

1. **A restored server gives a page two holders,** if the new client is over 250 ms from the other servers. That client also reads a parcel that was freed. It showed at round trips of 0.3 and 0.5 s, and not at 0.1 or 0.2 s. The protocol waits only 250 ms for the age marks.
2. **The commands believe a restored server.** `status`, `audit` and `doctor` exit with 0. An orderly removal succeeds, and a list then omits the server's sealed parcel without an error, which breaks G6.
3. A parcel can be read again after the restore, if `group end` or a warden had ended its group. The server is refused if a client had closed the group.
4. **Without a warden, a group ends late if its watchers live for 1.6 to 4 s,** which breaks G5. A keep time of 20 s took 26 to 38 s, and 21.5 s with one lasting watcher. The documents excuse only watchers that live for under 1.5 s.
5. `connect` takes ten or eleven round trips of the slowest server, even if two others are near. That is 9 s at a round trip of 0.9 s, while a silent server costs only one second.

## What was not tried

RDMA, Spark, DataFusion, the Rust API itself, the C++ classes, the Debian package, several machines, and Tidewell's full size. Nor were a real reboot, killed Dask workers, or the three hand-made attacks with a retired key.
Only a reader of the code can judge whether the servers run allocator logic. No bug was planted to show that the walks' model can fail.
