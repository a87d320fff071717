//! Storms on clients that share one planner among several unequal servers.
//!
//! Each server has its own checker, and each checker hears of every refusal. So a server that is
//! cut off, paused or dry must not keep a client from the pages of the others.

use keelring_protocol::layout::Geometry;

use super::storms;
use crate::Outcome;
use crate::base::rng::Rng;
use crate::base::scenario::Scenario;

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let rng = Rng::new(seed);
    let scenarios = scenarios(seed, &rng);
    let calm = rng.within(0..=scenarios.len() - 1);
    storms::run_on_pool(scenarios, calm, &rng, traced)
}

/// Two to four unequal servers, with one fleet.
pub(super) fn scenarios(seed: u64, rng: &Rng) -> Vec<Scenario> {
    let (fleet, servers) = (storms::scenario(seed, rng), rng.pick(&[2, 2, 3, 4]));
    let held_max = rng.pick(&[fleet.held_max, 16, 200]);
    let server = |_| {
        let own = storms::scenario(seed, rng);
        let mut geometry = Geometry { seats: fleet.geometry.seats, ..own.geometry };
        // Batches are dealt ahead of need only from rings that are not low.
        if rng.percent(40) {
            geometry.pages = geometry.batch * rng.within(8..=40) as u32;
        }
        let Scenario { clients, wake_period, drift, lockstep, .. } = fleet;
        Scenario { geometry, held_max, clients, wake_period, drift, lockstep, ..own }
    };
    (0..servers).map(server).collect()
}

/// The same storms, on one server or several, while workers are preempted in their grabs.
pub(super) fn run_with_preemptions(seed: u64, traced: bool) -> Outcome {
    let rng = Rng::new(seed);
    let mut scenarios = scenarios(seed, &rng);
    scenarios.truncate(rng.within(1..=3));
    scenarios.iter_mut().for_each(|scenario| scenario.preemptions = 20);
    storms::run_on_pool(scenarios, 0, &rng, traced)
}
