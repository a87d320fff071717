//! The storms on parcels, with four further faults: narrow links, other pools' regions, waiters that
//! die, and joins beside a wiped or slow server. The first seeds are scripts.

use std::rc::Rc;
use std::time::Duration;

use keelring_protocol::Policy;
use keelring_protocol::admin::Operator;
use keelring_protocol::layout::{Geometry, Header, SeatState};

use super::recoveries::kill_holders_and_reclaimers;
use super::shortages::among_busy_clients;
use super::staging::{count_seats, inject, start_holder};
use super::{parcels, stores, storms};
use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::shipper::Shipper;
use crate::actors::{fleet, operator};
use crate::base::executor::{Time, extend, ms};
use crate::base::rng::Rng;
use crate::base::scenario::Scenario;
use crate::base::trace::trace;
use crate::checker::Checker;
use crate::machines::node::Node;
use crate::run::faults::slow_link;
use crate::run::lifecycle;
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

/// The speeds of narrow links, in bytes a second. These pools are tiny, and so are their tables.
const RATES: [u64; 3] = [50_000, 200_000, 1_250_000];

/// The seed after the usual storms, which is one more script.
pub(super) const BRIEF_LIVES: u64 = 400;

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let calm = Scenario::calm(seed, 8, 2, 1, 8);
    match seed {
        0 => World::run(calm, traced, death_between_restarts),
        1 => World::run(calm, traced, distant_holder_between_restarts),
        2 => World::run(calm, traced, impatient_caller),
        3 => World::run(Scenario::calm(seed, 256, 256, 1, 32), traced, seldom_caller),
        4 => {
            let geometry = Geometry { parcel_slots: 4, ..calm.geometry };
            World::run(Scenario { geometry, ..calm }, traced, damaged_parcel)
        }
        5 => World::run(Scenario::calm(seed, 256, 2, 2, 128), traced, many_reclaimers_die_once),
        6 => {
            let scenario = Scenario::calm(seed, 64, 8, 1, 8);
            World::run_pool(vec![scenario], traced, stores::store_after_a_refused_store)
        }
        BRIEF_LIVES => World::run(calm, traced, death_between_brief_lives),
        _ => {
            let rng = Rng::new(seed);
            let scenarios = parcels::scenarios(seed, &rng, &[1, 2, 2, 3]);
            storms::run_beside(scenarios, &rng, traced, harass)
        }
    }
}

async fn harass(pool: &[Rc<World>], length: Duration) {
    let rng = &pool[0].rng;
    let (hazards, lull) = ([rng.below(4), rng.below(4)], rng.pick(&[ms(700), ms(3_000)]));
    loop {
        pool[0].sleep(rng.up_to(lull)).await;
        if pool[0].now() >= length {
            return;
        }
        let (world, span) = (rng.pick(pool), rng.up_to(rng.pick(&[ms(2_000), ms(10_000)])));
        match rng.pick(&hazards) {
            0 => narrow_a_link(&world, span),
            1 => serve_a_stray_region(&world, span),
            2 => strike_waiters(&world, span),
            _ => join_beside_trouble(&world, span, length),
        }
    }
}

/// Like a slow link, a narrow one puts its process's deadlines off. It excuses no fence.
fn narrow_a_link(world: &Rc<World>, span: Duration) {
    let processes = world.processes.borrow();
    let wide = processes.iter().filter(|it| it.own_link.bytes_per_s.get().is_none());
    let wide = Vec::from_iter(wide.cloned());
    if wide.is_empty() {
        return;
    }
    let (victim, rate) = (world.rng.pick(&wide), world.rng.pick(&RATES));
    trace!(world, victim, "*** has a link of {rate} bytes a second for {span:.3?}");
    world.count_fault("narrow_link");
    victim.own_link.bytes_per_s.set(Some(rate));
    extend(&victim.link_troubled_until, world.now() + span);
    world.spawn(async move {
        victim.env.sleep(span).await;
        extend(&victim.link_troubled_until, victim.own_link.transmit(victim.env.now(), 0));
        victim.own_link.bytes_per_s.take();
    });
}

