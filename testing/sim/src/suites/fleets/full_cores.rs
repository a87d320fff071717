//! After a fleet's restart, work for the dead must not use up the processor time that the living need.

use std::rc::Rc;

use keelring_protocol::Policy;

use crate::Outcome;
use crate::actors::client::Client;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::world::World;

scene!("fleets/newcomers-among-the-dead", 0..2, newcomers_among_the_dead);

async fn start_fleet(world: &Rc<World>, count: usize) -> Vec<Rc<Client>> {
    let clients = Vec::from_iter((0..count).map(|_| Client::start(world, Policy::PLAIN)));
    world.sleep(ms(2_000) + world.rng.up_to(ms(450))).await;
    clients
}

/// Half of a fleet has died, and is suspected by now. Those who join must not each read the whole table of seats.
fn newcomers_among_the_dead(seed: u64, traced: bool) -> Outcome {
    const SEATS: u32 = 1_024;
    let scenario = Scenario { checked: false, ..Scenario::calm(seed, 64, 4, 8, SEATS) };
    World::run(scenario, traced, async |world| {
        let fleet = start_fleet(world, 640).await;
        fleet.iter().step_by(2).for_each(|client| client.process.kill());
        world.sleep(ms(3_000)).await;
        let before = world.counts.borrow().bytes;
        let newcomers = [(); 40].map(|()| Client::start(world, Policy::PLAIN));
        world.sleep(ms(10)).await;
        let each = (world.counts.borrow().bytes - before) / newcomers.len() as u64;
        if !(500..8 * u64::from(SEATS)).contains(&each) {
            world.fail("stuck", format!("a newcomer moves {each} bytes to join"));
        }
    })
}
