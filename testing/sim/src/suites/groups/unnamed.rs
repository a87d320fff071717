//! Scripts about an entry that some record does not name, because it was added while a server was away,
//! about the renewals that a member must not put off, and about what a removal or a close leaves.

use std::rc::Rc;

use futures_util::future::{join, join_all};
use keelring_protocol::admin::Operator;
use keelring_protocol::base::timing::LEASE;

use super::identity::{KEEP, has_ended, replace, start_two, take_down, vouch_for, wipe};
use super::{HOUR, RECLAIM, Runner, end_on, expect_all_back, sealed_pages, start_wardens};
use crate::Outcome;
use crate::actors::operator;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::suites::operations;
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

/// The number of scripts. Each has two variants at most.
pub(super) const COUNT: u64 = 10;

pub(super) fn run(seed: u64, case: u64, traced: bool) -> Outcome {
    let (script, is_odd) = (case % COUNT, case / COUNT % 2 == 1);
    let (servers, parcel_slots) = match script {
        2 => (3, 4_096),
        6 => (2, 4_096),
        3 | 8 => (2, 24),
        _ => (3, 24),
    };
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 64, 2, 1, 16) };
    (scenario.geometry.parcel_slots, scenario.drift) = (parcel_slots, true);
    World::run_pool(vec![scenario; servers], traced, async move |pool| match script {
        0 => remove_the_only_witness(pool, is_odd).await,
        1 => remove_a_namesakes_tombstone(pool, is_odd).await,
        2 => inherit_many_entries(pool).await,
        3 => mark_a_replacement(pool).await,
        4 => outgrow_a_group(pool, is_odd).await,
        5 => drain_for_long(pool).await,
        6 => renew_on_a_narrow_link(pool).await,
        7 => mark_an_unknown_server(pool).await,
        8 => remove_the_last_entry(pool, is_odd).await,
        _ => outsleep_a_half_closed_group(pool, is_odd).await,
    })
}

/// A group reaches server 2 while server 0 is down, so only server 1 knows of that entry. Server 1 is
/// then replaced in good order. A loss on server 2 must still show, whether it comes before or afterwards.
async fn remove_the_only_witness(pool: &[Rc<World>], is_lost_first: bool) {
    let (world, writer) = (&pool[0], Runner::start(pool, ms(0)).await);
    take_down(&pool[2], ms(2_000)).await;
    let member = writer.join("job", HOUR).await;
    let kept = writer.seal(&member, 0, 1).await;
    take_down(world, ms(6_000)).await;
    writer.seal(&member, 2, 1).await;
    drop(member);
    world.sleep(ms(8_000)).await;
    if is_lost_first {
        wipe(pool, 2).await;
    }
    replace(pool, 1).await;
    if !is_lost_first {
        wipe(pool, 2).await;
    }
    let reader = Runner::start(pool, ms(0)).await;
    reader.expect_loss(&*reader.join("job", HOUR).await, &[kept]).await;
}

/// A group survives only on server 2, which the job's next run never sees. The old parcel expires, and
/// the server is replaced in good order. If the old group was closed instead, nothing is lost.
async fn remove_a_namesakes_tombstone(pool: &[Rc<World>], is_closed: bool) {
    let (world, (first, second)) = (&pool[0], start_two(pool).await);
    start_wardens(pool);
    first.seal(&*first.join("job", KEEP).await, 2, 1).await;
    second.suffer(2, Kind::CutBoth, HOUR);
    super::identity::wipe_two_unmarked(pool).await;
    world.sleep(ms(4_000)).await;
    let parcel = second.seal(&*second.join("job", HOUR).await, 0, 1).await;
    if is_closed {
        end_on(&pool[2], "job").await;
    }
    world.sleep(2 * KEEP).await;
    replace(pool, 2).await;
    let reader = Runner::start(pool, ms(0)).await;
    let member = reader.join("job", HOUR).await;
    match is_closed {
        true => reader.expect(&member, vec![parcel]).await,
        false => reader.expect_loss(&member, &[parcel]).await,
    }
}

