//! Groups and parcels: storms on random use of them, and every crash point of one script.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join, join_all};
use keelring_protocol::Policy;
use keelring_protocol::layout::Geometry;

use super::crash_points::{CrashPoints, SPRUNG};
use super::storms;
use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::shipper::Shipper;
use crate::actors::{fleet, wardens};
use crate::base::executor::ms;
use crate::base::rng::Rng;
use crate::base::scenario::Scenario;
use crate::run::lifecycle;
use crate::world::World;
use crate::world::failpoints::{ENDING_STEPS, Failpoint, PARCEL_STEPS};
use crate::world::injection::{Injection, Kind};

/// Storms on one to three servers, with further faults aimed at the steps of groups and parcels.
pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let rng = Rng::new(seed);
    storms::run_beside(scenarios(seed, &rng, &[1, 1, 2, 3]), &rng, traced, harass)
}

/// A pool with tables of parcels, and with one of these numbers of servers.
pub(super) fn scenarios(seed: u64, rng: &Rng, sizes: &[usize]) -> Vec<Scenario> {
    let fleet = storms::scenario(seed, rng);
    let (clients, worker_stalls) = (rng.within(2..=4), rng.pick(&[0, 0, 5]));
    let seats = rng.pick(&[clients as u32 + 2, 16]);
    let server = |_| {
        let own = storms::scenario(seed, rng);
        let geometry = Geometry {
            pages: rng.within(6..=24) as u32,
            batch: rng.within(1..=4) as u32,
            parcel_slots: rng.pick(&[3, 12, 24, 40]),
            ..own.geometry
        }
        .with_seats(seats);
        let Scenario { wake_period, drift, lockstep, .. } = fleet;
        Scenario {
            geometry,
            held_max: 2,
            clients,
            worker_stalls,
            wake_period,
            drift,
            lockstep,
            ..own
        }
    };
    (0..rng.pick(sizes)).map(server).collect()
}

pub(super) async fn harass(pool: &[Rc<World>], length: Duration) {
    use Kind::*;
    let rng = &pool[0].rng;
    let kinds =
        [Crash, Pause, Reset, Stall, CutReplies, CutBoth, Close, ServerRestart, ServerPause];
    let rare = rng.pick(&[ServerBlank, ServerCrashLoop, SlowServer, SlowLink, MassCrash, Crash]);
    let kinds = [rng.pick(&kinds), rng.pick(&kinds), rng.pick(&[Pause, Crash, rare])];
    let (favourite, lull) = (rng.pick(&PARCEL_STEPS), rng.pick(&[ms(700), ms(3_000), ms(9_000)]));
    // The longest pauses outlast a group's end and its entry's quarantine.
    let span_max = rng.pick(&[ms(300), ms(2_000), ms(6_000), ms(16_000)]);
    if rng.percent(50) {
        wardens::harass(&pool[0], length);
    }
    while pool[0].now() < length {
        if rng.percent(10) {
            // A client closes in the middle of its seals, and loses its session while it leaves.
            let world = rng.pick(pool);
            for (step, kind) in [("seal.commit", Close), ("vacate", Reset)] {
                world.failpoints.arm(Failpoint::at_step(step, 0, Injection { kind, span: ms(0) }));
            }
        }
        let step = rng.pick(&[favourite, rng.pick(&PARCEL_STEPS)]);
        let injection = Injection { kind: rng.pick(&kinds), span: rng.up_to(span_max) };
        let verbs = rng.within(0..=rng.pick(&[1, 3, 12]));
        rng.pick(pool).failpoints.arm(Failpoint::at_step(step, verbs, injection));
        pool[0].sleep(rng.up_to(lull)).await;
    }
}

pub(super) static HANDOVERS: CrashPoints = CrashPoints::new(run_crash_point);

/// One fault between two verbs on the first of two servers.
fn run_crash_point(place: usize, injection: Injection, keep_alive: bool, traced: bool) -> Outcome {
    let mut scenario = Scenario { keep_alive, ..Scenario::calm(1, 8, 2, 1, 8) };
    scenario.geometry.parcel_slots = 12;
    World::run_pool(vec![scenario; 2], traced, async move |pool| {
        pool.iter().for_each(lifecycle::supervise);
        let stage = pool[0].clone();
        pool[0].spawn(async move {
            let steps = [&PARCEL_STEPS[..], &ENDING_STEPS].concat();
            stage.failpoints.spring(Failpoint::after(place, injection).among(steps)).await;
            stage.count_fault(SPRUNG);
        });
        script(pool).await;
        seal_after_a_close(pool).await;
        lifecycle::conclude_pool(pool).await;
    })
}

/// A sealer has not heard that its group is closed. In the script's race, the sealer's claim comes first.
async fn seal_after_a_close(pool: &[Rc<World>]) {
    let (world, began) = (&pool[0], pool[0].now());
    let job = world.parcels.borrow_mut().new_job(world, world.scenario.geometry.lease);
    for is_closer in [true, false] {
        let shipper = Shipper(Client::start_on(pool, Policy::PLAIN));
        let (process, world) = (shipper.0[0].process.clone(), world.clone());
        process.spawn(async move {
            let at = |millis| world.executor.sleep_until(began + ms(millis));
            at(100).await;
            let Some(group) = shipper.join(job).await else { return };
            if is_closer {
                at(400).await;
                return shipper.close(&group).await;
            }
            _ = shipper.seal(&group, 18).await;
            at(500).await;
            _ = shipper.seal(&group, 0).await;
        });
    }
    world.sleep(ms(600)).await;
}

/// It goes by the clock, so that it goes on whoever is struck.
pub(super) async fn script(pool: &[Rc<World>]) {
    let world = pool[0].clone();
    pool.iter().for_each(|world| drop(fleet::start_warden(world)));
    world.sleep(ms(800)).await;
    let lease = world.scenario.geometry.lease;
    let [kept, closed] = [(); 2].map(|()| world.parcels.borrow_mut().new_job(&world, lease));
    for is_first in [true, false] {
        let shipper = Shipper(Client::start_on(pool, Policy::PLAIN));
        let (process, world) = (shipper.0[0].process.clone(), world.clone());
        process.spawn(async move {
            let at = |millis| world.executor.sleep_until(ms(millis));
            let parcels = || 0..world.parcels.borrow().sealed.len();
            // Both create both groups at once.
            at(900).await;
            let (Some(kept), Some(closed)) = join(shipper.join(kept), shipper.join(closed)).await
            else {
                return;
            };
            // The first parcel is too large for one server.
            at(if is_first { 1_000 } else { 1_100 }).await;
            _ = shipper.seal(&kept, if is_first { 18 } else { 1 }).await;
            at(1_400).await;
            join(join_all(parcels().map(|at| shipper.read(at))), shipper.list(&kept)).await;
            // Both free that one at once.
            at(1_900).await;
            join_all(parcels().take(1).map(|at| shipper.free(at))).await;
            // One closes a group while the other seals into it.
            at(2_200).await;
            _ = shipper.seal(&closed, 1).await;
            // Faults strike the first server only, and a parcel of one page may be on the second.
            if !is_first {
                at(2_300).await;
                _ = shipper.seal(&closed, 18).await;
            }
            at(2_400).await;
            match is_first {
                true => shipper.close(&closed).await,
                false => drop(join_all([0, 1].map(|pages| shipper.seal(&closed, pages))).await),
            }
            // The other group outlives its members, until its time is up.
            at(2_600).await;
            drop((kept, closed));
            at(5_800).await;
            join_all(parcels().map(|at| shipper.read(at))).await;
        });
    }
    world.executor.sleep_until(ms(9_000)).await;
}
