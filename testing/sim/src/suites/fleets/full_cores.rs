//! After a fleet's restart, work for the dead must not use up the processor time that the living need.

use std::pin::pin;
use std::rc::Rc;

use futures_util::future::select;
use keelring_protocol::Policy;
use keelring_protocol::base::timing::LEASE;
use keelring_protocol::layout::LeaseWord;

use crate::Outcome;
use crate::actors::client::Client;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::world::World;
use crate::world::injection::{Injection, Kind};

scene!("fleets/newcomers-among-the-dead", 0..2, newcomers_among_the_dead);
scene!("fleets/starved-watcher", 0..8, starved_watcher);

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

/// The only survivor runs for a moment every 280 ms. It must leave the dead to others at first, and yet have their
/// pages back in time.
fn starved_watcher(seed: u64, traced: bool) -> Outcome {
    const SEATS: u16 = 16;
    World::run(Scenario::calm(seed, 64, 4, 1, SEATS.into()), traced, async |world| {
        let fleet = start_fleet(world, 3).await;
        let starve = async {
            loop {
                world.inject(Injection { kind: Kind::Pause, span: ms(280) }, &fleet[0].process);
                world.sleep(ms(285)).await;
            }
        };
        let word = |seat| LeaseWord::from_word(world.node.word(world.node.layout.lease_word(seat)));
        let leased = || (0..SEATS).filter(|&seat| word(seat).state.is_leased()).count();
        let judge = async {
            fleet[1..].iter().for_each(|client| client.process.kill());
            world.sleep(LEASE + ms(1_500)).await;
            if leased() < fleet.len() {
                world
                    .fail("stuck", "a client that can hardly renew is the first to reclaim".into());
            }
            world.sleep(ms(3_500)).await;
            if leased() != 1 {
                world.fail("late_reclaim", format!("{} seats are leased", leased()));
            }
        };
        select(pin!(starve), pin!(judge)).await;
    })
}
