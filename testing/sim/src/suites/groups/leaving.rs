//! Scripts about an orderly removal. All that the leaving server knows of a group must survive it.

use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;

use futures_util::future::{join, join_all, select};
use keelring_protocol::Runtime;
use keelring_protocol::admin::{ChangeError, Operator};
use keelring_protocol::base::timing::LEASE;

use super::identity::{KEEP, has_ended, replace, start_two, take_down, wipe};
use super::{HOUR, RECLAIM, Runner, end_on, expect_all_back, sealed_pages, start_wardens};
use crate::Outcome;
use crate::actors::operator;
use crate::base::executor::{Time, ms};
use crate::base::scenario::Scenario;
use crate::suites::operations;
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

const COUNT: u64 = 9;

/// The seeds of these scripts. Each has two variants at most.
pub(super) const SEEDS: Range<u64> =
    super::searchers::SEEDS.end..super::searchers::SEEDS.end + 2 * COUNT;

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let (script, is_odd) = ((seed - SEEDS.start) % COUNT, seed - SEEDS.start >= COUNT);
    let server = |parcel_slots| {
        let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 64, 2, 1, 16) };
        (scenario.geometry.parcel_slots, scenario.drift) = (parcel_slots, true);
        scenario
    };
    let mut servers = vec![server(24), server(64)];
    servers.extend((script == 6).then(|| server(24)));
    World::run_pool(servers, traced, async move |pool| match script {
        0 => remove_a_mark(pool).await,
        1 => remove_the_last_renewals(pool).await,
        2 => rejoin_during_a_removal(pool, is_odd).await,
        3 => replace_a_replacement_last(pool).await,
        4 => remove_without_room(pool).await,
        5 => remove_half_a_close(pool).await,
        6 => extend_during_a_removal(pool).await,
        7 => lose_a_mark(pool, is_odd).await,
        _ => list_during_a_replacement(pool).await,
    })
}

async fn drain(pool: &[Rc<World>]) {
    operator::insist(pool, async |it: &Operator| it.drain(1).await).await;
}

async fn remove(pool: &[Rc<World>]) {
    operator::insist(pool, async |it: &Operator| it.remove(1, false).await).await;
}

/// Removes server 1, and runs `meanwhile` after the operator has read the groups.
pub(super) async fn remove_with_a_pause(pool: &[Rc<World>], meanwhile: impl Future<Output = ()>) {
    let removal = operator::start(pool, async |it: &Operator| it.remove(1, false).await);
    let pause = Injection { kind: Kind::Pause, span: ms(1_500) };
    let pause = Failpoint::at_step("settings.claim", 0, pause).only_for(&removal.facets[1]);
    pool[1].failpoints.spring(pause).await;
    _ = join(removal.outcome(), meanwhile).await;
    remove(pool).await;
}

/// Demands that server 0 keeps its page for the keep time from `left_at` on, and not much longer.
async fn expect_keep_time(pool: &[Rc<World>], left_at: Time) {
    let world = &pool[0];
    world.executor.sleep_until(left_at + KEEP - ms(500)).await;
    if sealed_pages(world) != 1 {
        world.fail("parcel_gone", "an entry has ended before its group's keep time".into());
    }
    expect_all_back(&pool[..1], ms(500) + RECLAIM).await;
}

/// A job restarts late in its keep time, and misses server 0. Server 1 is removed before any watcher has
/// passed its mark on.
async fn remove_a_mark(pool: &[Rc<World>]) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    runner.seal(&*runner.join("job", KEEP).await, 0, 1).await;
    drain(pool).await;
    world.sleep(KEEP - ms(6_000)).await;
    take_down(world, ms(1_000)).await;
    runner.join("job", KEEP).await;
    let left_at = world.now();
    runner.suffer(0, Kind::Crash, ms(0));
    remove(pool).await;
    start_wardens(&pool[..1]);
    // A removal takes a lease longer if its operator is killed, and nobody watches the group meanwhile.
    let watched_at = world.now();
    world.executor.sleep_until(left_at + KEEP - ms(500)).await;
    if sealed_pages(world) != 1 {
        world.fail("parcel_gone", "an entry has ended before its group's keep time".into());
    }
    expect_all_back(&pool[..1], watched_at + KEEP + RECLAIM - world.now()).await;
}

