//! Joins that race against joins, closes and expiries, on one to five servers.

use std::rc::Rc;

use futures_util::future::{join, join_all};
use keelring_protocol::base::timing::LEASE;
use keelring_protocol::client::parcels::{Failure, ParcelError};
use keelring_protocol::layout::{GroupState, GroupWord};

use super::{HOUR, Runner, start_wardens};
use crate::Outcome;
use crate::base::executor::{ms, us};
use crate::base::scenario::Scenario;
use crate::run::faults::slow_link;
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 64, 2, 1, 16) };
    (scenario.geometry.parcel_slots, scenario.drift) = (24, true);
    let servers = vec![scenario; 1 + (seed / 4 % 5) as usize];
    World::run_pool(servers, traced, async move |pool| match seed % 4 {
        0 => race_creators(pool).await,
        1 => race_a_close(pool, false).await,
        2 => race_a_close(pool, true).await,
        _ => restart_near_the_end(pool).await,
    })
}

async fn start_at_random_distances(pool: &[Rc<World>], count: usize) -> Vec<Runner> {
    let start = async |_| {
        let runner = Runner::start(pool, ms(0)).await;
        for client in &runner.0.0 {
            slow_link(&client.process, us(pool[0].rng.pick(&[1, 1, 300, 5_000, 40_000])), HOUR);
        }
        runner
    };
    join_all((0..count).map(start)).await
}

/// Members start one job at once, each cut off from some servers, and one is paused on its way. A join may be
/// refused only if it lacks a majority or asks for a new keep time. Those that succeed have one whole group.
async fn race_creators(pool: &[Rc<World>]) {
    let (world, rng) = (&pool[0], &pool[0].rng);
    start_wardens(pool);
    let runners = start_at_random_distances(pool, 4).await;
    let cuts = Vec::from_iter(runners.iter().map(|runner| {
        let cut = Vec::from_iter((0..pool.len()).filter(|_| rng.percent(25)));
        cut.iter().for_each(|&server| runner.suffer(server, Kind::CutBoth, ms(3_200)));
        cut
    }));
    world.sleep(ms(2_000)).await;
    let pause = Injection { kind: Kind::Pause, span: ms(rng.pick(&[1, 50, 700])) };
    let step = rng.pick(&["group.claim", "group.name", "group.create", "group.link"]);
    pool[rng.within(0..=pool.len() - 1)].failpoints.arm(Failpoint::at_step(
        step,
        rng.within(0..=3),
        pause,
    ));
    let (keep, spread) = (rng.pick(&[LEASE, HOUR]), ms(rng.pick(&[0, 1, 200])));
    let joins = runners.iter().zip(&cuts).map(async |(runner, cut)| {
        world.sleep(rng.up_to(spread + us(1))).await;
        let member = runner.client().parcels.join("job", keep).await;
        if member.is_err()
            && 2 * cut.len() < pool.len()
            && (keep == LEASE || cuts.iter().all(Vec::is_empty))
        {
            world.fail("hung", format!("a join that misses {cut:?} gets {member:?}"));
        }
        Some((runner, member.ok()?))
    });
    let members = Vec::from_iter(join_all(joins).await.into_iter().flatten());
    world.sleep(ms(4_000)).await;
    let mut parcels = Vec::new();
    for (runner, member) in &members {
        parcels.push(runner.seal(member, rng.within(0..=pool.len() - 1), 1).await);
    }
    for (runner, member) in &members {
        runner.expect(member, parcels.clone()).await;
    }
}

/// A close that succeeds races with a join and a running member, perhaps as they replace a lost entry.
/// Each of them ends up in the closed group or in a new one, and a later joiner gets a whole, empty group.
async fn race_a_close(pool: &[Rc<World>], has_lost: bool) {
    let (world, rng) = (&pool[0], &pool[0].rng);
    start_wardens(pool);
    let runners = start_at_random_distances(pool, 3).await;
    let [closer, other, joiner] = &runners[..] else { unreachable!() };
    let (first, second) = (closer.join("job", HOUR).await, other.join("job", HOUR).await);
    closer.seal(&first, 0, 1).await;
    if has_lost && pool.len() > 1 {
        let lost = &pool[rng.within(0..=pool.len() - 1)];
        for address in (0..lost.node.layout.groups as u16).map(|at| lost.node.layout.group_word(at))
        {
            let word = GroupWord::from_word(lost.node.word(address));
            if word.state == GroupState::Live {
                lost.node.set_word(address, word.becoming(GroupState::Ending, ms(0)).word());
            }
        }
    }
    let spread = ms(rng.pick(&[1, 100, 1_000]));
    let pause = Injection { kind: Kind::Pause, span: ms(rng.pick(&[1, 700, 1_900])) };
    let pause =
        Failpoint::at_step(rng.pick(&["group.link", "group.end"]), rng.within(0..=3), pause);
    pool[rng.within(0..=pool.len() - 1)].failpoints.arm(pause);
    let closing = async {
        world.sleep(rng.up_to(spread)).await;
        closer.close(&first).await.expect("every server answers");
    };
    let joining = async {
        world.sleep(rng.up_to(spread)).await;
        joiner.join("job", HOUR).await
    };
    let ((), third) = join(closing, joining).await;
    world.sleep(ms(rng.pick(&[0, 3_000]))).await;
    let has_ended =
        |outcome: &_| matches!(outcome, Err(Failure::Parcel(ParcelError::GroupEnded { .. })));
    let outcome = other.client().parcels.list(&second).await;
    if !has_ended(&outcome) {
        world.fail("late_reclaim", format!("a closed group lists {outcome:?}"));
    }
    if !has_ended(&joiner.client().parcels.list(&third).await) {
        joiner.expect(&third, vec![]).await;
    }
    other.expect(&*other.join("job", HOUR).await, vec![]).await;
}

/// A job restarts at about the end of its keep time. It finds all its parcels, none, or an error, and none
/// once the time is well over. A close always makes room for a whole group.
async fn restart_near_the_end(pool: &[Rc<World>]) {
    let (world, rng) = (&pool[0], &pool[0].rng);
    start_wardens(pool);
    let runner = start_at_random_distances(pool, 1).await.remove(0);
    let member = runner.join("job", LEASE).await;
    for server in 0..pool.len() {
        runner.seal(&member, server, 1).await;
    }
    drop(member);
    let idle = ms(3_000) + rng.up_to(ms(5_000));
    world.sleep(idle).await;
    let member = runner.join("job", LEASE).await;
    let count = runner.list(&member).await.map(|parcels| parcels.len());
    let is_right = match count {
        _ if idle > ms(7_000) => count == Some(0),
        _ if idle < ms(3_700) => count == Some(pool.len()),
        Some(count) => count == 0 || count == pool.len(),
        None => true,
    };
    if !is_right {
        world.fail("parcel_gone", format!("after {idle:?}, a job lists {count:?} parcels"));
    }
    runner.close(&member).await.expect("every server answers");
    runner.expect(&*runner.join("job", LEASE).await, vec![]).await;
}
