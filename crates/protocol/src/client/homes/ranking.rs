//! The order in which a client, or a job, prefers the pool's servers.
//!
//! It is rendezvous hashing, so a server that comes or goes takes its share from every other server,
//! and changes nothing else.

use std::collections::VecDeque;

use super::HOMES;
use crate::{ServerId, planted};

/// A server of a new rack may pass so many others. Without a bound, a rack of one server would have
/// a seat of every client.
const PASSES_MAX: usize = 2;

/// A server that lends pages, as the map describes it.
#[derive(Clone, Copy)]
pub(super) struct Candidate<'a> {
    pub server: ServerId,
    pub pages: Option<u32>,
    pub rack: Option<&'a str>,
}

/// The key of a job's name. Every release must give the same, since a job's clients must agree.
pub(super) fn key_of(job: &str) -> u64 {
    job.bytes().fold(0, |key, byte| mix(key ^ u64::from(byte)))
}

/// The finaliser of SplitMix64.
fn mix(word: u64) -> u64 {
    let word = word.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let word = (word ^ word >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ word >> 31
}

/// Orders the servers. Each is as likely to come first as its size says, and neighbours in the order
/// are in different racks where that is cheap.
pub(super) fn rank(key: u64, candidates: &[Candidate]) -> Vec<ServerId> {
    let sizes = Vec::from_iter(candidates.iter().filter_map(|it| it.pages).map(f64::from));
    let usual = (sizes.iter().sum::<f64>() / sizes.len().max(1) as f64).max(1.0);
    let mut drawn = Vec::from_iter(candidates.iter().map(|it| {
        let lot = (mix(mix(key) ^ it.server.get() as u64) >> 11) + 1;
        let pages = it.pages.filter(|_| !planted!("homes-ignore-size")).map_or(usual, f64::from);
        (-(lot as f64 / (1_u64 << 53) as f64).ln() / pages, it)
    }));
    drawn.sort_by(|one, other| one.0.total_cmp(&other.0));

    let mut waiting = VecDeque::from_iter(drawn.into_iter().map(|(_, it)| it));
    let mut order = Vec::<&Candidate>::with_capacity(waiting.len());
    while !waiting.is_empty() {
        let racks = || order.iter().rev().take(HOMES - 1).filter_map(|it| it.rack);
        let is_new = |it: &&Candidate| racks().all(|rack| Some(rack) != it.rack);
        let passes = if planted!("homes-ignore-racks") { 0 } else { PASSES_MAX };
        let next = waiting.iter().take(passes + 1).position(is_new);
        order.extend(waiting.remove(next.unwrap_or(0)));
    }
    order.into_iter().map(|it| it.server).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const RACKS: [&str; 8] = ["a", "b", "c", "d", "e", "f", "g", "h"];
    const CLIENTS: u64 = 4_000;

    fn pool(servers: usize, shape: impl Fn(usize) -> (u32, usize)) -> Vec<Candidate<'static>> {
        let candidate = |at| {
            let (pages, rack) = shape(at);
            Candidate { server: ServerId::new(at), pages: Some(pages), rack: Some(RACKS[rack]) }
        };
        (0..servers).map(candidate).collect()
    }

    /// A server's seats, as a multiple of its share by size.
    fn load(pool: &[Candidate], server: usize) -> f64 {
        let is_home = |&key: &u64| rank(key, pool)[..HOMES].contains(&ServerId::new(server));
        let pages: u32 = pool.iter().filter_map(|it| it.pages).sum();
        let share = f64::from(pool[server].pages.unwrap()) / f64::from(pages);
        (0..CLIENTS).filter(is_home).count() as f64 / (CLIENTS as f64 * HOMES as f64 * share)
    }

    #[test]
    fn servers_get_seats_by_their_size() {
        let pool = pool(32, |at| (if at < 8 { 4_000 } else { 1_000 }, at % 8));
        for server in [0, 7, 8, 31] {
            assert!((0.8..1.25).contains(&load(&pool, server)), "{}", load(&pool, server));
        }
    }

    #[test]
    fn homes_are_in_different_racks_but_a_small_rack_is_not_swamped() {
        let even = pool(32, |at| (1, at / 4));
        let racks =
            |key| BTreeSet::from_iter(rank(key, &even)[..HOMES].iter().map(|at| at.get() / 4));
        let spread = (0..CLIENTS).filter(|&key| racks(key).len() == HOMES).count();
        assert!(spread as u64 > CLIENTS * 9 / 10, "{spread}");
        assert!(load(&pool(32, |at| (1, at.min(1))), 0) < 1.7);
    }

    #[test]
    fn a_new_server_changes_the_order_of_no_others() {
        let rackless = |servers| {
            Vec::from_iter(
                pool(servers, |_| (1, 0)).into_iter().map(|it| Candidate { rack: None, ..it }),
            )
        };
        for key in 0..50 {
            let mut grown = rank(key, &rackless(33));
            grown.retain(|server| server.get() != 32);
            assert_eq!(grown, rank(key, &rackless(32)));
        }
    }
}
