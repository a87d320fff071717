//! Parcel tables that grow. Most of these have one direct slot, so nearly every part has its body in a page.

use std::rc::Rc;

use futures_util::future::join_all;
use keelring_protocol::Policy;
use keelring_protocol::layout::{Extent, Layout, PAGE_SIZE, Part};

use super::crash_points::{CrashPoints, SPRUNG};
use super::{parcels, storms};
use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::fleet;
use crate::actors::shipper::{Joined, Shipper};
use crate::base::executor::ms;
use crate::base::rng::Rng;
use crate::base::scenario::Scenario;
use crate::run::lifecycle;
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

/// The steps that differ for an extended part.
const STEPS: [&str; 8] = [
    "extension.open",
    "extension.close",
    "seal.claim",
    "seal.commit",
    "seal.finish",
    "free.claim",
    "free.commit",
    "take.finish",
];

const EXTENSIONS: u32 = 3;

fn with_extensions(mut scenario: Scenario, direct_slots: u32) -> Scenario {
    scenario.geometry.parcel_slots = direct_slots + 2 * EXTENSIONS;
    scenario.geometry.extensions = EXTENSIONS;
    scenario
}

/// Lets the node keep whole pages, where it usually keeps a word of each.
fn widen(world: &Rc<World>) {
    let node = &world.node;
    node.page_len.set(PAGE_SIZE);
    node.memory.borrow_mut().resize(node.layout.page(node.layout.geometry.pages) as usize, 0);
}

fn extent(world: &World) -> Extent {
    Extent(world.node.word(Layout::EXTENT))
}

/// Leaves what sealers leave who each die when they have opened an extension. Further parts then go to the last extension.
fn open_all(world: &World) {
    world.node.set_word(Layout::EXTENT, extent(world).becoming(EXTENSIONS, EXTENSIONS).0);
}

/// Begins a run with so many members of one group.
pub(super) async fn members(pool: &[Rc<World>], count: usize) -> Vec<(Shipper, Joined)> {
    let (world, mut members) = (&pool[0], Vec::new());
    for world in pool {
        widen(world);
        lifecycle::supervise(world);
        fleet::start_warden(world);
    }
    let job = world.parcels.borrow_mut().new_job(world, world.scenario.geometry.lease);
    for _ in 0..count {
        let shipper = Shipper(Client::start_on(pool, Policy::PLAIN));
        world.sleep(ms(900)).await;
        let joined = shipper.join(job).await.expect("no fault has struck yet");
        members.push((shipper, joined));
    }
    members
}

static HANDOVERS: CrashPoints = CrashPoints::new(run_crash_point);
scene!(
    "handovers/extensions",
    0..4_000,
    |seed, traced| HANDOVERS.run(seed, traced),
    reaches["BodyAwaited"]
);

/// The script of all handovers, with one fault between two verbs.
fn run_crash_point(place: usize, injection: Injection, keep_alive: bool, traced: bool) -> Outcome {
    let scenario = with_extensions(Scenario { keep_alive, ..Scenario::calm(1, 14, 2, 1, 8) }, 1);
    World::run_pool(vec![scenario; 2], traced, async move |pool| {
        pool.iter().for_each(widen);
        pool.iter().for_each(lifecycle::supervise);
        let stage = pool[0].clone();
        pool[0].spawn(async move {
            stage.failpoints.spring(Failpoint::after(place, injection).among(STEPS.into())).await;
            stage.count_fault(SPRUNG);
        });
        parcels::script(pool).await;
        lifecycle::conclude_pool(pool).await;
    })
}

scene!("parcels/extensions", 0..150, |seed, traced| storm(seed, traced, false), reaches ["BodyAwaited", "parcel_spanned_servers"]);
// An upgraded server has its areas in another order.
scene!("parcels/upgraded-layout", 0..40, |seed, traced| storm(seed, traced, true));

/// The storms of the suite.
fn storm(seed: u64, traced: bool, is_upgraded: bool) -> Outcome {
    let rng = Rng::new(seed);
    let scenarios = parcels::scenarios(seed, &rng, &[1, 1, 2, 3]).into_iter();
    let mut scenarios =
        Vec::from_iter(scenarios.map(|it| with_extensions(it, rng.pick(&[1, 2, 4]))));
    scenarios
        .iter_mut()
        .filter(|_| is_upgraded)
        .for_each(|it| it.geometry = keelring_upgrade::upgraded_geometry(it.geometry, true));
    storms::run_beside(scenarios, &rng, traced, async |pool: &[Rc<World>], length| {
        pool.iter().for_each(widen);
        parcels::harass(pool, length).await;
    })
}

scene!("parcels/closing-extensions", 0..24, closing, reaches ["ExtensionClosed", "ExtensionClosedOnSealer"]);

