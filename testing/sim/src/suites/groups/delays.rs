//! Joins and returns of pages that must not wait for luck, for a free seat or for the group's end.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use futures_util::future::{join, join_all};
use keelring_protocol::Runtime;
use keelring_protocol::base::timing::LEASE;
use keelring_protocol::layout::{GroupState, PAGE_SIZE};

use super::{
    HOUR, RECLAIM, Runner, expect_all_back, format_with_draw, sealed_pages, start_wardens,
};
use crate::Outcome;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

/// The number of scripts that take turns.
pub(super) const COUNT: u64 = 3;

/// The seeds of these scripts.
pub(super) const SEEDS: Range<u64> = super::UNNAMED.end..super::UNNAMED.end + 8 * COUNT;

/// The seeds after those, in which a client dies in a seal or a free.
pub(super) const DEATHS: Range<u64> = SEEDS.end..SEEDS.end + 160;

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let (script, case) = ((seed - SEEDS.start) % COUNT, (seed - SEEDS.start) / COUNT);
    let (servers, seats, parcel_slots) = match script {
        0 => (1, 16, 128),
        1 => (1, 3, 24),
        _ => (2, 16, 24),
    };
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 64, 2, 1, seats) };
    (scenario.geometry.parcel_slots, scenario.drift) = (parcel_slots, true);
    World::run_pool(vec![scenario; servers], traced, async move |pool| match script {
        0 => create_from_afar(pool, case).await,
        1 => end_without_a_seat(pool, case).await,
        _ => lose_a_root(pool, case).await,
    })
}

pub(super) fn run_death(seed: u64, traced: bool) -> Outcome {
    // The first cases have so many parts that the root links to further links.
    let case = seed - DEATHS.start;
    let (pages, batch, count) = if case < 8 { (40_960, 256, 134 * 256) } else { (64, 2, 1) };
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, pages, batch, 1, 16) };
    (scenario.geometry.parcel_slots, scenario.drift) = (256, true);
    World::run_pool(vec![scenario; 2], traced, async move |pool| {
        die_half_way(pool, case as usize, count).await
    })
}

/// A client dies somewhere in the seal or the free of a parcel that has `count` pages on server 0 and one on
/// server 1. The group lives on, and must soon have only whole parcels, whether a warden or a client watches.
async fn die_half_way(pool: &[Rc<World>], case: usize, count: usize) {
    let (world, victim) = (&pool[0], Runner::start(pool, ms(0)).await);
    let (is_watched_by_warden, is_free) = (case % 2 == 1, count > 1 || case / 2 % 2 == 1);
    let (server, place) =
        (case / 4 % 2, if count > 1 { 11 * (1 + case % 4 / 2) } else { case / 8 - 1 });
    if is_watched_by_warden {
        start_wardens(pool);
    } else {
        Runner::start(pool, ms(0)).await;
    }
    let (member, process) = (victim.join("job", HOUR).await, victim.client().process.clone());
    let whole = victim.seal_pages(&member, &victim.grab_on_both(server).await).await;
    let pages = [victim.grab(0, count).await, victim.grab(1, 1).await].concat();
    let steps = match is_free {
        true => vec!["free.claim", "free.commit", "take.finish"],
        false => vec!["seal.claim", "seal.commit", "seal.finish"],
    };
    let crash = Injection { kind: Kind::Crash, span: ms(0) };
    let (crash, struck) = (Failpoint::after(place, crash).among(steps), pool[server].clone());
    let crash = crash.only_for(&victim.0.0[server].process);
    let runner = victim.clone();
    process.spawn(async move {
        if is_free {
            let parcel = runner.seal_pages(&member, &pages).await;
            struck.failpoints.arm(crash);
            let until = runner.client().process.now() + HOUR;
            _ = runner.client().parcels.free(&[parcel], until).await;
        } else {
            struck.failpoints.arm(crash);
            runner.seal_pages(&member, &pages).await;
        }
    });
    world.sleep(LEASE + RECLAIM).await;
    let pages: u64 = pool.iter().map(|at| sealed_pages(at)).sum();
    let reader = Runner::start(pool, ms(0)).await;
    let member = reader.join("job", HOUR).await;
    let listed = reader.list(&member).await.expect("both servers answer");
    if !listed.contains(&whole) {
        world.fail("parcel_gone", format!("{listed:?} lacks {whole:?}"));
    } else if pages != listed.iter().map(|at| at.len() / PAGE_SIZE as u64).sum::<u64>() {
        world.fail("late_reclaim", format!("{pages} pages are sealed for {listed:?}"));
    }
    reader.expect(&member, listed).await;
}

