# A check of commit 216e394 by its history

An independent reviewer repeated [the check of 5e5ad6e](history-check-of-5e5ad6e.md) against [the same list of promises](promise-list.md), without reading the implementation.
**The check was not clean.** Two of 36 runs broke a promise, and a third met a fault of the checker. No run lost, doubled or corrupted a page or a parcel.
But probes found that a server which has missed a removal or a format is still believed, and that can lose a confirmed write.

The method was the same. Two runs at a time shared four cores with the probes. The relay measured 254 stalls of the machine, and the longest lasted 0.86 s. None explains a failure.
Many late pages are excused after a fault, so these runs say more about data and answers than about time bounds.

## Every run

| Scenario | Clean seeds | Other seeds |
|---|---|---|
| transfers | 20001, 20026 | |
| parcels | 20002, 20011, 20016, 20025 | |
| storm | 20003, 20021, 20027, 20033 | |
| joins | 20004, 20017, 20023, 20029, 20035 | 20012: 2 `group_ended`, a fault of the checker |
| keep-times | 20005, 20013, 20018, 20032 | |
| wipes | 20006, 20014, 20022, 20028, 20034 | **20019: 1 `odd_status`** |
| operator | 20007, 20015, 20020, 20024, 20030 | |
| scarce | 20008, 20031 | |
| drought | 20009, 20036 | |
| waiters | | **20010: 1 `starved`** |

None of these runs was repeated.

- **A caller that is 300 ms away was refused for 5.2 s** in an exhausted pool, which breaks P8. That defect was known.
- **A seal into a closed group gave `PartlyLost` in place of `GroupEnded`,** just after another server's node had died. That defect is new, and a set scene shows it every time.
- In the `joins` run, a join that failed with `LeaseLost` seems to have created its group, which then expired on only some servers. The next member's lists gave `PartlyLost`, as the documents say. Probes confirmed both steps. The judge overlooks failed joins when it asks whether a name is new.

## The probes

| Probes | Hold | Broken | No verdict |
|---|---|---|---|
| The 106 earlier probes, with Python and Dask | 98 | 1 | 7, whose scenes are now refused |
| 83 new set scenes | 72 | 9 | 2, whose scenes were wrong |
| 280 random walks of cuts, outages, wipes, commands and calls on groups, each against a model | 269 | 1 | 10, which met a busy port or a node that needed `--relayed` |
| The 24 tests of the known issues | 0 | 20 | 4, which need the simulator |

The broken earlier probe is the known `TableFull` after 256 quick joins and closes. The broken walk met the seal's wrong error.
Four of the new scenes were wrong at first, and were corrected without a second reviewer.

Of 1,109 random Dask joins, one raised the known `TypeError`. Five differed from pandas, and were not counted as defects. Four of those had an empty side and other columns, and in one the adapter matched missing times that pandas did not.

### The other new defects

Each shows every time. Unless it says otherwise, each needs the servers that know of a change to be silent at the critical moment.

1. **A server that missed a removal vouches for the removed server.** A removal need not reach every other server if the leaving server never had a group. The removed node restarts, or comes back blank and is formatted by an operator or a warden with the older pool file. A new client's write there succeeds, and is lost.
2. **A format takes its settings from a removed node that has not caught up,** if it has the older pool file. The formatted server then vouches for that node, with the same loss. `limit` also reports success on the word of such a node.
3. A server that missed another server's format vouches for the earlier region. That region then lends pages, and a live parcel reads as `Gone`.
4. A free believes a node that has not caught up, and succeeds without freeing. A join believes that node too, and gives a group that was closed.
5. A client with an old lease on a removed node is told that a live parcel of the replacing server is `Gone`, and its free does nothing.
6. A limit, a drain or a forced removal that only one server has stored is undone if that server is wiped and formatted before anybody spreads the change.
7. If the nodes restart while `server remove --wait-s` waits, the command fails and says that the drained server still lends pages.

## What was not tried

RDMA, Spark, DataFusion, the Rust API itself, the C++ classes, the Debian package, several machines, and Tidewell's full size.