/// Lists close extensions under sealers, and both are paused at their worst moments. The audit finds a part that no
/// list would. The middle extension is one that an upgrade has left out, and its bytes must stay as they are.
fn closing(seed: u64, traced: bool) -> Outcome {
    let scenario =
        with_extensions(Scenario { disorder: 30, ..Scenario::calm(seed, 24, 4, 1, 8) }, 1);
    World::run_pool(vec![scenario], traced, async move |pool| {
        let (world, node, end) = (&pool[0], &pool[0].node, ms(20_000));
        let host = node.layout.host(1);
        let old_part = (node.layout.part(host)..).step_by(8).take(Part::LEN / 8);
        node.set_word(node.layout.slot(host), 0);
        old_part.clone().for_each(|address| node.set_word(address, !address));
        for (shipper, group) in members(pool, 3).await {
            let (process, world) = (shipper.0[0].process.clone(), world.clone());
            process.spawn(async move {
                while world.now() < end {
                    world.sleep(world.rng.up_to(ms(200))).await;
                    if world.rng.percent(60) {
                        shipper.list(&group).await;
                    } else if shipper.seal(&group, 1).await.is_ok() {
                        let parcel = world.parcels.borrow().sealed.len() - 1;
                        shipper.read(parcel).await;
                        shipper.free(parcel).await;
                    }
                }
            });
        }
        while world.now() < end {
            open_all(world);
            let step = world.rng.pick(&[
                "extension.close",
                "extension.close",
                "seal.claim",
                "seal.commit",
            ]);
            let kind = world.rng.pick(&[Kind::Pause, Kind::CutRequests]);
            let pause = Injection { kind, span: world.rng.up_to(ms(700)) };
            world.failpoints.arm(Failpoint::at_step(step, 0, pause));
            world.sleep(world.rng.up_to(ms(900))).await;
        }
        lifecycle::conclude_pool(pool).await;
        if old_part.into_iter().any(|address| node.word(address) != !address) {
            world.fail("corrupt", "an extension has overwritten an old part".into());
        }
    })
}

scene!("parcels/slow-closer", 0..2, slow_closer);

/// A list finds the last extension empty, and its CAS for the first step, or for the second, is late.
/// Meanwhile a part goes there, and the extent comes back to the same bounds.
fn slow_closer(seed: u64, traced: bool) -> Outcome {
    let scenario = with_extensions(Scenario::calm(seed, 24, 4, 1, 8), 1);
    World::run_pool(vec![scenario], traced, async move |pool| {
        let (world, is_second_step) = (&pool[0], seed % 2 == 1);
        for (number, (shipper, group)) in members(pool, 2).await.into_iter().enumerate() {
            let (process, world) = (shipper.0[0].process.clone(), world.clone());
            process.spawn(async move {
                let is_closer = number == 0;
                if is_closer {
                    shipper.seal(&group, 1).await.expect("no fault has struck yet");
                }
                world.executor.sleep_until(ms(if is_closer { 5_000 } else { 5_100 })).await;
                if is_closer || is_second_step {
                    open_all(&world);
                }
                if !is_closer {
                    shipper.seal(&group, 1).await.expect("the sealer is not struck");
                }
                if is_second_step {
                    shipper.list(&group).await;
                }
                if is_closer {
                    let pause = Injection { kind: Kind::CutRequests, span: ms(500) };
                    world.failpoints.arm(Failpoint::at_step("extension.close", 0, pause));
                    shipper.list(&group).await;
                }
            });
        }
        world.executor.sleep_until(ms(6_000)).await;
        lifecycle::conclude_pool(pool).await;
    })
}

scene!("parcels/growing-table", 0..2, growing, reaches ["TableFull", "ExtensionClosed"]);

/// Every slot of every extension can be filled. Once the parcels are freed, two lists close all extensions but one.
fn growing(seed: u64, traced: bool) -> Outcome {
    let scenario = with_extensions(Scenario::calm(seed, 512, 16, 1, 8), 2);
    World::run_pool(vec![scenario], traced, async move |pool| {
        let (world, (shipper, group)) = (&pool[0], members(pool, 1).await.remove(0));
        while shipper.seal(&group, 0).await.is_ok() {}
        let count = world.parcels.borrow().sealed.len();
        if count != world.scenario.geometry.parts_max() as usize {
            world.fail("stuck", format!("the table is full with {count} parcels"));
        }
        shipper.list(&group).await;
        join_all((0..count).map(|parcel| shipper.free(parcel))).await;
        shipper.list(&group).await;
        shipper.list(&group).await;
        if extent(world).used(&world.node.layout) != 1 {
            world.fail("leaked", "an empty table has kept its extensions".into());
        }
        drop(group);
        lifecycle::conclude_pool(pool).await;
    })
}

scene!("parcels/last-page", 0..2, last_page, reaches["BodyAwaited"]);

/// A server's last page can be sealed, although that leaves none for a body.
fn last_page(seed: u64, traced: bool) -> Outcome {
    let scenario = with_extensions(Scenario::calm(seed, 12 + seed as u32 % 2, 1, 1, 8), 4);
    World::run_pool(vec![scenario], traced, async move |pool| {
        let (world, (shipper, group)) = (&pool[0], members(pool, 1).await.remove(0));
        while lifecycle::snapshot(world).is_some_and(|it| it.sealed < it.geometry.pages.into()) {
            if let Err(failure) = shipper.seal(&group, 1).await {
                return world.fail("stuck", format!("a free page cannot be sealed: {failure:?}"));
            }
        }
        drop(group);
        lifecycle::conclude_pool(pool).await;
    })
}

#[test]
fn the_tests_strike_every_place_of_the_handovers() {
    let seeds = crate::Scene::named("handovers/extensions").unwrap().seeds;
    assert!(seeds.end >= HANDOVERS.count(), "the script has {} seeds", HANDOVERS.count());
}
