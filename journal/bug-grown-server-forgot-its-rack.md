# A server that was added again forgot its rack

**Found by** an independent test of the operator's tools. A server was drained, removed and added again, as the guide says for growing one. Both copies of parcels then went to one rack, whose loss took them.

**Cause.** An addition without `--rack` committed an empty rack.

**Fix.** Such an addition takes the rack of the last server at that address. The map keeps a removed server's entry, so the wardens' log is unchanged.

An independent test of that fix grew two servers, and added them in the other order. The first took the lowest free number, and so overwrote the second one's entry. An address now gets its last number back. That also ends the renumbering which kept out clients whose pool file had the right addresses.

**Cost.** None. If another machine has taken the number meanwhile, the map no longer knows the address, and it counts as new.

**Test.** `a_server_that_is_removed_and_added_again_keeps_its_rack_unless_it_gets_another`, and the next test, in `crates/cli/tests/commands/changing.rs`.
