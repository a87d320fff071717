//! A fleet of idle clients restarts, and its servers can answer only about twice its usual round trips. The
//! fleet must calm down by itself, and lose no lease.

use std::rc::Rc;

use keelring_protocol::Policy;

use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::fleet;
use crate::base::executor::{ms, us};
use crate::base::scenario::Scenario;
use crate::world::World;

scene!("fleets/idle-restart", 0..2, run);

const CLIENTS: usize = 100;
const SERVERS: usize = 4;

fn run(seed: u64, traced: bool) -> Outcome {
    let mut scenario = Scenario::calm(seed, 1 << 17, 8, 8, 256);
    (scenario.checked, scenario.clients, scenario.geometry.segment_len) = (false, 0, 1_024);
    (scenario.trip_gap, scenario.atomic_gap) = (ms(1), us(1));
    scenario.geometry.quarantine = ms(30_000);
    World::run_pool(vec![scenario; SERVERS], traced, async move |pool| {
        let world = &pool[0];
        pool.iter().for_each(|world| drop(fleet::start_warden(world)));
        let old = start_fleet(pool, 50).await;
        world.sleep(ms(3_000)).await;
        let usual = trips_in_two_ticks(world).await;
        old.iter().flatten().for_each(|client| client.process.kill());
        let new = start_fleet(pool, 2).await;
        world.sleep(ms(25_000)).await;
        let trips = trips_in_two_ticks(world).await;
        let lost: u64 = new.iter().map(|client| client[0].cache.counters().leases_lost.get()).sum();
        if lost > 0 {
            world.fail("evicted", format!("the restart costs {lost} leases of new clients"));
        } else if trips > usual + usual / 4 {
            world.fail("stuck", format!("an idle fleet makes {trips} round trips, not {usual}"));
        }
    })
}

async fn start_fleet(pool: &[Rc<World>], gap_ms: u64) -> Vec<Vec<Rc<Client>>> {
    let mut clients = Vec::new();
    for _ in 0..CLIENTS {
        clients.push(Client::start_on(pool, Policy::default()));
        pool[0].sleep(ms(gap_ms)).await;
    }
    clients
}

async fn trips_in_two_ticks(world: &World) -> u64 {
    let before = world.counts.borrow().round_trips;
    world.sleep(ms(900)).await;
    world.counts.borrow().round_trips - before
}
