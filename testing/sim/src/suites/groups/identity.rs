//! Scripts for the rules by which a client that cannot know a group's fate gives an error.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join, join_all};
use keelring_protocol::Runtime;
use keelring_protocol::admin::{self, Operator};
use keelring_protocol::base::timing::LEASE;
use keelring_protocol::client::cache::Refusal;
use keelring_protocol::client::parcels::{Failure, ParcelError, ParcelRef};

use super::{
    HOUR, LOOKALIKE_DRAW, RECLAIM, Runner, end_on, expect_all_back, format_with_draw, sealed_pages,
    start_wardens,
};
use crate::actors::{fleet, operator};
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::run::faults::{restart_blank, slow_link};
use crate::run::lifecycle;
use crate::suites::operations;
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};
use crate::{Outcome, fabric};

/// The number of scripts. Each has four variants at most.
pub(super) const COUNT: u64 = 23;

/// The seeds in which a reader asks a node that has just been removed.
pub(super) const JUST_REMOVED: std::ops::Range<u64> =
    super::wiped::TOGETHER.end..super::wiped::TOGETHER.end + 8;

/// A keep time that is well over a lease.
pub(super) const KEEP: Duration = ms(20_000);

pub(super) fn run(seed: u64, case: u64, traced: bool) -> Outcome {
    let (script, variant) = (case % COUNT, (case / COUNT) as usize);
    let (servers, parcel_slots) = match script {
        3 => (2, 4_096),
        8 => (4, 24),
        1 | 5 | 6 | 10 | 14 | 15 | 19 | 20 => (3, 24),
        _ => (2, 24),
    };
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 64, 2, 1, 16) };
    (scenario.geometry.parcel_slots, scenario.drift) = (parcel_slots, true);
    World::run_pool(vec![scenario; servers], traced, async move |pool| match script {
        0 => close_again_on_new_servers(pool).await,
        1 => list_while_a_server_returns(pool).await,
        2 => cut_one_link(pool).await,
        3 => join_many_in_an_outage(pool).await,
        4 => join_beside_a_slow_server(pool).await,
        5 => survive_on_an_unknown_server(pool).await,
        6 => extend_during_a_close(pool).await,
        7 => restart_on_a_wiped_server(pool).await,
        8 => start_with_a_server_down(pool).await,
        9 => lengthen_in_an_outage(pool, variant % 2 == 1).await,
        10 => join_through_a_late_entry(pool).await,
        11 => miss_a_rejoin(pool, variant).await,
        12 => remove_the_proof_of_a_loss(pool).await,
        13 => repair_a_root_away(pool).await,
        14 => miss_a_namesake(pool, variant % 2 == 1).await,
        15 => follow_an_expired_run(pool).await,
        16 => fill_the_table_with_tombstones(pool).await,
        17 => read_from_a_replaced_server(pool).await,
        18 => seal_into_a_closed_remnant(pool).await,
        19 => link_after_a_close(pool, variant % 2 == 1).await,
        20 => add_an_entry_and_leave(pool).await,
        21 => resemble_a_retired_format(pool).await,
        _ => join_when_evicted(pool).await,
    })
}

pub(super) async fn start_two(pool: &[Rc<World>]) -> (Runner, Runner) {
    join(Runner::start(pool, ms(0)), Runner::start(pool, ms(0))).await
}

/// Takes a server down for so long, and waits until everybody has noticed.
pub(super) async fn take_down(world: &World, span: Duration) {
    world.node.restart(world.now(), span);
    world.sleep(ms(100)).await;
}

/// Waits until a restarted node is back, and has the leader vouch for it in place of the silent servers.
pub(super) async fn vouch_for(pool: &[Rc<World>], server: usize) {
    pool[server].executor.sleep_until(pool[server].node.closed_until()).await;
    crate::actors::wardens::await_stamp(&pool[server]).await;
}

/// A server loses its memory, and is formatted again.
pub(super) async fn wipe(pool: &[Rc<World>], server: usize) {
    restart_blank(&pool[server], ms(100));
    let shape = admin::Format { force: false, ..lifecycle::shape(&pool[server]) };
    operator::until_done(pool, async move |it: &Operator| {
        it.format(server, &shape, &[].into()).await
    })
    .await;
}

