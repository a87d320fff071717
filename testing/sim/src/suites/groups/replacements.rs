//! Scripts in which servers are replaced in good order, and nobody extends the group to the new ones.

use std::ops::Range;
use std::rc::Rc;

use keelring_protocol::admin::Operator;
use keelring_protocol::client::parcels::Failure;

use super::identity::{has_ended, replace, take_down};
use super::{HOUR, RECLAIM, Runner, expect_all_back, sealed_pages, start_wardens};
use crate::Outcome;
use crate::actors::operator;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::suites::operations;
use crate::suites::watchers::is_group_live;
use crate::world::World;
use crate::world::injection::Kind;

const COUNT: u64 = 7;

pub(super) const SEEDS: Range<u64> = super::dates::SPENT.end..super::dates::SPENT.end + 2 * COUNT;

/// In this seed, a member that has missed two replacements cannot reach one more server.
pub(super) const BESIDE_SILENCE: u64 = super::far_members::PAUSED_NARROW.end;

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 64, 2, 1, 16) };
    scenario.geometry.parcel_slots = 24;
    let script = (seed - SEEDS.start) % COUNT;
    let servers = [3, 3, 2, 2, 3, 5, 3][script as usize];
    World::run_pool(vec![scenario; servers], traced, async move |pool| match script {
        0 | 1 => outvote_an_idle_group(pool, script == 1).await,
        2..=4 => miss_a_replacement(pool, script == 3).await,
        5 => shrink_around_an_idle_group(pool).await,
        _ => keep_a_group_that_seems_ended(pool).await,
    })
}

pub(super) fn run_beside_silence(seed: u64, traced: bool) -> Outcome {
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 64, 2, 1, 16) };
    scenario.geometry.parcel_slots = 24;
    World::run_pool(vec![scenario; 4], traced, keep_a_group_that_seems_ended)
}

async fn remove(pool: &[Rc<World>], server: usize) {
    dismiss(pool, server).await;
    operations::switch_off(&pool[server]);
}

/// Removes a server, whose node runs on and can tell a latecomer of the other servers.
pub(super) async fn dismiss(pool: &[Rc<World>], server: usize) {
    operator::insist(pool, async move |it: &Operator| it.drain(server).await).await;
    pool[0].sleep(ms(1_000)).await;
    operator::insist(pool, async move |it: &Operator| it.remove(server, false).await).await;
}

/// All servers but the first are replaced, or are new. The job then starts again while that one is silent.
async fn outvote_an_idle_group(pool: &[Rc<World>], grows: bool) {
    for server in (1..pool.len()).filter(|_| grows) {
        remove(pool, server).await;
    }
    let (world, first) = (&pool[0], Runner::start(pool, ms(0)).await);
    let parcel = first.seal(&*first.join("job", HOUR).await, 0, 1).await;
    first.client().close();
    world.sleep(ms(6_000)).await;
    for server in 1..pool.len() {
        match grows {
            true => operations::add(pool, &pool[server]).await,
            false => replace(pool, server).await,
        }
    }
    let second = Runner::start(pool, ms(0)).await;
    take_down(world, ms(8_000)).await;
    second.expect_refusal("job", HOUR).await;
    world.sleep(ms(9_000)).await;
    second.expect(&*second.join("job", HOUR).await, vec![parcel]).await;
}

/// A group is on three servers of five, and two of those are removed. Late in the keep time, the job starts
/// again beside the silent third, and dies. That must give the parcel a new keep time.
async fn shrink_around_an_idle_group(pool: &[Rc<World>]) {
    let (world, first, keep) = (&pool[0], Runner::start(pool, ms(0)).await, ms(100_000));
    for absent in &pool[1..3] {
        take_down(absent, ms(5_000)).await;
    }
    first.seal(&*first.join("job", keep).await, 0, 1).await;
    first.client().close();
    let left_at = world.now();
    start_wardens(pool);
    world.sleep(ms(12_000)).await;
    for server in [4, 3] {
        remove(pool, server).await;
    }
    if pool[..3].iter().filter(|world| is_group_live(world)).count() < 2 {
        world.fail("parcel_gone", "the removals have left a group on a minority".into());
    }
    let second = Runner::start(&pool[..3], ms(0)).await;
    world.executor.sleep_until(left_at + keep - ms(20_000)).await;
    take_down(world, ms(4_000)).await;
    second.join("job", keep).await;
    second.suffer(0, Kind::Crash, ms(0));
    world.sleep(keep - ms(1_000)).await;
    if sealed_pages(world) != 1 {
        world.fail("parcel_gone", "an entry has ended before its group's keep time".into());
    }
}

