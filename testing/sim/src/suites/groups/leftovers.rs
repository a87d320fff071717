//! Pages of parcels that must come back in time, although something stands in the way.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join, join_all};
use futures_util::{StreamExt, stream};
use keelring_protocol::base::timing::LEASE;
use keelring_protocol::client::cache::Handle;
use keelring_protocol::client::parcels::{Manifest, ParcelRef};
use keelring_protocol::layout::{Part, Slot, SlotState};
use keelring_protocol::{Policy, Runtime, admin};

use super::identity::vouch_for;
use super::{
    HOUR, RECLAIM, Runner, expect_all_back, format_with_draw, sealed_pages, start_wardens,
};
use crate::actors::client::Client;
use crate::actors::fleet;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::run::faults::slow_link;
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};
use crate::{Outcome, fabric};

/// The seeds of these scripts.
pub(super) const SEEDS: Range<u64> = super::doubts::SEEDS.end..super::doubts::SEEDS.end + 57;

/// The seeds that show bugs which are still open. The known issues' tests run these.
pub(super) const OPEN: Range<u64> = 2_000_000_002..2_000_000_003;

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let case = if OPEN.contains(&seed) { 100 + seed - OPEN.start } else { seed - SEEDS.start };
    let (servers, pages, batch, seats, parcel_slots) = match case {
        24..26 => (2, 64, 2, 3, 24),
        26..29 => (2, 40_960, 256, 16, 256),
        29 => (1, 12_288, 256, 64, 16_384),
        35 | 42..51 => (3, 64, 2, 16, 24),
        _ => (2, 64, 2, 16, 24),
    };
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, pages, batch, 1, seats) };
    (scenario.geometry.parcel_slots, scenario.drift) = (parcel_slots, true);
    World::run_pool(vec![scenario; servers], traced, async move |pool| match case {
        0..24 => die_after_a_repair(pool, case % 2 == 1, case as usize / 2).await,
        24..26 => leave_an_orphan_without_a_seat(pool, case == 25).await,
        26..29 => lose_links(pool, case - 26).await,
        29 => end_many_parcels_from_afar(pool).await,
        30..32 => die_after_a_slow_search(pool, case == 31).await,
        32..34 => end_beside_a_silent_server(pool, case == 33).await,
        34 => restart_under_a_mark(pool, true).await,
        35 => pass_on_an_older_mark(pool).await,
        36..38 => wait_for_both_servers(pool, case == 37).await,
        38..42 => take_over_unlinked_entries(pool, ms(1_850 + 100 * (case - 38))).await,
        42..50 => pass_on_a_mark_that_lags(pool, ms(1_700 + 100 * (case - 42))).await,
        50 => pass_on_a_spent_mark(pool).await,
        51 => pause_the_wardens_too(pool).await,
        52 => restart_under_a_mark(pool, false).await,
        53..55 => watch_briefly(pool, LEASE, ms(800), 2).await,
        55..57 => watch_briefly(pool, ms(20_000), ms(2_500), 1).await,
        _ => watch_briefly(pool, ms(200_000), ms(1_600), 4).await,
    })
}

pub(super) fn expect_sealed(pool: &[Rc<World>], pages: u64) {
    let sealed: u64 = pool.iter().map(|at| sealed_pages(at)).sum();
    if sealed != pages {
        let violation = if sealed < pages { "parcel_gone" } else { "late_reclaim" };
        pool[0].fail(violation, format!("{sealed} pages are sealed, and not {pages}"));
    }
}

async fn start_watchers(pool: &[Rc<World>], are_wardens: bool) {
    match are_wardens {
        true => start_wardens(pool),
        false => drop(Runner::start(pool, ms(0)).await),
    }
}

/// Has a client begin a free, and die after so many verbs on server 0.
async fn die_in_a_free(pool: &[Rc<World>], victim: Runner, parcel: ParcelRef, place: usize) {
    let (process, crash) = (victim.client().process.clone(), Kind::Crash);
    let crash = Failpoint::after(place, Injection { kind: crash, span: ms(0) });
    let crash = crash.among(vec!["free.claim", "free.commit", "take.finish"]).only_for(&process);
    let until = process.now() + HOUR;
    process.spawn(async move { _ = victim.client().parcels.free(&[parcel], until).await });
    pool[0].failpoints.spring(crash).await;
}

