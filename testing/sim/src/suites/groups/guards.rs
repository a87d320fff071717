//! Scripts that each need one rule, which another rule hides in most runs.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use keelring_protocol::admin::Operator;
use keelring_protocol::base::timing::LEASE;
use keelring_protocol::client::parcels::{Failure, Manifest, ParcelError};
use keelring_protocol::{Policy, Runtime};

use super::identity::{KEEP, link_after_a_close, start_two, take_down, vouch_for, wipe};
use super::{HOUR, RECLAIM, Runner, expect_all_back, snapshot, start_wardens};
use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::operator;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::run::faults::slow_link;
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

/// The seeds of these scripts.
pub(super) const SEEDS: Range<u64> = super::wiped::SEEDS.end..super::wiped::SEEDS.end + 44;

/// These seeds show known issues.
pub(super) const OPEN: Range<u64> = 2_000_000_100..2_000_000_102;

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 64, 2, 1, 16) };
    scenario.geometry.parcel_slots = 24;
    let case = seed - SEEDS.start;
    scenario.keep_alive &= !(24..26).contains(&case);
    let servers = match case {
        24..30 => 1,
        30..34 => 4,
        _ => 3,
    };
    World::run_pool(vec![scenario; servers], traced, async move |pool| match case {
        _ if seed == OPEN.start => expire_beside_a_silent_server(pool).await,
        _ if seed == OPEN.start + 1 => remove_an_unwatched_server(pool).await,
        0 | 43 => close_after_the_next_run_has_the_remnant(pool, case == 0).await,
        1 => close_beside_a_namesake(pool, true).await,
        case @ 2..6 => link_a_dead_creators_entry(pool, case % 2 == 1).await,
        6 => close_after_losses(pool).await,
        24 => name_an_entry_late(pool, "job").await,
        25 => name_an_entry_late(pool, "a job with a longer name").await,
        26..30 => renew_beside_closing_clients(pool, ms(450 + 100 * (case - 26))).await,
        30..34 => remove_from_afar(pool, ms(50 * (case - 29))).await,
        34 => damage_an_open_parcel(pool).await,
        35..39 => extend_to_a_dead_creators_entry(pool, ms(1_080 + 30 * (case - 35))).await,
        39..42 => pass_a_mark_to_an_unwatched_server(pool, ms(1_200 + 300 * (case - 39))).await,
        42 => {
            return_beside_a_silent_server(pool).await;
            return_beside_a_slow_server(pool).await;
        }
        case => recount_a_busy_group(pool, 20 + 5 * case).await,
    })
}

/// A group survives only on server 2, and the job's next run makes a new one without that server. The newer
/// group's close must say that the name is still taken. Neither close may touch the other group.
pub(super) async fn close_beside_a_namesake(pool: &[Rc<World>], is_older_closed: bool) {
    let (world, (first, second)) = (&pool[0], start_two(pool).await);
    let old = first.join("job", HOUR).await;
    let kept = [first.seal(&old, 2, 1).await];
    second.suffer(2, Kind::CutBoth, KEEP);
    (0..2).for_each(|server| first.suffer(server, Kind::CutBoth, KEEP));
    let old = is_older_closed.then_some(old);
    super::identity::wipe_two_unmarked(pool).await;
    world.sleep(LEASE).await;
    let member = second.join("job", HOUR).await;
    let parcels = [second.seal(&member, 0, 1).await];
    world.sleep(2 * KEEP).await;
    second.expect_loss(&member, &parcels).await;
    if let Some(old) = old {
        first.list(&old).await;
        first.close(&old).await.expect("every server answers");
        return second.expect_loss(&member, &parcels).await;
    }
    let outcome = second.close(&member).await;
    if !matches!(outcome, Err(Failure::Parcel(ParcelError::PartlyLost { .. }))) {
        return world
            .fail("parcel_gone", format!("the name is taken, but a close gives {outcome:?}"));
    }
    second.close(&member).await.expect("every server answers");
    let earlier = second.join("job", HOUR).await;
    second.expect_loss(&earlier, &kept).await;
    second.close(&earlier).await.expect("every server answers");
    let next = second.join("job", HOUR).await;
    second.expect(&next, vec![]).await;
    let parcel = second.seal(&next, 2, 1).await;
    second.close(&member).await.expect("every server answers");
    second.expect(&next, vec![parcel]).await;
}

