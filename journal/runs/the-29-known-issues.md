# What became of the 29 known issues

The README of 325c1a76 had 29 known issues, which are numbered here in its order. A reviewer who fixed none of them looked for each one's cause, test and present row.

**Sixteen are gone, six remain as stated limits, and seven are still [known issues](../../README.md#known-issues).** No row had been dropped without a word while its fault remained.
A name with a slash is a scene of the simulator. The tests in the last table are in [`testing/known-issues`](../../testing/known-issues), and are expected to fail.

## Gone

| Row | The fault | What ended it | The test |
|---|---|---|---|
| 4 | A client's own transfers cost it a lease on a narrow link. | [One window for all transfers](../341-one-window-for-all-transfers.md) | `links/any-burst` |
| 5 | Four servers behind 125 kbit/s cost a lease. | [A queue is not distance](../342-a-queue-is-not-distance.md) | `leases/one-narrow-queue` |
| 6 | `server confirm` lent a replaced region. | [The wardens know each format](../380-the-wardens-decide-the-map.md), and the command is gone. | `nor_is_a_region_that_was_replaced_with_another_copy_of_the_pool_file` |
| 7 | A member that missed replacements was told that its group had ended. | [Groups on the wardens](../410-plays-replay-the-groups-faults.md) | `groups/missed-replacements` |
| 8 | Dask computed a persisted `Delayed` again. | [A plug-in](../320-a-plug-in-under-dasks-shuffle.md) replaced our join. | None remains. We ported the old one by hand, and it kept the values in 10 runs of 10. |
| 12 | Grabs were refused at full size while two servers were away. | Not known. It failed once more after the witnesses had gone. | [Three clean runs](../550-the-full-check-and-a-flood-of-returns.md) at 36da0c02. The check is too large for CI. |
| 13 | A stranger used up a relayed node's files. | The stalest relayed session gives way. | `fresh_relayed_sessions_give_way_too_and_the_stalest_goes_first` |
| 14 | A silent server failed hasty reads of other parcels. | The transfer gives that server up in time. | [`hasty_reads.rs`](../../crates/cli/tests/commands/hasty_reads.rs) |
| 15 | `connect` waited for its slowest server. | Homes | `connecting_and_closing_wait_for_no_distant_server` |
| 16 | Without a warden, brief clients stretched a keep time. | Groups now need a warden. | `groups/expiry-among-brief-clients` |
| 18 | A group ended late beside a silent server. | Groups on the wardens. [Two copies](../632-a-dead-jobs-pairs-wait-for-an-operator.md) brought a narrower fault, which has its own row. | `groups/expiry-beside-a-silent-server` |
| 19 | A close waited for a dead sealer. | Groups on the wardens | `groups/close-beside-a-dead-sealer` |
| 21 | A group ended late after a removal. | Groups on the wardens | `groups/expiry-beside-a-removal` |
| 24 | A resuming client waited for silent servers. | The witnesses are gone. | The histories' verdict `unserved` |
| 25 | A returned page stayed away for 2 s in a shortage. | [A short stay in each reserve](../350-a-short-stay-in-each-reserve.md) | `turns/detours` |
| 26 | A warden missed the replacement of all its servers. | It follows its pool file. | `a_warden_that_misses_the_replacement_of_its_last_server_follows_its_pool_file` |

## Stated limits

| Row | The fault | What remains | The test |
|---|---|---|---|
| 1, 2 | A machine that was restored with its RAM lent held pages. | [The hypervisor's word](../310-ask-the-hypervisor.md) stops the node. The fault remains after an untrue `--never-restored`, as [the promises](../../docs/promises.md#what-can-lose-data) say. | `scripts/restore-test`, [`restored_machines.rs`](../../crates/cli/tests/commands/restored_machines.rs) |
| 3 | A train of pauses cost a lease. | [Only if a session breaks meanwhile](../../docs/promises.md#what-a-lease-survives) | `leases/any-train`, `groups/lease-in-a-train`, `leases/break-in-a-train` |
| 9, 10 | Dask mixed two runs of an unseeded source. | All of it. Plain Dask does the same, and [the guide](../../docs/dask.md) says so. | [`test_plain_dask.py`](../../integrations/python/dask_tests/test_plain_dask.py) |
| 20 | Hundreds of groups took minutes to expire on a narrow link. | Groups without parcels now cost the link nothing. For parts, [the 5 s need a fast link](../../docs/promises.md#what-can-only-be-late). | `groups/narrow-wardens`, which allows 9 s at 1 Mbit/s, but 400 s at 125 kbit/s |

## Still known issues

| Row | The fault | The test |
|---|---|---|
| 11 | A distant caller starves. | `far_caller_beside_one_rival`, `far_caller_that_gives_first` |
| 17 | A reclaim is late while its server keeps restarting. | Fixed since, and guarded by `leases/death-before-restarts` |
| 22 | A return is slow under 660 kbit/s. | `return_waits_for_a_paused_servers_turn` |
| 23 | A page is kept for a caller that has gone. | `page_is_kept_for_a_caller_that_has_gone` |
| 27 | Each dying reclaimer costs a second. | `many_reclaimers_die_in_a_row` |
| 28 | Without the keep-alive, dead givers block the ring. | `dead_givers_block_the_ring` |
| 29 | A long lease is reclaimed late. | `long_lease_is_reclaimed_late` |