/// Seals pages into a parcel, and has a repair discard its first leaf.
async fn damage_a_parcel(pool: &[Rc<World>], writer: Runner, pages: &[Handle]) -> ParcelRef {
    let (world, node) = (&pool[0], &pool[0].node);
    let parcel = writer.seal_pages(&*writer.join("job", HOUR).await, pages).await;
    writer.client().close();
    world.sleep(ms(1_000)).await;
    let is_leaf = |&slot: &u32| {
        let is_root = node.word(node.layout.part(slot) + 20) as u8 == 1;
        Slot::from_word(node.word(node.layout.slot(slot))).state == SlotState::Full && !is_root
    };
    let leaf = node.layout.part(node.layout.table().find(is_leaf).expect("it was sealed"));
    node.set_word(leaf, node.word(leaf) ^ 1);
    let conn = fabric::server(world, &world.new_operator()).open().await.expect("it answers");
    assert_eq!(admin::repair(&conn).await, Ok(1));
    parcel
}

/// The freer of such a parcel dies when it has freed a page on server 1, and not yet the page on server 2.
pub(super) async fn die_in_the_free_of_a_damaged_parcel(pool: &[Rc<World>]) {
    let writer = Runner::start(pool, ms(0)).await;
    let pages = [writer.grab_on_both(0).await, writer.grab(2, 1).await].concat();
    let parcel = damage_a_parcel(pool, writer, &pages).await;
    start_wardens(pool);
    let (victim, cut) =
        (Runner::start(pool, ms(0)).await, Injection { kind: Kind::CutBoth, span: HOUR });
    pool[2].failpoints.arm(Failpoint::at_step("free.claim", 0, cut));
    let (freer, process) = (victim.clone(), victim.client().process.clone());
    let until = process.now() + HOUR;
    process.spawn(async move { _ = freer.client().parcels.free(&[parcel], until).await });
    pool[0].sleep(ms(100)).await;
    victim.suffer(0, Kind::Crash, ms(0));
    pool[0].sleep(LEASE + RECLAIM).await;
    expect_sealed(pool, 0);
}

/// Such a freer dies after so many verbs on server 0. The first is its mark. Without that the remains must
/// stay whole, and with it they must all come back.
pub(super) async fn die_at_each_verb_of_such_a_free(pool: &[Rc<World>], place: usize) {
    let writer = Runner::start(pool, ms(0)).await;
    let pages = [writer.grab_on_both(0).await, writer.grab(2, 1).await].concat();
    let parcel = damage_a_parcel(pool, writer, &pages).await;
    start_watchers(pool, place % 2 == 1).await;
    let victim = Runner::start(pool, ms(0)).await;
    pool[0].sleep(RECLAIM).await;
    expect_sealed(pool, 2);
    let (node, layout) = (&pool[0].node, &pool[0].node.layout);
    let checksums = || Vec::from_iter(layout.table().map(|slot| node.word(layout.part(slot))));
    let unmarked = checksums();
    let (process, crash) = (victim.client().process.clone(), Kind::Crash);
    let crash = Failpoint::after(place / 2, Injection { kind: crash, span: ms(0) });
    let crash = crash.among(vec!["free.abandon", "free.claim", "free.commit"]).only_for(&process);
    let until = process.now() + HOUR;
    process.spawn(async move { _ = victim.client().parcels.free(&[parcel], until).await });
    pool[0].failpoints.spring(crash).await;
    // A dead client's last verb may be lost.
    pool[0].sleep(ms(1)).await;
    let is_marked = place / 2 > 1 || checksums() != unmarked;
    pool[0].sleep(LEASE + RECLAIM - ms(1)).await;
    expect_sealed(pool, if is_marked { 0 } else { 2 });
}

/// A repair discards the first leaf of one parcel, whose other page must stay. A client then dies in the
/// free of another parcel of that group, whose pages must come back.
async fn die_after_a_repair(pool: &[Rc<World>], has_wardens: bool, place: usize) {
    let (world, writer) = (&pool[0], Runner::start(pool, ms(0)).await);
    let pages = writer.grab_on_both(0).await;
    damage_a_parcel(pool, writer, &pages).await;
    start_watchers(pool, has_wardens).await;
    let victim = Runner::start(pool, ms(0)).await;
    let member = victim.join("job", HOUR).await;
    let parcel = victim.seal_pages(&member, &victim.grab_on_both(0).await).await;
    die_in_a_free(pool, victim, parcel, place + 1).await;
    world.sleep(LEASE + RECLAIM).await;
    let sealed: u64 = pool.iter().map(|at| sealed_pages(at)).sum();
    // The free may not have begun.
    let is_whole = Manifest::load(&Runner::start(pool, ms(0)).await.0, parcel).await.is_ok();
    if sealed != if is_whole { 3 } else { 1 } {
        let violation = if sealed == 0 { "parcel_gone" } else { "late_reclaim" };
        world.fail(violation, format!("{sealed} pages are sealed"));
    }
}

