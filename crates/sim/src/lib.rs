//! Virtual time and a hostile fabric around the protocol that ships.

mod client;
mod dice;
mod executor;
mod fabric;
mod faults;
mod judge;
mod process;
mod report;
mod scenario;
mod storm;
mod story;
mod trace;
mod worker;
mod world;

pub use report::{Report, run_seeds};
pub use world::{Counts, Outcome, Violation};

use scenario::Scenario;
use world::World;

/// Runs one seed: a tiny pool, a storm of faults, and the checks after it. The same seed always
/// gives the same run, with or without its trace.
pub fn run_seed(seed: u64, traced: bool) -> Outcome {
    World::run(Scenario::random(seed), traced, async |world| {
        story::supervise(world);
        storm::rage(world).await;
        story::conclude(world).await;
    })
}
