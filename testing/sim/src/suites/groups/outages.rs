//! Scripts about what an outage hides: a job that cannot join, a mark, a link, or a loss.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join, join_all};
use keelring_protocol::Runtime;
use keelring_protocol::admin::Operator;
use keelring_protocol::base::timing::LEASE;
use keelring_protocol::layout::{GroupState, GroupWord};

use super::creators::{change_words, create_beside_a_late_link};
use super::identity::{KEEP, has_ended, replace, start_two, take_down, vouch_for, wipe};
use super::leaving::remove_with_a_pause;
use super::{HOUR, RECLAIM, Runner, expect_all_back, sealed_pages, start_wardens};
use crate::Outcome;
use crate::actors::{fleet, operator};
use crate::base::executor::{Time, ms};
use crate::base::scenario::Scenario;
use crate::run::faults::slow_link;
use crate::run::lifecycle;
use crate::suites::operations;
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

/// The seeds of these scripts.
pub(super) const SEEDS: Range<u64> = super::leftovers::SEEDS.end..super::leftovers::SEEDS.end + 41;

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let case = seed - SEEDS.start;
    let server = |seats| {
        let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 64, 2, 1, seats) };
        (scenario.geometry.parcel_slots, scenario.drift) = (24, true);
        // The keep-alive would end the sessions of a warden that is paused.
        scenario.keep_alive &= !(10..12).contains(&case);
        scenario
    };
    let mut servers = vec![server(16), server(if matches!(case, 9 | 39..) { 3 } else { 16 })];
    servers.extend((case >= 5).then(|| server(16)));
    World::run_pool(servers, traced, async move |pool| match case {
        0..2 => wait_for_a_node_to_catch_up(pool, case == 1).await,
        2 => remove_a_spent_mark(pool).await,
        3 => lose_a_mark_unseen(pool, Loss::Format, true).await,
        4 => lose_a_mark_unseen(pool, Loss::Spare, true).await,
        5 => lose_a_mark_unseen(pool, Loss::Reboot, false).await,
        6 => lose_a_mark_unseen(pool, Loss::Removal, false).await,
        7 => lose_a_mark_unseen(pool, Loss::Format, false).await,
        8 => outlast_an_empty_survivor(pool).await,
        9 => extend_through_a_whole_removal(pool, ms(3)).await,
        10..12 => pause_with_the_warden(pool, case == 11).await,
        12 => share_a_dead_creators_entry(pool).await,
        13 => meet_an_old_date(pool).await,
        14..26 => remove_two_at_once(pool, case as usize - 14).await,
        26..28 => rejoin_after_the_witness_is_lost(pool, case == 27).await,
        28..37 => {
            overtake_a_far_creator(pool, case as usize % 3, ms(60) * (case as u32 / 3 - 6)).await
        }
        37 => lose_a_mark_unseen(pool, Loss::Silence, false).await,
        38 => replace_the_witness(pool).await,
        _ => extend_through_a_whole_removal(pool, ms(8) * (case as u32 - 38)).await,
    })
}

/// Demands that server 0 has its page until then.
async fn expect_page_until(world: &World, until: Time) {
    world.executor.sleep_until(until - ms(500)).await;
    if sealed_pages(world) != 1 {
        world.fail("parcel_gone", "an entry has ended before its group's keep time".into());
    }
}

/// Pauses a server, and nothing else.
fn pause(runner: &Runner, pool: &[Rc<World>], server: usize, span: Duration) {
    pool[server].inject(Injection { kind: Kind::ServerPause, span }, &runner.0.0[server].process);
}

/// Both nodes and a job are killed. One node is back at once, but cannot catch up, so the job's joins are
/// refused for longer than its keep time. That time must not count.
async fn wait_for_a_node_to_catch_up(pool: &[Rc<World>], has_wardens: bool) {
    let (world, first) = (&pool[0], Runner::start(pool, ms(0)).await);
    has_wardens.then(|| start_wardens(pool));
    // The wardens watch, but have no leader that could stamp the node.
    crate::actors::wardens::kill(world, 4 * KEEP);
    let parcels = first.seal_on_both(&*first.join("job", KEEP).await).await;
    first.suffer(0, Kind::Crash, ms(0));
    let back_at = world.now() + 2 * KEEP;
    join(take_down(world, ms(100)), take_down(&pool[1], 2 * KEEP)).await;
    let second = Runner::start(pool, ms(0)).await;
    while world.now() + LEASE < back_at {
        second.expect_refusal("job", KEEP).await;
    }
    world.executor.sleep_until(back_at + LEASE).await;
    second.expect(&*second.join("job", KEEP).await, parcels).await;
    expect_all_back(pool, KEEP + RECLAIM).await;
}

