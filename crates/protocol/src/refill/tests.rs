//! A planner, with a model of one client whose transactions take no time.

use super::*;
use crate::layout::Geometry;

const BATCH: usize = 1024;
const SERVERS: usize = 4;

struct Client {
    planner: Planner,
    depths: [usize; SERVERS],
    /// A server whose driver never wakes.
    silent: Option<usize>,
    /// One whose takes get nothing.
    barren: Option<usize>,
    reserves: [usize; SERVERS],
    handed_out: u64,
    refill_below: usize,
    ms: u64,
    taken: [usize; SERVERS],
    trades: usize,
    misses: usize,
}

impl Client {
    /// One of 640, that has been grabbing 40 pages a millisecond for a while.
    fn busy(depths: [usize; SERVERS]) -> Client {
        let mut client = Client {
            planner: Planner::new(Policy::default()),
            depths,
            silent: None,
            barren: None,
            reserves: [0; _],
            handed_out: 0,
            refill_below: 0,
            ms: 1_000,
            taken: [0; _],
            trades: 0,
            misses: 0,
        };
        client.grab_for(3_000, 40);
        Client { taken: [0; _], trades: 0, misses: 0, ..client }
    }

    fn grab_for(&mut self, ms: u64, pages_a_ms: usize) {
        for _ in 0..ms {
            self.ms += 1;
            for turn in 0..pages_a_ms {
                match (turn..turn + SERVERS)
                    .map(|at| at % SERVERS)
                    .find(|&at| self.reserves[at] > 0)
                {
                    Some(server) => self.reserves[server] -= 1,
                    None => self.misses += 1,
                }
                self.handed_out += 1;
            }
            let total: usize = self.reserves.iter().sum();
            if self.ms.is_multiple_of(150) || total < self.refill_below || total < pages_a_ms {
                while (0..SERVERS).filter(|&server| self.serve(server)).count() > 0 {}
            }
        }
    }

    /// One step of a driver. Says whether it roused the others.
    fn serve(&mut self, server: usize) -> bool {
        if self.silent == Some(server) {
            return false;
        }
        let at = |ms: u64| Instant(ms * 1_000_000);
        let times = (at(self.ms), at((self.ms / 150 + 1) * 150));
        let (reserve, reserves) = (self.reserves[server], self.reserves.iter().sum());
        let (room, handed_out) = ((1 << 16) - reserve, self.handed_out);
        let levels = CacheLevels { reserve, room, reserves, handed_out, ..CacheLevels::default() };
        let geometry = Geometry::new(1 << 26);
        let ring =
            RingView { geometry, depth: self.depths[server], clients: 640, renewed_at: times.0 };
        let plan = self.planner.plan(server, times, &levels, ring);
        let takes = plan.takes.min(ring.depth);
        self.refill_below = plan.refill_below;
        let pages = if self.barren == Some(server) { 0 } else { takes * BATCH };
        self.reserves[server] += pages;
        self.reserves[server] -= plan.shed;
        if takes > 0 {
            self.planner.transacted(server, times.0, takes, pages);
            self.taken[server] += takes;
            self.trades += 1;
        }
        plan.rouses || takes > 0
    }
}

#[test]
fn a_steady_client_transactions_only_in_rounds_and_evenly() {
    let mut client = Client::busy([12_000; _]);
    client.grab_for(15_000, 40);
    assert_eq!(client.misses, 0);
    assert!(client.trades <= 100 * SERVERS, "{}", client.trades);
    assert!(client.taken.iter().all(|taken| (140..155).contains(taken)), "{:?}", client.taken);
}

#[test]
fn a_round_of_two_batches_is_one_transaction_and_the_servers_take_turns() {
    let mut client = Client::busy([12_000; _]);
    client.grab_for(3_000, 13);
    (client.taken, client.trades) = ([0; _], 0);
    client.grab_for(15_000, 13);
    assert_eq!(client.misses, 0);
    assert!(client.trades <= 120, "{}", client.trades);
    assert!(client.taken.iter().all(|taken| (40..55).contains(taken)), "{:?}", client.taken);
}

#[test]
fn deeper_rings_get_more_orders_and_thin_ones_none() {
    let mut client = Client::busy([40_000, 10_000, 1_000, 0]);
    client.grab_for(15_000, 40);
    let [deep, middling, thin, dry] = client.taken;
    assert!(middling > 0 && deep > 3 * middling, "{:?}", client.taken);
    assert_eq!((thin, dry, client.misses), (0, 0, 0));
}

#[test]
fn a_silent_servers_orders_go_to_the_others_in_time() {
    let mut client = Client::busy([40_000, 5_000, 5_000, 5_000]);
    client.silent = Some(0);
    client.grab_for(3_000, 40);
    assert_eq!(client.misses, 0);
}

#[test]
fn reserves_shrink_with_the_pool_and_still_serve() {
    let (mut client, mut most) = (Client::busy([200; _]), 0);
    for _ in 0..3_000 {
        client.grab_for(1, 40);
        most = most.max(client.reserves.iter().sum());
    }
    assert!(most <= SHARES_MAX * SERVERS * 200 * BATCH / 640 + BATCH, "{most}");
    assert_eq!(client.misses, 0);
}

#[test]
fn an_idle_client_gives_back_the_pages_of_a_low_ring_and_takes_none_for_them() {
    let mut client = Client::busy([12_000; _]);
    client.grab_for(100, 0);
    (client.depths, client.taken) = ([0, 0, 0, 12], [0; _]);
    client.grab_for(450, 0);
    assert_eq!((&client.reserves[..3], client.taken), (&[0; 3][..], [0; _]));
}

#[test]
fn a_deep_ring_that_yields_nothing_does_not_keep_orders_from_the_others() {
    let mut client = Client::busy([60_000, 3_000, 3_000, 3_000]);
    client.barren = Some(0);
    client.grab_for(3_000, 40);
    assert_eq!(client.misses, 0);
}