/// Wipes servers 0 and 1 in turn, and erases the mark that keeps them from starting a second group of a
/// name. The rules for such a namesake must hold by themselves.
pub(super) async fn wipe_two_unmarked(pool: &[Rc<World>]) {
    wipe(pool, 0).await;
    restart_blank(&pool[1], ms(100));
    let world = pool[1].clone();
    let shape = admin::Format { force: false, ..lifecycle::shape(&world) };
    operator::until_done(pool, async move |it: &Operator| {
        let dial = |server, address: &str| {
            erase_mark(&world);
            (it.dial)(server, address)
        };
        Operator { dial: &dial, ..*it }.format(1, &shape, &[].into()).await
    })
    .await;
}

/// The same for a server that is added beside an idle group.
pub(super) async fn add_unmarked(pool: &[Rc<World>], world: &Rc<World>) {
    let (new, address) = (world.clone(), operator::address(world));
    let shape = admin::Format { force: false, ..lifecycle::shape(world) };
    world.is_removed.set(false);
    operator::insist(pool, async move |it: &Operator| {
        let dial = |server, address: &str| {
            erase_mark(&new);
            (it.dial)(server, address)
        };
        Operator { dial: &dial, ..*it }.add(&address, &shape).await
    })
    .await;
    world.lends_since.set(Some(world.now()));
}

fn erase_mark(world: &World) {
    if let Some(mut header) = world.node.header().into_iter().find(|it| it.may_hide_groups) {
        header.may_hide_groups = false;
        let bytes = header.encode();
        world.node.memory.borrow_mut()[..bytes.len()].copy_from_slice(&bytes);
    }
}

/// Removes a server in good order, and gives its number to a new one.
pub(super) async fn replace(pool: &[Rc<World>], server: usize) {
    operator::insist(pool, async move |it: &Operator| it.drain(server).await).await;
    pool[0].sleep(ms(1_000)).await;
    operator::insist(pool, async move |it: &Operator| it.remove(server, false).await).await;
    operations::switch_off(&pool[server]);
    operations::add(pool, &pool[server]).await;
    pool[0].sleep(ms(2_000)).await;
}

pub(super) fn has_ended<T>(outcome: &Result<T, Failure>) -> bool {
    matches!(outcome, Err(Failure::Parcel(ParcelError::GroupEnded { .. })))
}

/// A group is closed, and every server is replaced. Its handle must never reach the job's next run.
async fn close_again_on_new_servers(pool: &[Rc<World>]) {
    let (first, second) = start_two(pool).await;
    let old = first.join("job", HOUR).await;
    first.close(&old).await.expect("both servers answer");
    for server in 0..2 {
        replace(pool, server).await;
    }
    let member = second.join("job", HOUR).await;
    let parcels = second.seal_on_both(&member).await;
    for _ in 0..2 {
        first.close(&old).await.expect("both servers answer");
    }
    second.expect(&member, parcels).await;
}

/// A distant member lists all the time, while its group is extended to one server and another is away.
async fn list_while_a_server_returns(pool: &[Rc<World>]) {
    let (world, writer) = (&pool[0], Runner::start(pool, ms(0)).await);
    start_wardens(pool);
    let runner = Runner::start(pool, ms(60)).await;
    take_down(&pool[2], ms(6_500)).await;
    let parcel = writer.seal(&*writer.join("job", ms(6_000)).await, 1, 1).await;
    world.sleep(ms(2_500)).await;
    take_down(&pool[1], ms(world.rng.pick(&[5_000, 10_000]))).await;
    let member = runner.join("job", ms(6_000)).await;
    let lists = (0..120).map(async |number| {
        world.sleep(number * ms(25)).await;
        let outcome = runner.client().parcels.list(&member).await;
        if has_ended(&outcome) || outcome.as_ref().is_ok_and(|it| it.loss.is_some()) {
            world.fail("parcel_gone", format!("a whole group lists {outcome:?}"));
        }
    });
    join_all(lists).await;
    world.sleep(KEEP).await;
    runner.expect(&member, vec![parcel]).await;
}

