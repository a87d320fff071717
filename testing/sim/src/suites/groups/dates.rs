//! Scripts about a mark whose last heartbeat has no date, or whose date has passed.

use std::ops::Range;
use std::rc::Rc;

use futures_util::future::{join, join_all};
use keelring_protocol::base::timing::LEASE;

use super::identity::KEEP;
use super::leftovers::expect_sealed;
use super::{HOUR, RECLAIM, Runner, expect_all_back};
use crate::Outcome;
use crate::actors::fleet;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

/// The seeds of these scripts.
pub(super) const SEEDS: Range<u64> =
    super::far_members::PAUSED.end..super::far_members::PAUSED.end + 10;

/// The seeds in which the watchers of three spent marks begin at different times.
pub(super) const SPENT: Range<u64> = SEEDS.end..SEEDS.end + 121;

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let case = (seed - SEEDS.start) / 2;
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 64, 2, 1, 16) };
    (scenario.geometry.parcel_slots, scenario.drift) = (24, true);
    let servers = if case < 3 { 2 } else { 3 };
    World::run_pool(vec![scenario; servers], traced, async move |pool| match case {
        0 => die_before_the_date(pool).await,
        1 => die_before_a_later_date(pool).await,
        2 => lose_the_date_to_an_earlier_one(pool).await,
        3 => leave_an_old_mark_undated(pool).await,
        _ => pass_a_mark_along(pool).await,
    })
}

/// The moment at which somebody is about to record a date.
fn at_the_date(kind: Kind) -> Failpoint {
    Failpoint::at_step("group.link", 0, Injection { kind, span: ms(100) })
}

/// Leaves a group with a parcel on server 1, which alone has a watcher. The runner no longer reaches that server.
async fn leave_a_parcel_behind(pool: &[Rc<World>]) -> Runner {
    let runner = Runner::start(pool, ms(0)).await;
    runner.seal(&*runner.join("job", KEEP).await, 1, 1).await;
    fleet::start_warden(&pool[1]);
    runner.suffer(1, Kind::CutBoth, HOUR);
    runner
}

/// A joiner misses server 1, and dies between its mark and the date. Server 0 gets its first watcher late.
async fn die_before_the_date(pool: &[Rc<World>]) {
    let (world, runner) = (&pool[0], leave_a_parcel_behind(pool).await);
    world.sleep(LEASE).await;
    runner.client().process.clone().spawn(async move { _ = runner.join("job", KEEP).await });
    world.failpoints.spring(at_the_date(Kind::Crash)).await;
    world.sleep(KEEP / 2).await;
    fleet::start_warden(world);
    expect_all_back(&pool[1..], KEEP / 2 + RECLAIM).await;
}

/// The join returns, and the member dies between a later renewal and its date. Server 1 must get the join's time.
async fn die_before_a_later_date(pool: &[Rc<World>]) {
    let (world, runner) = (&pool[0], leave_a_parcel_behind(pool).await);
    world.sleep(KEEP / 2).await;
    let _member = runner.join("job", KEEP).await;
    world.failpoints.spring(at_the_date(Kind::Crash)).await;
    expect_a_keep_time(pool).await;
}

/// A member has just died, and server 0 gets a watcher a lease later. The parcel must stay for just the keep time.
async fn expect_a_keep_time(pool: &[Rc<World>]) {
    pool[0].sleep(LEASE).await;
    fleet::start_warden(&pool[0]);
    pool[0].sleep(KEEP - LEASE).await;
    expect_sealed(pool, 1);
    expect_all_back(&pool[1..2], RECLAIM).await;
}

/// Somebody's late CAS changes the date between a joiner's READ and its CAS. The joiner dies once it has joined.
async fn lose_the_date_to_an_earlier_one(pool: &[Rc<World>]) {
    let (world, runner) = (&pool[0], leave_a_parcel_behind(pool).await);
    world.sleep(KEEP / 2).await;
    let race = async {
        world.failpoints.spring(at_the_date(Kind::Stall)).await;
        let (node, layout) = (&world.node, &world.node.layout);
        for entry in 0..layout.groups as u16 {
            node.set_word(layout.group_record(entry + 1) - 8, 1);
        }
    };
    let _joined = join(race, runner.join("job", KEEP)).await;
    runner.suffer(0, Kind::Crash, ms(0));
    expect_a_keep_time(pool).await;
}

/// A joiner marks servers 0 and 2, and dies before it has dated server 0. The watcher of server 2 meets that old
/// mark much later, and must not give it a date from then.
async fn leave_an_old_mark_undated(pool: &[Rc<World>]) {
    let (world, runner) = (&pool[0], leave_a_parcel_behind(pool).await);
    world.sleep(LEASE).await;
    runner.client().process.clone().spawn(async move { _ = runner.join("job", KEEP).await });
    world.failpoints.spring(at_the_date(Kind::Crash)).await;
    world.sleep(KEEP / 2).await;
    fleet::start_warden(&pool[2]);
    world.sleep(LEASE).await;
    fleet::start_warden(world);
    expect_all_back(&pool[1..2], KEEP / 2 - LEASE + RECLAIM).await;
}

/// A join reaches only server 2. A watcher that misses server 1 passes its time on to server 0, and dies. The next
/// watcher of server 0 must pass that time on to server 1.
async fn pass_a_mark_along(pool: &[Rc<World>]) {
    let (world, runner) = (&pool[0], leave_a_parcel_behind(pool).await);
    let watcher = Runner::start(pool, ms(0)).await;
    runner.suffer(0, Kind::CutBoth, HOUR);
    watcher.suffer(1, Kind::CutBoth, HOUR);
    world.sleep(KEEP / 2).await;
    runner.join("job", KEEP).await;
    runner.suffer(0, Kind::Crash, ms(0));
    let death = async {
        world.sleep(LEASE / 2).await;
        watcher.suffer(0, Kind::Crash, ms(0));
    };
    join(death, expect_a_keep_time(pool)).await;
}

/// A join marks three servers, which get their watchers only later, each at its own time. The first mark to run
/// out must not make the others renew each other. That would use up the slack in the promised 5 s.
pub(super) fn run_spent(seed: u64, traced: bool) -> Outcome {
    let case = seed - SPENT.start;
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 64, 2, 1, 16) };
    (scenario.geometry.parcel_slots, scenario.drift) = (24, true);
    World::run_pool(vec![scenario; 4], traced, async move |pool| {
        let (world, runner, keep) = (&pool[0], Runner::start(pool, ms(0)).await, ms(6_000));
        runner.seal(&*runner.join("job", keep).await, 2, 1).await;
        runner.suffer(3, Kind::CutBoth, HOUR);
        world.sleep(LEASE).await;
        runner.join("job", keep).await;
        runner.suffer(0, Kind::Crash, ms(0));
        world.sleep(keep).await;
        let delays = [300 * (case % 11), 300 * (case / 11), 1_500, 0];
        let starts = pool.iter().zip(delays).map(async |(world, delay)| {
            world.sleep(ms(delay)).await;
            fleet::start_warden(world);
        });
        join(join_all(starts), expect_all_back(&pool[2..3], ms(1_500) + keep + ms(3_500))).await;
    })
}
