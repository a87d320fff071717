//! Scripts about brief pauses: of a server during a join, and of a client again and again.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use super::{HOUR, RECLAIM, Runner, expect_all_back, sealed_pages, start_wardens};
use crate::Outcome;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::run::faults::slow_link;
use crate::world::World;
use crate::world::injection::Kind;

/// The seeds of these scripts.
pub(super) const SEEDS: Range<u64> = super::remains::SEEDS.end..super::remains::SEEDS.end + 84;

const KEEP: Duration = ms(20_000);

/// The case in which a client on RDMA runs for less than a round trip.
const ON_RDMA: u64 = 84;

scene!("groups/short-runs-on-rdma", 0..4, |seed, traced| run_case(ON_RDMA, seed, traced));

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    run_case(seed - SEEDS.start, seed, traced)
}

fn run_case(case: u64, seed: u64, traced: bool) -> Outcome {
    let server = |number| {
        let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 64, 2, 1, 16) };
        (scenario.geometry.parcel_slots, scenario.drift) = (24, true);
        // The keep-alive would end the sessions of a client that runs for less than a round trip.
        scenario.keep_alive &= !(56..64).contains(&case);
        scenario.rdma |= case == ON_RDMA;
        if case == 55 && number == 1 {
            (scenario.geometry.lease, scenario.geometry.quarantine) = (KEEP, KEEP);
        }
        scenario
    };
    let count = match case {
        40..48 => 3,
        0..56 => 2,
        _ => 1,
    };
    World::run_pool((0..count).map(server).collect(), traced, async move |pool| match case {
        0..48 => join_in_a_pause(pool, ms(300 + 150 * (case % 8))).await,
        48..55 => join_after_a_return(pool, ms(200) * (case as u32 - 45)).await,
        55 => join_beside_a_longer_lease(pool).await,
        56..60 => pause_often(pool, ms(100), (ms(1_200), ms(70)), false).await,
        60..64 => pause_often(pool, ms(100), (ms(1_550), ms(70)), false).await,
        64..68 => pause_often(pool, ms(20), (ms(1_750), ms(50)), true).await,
        68..84 => pause_often(pool, ms(50), (ms(1_500), ms(80)), true).await,
        _ => pause_often(pool, ms(100), (ms(1_200), ms(70)), true).await,
    })
}

/// Leaves a group with a parcel on server 0 alone for most of its keep time.
async fn leave_a_parcel(pool: &[Rc<World>]) -> Runner {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    start_wardens(pool);
    world.sleep(KEEP).await;
    runner.seal(&*runner.join("job", KEEP).await, 0, 1).await;
    world.sleep(KEEP - ms(5_000) + world.rng.up_to(ms(450))).await;
    runner
}

/// A job joins and dies, and all servers but the first fail at once. The parcel must stay for the keep time.
async fn join_and_lose_the_mark(pool: &[Rc<World>], runner: &Runner) {
    let world = &pool[0];
    runner.join("job", KEEP).await;
    runner.suffer(0, Kind::Crash, ms(0));
    pool[1..].iter().for_each(|other| other.node.restart(world.now(), HOUR));
    world.sleep(KEEP).await;
    if sealed_pages(world) != 1 {
        world.fail("parcel_gone", "an entry has ended before its group's keep time".into());
    }
}

/// The join meets a pause of server 0, which the warden's session may survive.
async fn join_in_a_pause(pool: &[Rc<World>], span: Duration) {
    let runner = leave_a_parcel(pool).await;
    runner.suffer(0, Kind::ServerPause, span);
    join_and_lose_the_mark(pool, &runner).await;
    expect_all_back(&pool[..1], RECLAIM).await;
}

/// The joiner is far from server 0, which has been back from a restart for so long.
async fn join_after_a_return(pool: &[Rc<World>], wait: Duration) {
    let runner = leave_a_parcel(pool).await;
    slow_link(&runner.client().process, ms(500), HOUR);
    pool[0].node.restart(pool[0].now(), ms(500));
    pool[0].sleep(ms(500) + wait).await;
    join_and_lose_the_mark(pool, &runner).await;
}

/// The lease of server 1 is as long as the keep time, and that of server 0 is not.
async fn join_beside_a_longer_lease(pool: &[Rc<World>]) {
    let runner = Runner::start(pool, ms(0)).await;
    start_wardens(pool);
    runner.seal(&*runner.join("job", ms(0)).await, 0, 1).await;
    runner.suffer(0, Kind::ServerPause, ms(8_000));
    runner.expect_refusal("job", KEEP).await;
}

/// A client that is some way off is paused for a minute, and runs only briefly now and then. It must keep its
/// group, or else its lease.
async fn pause_often(
    pool: &[Rc<World>],
    round_trip: Duration,
    (pause, run): (Duration, Duration),
    is_about_lease: bool,
) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    start_wardens(pool);
    let member = runner.join("job", ms(0)).await;
    runner.seal(&member, 0, 1).await;
    // A group's renewals would carry the acknowledgements that an idle client must send too.
    let _member = (!is_about_lease).then_some(member);
    slow_link(&runner.client().process, round_trip, HOUR);
    world.sleep(ms(5_000) + world.rng.up_to(ms(450))).await;
    for _ in 0..40 {
        runner.suffer(0, Kind::Pause, pause);
        world.sleep(pause + run).await;
    }
    world.sleep(ms(5_000)).await;
    if is_about_lease && runner.client().cache.counters().leases_lost.get() > 0 {
        world.fail("evicted", "a train of pauses costs a client its lease".into());
    } else if !is_about_lease && sealed_pages(world) != 1 {
        world.fail("parcel_gone", "a train of pauses costs a member its group".into());
    }
}
