//! A server that has lost its memory must not help to say that a group does not exist.

use std::rc::Rc;

use futures_util::future::join_all;
use keelring_protocol::admin::Operator;

use super::identity::{take_down, wipe};
use super::{HOUR, Runner, outages};
use crate::Outcome;
use crate::actors::operator::until_done;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::suites::operations;
use crate::world::World;

/// The first six of these seeds have pools of three, four and five servers in turn. In the others, a
/// group dwindles to one server.
pub(super) const SEEDS: std::ops::Range<u64> = outages::SEEDS.end..outages::SEEDS.end + 14;

/// In these, the other servers are formatted at the same time.
pub(super) const TOGETHER: std::ops::Range<u64> =
    super::guards::SEEDS.end..super::guards::SEEDS.end + 4;

/// The same, with more schedules.
pub(super) const RACES: std::ops::Range<u64> =
    super::overlaps::RACES.end..super::overlaps::RACES.end + 200;

pub(super) fn is_together(seed: u64) -> bool {
    TOGETHER.contains(&seed) || RACES.contains(&seed)
}

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 64, 2, 1, 16) };
    scenario.geometry.parcel_slots = 24;
    if seed >= SEEDS.start + 6 {
        let servers = 3 + seed as usize % 2;
        return World::run_pool(vec![scenario; servers], traced, async move |pool| {
            dwindle(pool, seed % 4 >= 2, is_together(seed)).await
        });
    }
    World::run_pool(vec![scenario; 3 + seed as usize % 3], traced, restart_beside_a_wiped_server)
}

/// A group has the smallest majority, and one of those servers is wiped. The job starts again while it
/// reaches only that server and the smallest majority around it.
async fn restart_beside_a_wiped_server(pool: &[Rc<World>]) {
    let (world, spare) = (&pool[0], (pool.len() - 1) / 2);
    let (first, wiped) = (Runner::start(pool, ms(0)).await, pool.len() - spare - 1);
    for absent in &pool[wiped + 1..] {
        take_down(absent, ms(5_000)).await;
    }
    let parcel = first.seal(&*first.join("job", HOUR).await, 0, 1).await;
    first.client().close();
    world.sleep(ms(6_000)).await;
    wipe(pool, wiped).await;
    let second = Runner::start(pool, ms(0)).await;
    for absent in &pool[..spare] {
        take_down(absent, ms(8_000)).await;
    }
    // Any two majorities of an even pool share two servers, so it can still start a job.
    match pool.len() % 2 {
        0 => drop(second.join("another job", HOUR).await),
        _ => second.expect_refusal("job", HOUR).await,
    }
    world.sleep(ms(9_000)).await;
    second.expect_loss(&*second.join("job", HOUR).await, &[parcel]).await;
}

/// An idle group is on every server. All but server 0 are wiped at once or in turn, or are given up and replaced. The
/// job then starts again while server 0 is silent.
async fn dwindle(pool: &[Rc<World>], is_replaced: bool, is_at_once: bool) {
    let (world, first) = (&pool[0], Runner::start(pool, ms(0)).await);
    let parcel = first.seal(&*first.join("job", HOUR).await, 0, 1).await;
    first.client().close();
    world.sleep(ms(6_000)).await;
    if is_at_once {
        join_all((1..pool.len()).map(|server| wipe(pool, server))).await;
    }
    for server in (1..pool.len()).filter(|_| !is_at_once) {
        if is_replaced {
            operations::switch_off(&pool[server]);
            until_done(pool, async move |it: &Operator| it.drain(server).await).await;
            until_done(pool, async move |it: &Operator| it.remove(server, true).await).await;
            operations::add(pool, &pool[server]).await;
        } else {
            wipe(pool, server).await;
        }
    }
    let second = Runner::start(pool, ms(0)).await;
    take_down(world, ms(8_000)).await;
    second.expect_refusal("job", HOUR).await;
    world.sleep(ms(9_000)).await;
    second.expect_loss(&*second.join("job", HOUR).await, &[parcel]).await;
}