/// The same, but server 1 loses its memory, or is removed by force. Nobody can know that there was no mark.
async fn lose_a_mark(pool: &[Rc<World>], is_removed: bool) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    runner.seal(&*runner.join("job", 3 * KEEP).await, 0, 1).await;
    world.sleep(3 * KEEP - ms(6_000)).await;
    take_down(world, ms(1_000)).await;
    runner.join("job", 3 * KEEP).await;
    let left_at = world.now();
    runner.suffer(0, Kind::Crash, ms(0));
    if is_removed {
        drain(pool).await;
        operations::switch_off(&pool[1]);
        operator::insist(pool, async |it: &Operator| it.remove(1, true).await).await;
    } else {
        wipe(pool, 1).await;
    }
    start_wardens(&pool[..1]);
    let watched_at = world.now();
    world.executor.sleep_until(left_at + 3 * KEEP - ms(500)).await;
    if sealed_pages(world) != 1 {
        world.fail("parcel_gone", "an entry has ended before its group's keep time".into());
    }
    expect_all_back(&pool[..1], watched_at + 3 * KEEP + RECLAIM - world.now()).await;
}

/// A member reaches only server 1 for most of a keep time, and dies. That server is removed. A job that
/// restarts in time must not find a new, empty group.
async fn remove_the_last_renewals(pool: &[Rc<World>]) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    start_wardens(pool);
    let member = runner.join("job", KEEP).await;
    runner.seal(&member, 0, 1).await;
    drain(pool).await;
    runner.suffer(0, Kind::CutBoth, HOUR);
    world.sleep(KEEP - ms(6_000)).await;
    let left_at = world.now();
    runner.suffer(0, Kind::Crash, ms(0));
    remove(pool).await;
    expect_keep_time(pool, left_at).await;
}

/// A job restarts through server 1 alone, after the operator has read that server's groups. Its mark lands
/// before the removal ends, or afterwards. If the join succeeds, the keep time begins again.
async fn rejoin_during_a_removal(pool: &[Rc<World>], is_late: bool) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    start_wardens(&pool[..1]);
    runner.seal(&*runner.join("job", KEEP).await, 0, 1).await;
    drain(pool).await;
    runner.suffer(0, Kind::CutBoth, HOUR);
    world.sleep(KEEP - ms(6_000)).await;
    let mut left_at = None;
    remove_with_a_pause(pool, async {
        if is_late {
            world.sleep(ms(1_300)).await;
            let pause = Injection { kind: Kind::Pause, span: ms(400) };
            let pause = Failpoint::at_step("group.renew", 0, pause);
            pool[1].failpoints.arm(pause.only_for(&runner.0.0[1].process));
        }
        let member = runner.client().parcels.join("job", KEEP).await;
        left_at = member.is_ok().then(|| world.now());
        runner.suffer(0, Kind::Crash, ms(0));
    })
    .await;
    match left_at {
        Some(left_at) => expect_keep_time(pool, left_at).await,
        None if is_late => {}
        None => world.fail("hung", "a draining server admits no member".into()),
    }
}

/// A parcel expires on server 0, where the group then gets a new entry. Both servers are replaced while the
/// job is idle, and that one last.
async fn replace_a_replacement_last(pool: &[Rc<World>]) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    start_wardens(pool);
    let member = runner.join("job", LEASE).await;
    runner.seal(&member, 0, 1).await;
    runner.suffer(0, Kind::CutBoth, 2 * LEASE);
    world.sleep(4 * LEASE).await;
    drop((runner.join("job", HOUR).await, member));
    replace(pool, 1).await;
    replace(pool, 0).await;
    let reader = Runner::start(pool, ms(0)).await;
    reader.expect_loss(&*reader.join("job", LEASE).await, &[]).await;
}