/// A near client keeps creating groups whose names want the same entries as a distant creator's name,
/// and in the same order. It is always quicker, but must not keep the distant creator out.
async fn create_from_afar(pool: &[Rc<World>], case: u64) {
    let (world, round_trip) = (&pool[0], ms(100));
    let (near, far) = join(Runner::start(pool, ms(0)), Runner::start(pool, round_trip)).await;
    let first_entry = |name: &str| (crc32fast::hash(name.as_bytes()) >> 16) % 32;
    let (name, has_joined) = (format!("far {case}"), Cell::new(false));
    let rivals = (0..).map(|number| format!("near {number}"));
    let rivals = rivals.filter(|rival| first_entry(rival) == first_entry(&name));
    let creating = async {
        for rival in rivals.take_while(|_| !has_joined.get()) {
            _ = near.client().parcels.join(&rival, HOUR).await;
            world.sleep(round_trip * 9 / 10).await;
        }
    };
    let joining = async {
        let outcome = far.client().parcels.join(&name, LEASE).await;
        has_joined.set(true);
        if let Err(failure) = outcome {
            world.fail("hung", format!("a distant creator gets {failure:?}"));
        }
    };
    join(creating, joining).await;
}

/// A group is closed or expires while running clients hold every seat. Another group must keep its parcel.
async fn end_without_a_seat(pool: &[Rc<World>], case: u64) {
    let (world, is_closed) = (&pool[0], case % 2 == 1);
    (case / 2 % 2 == 1).then(|| start_wardens(pool));
    let runners = join_all((0..3).map(|_| Runner::start(pool, ms(0)))).await;
    let (runner, other) = (&runners[0], &runners[1]);
    let (member, lasting) = (runner.join("job", LEASE).await, other.join("other", HOUR).await);
    for _ in 0..8 {
        runner.seal(&member, 0, 2).await;
    }
    let kept = other.seal(&lasting, 0, 1).await;
    if is_closed {
        let closer = runner.clone();
        runner.client().process.spawn(async move { _ = closer.close(&member).await });
    } else {
        drop(member);
        world.sleep(LEASE).await;
    }
    world.sleep(RECLAIM).await;
    let (pages, groups) = (sealed_pages(world), super::snapshot(world).groups);
    if pages != 1 || groups.iter().any(|group| group.state != GroupState::Live) {
        world.fail("late_reclaim", format!("{pages} pages are sealed in {groups:?}"));
    }
    other.expect(&lasting, vec![kept]).await;
    other.close(&lasting).await.expect("the server answers");
    expect_all_back(pool, RECLAIM).await;
}

/// The server of a parcel's root loses its memory, so no free can find the part on the other server. That
/// part must go, and a like parcel of the new format must stay, whether or not the sealer runs.
async fn lose_a_root(pool: &[Rc<World>], case: u64) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    case.is_multiple_of(2).then(|| start_wardens(pool));
    let member = runner.join("job", HOUR).await;
    runner.seal_pages(&member, &runner.grab_on_both(1).await).await;
    let runner = (case / 2 % 2 == 1).then_some(runner.clone()).or_else(|| {
        runner.client().close();
        None
    });
    world.sleep(ms(3_000)).await;
    format_with_draw(pool, 1 + case).await;
    (case % 2 == 1).then(|| start_wardens(pool));
    world.sleep(RECLAIM).await;
    if sealed_pages(world) > 0 {
        world.fail("late_reclaim", "a part has outlived the format of its root".into());
    }
    let sealer = Runner::start(pool, ms(0)).await;
    let member = sealer.join("job", HOUR).await;
    let later = sealer.seal_pages(&member, &sealer.grab_on_both(1).await).await;
    let reader = match runner {
        Some(runner) => runner,
        None => Runner::start(pool, ms(0)).await,
    };
    sealer.client().close();
    world.sleep(LEASE + RECLAIM).await;
    reader.expect_loss(&*reader.join("job", HOUR).await, &[later]).await;
}
