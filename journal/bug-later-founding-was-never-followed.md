# Wardens and holders never followed a later founding

**Found by** an independent test of the rules for late volumes.

**How it showed.** An operator deleted the regions, formatted, and restarted a node before the warden started. Puts then failed for good. After a format on another path, a running client got `Unusable` for good.

**Cause.** The only proof that a founding was the later one was that the node's present run had been formatted. A restart destroyed it, and clients took it only at the old path.

**Fix.** A format records the machine's time since its boot. It is later than a region that was served by a node which started before that time, in the same boot. Clients take the proof on any path.

**What lost.** Accepting every run that continues the formatted one would let an older region under a late volume pass too.

**Cost.** One word of the region, and one start for each server in the wardens' state.

**What is left.** A format on another machine, or on another path after a reboot, is proven only until its node restarts. It then needs `format --force` again.

**Tests.** `wardens_take_a_later_founding_whose_node_has_restarted` and `a_holder_rejoins_a_pool_that_is_founded_on_another_path`.