/// A member is cut off from server 1 until its entry there has expired. The job stays one group.
async fn cut_one_link(pool: &[Rc<World>]) {
    let (first, second) = start_two(pool).await;
    let member = first.join("job", LEASE).await;
    let mut parcels = vec![first.seal(&member, 0, 1).await];
    first.suffer(1, Kind::CutBoth, 3 * LEASE);
    pool[0].sleep(2 * LEASE).await;
    parcels.push(second.seal(&*second.join("job", LEASE).await, 0, 1).await);
    pool[0].sleep(4 * LEASE).await;
    parcels.push(first.seal(&member, 1, 1).await);
    first.expect_loss(&member, &parcels).await;
}

/// A distant member joins hundreds of groups while a server is down. It must renew them all there in time.
async fn join_many_in_an_outage(pool: &[Rc<World>]) {
    let (world, maker) = (&pool[0], Runner::start(pool, ms(0)).await);
    start_wardens(pool);
    let runner = Runner::start(pool, ms(200)).await;
    let names = Vec::from_iter((0..800).map(|number| format!("job {number}")));
    let made = join_all(names.iter().map(|name| maker.join(name, LEASE))).await;
    take_down(&pool[1], ms(6_000)).await;
    let members = join_all(names.iter().map(|name| runner.join(name, LEASE))).await;
    drop(made);
    world.sleep(KEEP).await;
    join_all(members.iter().map(|member| runner.expect(member, vec![]))).await;
}

/// One server takes 0.65 s to answer. The new entry on the other must not expire meanwhile.
async fn join_beside_a_slow_server(pool: &[Rc<World>]) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    fleet::start_warden(world);
    slow_link(&runner.0.0[1].process, ms(650), HOUR);
    world.sleep(ms(2_000)).await;
    let (began, member) = (world.now(), runner.join("job", LEASE).await);
    if world.now() - began > KEEP {
        world.fail("hung", format!("a join took {:?}", world.now() - began));
    }
    runner.expect(&member, vec![runner.seal(&member, 0, 1).await]).await;
}

/// Every entry that a member knows of is wiped. The group lives on a server that this member has never reached.
async fn survive_on_an_unknown_server(pool: &[Rc<World>]) {
    let (world, (first, second)) = (&pool[0], start_two(pool).await);
    first.suffer(2, Kind::CutBoth, ms(30_000));
    world.sleep(ms(4_000)).await;
    let member = first.join("job", HOUR).await;
    let parcel = second.seal(&*second.join("job", HOUR).await, 2, 1).await;
    first.suffer(0, Kind::Pause, ms(10_000));
    wipe(pool, 0).await;
    wipe(pool, 1).await;
    world.sleep(ms(40_000)).await;
    first.expect_loss(&member, &[parcel]).await;
}

/// A closer's links stall after its survey. A late member meanwhile extends the group to a server that has
/// just come back, seals a parcel there, and leaves.
async fn extend_during_a_close(pool: &[Rc<World>]) {
    let (world, late) = (&pool[0], Runner::start(pool, ms(0)).await);
    let (closer, pages) = (Runner::start(pool, ms(100)).await, late.grab(1, 1).await);
    take_down(&pool[1], ms(3_000)).await;
    let member = closer.join("job", HOUR).await;
    let stall =
        || Failpoint::at_step("group.end", 0, Injection { kind: Kind::Stall, span: ms(1_500) });
    pool[2].failpoints.arm(stall());
    let meanwhile = async {
        world.failpoints.spring(stall()).await;
        late.seal_pages(&*late.join("job", HOUR).await, &pages).await;
    };
    let (outcome, ()) = join(closer.close(&member), meanwhile).await;
    outcome.expect("every server answers");
    drop(member);
    expect_all_back(pool, RECLAIM).await;
}

/// A member is held up while it extends its group to server 2. The group is closed meanwhile, and the
/// job's next run takes the new entry. The old member must not take that entry for its own.
pub(super) async fn link_after_a_close(pool: &[Rc<World>], is_paused: bool) {
    let (world, (first, second)) = (&pool[0], start_two(pool).await);
    take_down(&pool[2], ms(1_000)).await;
    let old = first.join("job", HOUR).await;
    let (kind, servers) = if is_paused { (Kind::Pause, 0..1) } else { (Kind::Stall, 0..2) };
    let stall = Injection { kind, span: ms(1_500) };
    let stalls = servers.map(|at| {
        let stall = Failpoint::at_step("group.link", 0, stall).only_for(&first.0.0[at].process);
        pool[at].failpoints.spring(stall)
    });
    join_all(stalls).await;
    join(end_on(&pool[0], "job"), end_on(&pool[1], "job")).await;
    world.sleep(ms(200)).await;
    let parcel = second.seal(&*second.join("job", HOUR).await, 2, 1).await;
    world.sleep(LEASE).await;
    first.close(&old).await.expect("every server answers");
    second.expect(&*second.join("job", HOUR).await, vec![parcel]).await;
}

