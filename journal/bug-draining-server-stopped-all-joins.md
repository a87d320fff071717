# A draining server stopped all joins after a restart of the wardens

**Found by** an independent test of the wardens.

**How it showed.** One server of three was draining, and another was down. After the warden's restart, no job could join.

**Cause.** A cold start counted no draining server's mark. The first forgotten decision might be that server's removal, which only the silent server had stored.

**Fix.** The server itself can rule that out. An orderly removal closes it first. A forced one needs its node stopped, and no later run catches up, since half of the others know of the removal. So the mark counts if the node has caught up and is not closed. That rests on the operator's `--stopped`, so [a doubted log](bug-restored-log-passed-for-current.md) does not rely on it.

**Tests.** `a_draining_server_helps_to_prove_the_log_current`, and `a_server_whose_removal_was_forgotten_proves_nothing_and_the_checks_say_so` with a planted bug.

## Two refusals that must stay

**With three of four servers dead, none can be removed.** Suppose that all three could be, and only the fourth stored that. Later their nodes start again, while the fourth and the wardens are silent. A client with the first pool file sees just what it sees if nothing was removed and the fourth is dead. In that run the three must lend without a warden. So they would lend removed memory in the other. The way out is to start blank nodes in their places, on any machine that the pool file routes to.

**A pool that was founded anew on other machines needs `format --force` once its nodes have restarted.** In one run, a trial pool is founded on machines B, and the real one later on machines A. In the other, A comes first, and B is founded while the wardens and A are away. In both, the addresses then lead to restarted nodes on B. The two foundings have never met, so only their clocks tell the runs apart. Taking B over in the first run would give A's intact parcels up. So the wardens refuse in both, and name the remedy.
