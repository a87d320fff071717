//! Storms on clients that share one planner among several unequal servers.
//!
//! Each server has its own judge, and each judge hears of every refusal. So a server that is cut
//! off, paused or dry must not keep a client from the pages of the others.

use keelring_protocol::layout::Geometry;

use super::storms;
use crate::Outcome;
use crate::dice::Dice;
use crate::scenario::Scenario;

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let dice = Dice::new(seed);
    let (fleet, servers) = (storms::scenario(seed, &dice), dice.pick(&[2, 2, 3, 4]));
    let appetite = dice.pick(&[fleet.appetite, 16, 200]);
    let server = |_| {
        let own = storms::scenario(seed, &dice);
        let mut geometry = Geometry { seats: fleet.geometry.seats, ..own.geometry };
        // Batches are dealt ahead of need only from rings that are not low.
        if dice.percent(40) {
            geometry.pages = geometry.batch * dice.within(8..=40) as u32;
        }
        let Scenario { clients, beat, drift, lockstep, .. } = fleet;
        Scenario { geometry, appetite, clients, beat, drift, lockstep, ..own }
    };
    let scenarios = (0..servers).map(server).collect();
    storms::run_on_pool(scenarios, dice.within(0..=servers - 1), &dice, traced)
}