/// Only server 1 knows that a job has lost its parcel, and server 0 has no room for the group. The removal
/// must wait for room.
async fn remove_without_room(pool: &[Rc<World>]) {
    let (world, writer) = (&pool[0], Runner::start(pool, ms(0)).await);
    writer.seal(&*writer.join("job", HOUR).await, 0, 1).await;
    wipe(pool, 0).await;
    let runner = Runner::start(pool, ms(0)).await;
    let names = Vec::from_iter((0..world.node.layout.groups).map(|it| format!("other {it}")));
    let others = join_all(names.iter().map(|name| runner.join(name, HOUR))).await;
    drain(pool).await;
    world.sleep(LEASE).await;
    let outcome = operator::run(pool, async |it: &Operator| it.remove(1, false).await).await;
    if !matches!(&outcome, Err(ChangeError::Refused(why)) if why.contains("room")) {
        world.fail("parcel_gone", format!("a removal gets {:?}", outcome.map(drop)));
    }
    runner.close(&others[0]).await.expect("both servers answer");
    remove(pool).await;
    world.sleep(LEASE).await;
    runner.expect_loss(&*runner.join("job", LEASE).await, &[]).await;
}

/// An idle group has been closed on server 1 alone, which is then replaced. The close must hold.
async fn remove_half_a_close(pool: &[Rc<World>]) {
    let runner = Runner::start(pool, ms(0)).await;
    runner.seal(&*runner.join("job", HOUR).await, 0, 1).await;
    end_on(&pool[1], "job").await;
    replace(pool, 1).await;
    expect_all_back(pool, RECLAIM).await;
    runner.expect(&*runner.join("job", LEASE).await, vec![]).await;
}

/// A member that is cut off from server 0 first reaches server 2 after the operator has read the groups of
/// server 1. If it can seal a parcel there, the loss of that parcel must show.
async fn extend_during_a_removal(pool: &[Rc<World>]) {
    let (world, (runner, reader)) = (&pool[0], start_two(pool).await);
    runner.suffer(2, Kind::CutBoth, 2 * LEASE);
    world.sleep(LEASE).await;
    let member = runner.join("job", HOUR).await;
    runner.suffer(0, Kind::CutBoth, HOUR);
    drain(pool).await;
    let stall = Injection { kind: Kind::Stall, span: ms(400) };
    let stall = Failpoint::at_step("group.claim", 0, stall).only_for(&runner.0.0[2].process);
    select(pin!(pool[2].failpoints.spring(stall)), pin!(world.sleep(2 * LEASE))).await;
    let mut is_sealed = false;
    remove_with_a_pause(pool, async {
        let (pages, client) = (runner.grab(2, 1).await, runner.client());
        runner.0.0[2].offer(pages[0]);
        let until = client.process.now() + LEASE;
        is_sealed = client.parcels.seal(&member, &[], (&pages, 1), until).await.is_ok();
        runner.suffer(0, Kind::Crash, ms(0));
    })
    .await;
    wipe(pool, 2).await;
    world.sleep(LEASE).await;
    if is_sealed {
        reader.expect_loss(&*reader.join("job", HOUR).await, &[]).await;
    }
}

/// A member is paused in the middle of its lists, and server 1 is replaced meanwhile. Nothing is lost.
async fn list_during_a_replacement(pool: &[Rc<World>]) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(20)).await);
    let member = runner.join("job", HOUR).await;
    let parcel = runner.seal(&member, 0, 1).await;
    let lists = (0..20).map(async |number| {
        world.sleep(number * ms(5)).await;
        let outcome = runner.client().parcels.list(&member).await;
        if has_ended(&outcome) || outcome.as_ref().is_ok_and(|it| it.loss.is_some()) {
            world.fail("parcel_gone", format!("a whole group lists {outcome:?}"));
        }
    });
    let meanwhile = async {
        world.sleep(ms(100)).await;
        runner.suffer(0, Kind::Pause, 2 * KEEP);
        replace(pool, 1).await;
    };
    start_wardens(pool);
    join(join_all(lists), meanwhile).await;
    world.sleep(2 * KEEP).await;
    runner.expect(&member, vec![parcel]).await;
}