/// A member that chose a lease gives a group of an hour its entry on server 2, and leaves at once.
async fn add_an_entry_and_leave(pool: &[Rc<World>]) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    take_down(&pool[2], ms(1_000)).await;
    let parcel = runner.seal(&*runner.join("job", HOUR).await, 0, 1).await;
    world.sleep(ms(3_000)).await;
    runner.join("job", LEASE).await;
    world.sleep(KEEP).await;
    runner.expect(&*runner.join("job", LEASE).await, vec![parcel]).await;
}

/// A job restarts while one server is empty and the other is down. It must wait for its group.
async fn restart_on_a_wiped_server(pool: &[Rc<World>]) {
    let (world, writer) = (&pool[0], Runner::start(pool, ms(0)).await);
    let parcels = writer.seal_on_both(&*writer.join("job", HOUR).await).await;
    wipe(pool, 0).await;
    let runner = Runner::start(pool, ms(0)).await;
    take_down(&pool[1], ms(4_000)).await;
    runner.expect_refusal("job", LEASE).await;
    world.sleep(ms(3_000)).await;
    runner.expect_loss(&*runner.join("job", LEASE).await, &parcels[1..]).await;
}

/// Three of four servers can start a job, and two cannot. One is enough to join it.
async fn start_with_a_server_down(pool: &[Rc<World>]) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    take_down(&pool[3], KEEP).await;
    let mut parcels = vec![runner.seal(&*runner.join("job", HOUR).await, 2, 1).await];
    take_down(&pool[2], KEEP).await;
    runner.expect_refusal("another job", LEASE).await;
    take_down(&pool[1], KEEP).await;
    let member = runner.join("job", HOUR).await;
    parcels.push(runner.seal(&member, 0, 1).await);
    world.sleep(KEEP + ms(2_000)).await;
    runner.expect(&member, parcels).await;
}

/// A join asks for an hour while a server is down on which the group has a lease. It must be refused,
/// even if an earlier joiner has left that hour on the other server.
async fn lengthen_in_an_outage(pool: &[Rc<World>], is_second: bool) {
    let (world, (worker, driver)) = (&pool[0], start_two(pool).await);
    let member = worker.join("job", LEASE).await;
    let parcels = worker.seal_on_both(&member).await;
    take_down(&pool[1], ms(6_000)).await;
    if is_second {
        _ = worker.client().parcels.join("job", HOUR).await;
    }
    driver.expect_refusal("job", HOUR).await;
    world.sleep(ms(5_000)).await;
    drop((driver.join("job", HOUR).await, member));
    world.sleep(KEEP).await;
    driver.expect(&*driver.join("job", LEASE).await, parcels).await;
}

/// An entry that was added later must know the group's keep time, so that it alone can admit a member.
async fn join_through_a_late_entry(pool: &[Rc<World>]) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    take_down(&pool[2], ms(1_000)).await;
    let member = runner.join("job", HOUR).await;
    world.sleep(ms(3_000)).await;
    drop(member);
    join_all(pool[..2].iter().map(|at| take_down(at, KEEP))).await;
    if let Err(failure) = runner.client().parcels.join("job", HOUR).await {
        world.fail("hung", format!("a join of a group that exists gets {failure:?}"));
    }
}

