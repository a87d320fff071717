//! Scripts about members that are far away, or that have more groups than their link can renew quickly.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use keelring_protocol::base::timing::LEASE;
use keelring_protocol::layout::{GroupState, SeatState};

use super::creators::change_words;
use super::{HOUR, RECLAIM, Runner, expect_all_back, sealed_pages, snapshot, start_wardens};
use crate::Outcome;
use crate::actors::fleet;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::run::faults::{crash_loop, slow_link};
use crate::run::lifecycle;
use crate::suites::leases::count_seats;
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

/// The seeds of these scripts.
pub(super) const SEEDS: Range<u64> = super::FORGOTTEN.end..super::FORGOTTEN.end + 16;

/// The seeds of the scripts that came later.
pub(super) const FURTHER: Range<u64> = super::pauses::SEEDS.end..super::pauses::SEEDS.end + 12;

/// The seeds in which a distant member with a few hundred groups has only 125 kbit/s. In the last,
/// the warden has the narrow link.
pub(super) const CRAWLING: Range<u64> =
    super::remains::UNMARKED.end..super::remains::UNMARKED.end + 4;

/// The seed in which a watcher ages a word just before its renewal.
pub(super) const AGED: u64 = CRAWLING.end;

/// The seeds in which many groups expire together under a watcher on a narrow link.
pub(super) const EXPIRING: Range<u64> = AGED + 1..AGED + 5;

/// This seed holds such a watcher to the promised 5 s, which is a known issue.
pub(super) const OPEN: u64 = 2_000_000_300;

/// The seeds in which a member of many groups is paused again and again.
pub(super) const PAUSED: Range<u64> = EXPIRING.end..EXPIRING.end + 6;

/// In this seed, its renewals take longer on a narrow link than it runs at a time. That is a known issue.
pub(super) const PAUSED_OPEN: u64 = OPEN + 1;

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let case = (seed - SEEDS.start) as usize;
    let (pages, batch, parcel_slots) = match case {
        0..7 | 13.. => (64, 2, 24),
        7..11 => (4_096, 16, 512),
        _ => (64, 2, 1 << 16),
    };
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, pages, batch, 1, 64) };
    (scenario.geometry.parcel_slots, scenario.drift) = (parcel_slots, true);
    World::run_pool(vec![scenario], traced, async move |pool| match case {
        0..6 => {
            let lives = [(500, 2_600), (500, 3_500), (500, 4_500), (300, 1_500), (300, 2_400)];
            let (round_trip, up) = lives[case % 5];
            outlast_restarts(pool, ms(round_trip), ms(up), case == 5).await;
        }
        6 => outlast_pauses(pool, ms(500), [950, 2_000]).await,
        13 => outlast_pauses(pool, ms(200), [900, 20]).await,
        7..11 => search_from_afar(pool, Some(case % 2)).await,
        11 => renew_many(pool, 16_000, ms(500), None).await,
        12 => renew_many(pool, 700, ms(0), Some(125)).await,
        14 => outlast_pauses(pool, ms(50), [980, 5]).await,
        _ => die_after_restarts(pool).await,
    })
}

/// No life of the node is long enough for a distant member to renew its group. The near watcher is a warden, or
/// a client in a crowd, which reads only some of the seats. The group must still end when its member does.
async fn outlast_restarts(
    pool: &[Rc<World>],
    round_trip: Duration,
    up: Duration,
    is_crowded: bool,
) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    for _ in 0..if is_crowded { 40 } else { 0 } {
        Runner::start(pool, ms(0)).await;
    }
    (!is_crowded).then(|| start_wardens(pool));
    let member = runner.join("job", LEASE).await;
    let parcel = runner.seal(&member, 0, 1).await;
    slow_link(&runner.client().process, round_trip, ms(80_000));
    world.sleep(ms(6_000)).await;
    crash_loop(world, up, ms(100), ms(60_000));
    world.sleep(ms(80_000)).await;
    runner.expect(&member, vec![parcel]).await;
    drop(member);
    expect_all_back(pool, LEASE + RECLAIM).await;
}

