//! Which server a client of a large fleet takes from.
//!
//! A transaction costs its round trips however little it moves, and a page must go back to the
//! server that it came from. So a client that takes from one server makes a fraction of the round
//! trips of a client that takes from all.
//!
//! Each client ranks the servers by a hash of its own, as in rendezvous hashing. It takes from the
//! first server whose ring is deep enough, compared with the mean depth. Clients differ in how deep
//! is enough. So the shallower a ring becomes, the more of its clients turn to their next server,
//! and the fleet never turns all at once.

/// One client's order of the servers, and its measure of a ring that is deep enough.
#[derive(Clone, Copy, Debug)]
pub(super) struct Affinity {
    seed: u64,
    /// The share of the mean depth below which this client passes a ring over.
    least_share: f64,
}

impl Affinity {
    pub fn new(seed: u64) -> Affinity {
        let mut random = fastrand::Rng::with_seed(!seed);
        Affinity { seed: random.u64(..), least_share: random.f64() }
    }

    /// Picks one of the servers, which are given with their depths. None has a depth of zero.
    pub fn choose(&self, servers: impl Iterator<Item = (usize, usize)> + Clone) -> Option<usize> {
        let total: usize = servers.clone().map(|(_, depth)| depth).sum();
        let least = self.least_share * total as f64 / servers.clone().count() as f64;
        let deep = servers.filter(|&(_, depth)| depth as f64 >= least).map(|(server, _)| server);
        deep.max_by_key(|&server| fastrand::Rng::with_seed(self.seed ^ server as u64).u64(..))
    }
}

#[cfg(test)]
mod tests {
    use super::Affinity;

    /// How many of 4,000 clients choose each of the servers.
    fn choices<const N: usize>(depths: [usize; N]) -> [usize; N] {
        let mut counts = [0; N];
        for seed in 0..4_000 {
            counts[Affinity::new(seed).choose(depths.into_iter().enumerate()).unwrap()] += 1;
        }
        counts
    }

    #[test]
    fn equal_rings_get_equal_parts_of_the_fleet() {
        assert!(choices([100; 4]).iter().all(|count| (900..1_100).contains(count)));
    }

    #[test]
    fn a_ring_at_half_the_mean_depth_loses_half_its_clients_to_all_the_others() {
        let [shallow, others @ ..] = choices([30, 70, 70, 70]);
        assert!((400..600).contains(&shallow), "{shallow}");
        assert!(others.iter().all(|count| (1_050..1_300).contains(count)), "{others:?}");
    }
}
