//! Storms on several mechanisms at once: homes, parcels, errands and an operator's commands.

use futures_util::future::join;
use keelring_protocol::layout::Geometry;

use super::{deep_rings, homes, operations, parcels, pools, storms};
use crate::Outcome;
use crate::base::executor::us;
use crate::base::rng::Rng;
use crate::base::scenario::Scenario;

scene!("homes/parcels", 0..20, parcels_in_a_large_pool, reaches["parcel_spanned_servers"]);
scene!("homes/errands", 0..10, errands_in_a_large_pool, reaches["ErrandAdopted"]);
scene!("parcels/errands", 0..30, errands_beside_seals, reaches["ErrandAdopted"]);
scene!("operations/errands", 0..30, errands_beside_an_operator, reaches["ErrandAdopted"]);

/// The same server, near and deep enough for errands.
fn with_errands(scenario: Scenario, rng: &Rng) -> Scenario {
    let errand_stalls = Some(rng.pick(&[0, 20, 60]));
    let deep = deep_rings::deepen(scenario, rng);
    Scenario { keep_alive: true, latency: us(2), jitter: us(2), errand_stalls, ..deep }
}

fn parcels_in_a_large_pool(seed: u64, traced: bool) -> Outcome {
    let rng = Rng::new(seed);
    let roomy = |it: Scenario| Scenario {
        geometry: Geometry { seats: 64, ..it.geometry },
        clients: 2,
        ..it
    };
    let scenarios = parcels::scenarios(seed, &rng, &[5, 6, 8]).into_iter().map(roomy);
    storms::run_beside(scenarios.collect(), &rng, traced, async |pool, length| {
        join(parcels::harass(pool, length), homes::keep_board(pool, length)).await;
    })
}

fn errands_in_a_large_pool(seed: u64, traced: bool) -> Outcome {
    let rng = Rng::new(seed);
    let scenarios = homes::scenarios(seed, &rng).into_iter().map(|it| with_errands(it, &rng));
    storms::run_beside(scenarios.collect(), &rng, traced, homes::keep_board)
}

fn errands_beside_seals(seed: u64, traced: bool) -> Outcome {
    let rng = Rng::new(seed);
    let scenarios = parcels::scenarios(seed, &rng, &[1, 1, 2]).into_iter();
    let scenarios = scenarios.map(|it| with_errands(it, &rng));
    storms::run_beside(scenarios.collect(), &rng, traced, parcels::harass)
}

fn errands_beside_an_operator(seed: u64, traced: bool) -> Outcome {
    let rng = Rng::new(seed);
    let scenarios = pools::scenarios(seed, &rng).into_iter().map(|it| with_errands(it, &rng));
    storms::run_beside(scenarios.collect(), &rng, traced, operations::operate)
}