/// The node serves a fresh region of another pool, another server or another history for a while.
fn serve_a_stray_region(world: &Rc<World>, span: Duration) {
    let node = &world.node;
    // A second mistake could add up to more than a client waits for.
    let (Ok(own), true) = (node.header(), node.misplaced.until().is_zero()) else { return };
    let stray = Node::new(world.scenario.geometry);
    node.memory.swap(&stray.memory);
    lifecycle::format_alone(world);
    node.memory.swap(&stray.memory);

    let mut header = Header { revision: own.revision + 1, ..stray.header().expect("it is new") };
    header.history = own.history;
    match world.rng.below(4) {
        0 => header.pool = "other".into(),
        1 => header.server += 1,
        _ => header.history += 1,
    }
    trace!(world, "server", "*** serves {header:?} for {span:.3?}");
    let bytes = header.encode();
    stray.memory.borrow_mut()[..bytes.len()].copy_from_slice(&bytes);
    stray.place.set(node.place.get() + 1);
    stray.incarnation.set(u64::MAX);
    stray.started_at.set(world.now());
    node.stray.replace(Some(Rc::new(stray)));
    node.restart(world.now(), span);
    node.misplaced.begin(world.now(), span);
}

/// The next few clients that touch the wait list stop there.
fn strike_waiters(world: &Rc<World>, span: Duration) {
    for _ in 0..world.rng.within(1..=3) {
        let kind = world.rng.pick(&[Kind::Crash, Kind::Crash, Kind::Pause, Kind::CutBoth]);
        let verbs = world.rng.within(0..=4);
        world.failpoints.arm(Failpoint::at_step("wait", verbs, Injection { kind, span }));
    }
}

/// A server is wiped or turns slow, and a new client then joins a job that exists, and lists it.
fn join_beside_trouble(world: &Rc<World>, span: Duration, storm_ends_at: Time) {
    let Some(victim) = world.processes.borrow().first().cloned() else { return };
    let (jobs, rng) = (world.parcels.borrow().open_jobs(), &world.rng);
    if jobs.is_empty() {
        return;
    }
    let kind = rng.pick(&[Kind::ServerBlank, Kind::SlowServer]);
    world.inject(Injection { kind, span: span / rng.pick(&[1, 100]) }, &victim);
    let job = rng.pick(&jobs);
    let shipper = Shipper(Client::start_on(&world.pool(), Policy::PLAIN));
    let (world, wait) = (world.clone(), rng.up_to(span));
    shipper.0[0].process.clone().spawn(async move {
        world.sleep(wait).await;
        if let Some(group) = shipper.join(job).await {
            world.count_fault("join_beside_trouble");
            shipper.list(&group).await;
            _ = shipper.seal(&group, 1).await;
            shipper.list(&group).await;
        }
        // After the storm, this may be the only watcher.
        if shipper.0[0].process.time() < storm_ends_at {
            shipper.0[0].close();
        }
    });
}

/// The node restarts so often that no session lasts for half a lease. The time between still adds up.
async fn death_between_restarts(world: &Rc<World>) {
    lifecycle::supervise(world);
    let (warden, holder) = (fleet::start_warden(world), start_holder(world).await);
    inject(world, Kind::Crash, 0, &holder.process);
    for _ in 0..30 {
        world.sleep(ms(1_900)).await;
        inject(world, Kind::ServerRestart, 10, &warden);
    }
    lifecycle::conclude(world).await;
}

