//! Starting clients and wardens.

use std::rc::Rc;

use keelring_protocol::base::timing::LINGER_MAX;
use keelring_protocol::{Policy, Survey, run_warden};

use crate::actors::client::Client;
use crate::actors::shipper::Shipper;
use crate::actors::wardens;
use crate::actors::worker::{Worker, work};
use crate::base::executor::ms;
use crate::fabric;
use crate::machines::process::Process;
use crate::world::World;

/// Starts a process that only watches.
pub(crate) fn start_warden(world: &Rc<World>) -> Rc<Process> {
    watch(world, world.new_process("warden"), Rc::default())
}

/// Starts one such process for the whole pool. In a large pool it writes the board.
pub(crate) fn start_pool_warden(pool: &[Rc<World>]) -> Vec<Rc<Process>> {
    let (first, survey) = (pool[0].new_process("warden"), Rc::<Survey>::default());
    let others = Vec::from_iter(pool[1..].iter().map(|world| world.new_facet(&first)));
    let facets = pool.iter().zip([vec![first], others].concat());
    facets.map(|(world, process)| watch(world, process, survey.clone())).collect()
}

fn watch(world: &Rc<World>, process: Rc<Process>, survey: Rc<Survey>) -> Rc<Process> {
    let server = fabric::server(world, &process);
    // Only groups depend on a warden to catch a node up.
    if world.scenario.geometry.parcel_slots > 0 {
        process.spawn(catch_up(world.clone()));
    }
    let world = world.clone();
    let dial =
        move |other| world.pool().get(other).map(|at| fabric::server(at, &at.new_operator()));
    process.start(async move { match run_warden(&server, &survey, dial, |_| {}, |_| {}).await {} });
    process
}

/// Lets the wardens elect a leader once a node has restarted, and needs a stamp.
async fn catch_up(world: Rc<World>) {
    loop {
        world.sleep(ms(500)).await;
        if wardens::is_unstamped(&world) {
            return wardens::start(&world);
        }
    }
}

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
    if world.is_withdrawn() {
        return;
    }
    let clients = world.clients().len();
    let wardens = world.processes.borrow().len() - clients;
    for _ in (clients..world.scenario.clients).filter(|_| world.rng.percent(chance)) {
        start_client(world);
    }
    for _ in (wardens..world.scenario.wardens).filter(|_| world.rng.percent(chance)) {
        start_warden(world);
    }
}
