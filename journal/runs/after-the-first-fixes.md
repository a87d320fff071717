# What the first fixes cost, and what a history check still found

## Cost

Old and new ran in turn, three times each, on an otherwise idle virtual EPYC with 32 cores. No difference exceeds the spread of the runs.

    scripts/workloads tidewell --via c --seconds 15
    target/release/keelring-lab parcels --copies

| `tidewell`, at 25.5 M pages a second | e47feb22 | 70a82ace |
|---|---|---|
| p99 in us | 1.7, 1.7, 1.8 | 1.6, 1.5, 1.7 |
| Missed, in percent | 0.027, 0.029, 0.030 | 0.027, 0.027, 0.030 |
| Background cores | 2.7, 2.6, 2.6 | 2.7, 2.4, 2.6 |

| Median for 64 KiB, in us | e47feb22 | 87f46b20 |
|---|---|---|
| Put of one copy | 350, 406, 386 | 336, 337, 373 |
| Put of two | 697, 810, 790 | 671, 670, 746 |
| Read of one copy | 174, 198, 200 | 168, 173, 198 |
| Free of two | 834, 955, 953 | 819, 828, 876 |

At 87f46b20, `tidewell` could not start in any of three runs. [The log's thread](../bug-unread-log-stopped-a-service.md) had used up the machine's process ids, which no test had noticed.

## History

An independent checker ran 16 scenarios of 50 s on 81c8a775, with one seed, on a loaded machine. We gave its forced removals `--stopped`, and left out its step that restores an old region, which a node now refuses.
Twelve scenarios were clean. None showed a wrong byte or a page with two holders. Four showed errors that a promise forbids, and nobody has traced them:

- During drains, one put of two copies on one server each called the pool full.
- During reboots, one list gave `Busy`.
- Beside silent servers, three reads of pairs gave `Busy`.
- In the scenario of repeated losses, eleven reads of pairs and of a stream with two copies gave `Unreachable` for one server, and a list gave `Busy`. Their other copies may not have been restored.