/// A join misses server 0, and server 1 is then paused until the date of its mark has passed. Server 1 is
/// removed as soon as both are back. The member is slow to return, and must still have its parcel.
async fn remove_a_spent_mark(pool: &[Rc<World>]) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    let parcel = runner.seal(&*runner.join("job", KEEP).await, 0, 1).await;
    operator::insist(pool, async |it: &Operator| it.drain(1).await).await;
    world.sleep(KEEP - LEASE).await;
    take_down(world, 2 * KEEP).await;
    let member = runner.join("job", KEEP).await;
    pause(&runner, pool, 1, 2 * KEEP);
    runner.suffer(0, Kind::Pause, 2 * KEEP + KEEP * 3 / 4);
    world.sleep(2 * KEEP).await;
    operator::insist(pool, async |it: &Operator| it.remove(1, false).await).await;
    start_wardens(&pool[..1]);
    world.sleep(KEEP).await;
    runner.expect(&member, vec![parcel]).await;
}

/// How a mark gets out of sight.
#[derive(Clone, Copy)]
enum Loss {
    /// The server keeps its memory, but stays down.
    Silence,
    Reboot,
    /// A format with force, under a node that goes on running.
    Format,
    /// A removal by force.
    Removal,
    /// The same, after which a node that has run for long takes the number.
    Spare,
}

/// A job restarts late in its keep time, and reaches only the last server, which then loses the mark. If the
/// record on server 0 names that server, then server 0 was only paused, so that no node has restarted.
async fn lose_a_mark_unseen(pool: &[Rc<World>], loss: Loss, is_named: bool) {
    let (world, last, keep) = (&pool[0], pool.len() - 1, 3 * KEEP);
    let runner = Runner::start(pool, ms(0)).await;
    world.sleep(keep).await;
    if !is_named {
        runner.suffer(last, Kind::CutBoth, 2 * LEASE);
        world.sleep(LEASE).await;
    }
    let member = runner.join("job", keep).await;
    runner.seal(&member, 0, 1).await;
    if !is_named {
        runner.suffer(0, Kind::CutBoth, 3 * LEASE);
        world.sleep(2 * LEASE).await;
    }
    drop(member);
    world.sleep(keep - KEEP).await;
    match is_named {
        true => pause(&runner, pool, 0, 2 * LEASE),
        false => _ = join_all(pool[..last].iter().map(|at| take_down(at, ms(1_000)))).await,
    }
    runner.join("job", keep).await;
    let left_at = world.now();
    runner.suffer(0, Kind::Crash, ms(0));
    world.sleep(2 * LEASE).await;
    let shape = lifecycle::shape(&pool[last]);
    match loss {
        Loss::Silence => _ = join(take_down(&pool[last], HOUR), vouch_for(pool, 0)).await,
        Loss::Reboot => wipe(pool, last).await,
        Loss::Format => {
            let format = async move |it: &Operator| it.format(last, &shape, &[].into()).await;
            operator::insist(pool, format).await;
        }
        Loss::Removal | Loss::Spare => {
            operator::insist(pool, async move |it: &Operator| it.drain(last).await).await;
            operations::switch_off(&pool[last]);
            operator::insist(pool, async move |it: &Operator| it.remove(last, true).await).await;
        }
    }
    if let Loss::Spare = loss {
        world.sleep(ms(500)).await;
        pool[last].node.started_at.set(Time::default());
        operations::add(pool, &pool[last]).await;
    }
    start_wardens(&pool[..1]);
    let watched_at = world.now();
    expect_page_until(world, left_at + keep).await;
    expect_all_back(&pool[..1], watched_at + keep + RECLAIM - world.now()).await;
}

/// A group loses its only parcel with server 0, and survives only on server 2, which the job's next run cannot
/// see. That entry expires without a part. The run must still hear of the loss.
async fn outlast_an_empty_survivor(pool: &[Rc<World>]) {
    let (world, (first, second)) = (&pool[0], start_two(pool).await);
    start_wardens(pool);
    first.seal(&*first.join("job", KEEP).await, 0, 1).await;
    second.suffer(2, Kind::CutBoth, 2 * KEEP);
    super::identity::wipe_two_unmarked(pool).await;
    world.sleep(LEASE).await;
    let member = second.join("job", KEEP).await;
    world.sleep(2 * KEEP).await;
    second.expect_loss(&member, &[]).await;
}