/// No session lasts long enough to raise a tally, so only the warden's own count can add up. It does
/// so once the holder is evicted.
async fn death_between_brief_lives(world: &Rc<World>) {
    lifecycle::supervise(world);
    let (warden, holder) = (fleet::start_warden(world), start_holder(world).await);
    inject(world, Kind::Crash, 0, &holder.process);
    let id = holder.process.id();
    world.orders.evictions.borrow_mut().insert(id, None);
    operator::insist(&world.pool(), async move |it: &Operator| it.evict(id).await).await;
    for _ in 0..150 {
        inject(world, Kind::ServerRestart, 10, &warden);
        world.sleep(ms(800)).await;
    }
    if count_seats(world, SeatState::Live) + count_seats(world, SeatState::Evicted) > 0 {
        world.fail(
            "stuck",
            "an evicted client keeps its seat while the node keeps restarting".into(),
        );
    }
    lifecycle::conclude(world).await;
}

/// The node's lives are too short for a distant holder to come back, and long enough for a warden.
async fn distant_holder_between_restarts(world: &Rc<World>) {
    lifecycle::supervise(world);
    let (warden, holder) = (fleet::start_warden(world), start_holder(world).await);
    slow_link(&holder.process, ms(300), ms(40_000));
    world.sleep(ms(8_000)).await;
    for _ in 0..20 {
        inject(world, Kind::ServerRestart, 10, &warden);
        world.sleep(ms(1_200)).await;
    }
    lifecycle::conclude(world).await;
}

scene!("hazards/newly-distant-holder", 0..16, |seed, traced| {
    World::run(Scenario::calm(seed, 8, 2, 1, 8), traced, newly_distant_holder)
});

/// A known issue. A holder's link turns slow during a restart, and further restarts begin in the middle of its resume.
/// Only a resume's last CAS publishes the distance.
async fn newly_distant_holder(world: &Rc<World>) {
    lifecycle::supervise(world);
    let (warden, holder) = (fleet::start_warden(world), start_holder(world).await);
    inject(world, Kind::ServerRestart, 5_000, &warden);
    slow_link(&holder.process, ms(300), ms(60_000));
    let is_resuming = || count_seats(world, SeatState::Resuming) == 1;
    lifecycle::expect(world, "the holder resumes", ms(15_000), is_resuming).await;
    for _ in 0..20 {
        inject(world, Kind::ServerRestart, 10, &warden);
        world.sleep(ms(1_200)).await;
    }
    lifecycle::conclude(world).await;
}

/// A caller asks for one page after each gap, and never waits. Only the checker judges its refusals.
async fn ask_without_waiting(world: &Rc<World>, gap: Duration, times: usize) {
    let client = Client::start(world, Policy::default());
    world.sleep(ms(2_000)).await;
    for _ in 0..times {
        if !client.grab_at_once(1).is_empty() {
            return;
        }
        world.sleep(gap).await;
    }
}

async fn impatient_caller(world: &Rc<World>) {
    lifecycle::supervise(world);
    ask_without_waiting(world, ms(100), 20).await;
    lifecycle::conclude(world).await;
}

async fn seldom_caller(world: &Rc<World>) {
    lifecycle::supervise(world);
    among_busy_clients(world, 3, ask_without_waiting(world, ms(2_100), 4)).await;
}

/// A part is spoilt, as by an overdue WRITE. Its parcel has not been freed, so it must not be called gone.
async fn damaged_parcel(world: &Rc<World>) {
    let (node, shipper) = (&world.node, Shipper(vec![start_holder(world).await]));
    let job = world.parcels.borrow_mut().new_job(world, ms(60_000));
    world.sleep(ms(2_000)).await;
    let group = shipper.join(job).await.expect("there is room");
    shipper.seal(&group, 1).await.expect("nothing is in its way");
    world.checker(Checker::expect_corruption);
    // The checksum is the first half of a body's first word.
    for address in node.layout.table().map(|slot| node.layout.part(slot)) {
        node.set_word(address, node.word(address) ^ 1);
    }
    shipper.read(0).await;
}

/// No seat loses more than two reclaimers, so the deaths of the others put no page off.
async fn many_reclaimers_die_once(world: &Rc<World>) {
    lifecycle::supervise(world);
    kill_holders_and_reclaimers(world).await;
    fleet::start_warden(world);
    world.sleep(ms(10_000)).await;
}
