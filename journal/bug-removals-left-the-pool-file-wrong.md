# Removals left the pool file wrong

**Who found it.** An independent tester of the operator's tools, who also wrote the fixes in [`server.rs`](../crates/cli/src/server.rs).

| How it showed | The cause | The fix |
|---|---|---|
| A server was removed by force, and a new region was added at its address. `server confirm` later accepted the old region, and the pages that a client wrote there were lost. | The removal's only note in the file was the empty address, which the addition filled again. | A forced removal also notes the region under `replaced`, [as a format does](bug-confirm-lent-a-replaced-region.md). |
| Three removals ran at once and succeeded. In about one round of twelve, the file still listed a removed server. | Each command wrote the list that it had seen, which could be older than the file's. | A command looks at the pool again if another has written the file meanwhile, as `limit` does. |

**The tests.** `nor_is_a_region_that_was_removed_by_force_and_whose_address_was_added_again` in [`strays.rs`](../crates/cli/tests/commands/strays.rs), and `the_file_gets_the_later_of_two_removals` in [`changing.rs`](../crates/cli/tests/commands/changing.rs).

**The cost.** An addition or a removal reads the settings once more.
