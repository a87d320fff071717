//! The store behind parcels and streams: scripts for each of its rules, and storms.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join, join_all};
use keelring_protocol::client::cache::Refusal;
use keelring_protocol::client::parcels::{Failure, Manifest};
use keelring_protocol::client::store::{StoreError, StoreOptions};
use keelring_protocol::layout::Geometry;
use keelring_protocol::{Policy, ServerId};

use super::operations::set_limit;
use super::{pools, storms};
use crate::Outcome;
use crate::actors::client::{Chunk, Client, Storer};
use crate::actors::fleet;
use crate::actors::shipper::Shipper;
use crate::base::executor::ms;
use crate::base::rng::Rng;
use crate::base::scenario::Scenario;
use crate::machines::link::Queue;
use crate::run::lifecycle;
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

/// The seeds after which the scripts repeat, with other details.
pub(super) const COUNT: u64 = 10;

/// The pages of each server.
const PAGES: usize = 64;

/// The free pages of a server that is nearly full.
const FEW: usize = 8;

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let (rng, script) = (Rng::new(seed), seed % COUNT);
    if script > 5 {
        return storms::run_beside(pools::scenarios(seed, &rng), &rng, traced, store_at_random);
    }
    let calm = Scenario::calm(seed, PAGES as u32, rng.pick(&[1, 4, 8]), rng.pick(&[1, 2]), 8);
    let geometry = Geometry { parcel_slots: if script == 0 { 24 } else { 0 }, ..calm.geometry };
    let scenario = Scenario { geometry, drift: rng.percent(50), ..calm };
    World::run_pool(vec![scenario; 3], traced, async move |pool| {
        pool.iter().for_each(lifecycle::supervise);
        let policy = pool[0].rng.pick(&[Policy::default(), Policy::PLAIN]);
        let storer = Storer::new(&Client::start_on(pool, policy));
        pool[0].sleep(ms(1_000) + pool[0].rng.up_to(ms(500))).await;
        match script {
            0 => rolling_restart(pool, &storer).await,
            1 => silent_channels(pool, &storer).await,
            2 => full_pool(pool, &storer).await,
            3 => at_the_limit(pool, &storer).await,
            4 => one_server_each(pool, &storer).await,
            _ => lost_lease(pool, &storer).await,
        }
        lifecycle::conclude_pool(pool).await;
    })
}

/// Runs a script on four servers, of which another client holds nearly all pages.
pub(super) fn run_nearly_full(seed: u64, traced: bool) -> Outcome {
    let rng = Rng::new(seed);
    let calm = Scenario::calm(seed, PAGES as u32, rng.pick(&[1, 4, 8]), rng.pick(&[1, 2]), 8);
    World::run_pool(vec![calm; 4], traced, async move |pool| {
        pool.iter().for_each(lifecycle::supervise);
        let (world, holder) = (&pool[0], Storer::new(&Client::start_on(pool, Policy::PLAIN)));
        let patient = StoreOptions::default().with_full_wait(ms(5_000));
        let (all, _) = succeeds(world, 6_000, holder.write(4 * PAGES, patient, None)).await;
        if seed.is_multiple_of(2) {
            holder.release(all.into_iter().filter(|page| page.index() < FEW as u32).collect());
            crowd_at_the_last_pages(pool).await;
        } else {
            let roomy = world.rng.within(0..=3);
            holder.release(
                all.into_iter().filter(|page| page.server() == ServerId::new(roomy)).collect(),
            );
            room_on_a_silent_server(pool, roomy).await;
        }
        lifecycle::conclude_pool(pool).await;
    })
}

/// Each server has [`FEW`] pages, and the threads of several clients all want more than the pool has.
/// Their pages keep moving, so no sweep can prove that a server is empty.
async fn crowd_at_the_last_pages(pool: &[Rc<World>]) {
    let world = &pool[0];
    let policy = world.rng.pick(&[Policy::default(), Policy::PLAIN]);
    let clients: Vec<_> =
        (0..world.rng.pick(&[1, 2, 4])).map(|_| Client::start_on(pool, policy)).collect();
    world.sleep(ms(1_500)).await;
    let threads = clients.iter().chain(&clients).map(async |client| {
        for _ in 0..4 {
            let options = StoreOptions::default()
                .with_full_wait(ms(world.rng.pick(&[0, 0, 300])))
                .with_one_server(world.rng.percent(75));
            is_refused(&Storer::new(client), 5 * FEW, options, ms(300)).await;
            world.sleep(world.rng.up_to(ms(100))).await;
        }
    });
    join_all(threads).await;
    // The refusals have left every page free.
    world.sleep(ms(2_000)).await;
    let storer = Storer::new(&clients[0]);
    succeeds(world, 2_000, storer.write(4 * FEW, StoreOptions::default(), None)).await;
}