/// Run 2 sees run 1's remnant on server 2. Its own group then ends, by a close that misses that server or by
/// its keep time, and run 3 gets the remnant. A close by run 2 must now leave run 3's parcels alone.
async fn close_after_the_next_run_has_the_remnant(pool: &[Rc<World>], is_repeated: bool) {
    let (world, (first, second)) = (&pool[0], start_two(pool).await);
    first.seal(&*first.join("job", HOUR).await, 2, 1).await;
    second.suffer(2, Kind::CutBoth, KEEP);
    super::identity::wipe_two_unmarked(pool).await;
    world.sleep(LEASE).await;
    let member = second.join("job", KEEP).await;
    world.sleep(2 * KEEP).await;
    second.expect_loss(&member, &[]).await;
    if is_repeated {
        second.suffer(2, Kind::CutBoth, KEEP);
        second.close(&member).await.expect_err("a server is silent");
    } else {
        start_wardens(pool);
        (0..3).for_each(|server| second.suffer(server, Kind::CutBoth, 3 * KEEP));
    }
    world.sleep(2 * KEEP).await;
    let next = first.join("job", HOUR).await;
    let parcels = [first.seal(&next, 0, 1).await];
    world.sleep(2 * KEEP).await;
    first.expect_loss(&next, &parcels).await;
    second.close(&member).await.expect("every server answers");
    first.expect_loss(&next, &parcels).await;
}

/// An entry that a dead creator left has no label, so a closed group and its successor both want it.
async fn link_a_dead_creators_entry(pool: &[Rc<World>], is_paused: bool) {
    leave_entries_without_labels(pool).await;
    link_after_a_close(pool, is_paused).await;
}

/// The successor was made without that entry's server, and is extended to it.
async fn extend_to_a_dead_creators_entry(pool: &[Rc<World>], cut: Duration) {
    leave_entries_without_labels(pool).await;
    super::creators::race_a_late_link(pool, false, Some(cut)).await;
}

async fn leave_entries_without_labels(pool: &[Rc<World>]) {
    let creator = Runner::start(pool, ms(0)).await;
    let process = creator.client().process.clone();
    process.spawn(async move { _ = creator.join("job", HOUR).await });
    let crash = Injection { kind: Kind::Crash, span: ms(0) };
    pool[0].failpoints.spring(Failpoint::at_step("group.link", 0, crash)).await;
    pool[0].sleep(ms(10)).await;
    for node in pool.iter().map(|world| &world.node) {
        let records =
            node.layout.group_record(0)..node.layout.group_record(node.layout.groups as u16);
        records.step_by(8).for_each(|address| node.set_word(address, 0));
    }
}

/// More groups are closed while a server is down than the table has entries. Each leaves its tombstones,
/// which must keep no job out.
async fn close_after_losses(pool: &[Rc<World>]) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    start_wardens(pool);
    for number in 0..2 * world.node.layout.groups {
        let outcome = runner.client().parcels.join(&format!("job {number}"), LEASE).await;
        let Ok(member) = outcome else {
            return world.fail("hung", format!("job {number} gets {outcome:?}"));
        };
        take_down(&pool[2], ms(4_000)).await;
        runner.close(&member).await.expect_err("a server is down");
        drop(member);
        world.sleep(ms(4_000)).await;
    }
}

/// A distant member's seal is broken off, while a near one seals and frees a parcel with so many
/// milliseconds between its moves. The count must be right once the group is quiet.
async fn recount_a_busy_group(pool: &[Rc<World>], gap: u64) {
    let (world, near) = (&pool[0], Runner::start(pool, ms(0)).await);
    let far = Runner::start(pool, ms(20)).await;
    let (member, distant) = (near.join("job", HOUR).await, far.join("job", HOUR).await);
    let (pages, spare) = (far.grab(0, 3).await, near.grab(0, 48).await);
    let fault = Injection { kind: Kind::Reset, span: ms(0) };
    world
        .failpoints
        .arm(Failpoint::at_step("seal.finish", 0, fault).only_for(&far.client().process));
    far.seal_pages(&distant, &pages).await;
    world.sleep(ms(1_500)).await;
    for page in spare.chunks(1) {
        let parcel = near.seal_pages(&member, page).await;
        world.sleep(ms(gap)).await;
        let until = near.client().process.now() + KEEP;
        near.client().parcels.free(&[parcel], until).await.expect("its server answers");
        world.sleep(ms(gap)).await;
    }
    world.sleep(5 * KEEP).await;
    let count = snapshot(world).sealed;
    if count != 3 {
        world.fail("corrupt", format!("a group of 3 pages counts {count}"));
    }
}