/// A job restarts late in its keep time, misses server 1, and leaves at once. The parcel there must last
/// for the whole keep time, and no longer. The joiner is cut off in variant 0, and otherwise the server is
/// down. It comes back while server 0 is down in variant 2, and while that has no watcher in variant 3.
async fn miss_a_rejoin(pool: &[Rc<World>], variant: usize) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    start_wardens(&pool[usize::from(variant == 3)..]);
    let parcels = runner.seal_on_both(&*runner.join("job", KEEP).await).await;
    world.sleep(KEEP - ms(6_000)).await;
    match variant {
        0 => runner.suffer(1, Kind::CutBoth, HOUR),
        _ => take_down(&pool[1], ms(1_000)).await,
    }
    runner.join("job", KEEP).await;
    runner.suffer(0, Kind::Crash, ms(0));
    if variant == 2 {
        world.node.restart(world.now(), KEEP - ms(5_000));
    }
    world.sleep(KEEP - ms(1_500)).await;
    if sealed_pages(&pool[1]) != 1 {
        world.fail("parcel_gone", "an entry has ended before its group's keep time".into());
    } else if variant < 2 {
        return expect_all_back(pool, ms(1_500) + RECLAIM).await;
    }
    let reader = Runner::start(pool, ms(0)).await;
    reader.expect(&*reader.join("job", KEEP).await, parcels).await;
}

/// A group's parcel expires on a server, which is then removed in good order.
async fn remove_the_proof_of_a_loss(pool: &[Rc<World>]) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    start_wardens(pool);
    let member = runner.join("job", LEASE).await;
    let parcels = runner.seal_on_both(&member).await;
    runner.suffer(1, Kind::CutBoth, HOUR);
    world.sleep(3 * LEASE).await;
    replace(pool, 1).await;
    let reader = Runner::start(pool, ms(0)).await;
    reader.expect_loss(&*reader.join("job", LEASE).await, &parcels[..1]).await;
}

/// A formatter draws an id that has the hash of a retired format. The loss of the new format must still show.
async fn resemble_a_retired_format(pool: &[Rc<World>]) {
    format_with_draw(pool, 0).await;
    replace(pool, 1).await;
    format_with_draw(pool, LOOKALIKE_DRAW).await;
    let writer = Runner::start(pool, ms(0)).await;
    let parcels = writer.seal_on_both(&*writer.join("job", HOUR).await).await;
    wipe(pool, 1).await;
    let reader = Runner::start(pool, ms(0)).await;
    reader.expect_loss(&*reader.join("job", HOUR).await, &parcels[..1]).await;
}

/// Faulty memory changes a root, and a repair discards it.
async fn repair_a_root_away(pool: &[Rc<World>]) {
    let (node, writer) = (&pool[1].node, Runner::start(pool, ms(0)).await);
    let parcels = writer.seal_on_both(&*writer.join("job", HOUR).await).await;
    writer.client().close();
    pool[0].sleep(ms(1_000)).await;
    for address in node.layout.table().map(|slot| node.layout.part(slot)) {
        node.set_word(address, !node.word(address));
    }
    let process = pool[1].new_operator();
    let conn = fabric::server(&pool[1], &process).open().await.expect("it answers");
    admin::repair(&conn).await.expect("no client is left");
    process.kill();
    let reader = Runner::start(pool, ms(0)).await;
    reader.expect_loss(&*reader.join("job", HOUR).await, &parcels[..1]).await;
}

/// A group survives only on server 2, which the job's next run cannot see when it makes a new group. The old
/// group's parcel expires there, either before that run reaches the server or afterwards.
async fn miss_a_namesake(pool: &[Rc<World>], meets_it: bool) {
    let (world, (first, second)) = (&pool[0], start_two(pool).await);
    start_wardens(pool);
    first.seal(&*first.join("job", KEEP).await, 2, 1).await;
    second.suffer(2, Kind::CutBoth, if meets_it { KEEP - LEASE } else { 3 * KEEP });
    wipe_two_unmarked(pool).await;
    world.sleep(ms(4_000)).await;
    let member = second.join("job", KEEP).await;
    let parcel = second.seal(&member, 0, 1).await;
    world.sleep(4 * KEEP).await;
    second.expect_loss(&member, &[parcel]).await;
}

/// A run that sees every server gets a whole group after an expired one. It leaves no tombstone that
/// would trouble a later run, which misses a server.
async fn follow_an_expired_run(pool: &[Rc<World>]) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    runner.seal(&*runner.join("job", LEASE).await, 2, 1).await;
    expect_all_back(pool, LEASE + RECLAIM).await;
    let member = runner.join("job", LEASE).await;
    runner.expect(&member, vec![]).await;
    runner.close(&member).await.expect("every server answers");
    take_down(&pool[2], ms(1_000)).await;
    let member = runner.join("job", LEASE).await;
    world.sleep(ms(3_000)).await;
    runner.expect(&member, vec![]).await;
}

