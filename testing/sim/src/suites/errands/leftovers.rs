//! An errand's leftovers, while other clients want them, their server is away, or their takers are preempted.

use keelring_protocol::Policy;
use keelring_protocol::layout::Geometry;

use super::{PAGES, STEPS, advance, begin, cold_client, demand, scenario};
use crate::Outcome;
use crate::actors::client::Client;
use crate::base::executor::{ms, us};
use crate::base::rng::Rng;
use crate::base::scenario::Scenario;
use crate::run::lifecycle;
use crate::suites::{staging, storms};
use crate::world::World;
use crate::world::injection::Kind;

scene!("grabs/wanted-leftovers", 0..64, run_wanted, reaches["ErrandAdopted"]);
scene!("storms/preempted-leftovers", 0..40, run_preempted, reaches["ErrandAdopted"]);

/// A rival asks for the whole pool, and the errand's client for a page now and then. The checker judges each answer.
fn run_wanted(seed: u64, traced: bool) -> Outcome {
    use Kind::*;
    World::run(Scenario { drift: true, ..scenario(seed) }, traced, async move |world| {
        let (client, rng) = (cold_client(world).await, &world.rng);
        let has_won = advance(&client, &mut begin(&client), STEPS).await == Some(true);
        demand(world, has_won, "hung", "a calm errand has failed");
        let kinds = [ServerPause, ServerRestart, CutRequests, CutReplies, CutBoth, Stall, Pause];
        if let Some(&kind) = kinds.get(seed as usize % 8) {
            staging::inject(world, kind, rng.pick(&[300, 1_500, 9_000]), &client.process);
        }
        let rival = Client::start(world, Policy::PLAIN);
        for _ in 0..600 {
            _ = rival.grab(PAGES, ms(5)).await;
            if rng.percent(seed / 8 % 3) {
                client.grab_at_once(1);
            }
            world.sleep(ms(15)).await;
        }
        lifecycle::conclude(world).await;
    })
}

/// A storm with long batches, in which workers lose their processors between a copy and its CAS.
fn run_preempted(seed: u64, traced: bool) -> Outcome {
    let rng = Rng::new(seed);
    let (storm, batch) = (storms::scenario(seed, &rng), rng.pick(&[4, 8]));
    let scenario = Scenario {
        geometry: Geometry { pages: 100 * batch, batch, lanes: 1, ..storm.geometry },
        held_max: batch as usize * rng.pick(&[3, 12, 40]),
        keep_alive: true,
        latency: us(2),
        jitter: us(1),
        errand_stalls: Some(10),
        preemptions: 20,
        ..storm
    };
    storms::run_faults_on(scenario, &rng, traced)
}