/// A distant member joins hundreds of groups while server 2 is down. Another member extends them to that
/// server, and leaves. The first must renew all those entries in time, although its records name none.
async fn inherit_many_entries(pool: &[Rc<World>]) {
    let (world, maker) = (&pool[0], Runner::start(pool, ms(0)).await);
    start_wardens(pool);
    let runner = Runner::start(pool, ms(200)).await;
    take_down(&pool[2], KEEP).await;
    let names = Vec::from_iter((0..600).map(|number| format!("job {number}")));
    let made = join_all(names.iter().map(|name| maker.join(name, LEASE))).await;
    let members = join_all(names.iter().map(|name| runner.join(name, LEASE))).await;
    let mut parcels = Vec::new();
    for member in made.iter().step_by(50) {
        parcels.push(maker.seal(member, 2, 1).await);
    }
    world.sleep(ms(500)).await;
    drop(made);
    world.sleep(KEEP).await;
    let kept = members.iter().step_by(50).zip(parcels);
    join_all(kept.map(|(member, parcel)| runner.expect(member, vec![parcel]))).await;
}

/// A group's entry on server 0 replaces a lost one, so no record names it. A job restarts late in its keep
/// time, and misses server 1. That server's watcher must heed the mark, which nobody passes on.
async fn mark_a_replacement(pool: &[Rc<World>]) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    start_wardens(&pool[1..]);
    let member = runner.join("job", KEEP).await;
    runner.seal(&member, 1, 1).await;
    wipe(pool, 0).await;
    world.sleep(ms(4_000)).await;
    drop(member);
    world.sleep(KEEP - ms(6_000)).await;
    take_down(&pool[1], ms(1_000)).await;
    runner.join("job", KEEP).await;
    runner.suffer(0, Kind::Crash, ms(0));
    world.sleep(KEEP - ms(1_500)).await;
    if sealed_pages(&pool[1]) != 1 {
        world.fail("parcel_gone", "an entry has ended before its group's keep time".into());
    }
}

/// A group reaches server 2 while server 0 is down. The job restarts late in its keep time, on server 2 alone,
/// which then falls silent. Server 0 must keep its parcel, although its record does not name server 2.
async fn mark_an_unknown_server(pool: &[Rc<World>]) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    start_wardens(pool);
    take_down(&pool[2], ms(2_000)).await;
    let member = runner.join("job", KEEP).await;
    runner.seal(&member, 0, 1).await;
    take_down(world, ms(4_000)).await;
    world.sleep(ms(3_500)).await;
    drop(member);
    world.sleep(KEEP - ms(6_000)).await;
    join_all(pool[..2].iter().map(|at| take_down(at, ms(2_000)))).await;
    runner.join("job", KEEP).await;
    let joined_at = world.now();
    runner.suffer(0, Kind::Crash, ms(0));
    take_down(&pool[2], HOUR).await;
    vouch_for(pool, 0).await;
    world.executor.sleep_until(joined_at + KEEP - ms(1_500)).await;
    if sealed_pages(world) != 1 {
        world.fail("parcel_gone", "an entry has ended before its group's keep time".into());
    }
    expect_all_back(&pool[..1], 2 * RECLAIM).await;
}

/// An idle group loses its parcel on server 0. Its last entry is on server 1, which is then replaced in
/// good order. The job must still hear of the loss.
async fn remove_the_last_entry(pool: &[Rc<World>], is_twice: bool) {
    let writer = Runner::start(pool, ms(0)).await;
    writer.seal(&*writer.join("job", HOUR).await, 0, 1).await;
    wipe(pool, 0).await;
    replace(pool, 1).await;
    if is_twice {
        replace(pool, 0).await;
    }
    let reader = Runner::start(pool, ms(0)).await;
    let member = reader.join("job", HOUR).await;
    reader.expect_loss(&member, &[]).await;
    reader.close(&member).await.expect("both servers answer");
    reader.expect(&*reader.join("job", HOUR).await, vec![]).await;
}