/// More groups expire with a parcel than the table has entries. Their tombstones must keep no job out.
async fn fill_the_table_with_tombstones(pool: &[Rc<World>]) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    for number in 0..2 * world.node.layout.groups {
        let outcome = runner.client().parcels.join(&format!("job {number}"), LEASE).await;
        let Ok(member) = outcome else {
            return world.fail("hung", format!("job {number} gets {outcome:?}"));
        };
        runner.expect(&member, vec![runner.seal(&member, 0, 1).await]).await;
        drop(member);
        world.sleep(ms(2_000)).await;
    }
}

/// A reader is paused while a drained server is removed. A new server may have that number by now, so the
/// empty table of the old node says nothing about a parcel.
async fn read_from_a_replaced_server(pool: &[Rc<World>]) {
    let (world, reader) = (&pool[0], Runner::start(pool, ms(0)).await);
    operator::insist(pool, async |it: &Operator| it.drain(1).await).await;
    world.sleep(ms(3_000)).await;
    reader.suffer(0, Kind::Pause, ms(1_500));
    operator::insist(pool, async |it: &Operator| it.remove(1, false).await).await;
    if reader.client().parcels.is_absent(1).await == Ok(true) {
        world.fail("parcel_gone", "a removed node speaks for its server's number".into());
    }
}

/// The same without a pause, after which a reader would check the node's age first. This reader cannot
/// reach the other server, so only the removed node's own word can tell it of the removal.
pub(super) fn run_just_removed(seed: u64, traced: bool) -> Outcome {
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 64, 2, 1, 16) };
    scenario.geometry.parcel_slots = 24;
    World::run_pool(vec![scenario; 2], traced, async move |pool| {
        let (world, reader) = (&pool[0], Runner::start(pool, ms(0)).await);
        operator::insist(pool, async |it: &Operator| it.drain(1).await).await;
        world.sleep(ms(3_000) + world.rng.up_to(ms(500))).await;
        assert_eq!(reader.client().parcels.is_absent(1).await, Ok(true), "the server is drained");
        reader.suffer(0, Kind::CutBoth, HOUR);
        operator::insist(pool, async |it: &Operator| it.remove(1, false).await).await;
        if reader.client().parcels.is_absent(1).await == Ok(true) {
            world.fail("parcel_gone", "a removed node speaks for its server's number".into());
        }
    })
}

/// A close misses a server, and the job's next run joins through that server alone. Once the other is
/// back, its member must hear that the group has ended, and must seal no more.
async fn seal_into_a_closed_remnant(pool: &[Rc<World>]) {
    let (world, (first, second)) = (&pool[0], start_two(pool).await);
    let old = first.join("job", HOUR).await;
    take_down(&pool[1], ms(6_000)).await;
    first.close(&old).await.expect_err("a server is down");
    drop(old);
    world.executor.sleep_until(pool[1].node.troubled_until() + ms(1_000)).await;
    take_down(world, ms(1_000)).await;
    let member = second.join("job", HOUR).await;
    world.sleep(ms(3_000)).await;
    let (pages, client) = (second.grab(1, 1).await, second.client());
    second.0.0[1].offer(pages[0]);
    let until = client.process.now() + KEEP;
    let outcome: Result<ParcelRef, _> = client.parcels.seal(&member, &[], (&pages, 1), until).await;
    if !has_ended(&outcome) {
        world.fail("parcel_gone", format!("a seal into a closed group gets {outcome:?}"));
    }
}

/// An evicted client never comes back, so its calls must not say that a server is merely silent.
async fn join_when_evicted(pool: &[Rc<World>]) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    let (member, parcels) = (runner.join("job", HOUR).await, &runner.client().parcels);
    let id = runner.client().process.id();
    world.orders.evictions.borrow_mut().insert(id, None);
    operator::insist(pool, async move |it: &Operator| it.evict(id).await).await;
    world.sleep(ms(3_000)).await;
    let failures = [
        parcels.join("job", HOUR).await.err(),
        parcels.list(&member).await.err(),
        parcels.close(&member).await.err(),
    ];
    if failures != [Some(Failure::Refused(Refusal::Evicted)); 3] {
        world.fail("hung", format!("an evicted client gets {failures:?}"));
    }
}
