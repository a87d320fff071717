//! Joins and returns of pages that must not wait for luck, for a free seat or for the group's end.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use futures_util::future::{join, join_all};
use keelring_protocol::base::timing::LEASE;
use keelring_protocol::layout::GroupState;

use super::{
    HOUR, RECLAIM, Runner, expect_all_back, format_with_draw, sealed_pages, start_wardens,
};
use crate::Outcome;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::world::World;

/// The number of scripts that take turns.
pub(super) const COUNT: u64 = 3;

/// The seeds of these scripts.
pub(super) const SEEDS: Range<u64> = super::RACES.end..super::RACES.end + 8 * COUNT;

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