/// Server 0 restarts late in a group's keep time, and server 1 is then silent. Nobody joins again, so the pages
/// on server 0 are due 5 s after the keep time and the outage.
async fn expire_beside_a_silent_server(pool: &[Rc<World>]) {
    let (world, runner, keep) = (&pool[0], Runner::start(pool, ms(0)).await, 3 * KEEP);
    start_wardens(pool);
    runner.seal(&*runner.join("job", keep).await, 0, 1).await;
    runner.suffer(0, Kind::Crash, ms(0));
    world.sleep(keep - LEASE).await;
    take_down(world, ms(1_000)).await;
    take_down(&pool[1], HOUR).await;
    vouch_for(pool, 0).await;
    expect_all_back(&pool[..1], 2 * LEASE + RECLAIM).await;
}

/// Without the keep-alive, a creator's name stays in the network for longer than its entry's quarantine.
/// It must not hide the group that has the entry by then.
async fn name_an_entry_late(pool: &[Rc<World>], name: &'static str) {
    let (world, creator) = (&pool[0], Runner::start(pool, ms(0)).await);
    start_wardens(pool);
    let (process, stalled) = (creator.client().process.clone(), creator.clone());
    process.spawn(async move { _ = stalled.client().parcels.join(name, LEASE).await });
    let stall = Injection { kind: Kind::Stall, span: ms(90_000) };
    world.failpoints.spring(Failpoint::at_step("group.name", 0, stall)).await;
    world.sleep(ms(60_000)).await;
    let (runner, mut groups) = (Runner::start(pool, ms(0)).await, Vec::new());
    for name in (0..world.node.layout.groups).map(|number| format!("job {number}")) {
        let member = runner.join(&name, HOUR).await;
        groups.push((name, runner.seal(&member, 0, 1).await));
    }
    world.sleep(ms(40_000)).await;
    for (name, parcel) in groups {
        match runner.client().parcels.join(&name, HOUR).await {
            Ok(member) => runner.expect(&member, vec![parcel]).await,
            Err(failure) => world.fail("parcel_gone", format!("{name} is not found: {failure:?}")),
        }
    }
}

/// Near clients close so often that they age a group's word within each round trip of its only member.
async fn renew_beside_closing_clients(pool: &[Rc<World>], round_trip: Duration) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    let member = runner.join("job", LEASE).await;
    runner.seal(&member, 0, 1).await;
    for step in 1..=4 {
        slow_link(&runner.client().process, round_trip * step / 4, HOUR);
        world.sleep(ms(4_000)).await;
    }
    for _ in 0..1_000 {
        let (stage, clients) = (world.clone(), Client::start_on(pool, Policy::PLAIN));
        let life = ms(530) + world.rng.up_to(ms(100));
        world.spawn(async move {
            stage.sleep(life).await;
            clients[0].close();
        });
        world.sleep(ms(60)).await;
    }
    world.sleep(LEASE).await;
    if snapshot(world).sealed != 1 {
        world.fail("parcel_gone", format!("a member {round_trip:?} away has lost its group"));
    }
}

/// A distant operator removes a server, and has many groups to tell. None of its sessions may lapse meanwhile.
async fn remove_from_afar(pool: &[Rc<World>], round_trip: Duration) {
    let writer = Runner::start(pool, ms(0)).await;
    for number in 0..4 {
        writer.seal(&*writer.join(&format!("job {number}"), HOUR).await, 3, 1).await;
    }
    writer.client().close();
    wipe(pool, 3).await;
    for server in 0..3 {
        operator::insist(pool, async move |it: &Operator| it.drain(server).await).await;
    }
    pool[0].sleep(LEASE).await;
    let removal = operator::start(pool, async |it: &Operator| it.remove(0, false).await);
    removal.facets.iter().for_each(|it| slow_link(it, round_trip, HOUR));
    if let Err(error) = removal.outcome().await {
        pool[0].fail("stuck", format!("every server answers, and a removal gets {error:?}"));
    }
}