/// An idle client's store is refused, and many pages then pass through the ring. That client must keep
/// none of them from a store that needs the whole pool.
pub(super) async fn store_after_a_refused_store(pool: &[Rc<World>]) {
    let world = &pool[0];
    let [holder, idle] = [(); 2].map(|()| Storer::new(&Client::start_on(pool, Policy::PLAIN)));
    let patient = StoreOptions::default().with_full_wait(ms(5_000));
    let (all, _) = succeeds(world, 6_000, holder.write(PAGES, patient, None)).await;
    world.sleep(ms(2_000)).await;
    is_refused(&idle, PAGES / 2, hasty().with_one_server(true), ms(300)).await;
    holder.release(all);
    for _ in 0..8 {
        world.sleep(ms(100)).await;
        holder.release(succeeds(world, 500, holder.write(PAGES / 2, patient, None)).await.0);
    }
    world.sleep(ms(1_000)).await;
    succeeds(world, 2_000, holder.write(PAGES, StoreOptions::default(), None)).await;
}

/// The only server with room is silent for a moment. Even a hasty call waits for that server.
async fn room_on_a_silent_server(pool: &[Rc<World>], roomy: usize) {
    let (world, storer) = (&pool[0], Storer::new(&Client::start_on(pool, Policy::default())));
    world.sleep(ms(1_500) + world.rng.up_to(ms(500))).await;
    let (process, until) = (&storer.servers[roomy].process, world.now() + ms(400));
    for connection in process.connections.borrow().iter().filter_map(|at| at.upgrade()) {
        connection.hold(Queue::Control, until);
    }
    let options = hasty().with_one_server(world.rng.percent(50));
    succeeds(world, 1_000, storer.write(PAGES * 3 / 4, options, None)).await;
}

/// Ends the run unless a call succeeds within so many milliseconds.
async fn succeeds<T, E: std::fmt::Debug>(
    world: &World,
    limit: u64,
    call: impl Future<Output = Result<T, E>>,
) -> T {
    let (began, outcome) = (world.now(), call.await);
    let took = world.now() - began;
    match outcome {
        Ok(outcome) if took <= ms(limit) => return outcome,
        _ => world.fail("hung", format!("after {took:?}, a call got {:?}", outcome.err())),
    }
    std::future::pending().await
}

/// Ends the run unless a chunk is refused for lack of room, no sooner than the caller has chosen and
/// hardly later.
async fn is_refused(storer: &Storer, count: usize, options: StoreOptions, slack: Duration) {
    use Refusal::{Empty, OverLimit, TooFew};
    let (world, wait) = (storer.servers[0].world(), options.full_wait);
    let (began, outcome) = (world.now(), storer.write(count, options, None).await);
    let is_full = matches!(outcome, Err(StoreError::Refused(Empty | TooFew | OverLimit)));
    let took = world.now() - began;
    if !is_full || took < wait.mul_f64(0.98) || took > wait + slack {
        world.fail("hung", format!("{options:?} at a full pool: {outcome:x?} after {took:?}"));
    }
}

fn hasty() -> StoreOptions {
    StoreOptions::default().with_full_wait(Duration::ZERO)
}

/// Each server restarts in turn: in the middle of a seal, just before one, just before a read, or so
/// long before a seal that the client knows of it.
async fn rolling_restart(pool: &[Rc<World>], storer: &Storer) {
    let (world, shipper) = (&pool[0], Shipper(storer.servers.clone()));
    let job = world.parcels.borrow_mut().new_job(world, world.scenario.geometry.lease);
    let group = succeeds(world, 100, async { shipper.join(job).await.ok_or(()) }).await;
    let options = StoreOptions::default().with_one_server(true);
    for (number, server) in pool.iter().enumerate() {
        let span = ms(world.rng.pick(&[300, 3_000, 8_000]));
        let restart = Injection { kind: Kind::ServerRestart, span };
        let restart_now = || server.inject(restart, &storer.servers[number].process);
        let chunk =
            succeeds(world, 2_000, storer.write(4, options, Some(ServerId::new(number)))).await;
        let moment = world.rng.below(4);
        match moment {
            0 => server.failpoints.arm(Failpoint::at_step("seal.commit", 0, restart)),
            1 => restart_now(),
            2 => {}
            _ => {
                restart_now();
                world.sleep(span / 3).await;
            }
        }
        let mut store = storer.store(options);
        succeeds(world, 10_000, shipper.seal_pages(&group, chunk, Some(store.until()))).await;
        if moment == 2 {
            restart_now();
        }
        let reference = world.parcels.borrow().sealed[number].reference;
        let open = store.persist(async |_| Ok(Manifest::load(&shipper, reference).await?));
        let write = storer.write(4, StoreOptions::default(), None);
        let (_, other) = join(succeeds(world, 10_000, open), succeeds(world, 500, write)).await;
        storer.release(other.0);
        shipper.read(number).await;
    }
}

