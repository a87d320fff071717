# Wardens that were removed while they were only cut off went on deciding

**Who found it.** A review of the design. An independent test of network partitions then showed it.

**How it showed.** Two wardens of three were cut off from the third, and an operator beside that one removed them. They went on to confirm a longer keep time, which the new list's log never had. The group expired early.

**The cause.** `warden remove` and `move` took silence for death.

**The fix.** Both commands refuse while the wardens that may be running unseen are a majority of the list. A warden counts as stopped if its machine refuses the connection. Otherwise the operator must say `--stopped`, as for a server. A minority can decide nothing, so the usual removal of one dead warden needs no flag.

**What remains.** A dead majority and one that is cut off look alike from outside, so a false `--stopped` still loses decisions. So does a firewall that answers for a running warden with a refusal, and the move of a pool's only warden while that still runs out of reach.

**The cost.** An operator who has lost most wardens' machines must add `--stopped`.

**The tests.** The case `removed_wardens_decisions_are_lost` now demands the refusal, and that the keep time outlasts the cut.
