//! Open takes and slots that are claimed ahead, beside everything else that a seat does.

use std::rc::Rc;
use std::time::Duration;

use keelring_protocol::layout::{Geometry, OwnerTag};

use super::{operations, parcels, pools, storms};
use crate::Outcome;
use crate::base::executor::ms;
use crate::base::rng::Rng;
use crate::base::scenario::Scenario;
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

scene!("operations/deep-ring", 0..60, run_operations, reaches ["ClaimsLeftOpen", "server_removed"]);
scene!("parcels/deep-ring", 0..60, run_parcels, reaches ["ClaimsLeftOpen", "TakeCarriedOver"]);
scene!("storms/broken-visits", 0..100, run_broken_visits, reaches["TakeCarriedOver"]);
scene!("storms/no-ledger-space", 0..60, run_without_space, reaches["ClaimsLeftOpen"]);

/// The same server, with so many batches that claims stay open.
pub(super) fn deepen(scenario: Scenario, rng: &Rng) -> Scenario {
    let batch = rng.pick(&[1, 2, 4]);
    let pages = rng.pick(&[60, 120]) * batch;
    let geometry = Geometry { pages, batch, lanes: 1, ..scenario.geometry };
    Scenario { geometry, held_max: batch as usize * rng.pick(&[1, 2, 3, 3, 20]), ..scenario }
}

fn run_operations(seed: u64, traced: bool) -> Outcome {
    let rng = Rng::new(seed);
    let scenarios = pools::scenarios(seed, &rng).into_iter().map(|it| deepen(it, &rng));
    storms::run_beside(scenarios.collect(), &rng, traced, operations::operate)
}

fn run_parcels(seed: u64, traced: bool) -> Outcome {
    let rng = Rng::new(seed);
    let scenarios = parcels::scenarios(seed, &rng, &[1, 1, 2]).into_iter();
    let scenarios = scenarios.map(|it| deepen(it, &rng));
    storms::run_beside(scenarios.collect(), &rng, traced, parcels::harass)
}

fn run_broken_visits(seed: u64, traced: bool) -> Outcome {
    let rng = Rng::new(seed);
    let scenario = Scenario { disorder: 50, ..deepen(storms::scenario(seed, &rng), &rng) };
    storms::run_beside(vec![scenario], &rng, traced, break_visits)
}

/// Breaks sessions in the middle of claims, and again while their resumes carry the open takes over.
async fn break_visits(pool: &[Rc<World>], length: Duration) {
    let (world, rng) = (&pool[0], &pool[0].rng);
    let second = rng.pick(&[Kind::Reset, Kind::Reset, Kind::Crash, Kind::Pause, Kind::Close]);
    while world.now() < length {
        let step = rng.pick(&["take.claim", "take.claim", "give.claim", "take.commit"]);
        for (step, kind) in [(step, Kind::Reset), ("resume.carry", second)] {
            let injection = Injection { kind, span: rng.up_to(rng.pick(&[ms(1), ms(300)])) };
            if kind == Kind::Reset || rng.percent(20) {
                world.failpoints.arm(Failpoint::at_step(step, rng.within(0..=4), injection));
            }
        }
        world.sleep(rng.up_to(ms(1_200))).await;
    }
}

fn run_without_space(seed: u64, traced: bool) -> Outcome {
    let rng = Rng::new(seed);
    let scenario = deepen(storms::scenario(seed, &rng), &rng);
    storms::run_beside(vec![scenario], &rng, traced, take_space)
}

/// Now and then, every free segment belongs to a seat that does not exist.
async fn take_space(pool: &[Rc<World>], length: Duration) {
    let (world, node) = (&pool[0], &pool[0].node);
    let nobody = OwnerTag { seat: 9_999, generation: 0 }.to_owner();
    let replace = |from, to| {
        let owners = (0..node.layout.segments).map(|segment| node.layout.owner(segment));
        owners.filter(|&at| node.word(at) == from).for_each(|at| node.set_word(at, to));
    };
    while world.now() < length {
        // A restarted node's clients spend most of their second in waiting, which leaves no time for this fault.
        if !(node.troubled_until()..node.troubled_until() + ms(1_000)).contains(&world.now())
            || world.now() < ms(1_000)
        {
            replace(0, nobody);
        }
        world.sleep(world.rng.up_to(ms(350))).await;
        replace(nobody, 0);
        world.sleep(ms(300) + world.rng.up_to(ms(500))).await;
    }
}