/// The distant member dies as the restarts end. They must not have used its group's keep time up.
async fn die_after_restarts(pool: &[Rc<World>]) {
    let (world, runner, keep) = (&pool[0], Runner::start(pool, ms(0)).await, ms(20_000));
    start_wardens(pool);
    let member = runner.join("job", keep).await;
    let parcel = runner.seal(&member, 0, 1).await;
    slow_link(&runner.client().process, ms(500), HOUR);
    world.sleep(ms(6_000)).await;
    crash_loop(world, ms(2_600), ms(100), ms(40_000));
    world.sleep(ms(40_000)).await;
    runner.suffer(0, Kind::Crash, ms(0));
    world.sleep(keep - LEASE).await;
    let second = Runner::start(pool, ms(0)).await;
    second.expect(&*second.join("job", keep).await, vec![parcel]).await;
}

/// A distant member must also outlast pauses of the server, which break the member's sessions and not the warden's.
async fn outlast_pauses(pool: &[Rc<World>], round_trip: Duration, [pause, gap]: [u64; 2]) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    start_wardens(pool);
    let member = runner.join("job", LEASE).await;
    let parcel = runner.seal(&member, 0, 1).await;
    slow_link(&runner.client().process, round_trip, ms(135_000));
    world.sleep(ms(10_000)).await;
    while world.now() < ms(130_000) {
        runner.suffer(0, Kind::ServerPause, ms(pause));
        runner.suffer(0, Kind::Reset, ms(0));
        // Without the node's word, a scan that comes just before a pause ends could not tell it from a calm.
        if gap < 10 {
            world.node.behind_until.set(world.now() + ms(pause + 500));
        }
        world.sleep(ms(pause + gap) + world.rng.up_to(ms(gap / 8))).await;
    }
    world.sleep(ms(20_000)).await;
    runner.expect(&member, vec![parcel]).await;
    if runner.client().cache.counters().leases_lost.get() > 0 {
        world.fail("evicted", "pauses of its server cost a distant client its lease".into());
    }
}

/// A sealer dies half-way. There is no warden, and one of the two other clients is far away. Either of them
/// may have the highest seat, and so be the searcher. If neither is `far`, a crowd is, and one client is near.
async fn search_from_afar(pool: &[Rc<World>], far: Option<usize>) {
    let world = &pool[0];
    let others = [Runner::start(pool, ms(0)).await, Runner::start(pool, ms(0)).await];
    slow_link(&others[far.unwrap_or(0)].client().process, ms(400), HOUR);
    if far.is_none() {
        join_all((0..40).map(|_| Runner::start(pool, ms(400)))).await;
        // The near client reads every seat until it relies on the crowd.
        world.sleep(ms(60_000)).await;
        others[1].join("earlier job", HOUR).await;
        world.sleep(ms(20_000)).await;
    }
    let victim = Runner::start(pool, ms(0)).await;
    let (member, pages) = (victim.join("job", HOUR).await, victim.grab(0, 3_000).await);
    let crash = Injection { kind: Kind::Crash, span: ms(0) };
    let (crash, process) = (Failpoint::after(3, crash), victim.client().process.clone());
    world.failpoints.arm(crash.among(vec!["seal.finish"]).only_for(&process));
    process.spawn(async move { _ = victim.seal_pages(&member, &pages).await });
    world.sleep(LEASE).await;
    assert!(sealed_pages(world) > 0, "the sealer has died too soon");
    if far.is_none() {
        // In a crowd, the dead sealer's own seat may have only distant watchers.
        let is_reclaimed = || count_seats(world, SeatState::Quarantined) > 0;
        lifecycle::expect(world, "the sealer is reclaimed", ms(60_000), is_reclaimed).await;
    }
    world.sleep(RECLAIM).await;
    if sealed_pages(world) > 0 {
        world.fail("late_reclaim", "a distant searcher leaves a dead sealer's parts".into());
    }
}

/// An idle member of many groups moves far away, or its link narrows to so many kbit/s.
async fn renew_many(pool: &[Rc<World>], count: usize, round_trip: Duration, rate: Option<u64>) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    let (process, mut members) = (&runner.client().process, Vec::new());
    start_wardens(pool);
    for number in 0..count {
        members.push(runner.join(&format!("job {number}"), LEASE).await);
    }
    slow_link(process, round_trip, HOUR);
    for times in [16, 8, 4, 3, 2, 1] {
        process.own_link.bytes_per_s.set(rate.map(|rate| 125 * rate * times));
        world.sleep(ms(2_000)).await;
    }
    world.sleep(ms(40_000)).await;
    expect_live(world, count);
}

fn expect_live(world: &World, count: usize) {
    let live = snapshot(world).groups.iter().filter(|at| at.state == GroupState::Live).count();
    if live < count {
        world.fail("parcel_gone", format!("only {live} of a running member's {count} groups live"));
    }
}

