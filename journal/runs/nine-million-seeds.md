# Nine million seeds

    scripts/campaign 10000000 --first-seed 100000000 --shard I/68

The commit was 029d715. About nine million of the ten million seeds ran. The rest did not, because shards reached their time limit or their machines were lost.
**55 seeds failed, and none of those failures has been fixed.** `keelring-lab sim --suite SUITE --trace SEED` replays a seed at that commit.

| Suite | Failure | Seeds | What we know |
|---|---|---|---|
| `crowds` | `late_reclaim` | 100000929 | Not traced. |
| `crowds` | `late_return` | 100001328, 100001738, 100002434 | Not traced. |
| `delays` | `late_return` | 100129839, 100586764 | Not traced. |
| `distances` | `double_hold` | 100669425 | No worker of the closing client had the page. A flush during the close seems to confuse the checker's record of that client's own pages. |
| `groups` | `hung` | 100009308 | Not traced. |
| `last-pages` | `hung` | 100070694, 100103734, 100109394, 100112838, 100137632, 100150888 | A store was refused after 1.5 s although it should have fitted. Not traced. |
| `leases` | `stuck` | 100000493, 100000717, 100001725, 100001837, 100002061, 100003349, 100003461, 100004413, 100004525, 100004581, 100006205, 100006373, 100006877, 100007549, 100007661, 100008277, 100008949, 100009341, 100009901 | In the one trace that we read, an operator formatted the server again, which suggests that the script misses a short poisoning. |
| `parcels` | `late_reclaim` | 100023247, 100317463, 100397296, 100536719, 100587728, 100676580, 100927052, 100940078, 101003476, 101024861, 101049616, 101092801 | Probably [the open delay behind an unwatched mark](../226-late-marks.md#open). Not traced. |
| `parcels` | `parcel_gone` | 100611067 | **A group ended under a member**, among many faults of its three servers. The cause is not known. |
| `parcels` | `stuck` | 100722788 | Not traced. |
| `pools` | `late_return` | 100150262, 100332495 | Not traced. |
| `preemptions` | `late_return` | 100038678, 100047850, 100302841, 100368681, 100580003 | Not traced. |
| `stores` | `late_return` | 100178307 | Not traced. |

Two million seeds at a draft of e90b6b2 had 33 failures. Decisions [210](../210-a-distant-waiter-gets-its-turn.md), [226](../226-late-marks.md) and [254](../254-what-two-million-seeds-found.md) have their causes.
