//! Scripts about what a client must not take at its word: an entry's time, a group's count after a broken
//! session, and a node that has not caught up.

use std::ops::Range;
use std::rc::Rc;

use futures_util::future::join_all;
use keelring_protocol::Runtime;
use keelring_protocol::base::timing::LEASE;
use keelring_protocol::client::parcels::{Failure, Manifest, ParcelError};

use super::identity::{KEEP, start_two, take_down};
use super::{HOUR, RECLAIM, Runner, expect_all_back, sealed_pages, snapshot, start_wardens};
use crate::Outcome;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

const COUNT: u64 = 4;

/// The seeds of these scripts, which take turns.
pub(super) const SEEDS: Range<u64> =
    super::creators::SEEDS.end..super::creators::SEEDS.end + 9 * COUNT;

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let (script, case) = ((seed - SEEDS.start) % COUNT, (seed - SEEDS.start) / COUNT);
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 64, 2, 1, 16) };
    (scenario.geometry.parcel_slots, scenario.drift) = (24, true);
    World::run_pool(vec![scenario; 3], traced, async move |pool| match script {
        0 => rejoin_soon_after(pool, case % 2 == 1).await,
        1 => break_a_move(pool, case as usize).await,
        2 => ask_a_node_that_is_behind(pool, case % 2 == 1).await,
        _ => seal_after_a_close(pool).await,
    })
}

/// A job restarts a few seconds after its last renewal, and misses server 1. Server 2 may be down as well.
/// The entry on server 1 is only a little behind, and must get the whole keep time all the same.
async fn rejoin_soon_after(pool: &[Rc<World>], is_third_down: bool) {
    let (world, (first, second)) = (&pool[0], start_two(pool).await);
    start_wardens(pool);
    let member = first.join("job", KEEP).await;
    first.seal(&member, 1, 1).await;
    second.suffer(1, Kind::CutBoth, HOUR);
    if is_third_down {
        take_down(&pool[2], HOUR).await;
    }
    world.sleep(LEASE).await;
    drop((first.join("job", KEEP).await, member));
    world.sleep(ms(if is_third_down { 3_500 } else { 1_900 })).await;
    second.join("job", KEEP).await;
    world.sleep(KEEP - ms(50)).await;
    if sealed_pages(&pool[1]) != 1 {
        world.fail("parcel_gone", "an entry has ended before its group's keep time".into());
    }
    expect_all_back(&pool[..2], RECLAIM).await;
}

/// A session breaks in a seal or a free, and its client goes on. The group's count must come right.
async fn break_a_move(pool: &[Rc<World>], case: usize) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    let (member, client) = (runner.join("job", HOUR).await, runner.client());
    let (first, pages) = (runner.seal(&member, 0, 2).await, runner.grab(0, 3).await);
    let step = ["seal.finish", "seal.commit", "free.commit"][case % 3];
    let fault = Injection { kind: Kind::CutBoth, span: ms(3_000) };
    world.failpoints.arm(Failpoint::at_step(step, case / 3, fault).only_for(&client.process));
    runner.seal_pages(&member, &pages).await;
    let freed = client.parcels.free(&[first], client.process.now() + KEEP).await;
    world.sleep(5 * KEEP).await;
    let count = snapshot(world).sealed;
    if freed.is_err() || count != 3 {
        world.fail("corrupt", format!("a group of 3 pages counts {count}, after {freed:?}"));
    }
}

/// A client reaches only a node that has restarted, and that nobody can vouch for. That node may have been
/// removed, or may serve an earlier region. So no call may take its word, even if the client has a seat there.
async fn ask_a_node_that_is_behind(pool: &[Rc<World>], has_seat: bool) {
    let (world, writer) = (&pool[0], Runner::start(pool, ms(0)).await);
    let member = writer.join("job", HOUR).await;
    let (parcel, freed) = (writer.seal(&member, 0, 1).await, writer.seal(&member, 0, 1).await);
    let until = writer.client().process.now() + LEASE;
    writer.client().parcels.free(&[freed], until).await.expect("its server answers");
    drop(member);
    world.sleep(ms(1_000)).await;
    join_all(pool.iter().zip([ms(100), KEEP, KEEP]).map(|(at, span)| take_down(at, span))).await;
    let newcomer = Runner::start(pool, ms(0)).await;
    let runner = if has_seat { writer } else { newcomer };
    runner.expect_refusal("job", HOUR).await;
    let until = runner.client().process.now() + LEASE;
    let opened = Manifest::load(&runner.0, freed).await;
    if runner.client().parcels.free(&[freed], until).await.is_ok()
        || matches!(opened, Err(Failure::Parcel(ParcelError::Gone)))
    {
        world.fail("parcel_gone", "a node that is behind says that a parcel is gone".into());
    }
    if !has_seat && Manifest::load(&runner.0, parcel).await.is_ok() {
        world.fail("corrupt", "a newcomer opens a parcel on a node that is behind".into());
    }
    world.sleep(KEEP).await;
    runner.expect(&*runner.join("job", HOUR).await, vec![parcel]).await;
}

/// A group is closed, and server 2 goes down. A member that has noticed neither seals a page. Nothing is lost.
async fn seal_after_a_close(pool: &[Rc<World>]) {
    let (world, (closer, runner)) = (&pool[0], start_two(pool).await);
    let (member, pages) = (runner.join("job", HOUR).await, runner.grab(0, 1).await);
    closer.close(&*closer.join("job", HOUR).await).await.expect("every server answers");
    pool[2].node.restart(world.now(), KEEP);
    runner.0.0[0].offer(pages[0]);
    let until = runner.client().process.now() + LEASE;
    let outcome = runner.client().parcels.seal(&member, &[], (&pages, 1), until).await;
    if matches!(outcome, Ok(_) | Err(Failure::Parcel(ParcelError::PartlyLost { .. }))) {
        world.fail("parcel_gone", format!("a seal into a closed group gets {outcome:?}"));
    }
}
