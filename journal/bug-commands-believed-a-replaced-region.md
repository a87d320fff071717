# Three commands believed a replaced region

**Found by** an independent test of the operator's tools. With a node on its former region, `server drain` said that nobody held its pages, `health` passed, and `format` gave up 60 parcels without `--force`.

**Cause.** Each read only that region. Only the map says that it was replaced.

**Fix.** `drain` and `format` ask the map. `health --server` still looks only at its own node.

**Cost.** None.

**Test.** In `strays.rs`: `a_region_that_was_replaced_does_not_answer_for_a_drain` and `a_region_that_was_replaced_is_formatted_only_by_force`.