/// The server of a parcel's root loses its memory, while running clients hold every seat of the other.
async fn leave_an_orphan_without_a_seat(pool: &[Rc<World>], has_wardens: bool) {
    has_wardens.then(|| start_wardens(pool));
    let runners = join_all((0..3).map(|_| Runner::start(pool, ms(0)))).await;
    let (runner, member) = (&runners[0], runners[0].join("job", HOUR).await);
    runner.seal_pages(&member, &runner.grab_on_both(1).await).await;
    let kept = runner.seal(&member, 0, 1).await;
    format_with_draw(pool, 1).await;
    pool[0].sleep(RECLAIM).await;
    expect_sealed(pool, 1);
    runner.expect_loss(&member, &[kept]).await;
}

/// Server 1 has a parcel's second part of links, and loses its memory. A part below those links is on
/// server 0. It must stay until the parcel is freed, and must then go, even if the freer dies.
async fn lose_links(pool: &[Rc<World>], case: u64) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    start_watchers(pool, case == 2).await;
    let (member, count) = (runner.join("job", HOUR).await, Part::LINKS_MAX * Part::PAGES_MAX);
    let mut pages = runner.grab(0, count + 2).await;
    pages.insert(count, runner.grab(1, 1).await[0]);
    let (parcel, kept) = (runner.seal_pages(&member, &pages).await, runner.grab(0, 1).await);
    let kept = runner.seal_pages(&member, &kept).await;
    format_with_draw(pool, 1).await;
    world.sleep(2 * LEASE).await;
    expect_sealed(pool, count as u64 + 3);
    if case == 0 {
        let until = runner.client().process.now() + HOUR;
        runner.client().parcels.free(&[parcel], until).await.expect("both servers answer");
    } else {
        die_in_a_free(pool, Runner::start(pool, ms(0)).await, parcel, 11).await;
        world.sleep(LEASE + RECLAIM).await;
    }
    expect_sealed(pool, 1);
    let reader = Runner::start(pool, ms(0)).await;
    reader.expect_loss(&*reader.join("job", HOUR).await, &[kept]).await;
}

/// A job with thousands of small parcels dies, and the only warden is 8 ms away.
async fn end_many_parcels_from_afar(pool: &[Rc<World>]) {
    let runner = Runner::start(pool, ms(0)).await;
    let (member, pages) = (runner.join("job", LEASE).await, runner.grab(0, 8_000).await);
    let seal = async |page| _ = runner.seal_pages(&member, page).await;
    stream::iter(pages.chunks(1)).for_each_concurrent(32, seal).await;
    slow_link(&fleet::start_warden(&pool[0]), ms(8), HOUR);
    pool[0].sleep(ms(1_000)).await;
    runner.suffer(0, Kind::Crash, ms(0));
    expect_all_back(pool, LEASE + RECLAIM).await;
}

/// The searcher's link is slow for one search. A client then dies in a free, between a claim and its commit.
async fn die_after_a_slow_search(pool: &[Rc<World>], has_wardens: bool) {
    let (world, victim) = (&pool[0], Runner::start(pool, ms(0)).await);
    let member = victim.join("job", HOUR).await;
    let parcel = victim.seal_pages(&member, &victim.grab_on_both(0).await).await;
    let searcher = match has_wardens {
        true => fleet::start_warden(world),
        false => Runner::start(pool, ms(0)).await.client().process.clone(),
    };
    world.sleep(ms(2_000)).await;
    // Either client may have the highest seat.
    slow_link(&searcher, ms(650), ms(2_500));
    slow_link(&victim.client().process, ms(650), ms(2_500));
    world.sleep(ms(3_000)).await;
    die_in_a_free(pool, victim, parcel, 4).await;
    world.sleep(LEASE + RECLAIM).await;
    expect_sealed(pool, 0);
}

/// Server 0 restarts late in a group's keep time, and server 1 is then silent. Its watcher cannot know whether
/// a member has joined on server 1 meanwhile. If one has, the parcel must stay for the new keep time. If
/// not, it goes once the watcher has been connected for the keep time.
async fn end_beside_a_silent_server(pool: &[Rc<World>], is_joined: bool) {
    let (world, runner, keep) = (&pool[0], Runner::start(pool, ms(0)).await, ms(20_000));
    start_wardens(pool);
    runner.seal(&*runner.join("job", keep).await, 0, 1).await;
    world.sleep(keep - LEASE).await;
    world.node.restart(world.now(), ms(1_000));
    world.sleep(ms(100)).await;
    if is_joined {
        runner.join("job", keep).await;
    }
    runner.suffer(0, Kind::Crash, ms(0));
    pool[1].node.restart(world.now(), HOUR);
    join(vouch_for(pool, 0), world.sleep(keep)).await;
    expect_sealed(pool, 1);
    expect_all_back(&pool[..1], RECLAIM).await;
}

