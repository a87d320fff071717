# Fresh seeds at commit 6f40454

The simulator ran 82,600 fresh seeds, in two ranges that begin at 400000000 and 400100000. That is far fewer than the million that we had wanted. Three failed, and none lost data or gave a wrong answer.
`keelring-lab sim --suite SUITE --trace SEED` shows each. None was traced to the end, and none has a test of its own.

| Seed | How it showed | What is known |
|---|---|---|
| `ordeals` 400000010 | A caller got no page for 1 s, beside two others. | It fails in the same way on 8cd8b781. |
| `pools` 400000700 | A returned page was late after its server's pause. | One other server was silent, and the third had an unfinished format. That fits [the wait for witnesses](../bug-slow-witness-delays-a-return.md#what-is-still-open). |
| `parcels` 400101818 | A returned page was late after its server's outage. | Both other servers had just been slow or cut off, which fits the same wait. |

The last two pass on 8cd8b781, where they have other schedules.

| Suite | Seeds |
|---|---|
| `additions` | 3,000 |
| `coincidences` | 400 |
| `corners` | 400 |
| `delays` | 8,000 |
| `distances` | 12,000 |
| `foundings` | 600 |
| `garbage` | 12,000 |
| `grabs` | 600 |
| `groups` | 400 |
| `hazards` | 1,400 |
| `hiccups` | 200 |
| `last-pages` | 400 |
| `leases` | 200 |
| `links` | 400 |
| `operations` | 2,000 |
| `operators` | 600 |
| `ordeals` | 200 |
| `parcels` | 4,000 |
| `pools` | 3,000 |
| `preemptions` | 3,000 |
| `reboots` | 600 |
| `removals` | 600 |
| `restores` | 3,000 |
| `stores` | 600 |
| `storms` | 24,000 |
| `transfers` | 600 |
| `turns` | 400 |
