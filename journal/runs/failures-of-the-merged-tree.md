# What the full checks found once homes, open takes and the new groups were merged

Commit 79617d5d failed five tests, beside five planted bugs that survived. One failure was the product's.

| Test | Cause | Change |
|---|---|---|
| `homes/restart`, seed 9 | Three clients volunteered within 35 ms to catch a node up, and each opened every server. Random delays alone do worse as the fleet grows. | A volunteer first raises a count by CAS, and a loser draws a new delay. The new scene `homes/restart-in-a-crowd` allows one volunteer among 120 clients. Without the CAS, 3 of its 24 seeds fail. |
| `the_keep_alive_stops_a_write_that_the_network_held_back` | By reading: the keep-alive's beat now shares the queue pair, so it can have the held WRITE sent again while its session is still the newest. That WRITE lands rightly. | A trial counts only if the region's file still has zero there when the next session has begun. Its demand is the same, and the test fails if none of 30 trials counts. |
| `no_call_outlasts_its_deadline_for_a_silent_server` | A close now ends its group without the server, so the list beside it rightly got `GroupEnded`. | The close has a group of its own, with a parcel on the silent server. |
| The restore of a real guest | The wardens remember a group through a format of its only server, so the list is `PartlyLost`, and not empty. | The list must say so, and show no parcel. After a close, the next group's list must be empty. |
| `fifteen_hundred_writers_share_a_few_channels_and_leave_the_lease_alone`, under AddressSanitizer | **Not found.** 1,395 writers were told that the server was unreachable. It passed in 18 further runs of the same program, 4 of them with its whole suite. | The tests' relay now has a node's priority, since it was the only thread on the way that had none. That is a guess: with the test alone, the relay never waited for over 13 ms. |

A second reader found that the first versions of the second and fourth changes forgave too much, and they were tightened. It also asked for a wait of `homes/troubled-warden` to go back from 1,650 to 1,550 ms.

In the next run the linker crashed, in its parallel scan of relocations. We take the cause to be `scripts/test`, which changes the cores of running jobs. It now leaves linkers alone.

A later run failed `a_spare_node_in_an_edited_file_replaces_a_silent_server_only_by_force`, and so did 8 of 48 copies of that test that ran at once. A spare node replaced a silent server without `--force`.
Servers that are formatted side by side may not hear of each other's formats, and the guard let an unknown format pass. It now refuses in that case too, and 48 of 48 copies pass.