/// One server renews leases and lends pages, but no byte of a page reaches it.
async fn silent_channels(pool: &[Rc<World>], storer: &Storer) {
    let (world, silent) = (&pool[0], pool[0].rng.within(0..=2));
    let (process, until) = (&storer.servers[silent].process, world.now() + ms(20_000));
    for connection in process.connections.borrow().iter().filter_map(|at| at.upgrade()) {
        connection.hold(Queue::Data, until);
    }
    while world.now() + ms(4_000) < until {
        let options = StoreOptions::default().with_one_server(world.rng.percent(50));
        let chunk = succeeds(world, 3_500, storer.write(12, options, None)).await;
        succeeds(world, 100, storer.read(&chunk)).await;
        storer.release(chunk.0);
        world.sleep(ms(300)).await;
    }
    world.executor.sleep_until(until).await;
}

/// Another client holds the whole pool, and then returns a part of it.
async fn full_pool(pool: &[Rc<World>], storer: &Storer) {
    let (world, holder) = (&pool[0], Storer::new(&Client::start_on(pool, Policy::PLAIN)));
    let patient = StoreOptions::default().with_full_wait(ms(5_000));
    let (mut all, _) = succeeds(world, 6_000, holder.write(3 * PAGES, patient, None)).await;
    for one_server in [false, true] {
        is_refused(storer, 4, StoreOptions::default().with_one_server(one_server), ms(500)).await;
        is_refused(storer, 4, hasty().with_one_server(one_server), ms(500)).await;
        is_refused(storer, 4, hasty().with_one_server(one_server), ms(1)).await;
    }
    let returns = async {
        world.sleep(ms(3_000)).await;
        holder.release(all.split_off(8));
    };
    join(succeeds(world, 4_000, storer.write(4, patient, None)), returns).await;
}

/// A chunk beyond the client's limit meets a full pool. One within it succeeds on any server, even
/// if the other servers' reserves take up the limit.
async fn at_the_limit(pool: &[Rc<World>], storer: &Storer) {
    let world = &pool[0];
    set_limit(pool, Some(8)).await;
    world.sleep(ms(2_000)).await;
    is_refused(storer, 9, StoreOptions::default(), ms(200)).await;
    is_refused(storer, 9, hasty(), ms(1)).await;
    for _ in 0..12 {
        let (options, server) = (StoreOptions::default(), world.rng.within(0..=2));
        let write = storer.write(8, options.with_one_server(true), Some(ServerId::new(server)));
        storer.release(succeeds(world, 1_000, write).await.0);
        world.sleep(world.rng.up_to(ms(300))).await;
    }
    set_limit(pool, None).await;
}

/// Each chunk needs most of a server, so the later ones must find the servers that are left.
async fn one_server_each(pool: &[Rc<World>], storer: &Storer) {
    for _ in pool {
        let write = storer.write(PAGES * 3 / 4, hasty().with_one_server(true), None);
        succeeds(&pool[0], 1_000, write).await;
    }
    is_refused(storer, PAGES / 2, hasty().with_one_server(true), ms(1_000)).await;
    succeeds(&pool[0], 2_000, storer.write(PAGES / 2, StoreOptions::default(), None)).await;
}

/// The client sleeps through its leases. The checker sees to it that no chunk is stored on a server
/// before some call has reported that server's loss.
async fn lost_lease(pool: &[Rc<World>], storer: &Storer) {
    let (world, options) = (&pool[0], StoreOptions::default());
    pool.iter().for_each(|world| drop(fleet::start_warden(world)));
    let pause = Injection { kind: Kind::Pause, span: ms(9_000) };
    world.inject(pause, &storer.servers[0].process);
    world.sleep(pause.span + ms(2_000)).await;
    for _ in pool {
        let outcome = storer.write(4, options, None).await;
        if !matches!(outcome, Err(StoreError::Refused(Refusal::LeaseLost(_)))) {
            world.fail("double_hold", format!("a store hid a lost lease: {outcome:x?}"));
        }
    }
    succeeds(world, 2_000, storer.write(4, options, None)).await;
}

/// Clients store chunks with any options, and read them back, while faults strike.
async fn store_at_random(pool: &[Rc<World>], length: Duration) {
    for _ in 0..2 {
        let storer = Storer::new(&Client::start_on(pool, Policy::default()));
        let (process, world) = (storer.servers[0].process.clone(), pool[0].clone());
        process.spawn(async move {
            while world.now() < length && !storer.servers[0].is_closing() {
                if let Ok(chunk) = store_once(&world, &storer).await {
                    world.count_fault("chunk_stored");
                    _ = storer.read(&chunk).await;
                    storer.release(chunk.0);
                }
                world.sleep(world.rng.up_to(ms(500))).await;
            }
        });
    }
}

async fn store_once(world: &World, storer: &Storer) -> Result<Chunk, StoreError<Failure>> {
    let rng = &world.rng;
    let options = StoreOptions::default()
        .with_full_wait(ms(rng.pick(&[0, 300, 1_500])))
        .with_deadline(ms(rng.pick(&[50, 700, 3_000])))
        .with_one_server(rng.percent(50));
    storer.write(rng.within(1..=6), options, None).await
}