/// A creator finds no group, and its links stall. A group of that name is made meanwhile, and is closed on
/// one server. The creator must not link what is left of that group to entries of its own.
///
/// A long stall ends its sessions, and it may then join before it reaches that server again. Its list must then
/// say that the group has ended, and its next join must get a new one.
async fn outsleep_a_half_closed_group(pool: &[Rc<World>], ends_sessions: bool) {
    let (world, (sleeper, first)) = (&pool[0], start_two(pool).await);
    first.suffer(2, Kind::CutBoth, HOUR);
    world.sleep(ms(4_000)).await;
    let stall = Injection { kind: Kind::Stall, span: ms(if ends_sessions { 1_500 } else { 400 }) };
    let stalls = (0..3).map(|at| {
        let stall = Failpoint::at_step("group.claim", 0, stall).only_for(&sleeper.0.0[at].process);
        pool[at].failpoints.spring(stall)
    });
    let meanwhile = async {
        join_all(stalls).await;
        first.seal(&*first.join("job", HOUR).await, 0, 1).await;
        end_on(&pool[1], "job").await;
    };
    let ((), member) = join(meanwhile, sleeper.join("job", HOUR)).await;
    world.sleep(ms(2_000)).await;
    let outcome = sleeper.client().parcels.list(&member).await;
    let member = match ends_sessions && has_ended(&outcome) {
        true => sleeper.join("job", HOUR).await,
        false => member,
    };
    sleeper.expect(&member, vec![]).await;
    world.sleep(RECLAIM).await;
    if sealed_pages(world) != 0 {
        world.fail("late_reclaim", "the parcel of a closed group is still there".into());
    }
}

/// A pool grows from one server to three while a group is idle. The job restarts on the two new servers,
/// which are a majority, and so makes a twin. The two must become one group, with the longer keep time.
async fn outgrow_a_group(pool: &[Rc<World>], is_older_longer: bool) {
    let world = &pool[0];
    let (first, second) = if is_older_longer { (HOUR, LEASE) } else { (KEEP, HOUR) };
    for server in [1, 2] {
        operator::insist(pool, async move |it: &Operator| it.drain(server).await).await;
        operator::insist(pool, async move |it: &Operator| it.remove(server, false).await).await;
        operations::switch_off(&pool[server]);
    }
    let runner = Runner::start(pool, ms(0)).await;
    let mut parcels = vec![runner.seal(&*runner.join("job", first).await, 0, 1).await];
    for server in &pool[1..] {
        super::identity::add_unmarked(pool, server).await;
    }
    start_wardens(pool);
    world.sleep(ms(2_000)).await;
    take_down(world, ms(4_000)).await;
    let member = runner.join("job", second).await;
    parcels.push(runner.seal(&member, 1, 1).await);
    world.sleep(ms(6_000)).await;
    drop(member);
    world.sleep(2 * KEEP).await;
    runner.expect(&*runner.join("job", LEASE).await, parcels).await;
}

/// A server stays drained for many keep times before its removal. A running member loses nothing.
async fn drain_for_long(pool: &[Rc<World>]) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    start_wardens(pool);
    let first = runner.join("job", LEASE).await;
    let parcels = vec![runner.seal(&first, 0, 1).await];
    operator::insist(pool, async |it: &Operator| it.drain(1).await).await;
    world.sleep(KEEP).await;
    let late = Runner::start(pool, ms(0)).await;
    let member = late.join("job", LEASE).await;
    drop(first);
    world.sleep(KEEP).await;
    replace(pool, 1).await;
    late.expect(&member, parcels).await;
}

/// A member on a narrow link looks up hundreds of names at once, while server 1 is down. Its renewals on
/// server 0 must not wait behind those READs, although the member has a mark to date there.
async fn renew_on_a_narrow_link(pool: &[Rc<World>]) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    start_wardens(pool);
    let first = runner.join("job", LEASE).await;
    let parcel = runner.seal(&first, 0, 1).await;
    let names = Vec::from_iter((0..600).map(|number| format!("job {number}")));
    join_all(names.iter().map(|name| runner.join(name, HOUR))).await;
    take_down(&pool[1], HOUR).await;
    let _member = runner.join("job", LEASE).await;
    runner.client().process.own_link.bytes_per_s.set(Some(1_250_000));
    join_all(names.iter().map(|name| runner.client().parcels.join(name, HOUR))).await;
    world.sleep(LEASE).await;
    if sealed_pages(world) != 1 {
        world.fail("parcel_gone", format!("{parcel:?} has expired under a running member"));
    }
}