/// A group's last join misses server 1, and its joiner dies. Server 0 is then down for most of the keep time.
/// Server 1 must keep its parcel for the keep time, and no longer than that from its own return.
async fn restart_under_a_mark(pool: &[Rc<World>], is_watched: bool) {
    let (world, runner, keep) = (&pool[0], Runner::start(pool, ms(0)).await, ms(20_000));
    runner.seal_on_both(&*runner.join("job", keep).await).await;
    fleet::start_warden(&pool[1]);
    is_watched.then(|| fleet::start_warden(world));
    world.sleep(ms(6_000)).await;
    let back_at = world.now() + ms(5_000);
    pool[1].node.restart(world.now(), back_at - world.now());
    world.sleep(ms(100)).await;
    runner.join("job", keep).await;
    runner.suffer(0, Kind::Crash, ms(0));
    world.sleep(ms(500)).await;
    world.node.restart(world.now(), ms(15_000));
    (!is_watched).then(|| fleet::start_warden(world));
    join(vouch_for(pool, 1), world.sleep(keep - ms(500))).await;
    expect_sealed(pool, 2);
    expect_all_back(&pool[1..], back_at + keep + RECLAIM - world.now()).await;
}

/// One join reaches only server 0, and a much later join only server 1. Server 0 is watched first. Its
/// watcher has little time to pass on, so server 2 needs the mark on server 1 to stay.
async fn pass_on_an_older_mark(pool: &[Rc<World>]) {
    let (world, keep) = (&pool[0], ms(20_000));
    let runners = join_all([(); 2].map(|()| Runner::start(pool, ms(0)))).await;
    runners[0].seal(&*runners[0].join("job", keep).await, 2, 1).await;
    world.sleep(ms(12_000)).await;
    for (server, span) in [(0, HOUR), (1, ms(16_000)), (2, HOUR)] {
        runners[1].suffer(server, Kind::CutBoth, span);
    }
    [1, 2].into_iter().for_each(|server| runners[0].suffer(server, Kind::CutBoth, HOUR));
    for (runner, wait) in runners.iter().zip([ms(2_000), ms(15_000)]) {
        world.sleep(wait).await;
        runner.join("job", keep).await;
        runner.suffer(0, Kind::Crash, ms(0));
    }
    for world in pool {
        fleet::start_warden(world);
        world.sleep(ms(1_000)).await;
    }
    world.sleep(keep - ms(3_000)).await;
    expect_sealed(pool, 1);
}

/// A member joins just before its group's end, and misses server 1. Both servers are then away for longer
/// than the keep time, and the member is slow to come back. It must still have its parcel.
async fn wait_for_both_servers(pool: &[Rc<World>], is_restarted: bool) {
    let (world, runner, keep) = (&pool[0], Runner::start(pool, ms(0)).await, ms(20_000));
    start_wardens(pool);
    let parcel = runner.seal(&*runner.join("job", keep).await, 1, 1).await;
    world.sleep(keep).await;
    let back_at = world.now() + 2 * keep;
    pool[1].node.restart(world.now(), if is_restarted { 2 * keep } else { ms(500) });
    world.sleep(ms(100)).await;
    let member = runner.join("job", keep).await;
    for (world, facet) in pool.iter().zip(&runner.0.0).take(if is_restarted { 1 } else { 2 }) {
        let pause = Injection { kind: Kind::ServerPause, span: back_at - world.now() };
        world.inject(pause, &facet.process);
    }
    world.executor.sleep_until(back_at).await;
    runner.suffer(0, Kind::Pause, keep / 2);
    world.sleep(keep).await;
    runner.expect(&member, vec![parcel]).await;
}