/// A late WRITE lands on the root of a parcel that a reader has opened. Nobody has freed it, so it is not gone.
async fn damage_an_open_parcel(pool: &[Rc<World>]) {
    let (node, runner) = (&pool[0].node, Runner::start(pool, ms(0)).await);
    let parcel = runner.seal(&*runner.join("job", HOUR).await, 0, 1).await;
    let manifest = Manifest::load(&runner.0, parcel).await.expect("it is whole");
    for address in node.layout.table().map(|slot| node.layout.part(slot)) {
        node.set_word(address, !node.word(address));
    }
    let outcome = manifest.read(&runner.0, 0, &mut [0; 8]).await;
    if !matches!(outcome, Err(Failure::Parcel(ParcelError::Corrupt { server: 0 }))) {
        pool[0].fail("parcel_gone", format!("a root is damaged, and a read gives {outcome:?}"));
    }
}

/// Nobody watches server 1, so its entry still has the whole keep time when it is removed in good order.
async fn remove_an_unwatched_server(pool: &[Rc<World>]) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    runner.seal(&*runner.join("job", KEEP).await, 0, 1).await;
    runner.client().close();
    let due = world.now() + KEEP + RECLAIM;
    start_wardens(&pool[..1]);
    operator::insist(pool, async |it: &Operator| it.drain(1).await).await;
    world.executor.sleep_until(due - RECLAIM - LEASE).await;
    operator::until_done(pool, async |it: &Operator| it.remove(1, false).await).await;
    expect_all_back(&pool[..1], due - world.now()).await;
}

/// A client returns a page while its server is paused. The other servers are far, and the return must
/// not wait for them.
async fn return_beside_a_slow_server(pool: &[Rc<World>]) {
    return_in_pauses(pool, |runner| {
        runner.0.0[1..].iter().for_each(|far| slow_link(&far.process, ms(900), ms(8_000)));
    })
    .await;
}

/// The same, but one other server is near, and the far one is silent.
async fn return_beside_a_silent_server(pool: &[Rc<World>]) {
    return_in_pauses(pool, |runner| {
        let (world, process) = (pool[1].clone(), runner.0.0[1].process.clone());
        slow_link(&process, ms(150), HOUR);
        world.inject(Injection { kind: Kind::Reset, span: ms(0) }, &process);
        pool[1].spawn(async move {
            world.sleep(ms(1_900)).await;
            world.inject(Injection { kind: Kind::ServerPause, span: ms(6_000) }, &process);
        });
    })
    .await;
}

async fn return_in_pauses(pool: &[Rc<World>], trouble: impl Fn(&Runner)) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    for pause in (0..8).map(|step| ms(1_700 + 40 * step)) {
        let pages = runner.grab(0, 1).await;
        trouble(&runner);
        world.sleep(ms(2_000)).await;
        runner.suffer(0, Kind::ServerPause, pause);
        runner.client().give_back_anywhere(&pages);
        world.sleep(pause + ms(1_000)).await;
        if snapshot(world).seats.iter().any(|seat| seat.held > 0) {
            world.fail("late_return", "a page is not back a second after the outage".into());
        }
        world.sleep(ms(8_000)).await;
    }
}

/// A join misses server 2, and a warden of server 0 passes its time on. Server 1 has a mark too, and gets a
/// warden only when that time is nearly up. That warden must not pass it all back.
async fn pass_a_mark_to_an_unwatched_server(pool: &[Rc<World>], outage: Duration) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    runner.seal(&*runner.join("job", KEEP).await, 0, 1).await;
    start_wardens(&pool[..1]);
    world.sleep(LEASE).await;
    take_down(&pool[2], outage).await;
    runner.join("job", KEEP).await;
    runner.suffer(0, Kind::Crash, ms(0));
    world.sleep(KEEP - LEASE).await;
    start_wardens(&pool[1..2]);
    expect_all_back(&pool[..1], LEASE + RECLAIM).await;
}
