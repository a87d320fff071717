# A trial pool's region ended a real lease

**Who found it.** A review of the project's records, which a script then confirmed on real processes.

**How it showed.** A trial pool was made from a copy of the pool file, with other addresses. A real node served one of the trial's regions for 1.5 s, and then its own again. The real pool's holder had lost its lease.

**Cause.** A holder gives its pages up if a new pool has been made in the place of its own. It asked only whether the other region was formatted later on the same machine, which the trial's was.

**Fix.** That region must also lie at the path of the holder's own, or its map must give the server the same address. Any other region counts as silence.

**Cost.** One more reading of a map, only at a region of another pool. If a pool is founded anew with both another path and another address, and the old address still leads there, a holder gets `Busy` until it closes.

**Tests.** The guard `region_of_a_copied_pool_file`, and `a_later_pool_at_other_addresses_costs_no_holder_its_page` with the planted bug `any-later-pool-is-a-successor`.