pub(super) fn run_further(seed: u64, traced: bool) -> Outcome {
    let case = seed - FURTHER.start;
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 4_096, 16, 1, 128) };
    (scenario.geometry.parcel_slots, scenario.drift) = (if case < 2 { 1 << 14 } else { 512 }, true);
    World::run_pool(vec![scenario], traced, async move |pool| match case {
        0..2 => {
            renew_many_through(pool, [Kind::ServerPause, Kind::ServerRestart][case as usize]).await
        }
        2 => outlast_resets_among_brief_watchers(pool).await,
        3 => die_on_a_slow_server(pool).await,
        _ => search_from_afar(pool, None).await,
    })
}

/// One brief outage must not make a distant member's wide link pass for a narrow one.
async fn renew_many_through(pool: &[Rc<World>], outage: Kind) {
    let (world, runner, mut members) = (&pool[0], Runner::start(pool, ms(0)).await, Vec::new());
    start_wardens(pool);
    for number in 0..4_000 {
        members.push(runner.join(&format!("job {number}"), LEASE).await);
    }
    slow_link(&runner.client().process, ms(500), HOUR);
    for _ in 0..3 {
        world.sleep(ms(15_000) + world.rng.up_to(ms(1_000))).await;
        runner.suffer(0, outage, ms(350));
    }
    world.sleep(ms(20_000)).await;
    expect_live(world, members.len());
    drop(members);
    expect_all_back(pool, 3 * LEASE + RECLAIM).await;
}

/// The node runs throughout, but keeps dropping every connection. Each watcher is new since the last time.
async fn outlast_resets_among_brief_watchers(pool: &[Rc<World>]) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    let member = runner.join("job", LEASE).await;
    let parcel = runner.seal(&member, 0, 1).await;
    slow_link(&runner.client().process, ms(500), ms(80_000));
    world.sleep(ms(10_000)).await;
    while world.now() < ms(70_000) {
        runner.suffer(0, Kind::Reset, ms(0));
        let watcher = Runner::start(pool, ms(0)).await;
        world.sleep(ms(1_400)).await;
        watcher.client().close();
        world.sleep(ms(100)).await;
    }
    world.sleep(ms(20_000)).await;
    runner.expect(&member, vec![parcel]).await;
}

/// The server becomes 0.7 s slow for everybody, and stays so. A member that dies then must be reclaimed.
async fn die_on_a_slow_server(pool: &[Rc<World>]) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    start_wardens(pool);
    let member = runner.join("job", LEASE).await;
    runner.seal(&member, 0, 1).await;
    world.sleep(ms(2_000)).await;
    world.node.slow.begin(world.now(), ms(700), HOUR);
    world.sleep(ms(10_000)).await;
    runner.suffer(0, Kind::Crash, ms(0));
    expect_all_back(pool, ms(120_000)).await;
}

pub(super) fn run_crawling(seed: u64, traced: bool) -> Outcome {
    if seed + 1 == CRAWLING.end {
        let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 64, 2, 1, 64) };
        scenario.geometry.parcel_slots = 1 << 14;
        return World::run(scenario, traced, end_beside_idle_groups);
    }
    let (count, millis) = [(250, 300), (170, 500), (100, 500)][(seed - CRAWLING.start) as usize];
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 64, 2, 1, 64) };
    scenario.geometry.parcel_slots = 2_048;
    World::run_pool(vec![scenario], traced, async move |pool| {
        renew_many(pool, count, ms(millis), Some(125)).await;
    })
}

/// The only watcher has 1 Mbit/s, and thousands of idle groups to age. It must still end one whose time is up.
async fn end_beside_idle_groups(world: &Rc<World>) {
    let runner = Runner::start(std::slice::from_ref(world), ms(0)).await;
    for number in 0..3_000 {
        runner.join(&format!("idle {number}"), HOUR).await;
    }
    let member = runner.join("job", LEASE).await;
    runner.seal(&member, 0, 1).await;
    fleet::start_warden(world).own_link.bytes_per_s.set(Some(125_000));
    world.sleep(ms(20_000)).await;
    runner.client().close();
    world.sleep(ms(100_000)).await;
    if sealed_pages(world) > 0 {
        world.fail("late_reclaim", "a warden on a narrow link ends no group".into());
    }
}