/// A member knows only server 0, which is replaced while the member is cut off from the new servers. It hears
/// of that from the last server, before it reaches the others.
async fn miss_a_replacement(pool: &[Rc<World>], has_fellow: bool) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    for server in 1..pool.len() {
        remove(pool, server).await;
    }
    let member = runner.join("job", HOUR).await;
    let heals_at = world.now() + ms(60_000);
    for server in 1..pool.len() {
        runner.suffer(
            server,
            Kind::CutBoth,
            ms(if server == pool.len() - 1 { 50_000 } else { 60_000 }),
        );
        operations::add(pool, &pool[server]).await;
    }
    start_wardens(pool);
    world.sleep(ms(2_000)).await;
    let mut parcels = Vec::new();
    if has_fellow {
        let fellow = Runner::start(pool, ms(0)).await;
        parcels.push(fellow.seal(&*fellow.join("job", HOUR).await, 1, 1).await);
    }
    dismiss(pool, 0).await;
    world.executor.sleep_until(heals_at - ms(4_000)).await;
    if has_ended(&runner.client().parcels.list(&member).await) {
        world.fail("parcel_gone", "a member is told that its living group has ended".into());
    }
    world.executor.sleep_until(heals_at + ms(6_000)).await;
    runner.expect(&member, parcels).await;
}

/// A member misses two replacements in a row, and cannot tell that the group is its own. When its fellow
/// dies, the parcels must stay all the same, even if it cannot reach a fourth server.
async fn keep_a_group_that_seems_ended(pool: &[Rc<World>]) {
    let (world, runner, keep) = (&pool[0], Runner::start(pool, ms(0)).await, ms(20_000));
    for server in 1..pool.len() {
        remove(pool, server).await;
    }
    let member = runner.join("job", keep).await;
    let heals_at = world.now() + ms(60_000);
    for server in [1, 2] {
        runner.suffer(server, Kind::CutBoth, ms(60_000));
        operations::add(pool, &pool[server]).await;
    }
    start_wardens(pool);
    world.sleep(ms(2_000)).await;
    dismiss(pool, 0).await;
    let fellow = Runner::start(pool, ms(0)).await;
    let fellows = fellow.join("job", keep).await;
    fellow.seal(&fellows, 2, 1).await;
    dismiss(pool, 1).await;
    operations::switch_off(&pool[1]);
    if let Some(fourth) = pool.get(3) {
        runner.suffer(3, Kind::CutBoth, heals_at + 3 * keep - world.now());
        operations::add(pool, fourth).await;
    }
    world.executor.sleep_until(heals_at).await;
    fellow.suffer(0, Kind::Crash, ms(0));
    world.sleep(3 * keep).await;
    if sealed_pages(&pool[2]) != 1 {
        world.fail("parcel_gone", "a group has ended under a running member".into());
    }
    // For all that the member knows, the group is the job's next run, which its close must spare.
    _ = runner.close(&member).await;
    world.sleep(keep / 2).await;
    if sealed_pages(&pool[2]) != 1 {
        world.fail("parcel_gone", "a member has closed a group that it does not know".into());
    }
    drop(member);
    expect_all_back(&pool[2..], keep + RECLAIM).await;
}

scene!("groups/member-in-doubt", 0..4, run_in_doubt);

fn run_in_doubt(seed: u64, traced: bool) -> Outcome {
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 64, 2, 1, 16) };
    scenario.geometry.parcel_slots = 24;
    World::run_pool(vec![scenario; 4], traced, async move |pool| {
        stay_in_doubt(pool, seed % 2 == 1).await
    })
}

/// A member misses two replacements. It must be told neither that the group has ended nor that its close
/// has worked. Unless it has tried to close before, it must keep the group through a third replacement.
async fn stay_in_doubt(pool: &[Rc<World>], has_tried_to_close: bool) {
    let (world, runner, keep) = (&pool[0], Runner::start(pool, ms(0)).await, ms(20_000));
    for server in 1..pool.len() {
        remove(pool, server).await;
    }
    let member = runner.join("job", keep).await;
    let fellow = Runner::start(pool, ms(0)).await;
    let _fellows = fellow.join("job", keep).await;
    let heals_at = world.now() + ms(80_000);
    (1..3).for_each(|server| runner.suffer(server, Kind::CutBoth, ms(80_000)));
    operations::add(pool, &pool[1]).await;
    start_wardens(pool);
    world.sleep(ms(2_000)).await;
    // A simulated client ends with its last driver, so this one must outlast the news of server 2.
    runner.suffer(0, Kind::CutBoth, heals_at + ms(3_000) - world.now());
    if has_tried_to_close && runner.close(&member).await.is_ok() {
        world.fail("guessed", "a close has succeeded without any server".into());
    }
    dismiss(pool, 0).await;
    operations::add(pool, &pool[2]).await;
    world.sleep(ms(2_000)).await;
    dismiss(pool, 1).await;
    world.executor.sleep_until(heals_at + ms(6_000)).await;
    let list = runner.client().parcels.list(&member).await.map(drop);
    for outcome in [list, runner.close(&member).await] {
        if !matches!(outcome, Err(Failure::Refused(_))) {
            world.fail("parcel_gone", format!("a member that is in doubt gets {outcome:?}"));
        }
    }
    fellow.suffer(0, Kind::Crash, ms(0));
    if has_tried_to_close {
        return expect_all_back(&pool[2..3], keep + RECLAIM).await;
    }
    operations::add(pool, &pool[3]).await;
    dismiss(pool, 2).await;
    let last = Runner::start(pool, ms(0)).await;
    last.seal(&*last.join("job", keep).await, 3, 1).await;
    last.suffer(0, Kind::Crash, ms(0));
    world.sleep(4 * keep).await;
    if sealed_pages(&pool[3]) != 1 {
        world.fail("parcel_gone", "a running member has not followed its group".into());
    }
}