/// A member without a seat on server 1 is cut off from server 0, and stalls as it first reaches server 2.
/// Server 1 is drained meanwhile, and its removal reads the groups.
/// If the member can seal a parcel, its loss must show.
async fn extend_through_a_whole_removal(pool: &[Rc<World>], wait: Duration) {
    let world = &pool[0];
    let holders = join_all((0..3).map(|_| Runner::start(pool, ms(0)))).await;
    let runner = Runner::start(pool, ms(0)).await;
    runner.suffer(2, Kind::CutBoth, 2 * LEASE);
    world.sleep(LEASE).await;
    let member = runner.join("job", HOUR).await;
    runner.suffer(0, Kind::CutBoth, HOUR);
    let stall = Injection { kind: Kind::Stall, span: wait + ms(10) };
    let stall = Failpoint::at_step("group.claim", 0, stall).only_for(&runner.0.0[2].process);
    pool[2].failpoints.spring(stall).await;
    operator::insist(pool, async |it: &Operator| it.drain(1).await).await;
    holders.iter().for_each(|holder| holder.client().close());
    world.sleep(wait).await;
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
    let reader = Runner::start(pool, ms(0)).await;
    world.sleep(LEASE).await;
    if is_sealed {
        reader.expect_loss(&*reader.join("job", HOUR).await, &[]).await;
    }
}

/// Server 0 is paused together with its warden, whose session lasts. Or that happens twice in a row. A join
/// misses the server meanwhile, and nobody passes its mark on.
async fn pause_with_the_warden(pool: &[Rc<World>], is_twice: bool) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    let (warden, member) = (fleet::start_warden(world), runner.join("job", KEEP).await);
    runner.seal(&member, 0, 1).await;
    runner.suffer(0, Kind::CutBoth, HOUR);
    world.sleep(KEEP / 2).await;
    let spans = if is_twice { vec![2 * LEASE, KEEP] } else { vec![ms(3_400)] };
    for span in spans {
        world.inject(Injection { kind: Kind::Pause, span }, &warden);
        pause(&runner, pool, 0, span);
        world.sleep(span - ms(10)).await;
        drop(runner.join("job", KEEP).await);
        world.sleep(ms(20)).await;
    }
    runner.suffer(0, Kind::Crash, ms(0));
    expect_page_until(world, world.now() + KEEP).await;
}

/// A creator dies before it has linked its entries, which have no label. A member of one group is about to link
/// the one on server 2, when that group is closed and the next takes the same entry.
async fn share_a_dead_creators_entry(pool: &[Rc<World>]) {
    let creator = Runner::start(pool, ms(0)).await;
    let (process, crash) = (creator.client().process.clone(), Kind::Crash);
    process.spawn(async move { _ = creator.join("job", HOUR).await });
    let crash = Injection { kind: crash, span: ms(0) };
    pool[0].failpoints.spring(Failpoint::at_step("group.link", 0, crash)).await;
    for world in pool {
        world.sleep(ms(10)).await;
        let record = world.node.layout.group_record(0);
        let len = world.node.layout.group_record(world.node.layout.groups as u16) - record;
        (record..record + len).step_by(8).for_each(|address| world.node.set_word(address, 0));
    }
    create_beside_a_late_link(pool, false).await;
}

/// Two joins miss server 0. The heartbeat on server 1 has come round in between, so the second mark has the
/// heartbeat of the first mark's date.
async fn meet_an_old_date(pool: &[Rc<World>]) {
    let (world, runner, dated) = (&pool[0], Runner::start(pool, ms(0)).await, Cell::new(0));
    start_wardens(&pool[..2]);
    runner.seal(&*runner.join("job", KEEP).await, 0, 1).await;
    [0, 2].into_iter().for_each(|server| runner.suffer(server, Kind::CutBoth, HOUR));
    world.sleep(LEASE).await;
    runner.join("job", KEEP).await;
    change_words(&pool[1], |word| {
        (word.state == GroupState::Live).then(|| dated.set(word.heartbeat));
        None
    });
    world.sleep(KEEP - 2 * LEASE).await;
    // A join renews an entry, and then marks it.
    change_words(&pool[1], |mut word: GroupWord| {
        word.heartbeat = dated.get().wrapping_sub(2);
        (word.state == GroupState::Live).then_some(word)
    });
    runner.join("job", KEEP).await;
    runner.suffer(0, Kind::Crash, ms(0));
    expect_page_until(world, world.now() + KEEP).await;
}