/// A watcher ages a word between a member's READ and its CAS. It could do so at each of a distant member's
/// scans, so the member must try again at once.
pub(super) fn run_aged(seed: u64, traced: bool) -> Outcome {
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 64, 2, 1, 16) };
    scenario.geometry.parcel_slots = 24;
    World::run_pool(vec![scenario], traced, async |pool| {
        let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
        let _member = runner.join("job", LEASE).await;
        world.sleep(ms(2_000)).await;
        let stall = Injection { kind: Kind::Stall, span: ms(10) };
        world.failpoints.spring(Failpoint::at_step("group.renew", 0, stall)).await;
        change_words(world, |word| (word.state == GroupState::Live).then(|| word.aged(ms(3_000))));
        world.sleep(ms(100)).await;
        if snapshot(world).groups[0].seconds_left < LEASE.as_secs() {
            world
                .fail("parcel_gone", "a renewal that has lost to a watcher is not repeated".into());
        }
    })
}

/// The only watcher has a narrow link, and the member of many groups dies. If that watcher is a client,
/// the work must not cost it its own lease or group.
pub(super) fn run_expiring(seed: u64, traced: bool) -> Outcome {
    let (count, kbits, is_client, limit) = match seed - EXPIRING.start {
        0 => (2_000, 1_000, false, ms(200_000)),
        1 => (300, 125, false, ms(400_000)),
        2 => (2_000, 1_000, true, ms(200_000)),
        3 => (300, 125, true, ms(600_000)),
        _ => (2_000, 1_000, false, LEASE + RECLAIM),
    };
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 64, 2, 1, 64) };
    scenario.geometry.parcel_slots = 1 << 14;
    World::run_pool(vec![scenario], traced, async move |pool| {
        let (world, runner, mut members) = (&pool[0], Runner::start(pool, ms(0)).await, Vec::new());
        for number in 0..count {
            members.push(runner.join(&format!("job {number}"), LEASE).await);
        }
        for member in members.iter().step_by(count / 10) {
            runner.seal(member, 0, 1).await;
        }
        let (watcher, own) = if is_client {
            let other = Runner::start(pool, ms(0)).await;
            let member = other.join("own job", LEASE).await;
            let parcel = other.seal(&member, 0, 1).await;
            (other.client().process.clone(), Some((other, member, parcel)))
        } else {
            (fleet::start_warden(world), None)
        };
        for times in [16, 8, 4, 3, 2, 1] {
            watcher.own_link.bytes_per_s.set(Some(125 * kbits * times));
            world.sleep(ms(3_000)).await;
        }
        runner.suffer(0, Kind::Crash, ms(0));
        world.sleep(limit).await;
        let left = snapshot(world).groups.len().saturating_sub(own.iter().len());
        if left > 0 {
            world.fail("late_reclaim", format!("{left} expired groups are left after {limit:?}"));
        }
        if let Some((other, member, parcel)) = own {
            other.expect(&member, vec![parcel]).await;
            if other.client().cache.counters().leases_lost.get() > 0 {
                world
                    .fail("evicted", "the end of many groups costs their watcher its lease".into());
            }
        }
    })
}

/// A member of many groups runs for only a little over a round trip between its pauses. It must keep them all.
pub(super) fn run_paused(seed: u64, traced: bool) -> Outcome {
    let cases = [(200, 50, 1_750, 70), (600, 50, 1_750, 70), (1_000, 200, 1_150, 300)];
    let (count, round_trip, pause, gap) = match seed {
        PAUSED_OPEN => (1_000, 50, 1_750, 150),
        _ => cases[seed as usize % cases.len()],
    };
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 64, 2, 1, 64) };
    // The keep-alive can end the session of a client that runs so briefly. That is another matter.
    (scenario.geometry.parcel_slots, scenario.keep_alive) = (1 << 13, false);
    World::run_pool(vec![scenario], traced, async move |pool| {
        let (world, runner, mut members) = (&pool[0], Runner::start(pool, ms(0)).await, Vec::new());
        start_wardens(pool);
        for number in 0..count {
            members.push(runner.join(&format!("job {number}"), LEASE).await);
        }
        slow_link(&runner.client().process, ms(round_trip), HOUR);
        if seed == PAUSED_OPEN {
            runner.client().process.own_link.bytes_per_s.set(Some(125_000));
        }
        world.sleep(ms(10_000) + world.rng.up_to(ms(450))).await;
        expect_live(world, count);
        for _ in 0..20 {
            runner.suffer(0, Kind::Pause, ms(pause));
            world.sleep(ms(pause + gap)).await;
        }
        world.sleep(LEASE).await;
        expect_live(world, count);
    })
}
