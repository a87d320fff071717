# Fresh seeds at commit ea04bdd8

The simulator ran 257,448 fresh seeds, in six ranges that begin at 100000000, 100100000 and so on. Twelve failed.
None lost data or gave a page to two holders. Each was traced on that commit, with `keelring-lab sim --suite SUITE --trace SEED`.

## The failures

| Seed | How it showed | Cause | State |
|---|---|---|---|
| `garbage` 100100440, 100100568, 100200316, 100401020 and 100401908 | A client poisoned a server that had not been restored. | In each run, the suite had just overwritten a write serial. That word has no checksum, so the damage looks like a WRITE that a restore has undone. | The checker now expects that refusal after such damage, and still judges every page's contents. Such damage still gets a server refused. |
| `parcels` 100503540 | A dead client's pages were late. | [The only watcher rested for 7 s after two pauses](../bug-slow-scans-passed-for-a-busy-link.md). | Fixed |
| `leases` 100500078 | A dead client's pages were not back within the script's limit. | [A distant warden rested until its session ended](../bug-slow-scans-passed-for-a-busy-link.md), three times. Its returns slowed the other warden's count down. | Fixed |
| `parcels` 100101475, 100102995 and 100301405 | A returned page was not back a second after an outage. | The client had resumed its seat, and [waited for a witness](../bug-slow-witness-delays-a-return.md) whose round trip was 0.55 s or more. | A known issue at that commit. A client now gives pages back during that wait. |
| `parcels` 100003471 | A grab got `Busy` after 300 ms, although a near server had two batches. | [The grab woke nobody during a far server's refill](../bug-grab-waited-for-the-far-server.md#a-grab-that-began-during-the-far-servers-refill). | A known issue at that commit, and since fixed |
| `parcels` 100402268 | A group ended late. | A member renewed a marked entry on a server that had no warden. That server paused 3 ms later, and the member died [before it had dated the mark](../bug-late-behind-an-unwatched-mark.md#a-renewal-was-cut-short-before-its-date). A warden that came late passed a whole keep time on. | A known issue |

No checker was changed for these. Two more seeds failed in later runs, on 99f6a9bd with the first fix to the rest between scans and also without it.
In `parcels` 110000858, a mark had no date, as in 100402268. In `hazards` 110000479, a dead client's pages were late while a client that had met a stray region refused their server for 11 s.
The checker seems to count that client as a watcher. That was not traced to the end.

## The seeds

| Suite | Seeds | Failures |
|---|---|---|
| `additions` | 3,000 | 0 |
| `crowds` | 48 | 0 |
| `delays` | 24,000 | 0 |
| `distances` | 12,000 | 0 |
| `foundings` | 1,200 | 0 |
| `garbage` | 12,000 | 5 |
| `grabs` | 1,800 | 0 |
| `groups` | 1,800 | 0 |
| `hazards` | 6,000 | 0 |
| `hiccups` | 600 | 0 |
| `last-pages` | 1,800 | 0 |
| `leases` | 1,800 | 1 |
| `links` | 300 | 0 |
| `operations` | 6,000 | 0 |
| `operators` | 1,200 | 0 |
| `parcels` | 24,000 | 6 |
| `pools` | 9,000 | 0 |
| `preemptions` | 24,000 | 0 |
| `reboots` | 1,200 | 0 |
| `removals` | 1,200 | 0 |
| `restores` | 1,200 | 0 |
| `stores` | 1,200 | 0 |
| `storms` | 120,000 | 0 |
| `transfers` | 1,800 | 0 |
| `turns` | 300 | 0 |

## A later campaign

On commit 76cae73e, 150,000 fresh seeds ran in eleven suites, 24,000 of them in `parcels`. These eight failed. The six of `parcels` are traced below. The other two may be known issues or new ones.

| Suite | Seed | Violation |
|---|---|---|
| `parcels` | 200001158 | `late_return` |
| `parcels` | 200101434 | `late_reclaim` |
| `parcels` | 200102020 | `late_return` |
| `parcels` | 200201430 | `late_return` |
| `parcels` | 200202127 | `late_return` |
| `parcels` | 200500585 | `late_reclaim` |
| `preemptions` | 200500113 | `late_return` |
| `preemptions` | 200501603 | `late_return` |

None of those six lost data or gave a wrong answer. In seed 200500585, [spent marks renewed each other](../bug-late-behind-an-unwatched-mark.md#spent-marks-renewed-each-other).
In the other five, a client [waited for a slow or silent witness](../bug-slow-witness-delays-a-return.md#what-is-still-open), for longer than the checker excuses.

- In 200001158 the only witness was paused, and a second pause of the client began the check again.
- In 200201430 and 200202127 the only witness was slow, and the client had to connect to it again. That took 4 s and 7 s.
- In 200102020 one witness was slow. The other failed an attempt and came back, but was not asked again in that check.
- In 200101434 every watcher was a new client, which waited for a slow witness before it began to watch.

The two seeds of `preemptions` have since been traced. Both are [the wait for a silent witness](../bug-slow-witness-delays-a-return.md#what-is-still-open) in a pool of two, which had lasted for 1.9 s and 1.5 s.
The checker allows 2 s for that, but no longer once the witness's pause has turned into a restart, as it did in both runs. No page was lost.

Two other fresh seeds are open too, although both pass on 76cae73e and 8cd8b781. In `pools` 91001451, without the keep-alive, a server's only seat became corrupt and a repair found no seat. `hazards` 110000479 failed on commit 99f6a9bd, and is only partly traced.
