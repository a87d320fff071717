# Three commands believed a replaced region

**Found by** an independent test of the operator's tools. With a node on its former region, `server drain` said that nobody held its pages, `health` passed, and `format` gave up 60 parcels without `--force`.

**Cause.** Each read only that region. Only the map says that it was replaced.

**Fix.** They ask the map. `health` waits a second for that, and passes if other servers are silent for longer, since a probe must not fail for another node's outage.

**Cost.** `health --server` now reads every server's map.

**Test.** In `strays.rs`: `a_region_that_was_replaced_does_not_answer_for_a_drain`, `a_region_that_was_replaced_is_formatted_only_by_force` and `every_view_of_the_pool_refuses_a_region_that_was_replaced`.