/// An idle group has lost its parcel with server 2. Its other two servers are removed side by side, one a
/// little later than the other. The job must still hear of the loss.
async fn remove_two_at_once(pool: &[Rc<World>], lag: usize) {
    let (world, writer) = (&pool[0], Runner::start(pool, ms(0)).await);
    writer.seal(&*writer.join("job", HOUR).await, 2, 1).await;
    writer.client().close();
    wipe(pool, 2).await;
    for server in 0..2 {
        operator::insist(pool, async move |it: &Operator| it.drain(server).await).await;
    }
    world.sleep(LEASE).await;
    let removals = (0..2).map(async |server| {
        world.sleep(ms(6) * (server * lag) as u32).await;
        let remove = async move |it: &Operator| it.remove(server, false).await;
        let removal = operator::start(pool, remove);
        removal.facets.iter().for_each(|it| slow_link(it, ms(2), HOUR));
        if removal.outcome().await.is_err() {
            operator::until_done(pool, remove).await;
        }
    });
    join_all(removals).await;
    let reader = Runner::start(pool, ms(0)).await;
    reader.expect_loss(&*reader.join("job", HOUR).await, &[]).await;
}

/// Leaves a group with a parcel on server 0, whose entry only server 1 names.
async fn seal_with_one_witness(pool: &[Rc<World>], keep: Duration) -> Runner {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    runner.suffer(0, Kind::CutBoth, 2 * LEASE);
    world.sleep(LEASE).await;
    let member = runner.join("job", keep).await;
    runner.suffer(2, Kind::CutBoth, 3 * LEASE);
    world.sleep(2 * LEASE).await;
    runner.seal(&member, 0, 1).await;
    runner
}

/// That witness is replaced in good order, and server 0 then loses its memory. The loss must show.
async fn replace_the_witness(pool: &[Rc<World>]) {
    seal_with_one_witness(pool, HOUR).await.suffer(0, Kind::Crash, ms(0));
    start_wardens(pool);
    replace(pool, 1).await;
    wipe(pool, 0).await;
    let reader = Runner::start(pool, ms(0)).await;
    reader.expect_loss(&*reader.join("job", HOUR).await, &[]).await;
}

/// That witness loses its memory. The job then restarts while server 0 is paused. The entry there must get the
/// keep time, and a longer one must be refused.
async fn rejoin_after_the_witness_is_lost(pool: &[Rc<World>], is_longer: bool) {
    let (world, keep) = (&pool[0], 2 * KEEP);
    let runner = seal_with_one_witness(pool, keep).await;
    wipe(pool, 1).await;
    world.sleep(KEEP).await;
    // A recent loss would make the watchers wait in any case.
    runner.suffer(0, Kind::Crash, ms(0));
    world.sleep(keep).await;
    let runner = Runner::start(pool, ms(0)).await;
    pause(&runner, pool, 0, 2 * LEASE);
    if is_longer {
        return runner.expect_refusal("job", HOUR).await;
    }
    runner.join("job", keep).await;
    let left_at = world.now();
    runner.suffer(0, Kind::Crash, ms(0));
    start_wardens(&pool[1..]);
    world.sleep(2 * LEASE).await;
    start_wardens(&pool[..1]);
    expect_page_until(world, left_at + keep).await;
}

/// A creator is far from one server. A near client takes its other entries for a group of its own, and closes
/// that. Nothing is lost, so no list may say so.
async fn overtake_a_far_creator(pool: &[Rc<World>], far: usize, wait: Duration) {
    let (world, (creator, near)) = (&pool[0], start_two(pool).await);
    near.join("other", HOUR).await;
    slow_link(&creator.0.0[far].process, ms(50), HOUR);
    world.sleep(ms(1_000)).await;
    let overtake = async {
        world.sleep(wait).await;
        near.close(&*near.join("job", HOUR).await).await.expect("every server answers");
    };
    let (member, ()) = join(creator.join("job", HOUR), overtake).await;
    if !has_ended(&creator.client().parcels.list(&member).await) {
        creator.expect(&member, vec![]).await;
    }
    near.expect(&*near.join("job", HOUR).await, vec![]).await;
}
