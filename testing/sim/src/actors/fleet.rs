//! Starting clients, and keeping the fleet whole.

use std::rc::Rc;

use keelring_protocol::Policy;
use keelring_protocol::base::timing::LINGER_MAX;

use crate::actors::client::Client;
use crate::actors::shipper::Shipper;
use crate::actors::worker::{Worker, work};
use crate::base::executor::ms;
use crate::world::World;

pub(crate) use crate::actors::voters::*;

/// Starts a client of the whole pool, with some refill policy and one to three workers.
pub(crate) fn start_client(world: &Rc<World>) -> Rc<Client> {
    let rng = &world.rng;
    let odd = Policy::default()
        .with_reserve(rng.pick(&[ms(0), ms(5), ms(1_000)]))
        .with_linger(rng.pick(&[ms(0), ms(30), LINGER_MAX]))
        .with_reuse(rng.percent(30));
    let policy = rng.pick(&[Policy::default(), Policy::default(), Policy::PLAIN, odd]);
    let servers = Client::start_on(&world.pool(), policy);
    for _ in 0..rng.within(1..=3) {
        servers[0].process.spawn(work(servers.iter().map(Worker::new).collect()));
    }
    if world.scenario.geometry.parcel_slots > 0 {
        for _ in 0..rng.within(1..=2) {
            servers[0].process.spawn(Shipper(servers.clone()).work());
        }
    }
    servers[world.index].clone()
}

/// Starts the clients and wardens that the fleet lacks, each with this chance in percent.
pub(crate) fn replenish(world: &Rc<World>, chance: u64) {
    replace_voters(world, chance);
    if world.is_withdrawn() {
        return;
    }
    let wardens = world.processes.borrow().iter().filter(|it| it.is_warden()).count();
    for _ in (wardens..world.scenario.wardens).filter(|_| world.rng.percent(chance)) {
        start_warden(world);
    }
    for _ in (world.clients().len()..world.scenario.clients).filter(|_| world.rng.percent(chance)) {
        start_client(world);
    }
}
