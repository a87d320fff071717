# The remedy that was printed for one server destroyed the pool

An independent test of the operator's tools found this.

**How it showed.** One server of three had a replaced region or a damaged header. `doctor` said to run
`keelring format --force`. That formats every server, and it lost 30 of 30 parcels with two copies.

**The cause.** The texts of `Unusable` and of `audit` left out the `--server N` that the manual has. The advice for a
blank region led to the same loss in two steps, since a plain `format` is refused with the advice to add `--force`.

**The fix.** Each remedy for one server has `--server`, and says if it destroys the region. A refused format of all
servers says that `--force` alone destroys the whole pool. `server remove` advises `--force` only if the error is about
the server that is to be removed.

`format --force` itself still asks nothing, because scripts use it to start a pool afresh. The fix costs nothing.

**The tests** are in `crates/cli/tests/commands/remedies.rs`. One runs the format that `doctor`, `status` and `audit` print.