/// A joiner dies before it has linked its new entries. A later joiner takes them over, seals a parcel and dies.
/// The keep time must count from that later join.
async fn take_over_unlinked_entries(pool: &[Rc<World>], wait: Duration) {
    let (world, runners) = (&pool[0], join_all([(); 2].map(|()| Runner::start(pool, ms(0)))).await);
    let (first, crash) = (runners[0].clone(), Injection { kind: Kind::Crash, span: ms(0) });
    start_wardens(pool);
    // The wardens watch a server's entries only once they have heard that it has any.
    runners[1].join("other", HOUR).await;
    world.sleep(LEASE).await;
    runners[0].client().process.spawn(async move { _ = first.join("job", LEASE).await });
    world.failpoints.spring(Failpoint::at_step("group.link", 0, crash)).await;
    world.sleep(wait).await;
    runners[1].seal(&*runners[1].join("job", LEASE).await, 0, 1).await;
    runners[1].suffer(0, Kind::Crash, ms(0));
    world.sleep(LEASE - ms(100)).await;
    expect_sealed(pool, 1);
}

/// One join reaches only server 0, and another only server 1, before the first one's word has been aged.
/// Server 2 then comes back, and must get the time of the second join.
async fn pass_on_a_mark_that_lags(pool: &[Rc<World>], gap: Duration) {
    let (world, keep) = (&pool[0], ms(8_000));
    let runners = join_all([(); 2].map(|()| Runner::start(pool, ms(0)))).await;
    runners[0].seal(&*runners[0].join("job", keep).await, 2, 1).await;
    fleet::start_warden(world);
    fleet::start_warden(&pool[2]);
    for (runner, server) in [(0, 1), (0, 2), (1, 0), (1, 2)] {
        runners[runner].suffer(server, Kind::CutBoth, HOUR);
    }
    world.sleep(LEASE).await;
    pool[2].node.restart(world.now(), gap + ms(110));
    for (runner, wait) in runners.iter().zip([ms(100), gap]) {
        world.sleep(wait).await;
        runner.join("job", keep).await;
        runner.suffer(0, Kind::Crash, ms(0));
    }
    world.sleep(keep).await;
    expect_sealed(pool, 1);
}

/// A join misses server 1, and server 2 is down for good. Server 0 gets its first watcher when the keep time
/// is nearly over. That watcher looks again and again, and must not put off the end on server 1 each time.
async fn pass_on_a_spent_mark(pool: &[Rc<World>]) {
    let (world, runner, keep) = (&pool[0], Runner::start(pool, ms(0)).await, ms(20_000));
    runner.seal(&*runner.join("job", keep).await, 1, 1).await;
    fleet::start_warden(&pool[1]);
    runner.suffer(1, Kind::CutBoth, HOUR);
    pool[2].node.restart(world.now(), HOUR);
    world.sleep(LEASE).await;
    runner.join("job", keep).await;
    runner.suffer(0, Kind::Crash, ms(0));
    world.sleep(keep - 2 * LEASE).await;
    fleet::start_warden(world);
    expect_all_back(&pool[1..2], 2 * LEASE + RECLAIM).await;
}

/// The same as [`wait_for_both_servers`], but the wardens are paused with their servers, and keep their sessions.
async fn pause_the_wardens_too(pool: &[Rc<World>]) {
    let (world, runner, keep) = (&pool[0], Runner::start(pool, ms(0)).await, ms(20_000));
    start_wardens(pool);
    let parcel = runner.seal(&*runner.join("job", keep).await, 1, 1).await;
    runner.suffer(1, Kind::CutBoth, keep);
    world.sleep(keep - LEASE).await;
    let member = runner.join("job", keep).await;
    let span = 2 * keep;
    for world in pool {
        let processes = world.processes.borrow().clone();
        processes.iter().for_each(|at| world.inject(Injection { kind: Kind::Pause, span }, at));
        world.inject(Injection { kind: Kind::ServerPause, span }, &processes[0]);
    }
    world.sleep(span).await;
    runner.suffer(0, Kind::Pause, keep / 2);
    world.sleep(keep).await;
    runner.expect(&member, vec![parcel]).await;
}

/// A job has ended, and no warden runs. So many clients run at a time, and each closes when its `life` is over.
async fn watch_briefly(pool: &[Rc<World>], keep: Duration, life: Duration, at_once: u32) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    runner.seal(&*runner.join("job", keep).await, 0, 1).await;
    runner.client().close();
    let due = world.now() + keep + RECLAIM;
    let come_and_go = (0..at_once).map(async |number| {
        world.sleep(life * number / at_once).await;
        while world.now() < due {
            let clients = Client::start_on(pool, Policy::PLAIN);
            world.sleep(life).await;
            clients[0].close();
        }
    });
    let checks = async {
        world.sleep(keep).await;
        expect_sealed(pool, 1);
        world.sleep(RECLAIM).await;
        expect_sealed(pool, 0);
    };
    join(join_all(come_and_go), checks).await;
}
