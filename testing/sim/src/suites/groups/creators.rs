//! Scripts about the entry that a creator takes: one that somebody else has made, one that rests, or a tombstone.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join, join_all};
use keelring_protocol::admin::Operator;
use keelring_protocol::base::timing::LEASE;
use keelring_protocol::layout::{GroupState, GroupWord};

use super::identity::{KEEP, start_two, take_down};
use super::{HOUR, Runner, end_on, start_wardens};
use crate::Outcome;
use crate::actors::operator;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::suites::operations;
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

const COUNT: u64 = 5;

/// The seeds of these scripts. Each has two variants at most.
pub(super) const SEEDS: Range<u64> =
    super::leaving::SEEDS.end..super::leaving::SEEDS.end + 2 * COUNT;

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let (script, is_odd) = ((seed - SEEDS.start) % COUNT, seed - SEEDS.start >= COUNT);
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 64, 2, 1, 16) };
    scenario.geometry.parcel_slots = if script == 4 { 512 } else { 24 };
    scenario.drift = true;
    World::run_pool(vec![scenario; 3], traced, async move |pool| match script {
        0 => create_beside_a_late_link(pool, is_odd).await,
        1 => extend_into_a_closed_twin(pool).await,
        2 => join_and_close_often(pool, is_odd).await,
        3 => outlast_a_namesakes_tombstone(pool, is_odd).await,
        _ => create_in_an_outage_after_many_expiries(pool).await,
    })
}

/// Changes the word of each of a server's entries.
pub(super) fn change_words(world: &World, change: impl Fn(GroupWord) -> Option<GroupWord>) {
    let node = &world.node;
    for address in (0..node.layout.groups as u16).map(|at| node.layout.group_word(at)) {
        if let Some(word) = change(GroupWord::from_word(node.word(address))) {
            node.set_word(address, word.word());
        }
    }
}

/// Holds up a runner's next step of this kind on one server.
fn stall(runner: &Runner, server: usize, step: &'static str, millis: u64) -> Failpoint {
    let stall = Injection { kind: Kind::Stall, span: ms(millis) };
    Failpoint::at_step(step, 0, stall).only_for(&runner.0.0[server].process)
}

/// A member gives its group an entry on server 2, perhaps in place of a lost one, and is about to link it.
/// The group is closed, and the job's next run begins. The late link must not spoil the new group.
pub(super) async fn create_beside_a_late_link(pool: &[Rc<World>], has_lost: bool) {
    race_a_late_link(pool, has_lost, None).await;
}

/// The same, but the next run may be cut off from server 2 for so long, and then makes its group without that.
pub(super) async fn race_a_late_link(pool: &[Rc<World>], has_lost: bool, cut: Option<Duration>) {
    let (world, (first, second)) = (&pool[0], start_two(pool).await);
    start_wardens(pool);
    if let Some(span) = cut {
        second.suffer(2, Kind::CutBoth, span);
    }
    if !has_lost {
        take_down(&pool[2], ms(1_000)).await;
    }
    let _old = first.join("job", HOUR).await;
    change_words(&pool[2], |word| {
        let is_lost = has_lost && word.state == GroupState::Live;
        is_lost.then(|| word.becoming(GroupState::Ending, ms(0)))
    });
    pool[2].failpoints.spring(stall(&first, 2, "group.link", 300)).await;
    join(end_on(&pool[0], "job"), end_on(&pool[1], "job")).await;
    pool[2].failpoints.arm(stall(&second, 2, "group.link", 400));
    let member = second.join("job", HOUR).await;
    world.sleep(LEASE).await;
    second.expect(&member, vec![]).await;
}

/// A pool grows from one server to three. A member finds no namesake on the new servers, and its links stall.
/// A twin is made there meanwhile, and is closed on one of them. That close must not end the member's group.
async fn extend_into_a_closed_twin(pool: &[Rc<World>]) {
    let world = &pool[0];
    for server in [1, 2] {
        operator::insist(pool, async move |it: &Operator| it.drain(server).await).await;
        operator::insist(pool, async move |it: &Operator| it.remove(server, false).await).await;
        operations::switch_off(&pool[server]);
    }
    let (runner, other) = start_two(pool).await;
    let parcel = runner.seal(&*runner.join("job", HOUR).await, 0, 1).await;
    for server in &pool[1..] {
        super::identity::add_unmarked(pool, server).await;
    }
    world.sleep(LEASE).await;
    other.suffer(0, Kind::CutBoth, HOUR);
    world.sleep(LEASE).await;
    let stalls =
        [1, 2].map(|at| pool[at].failpoints.spring(stall(&runner, at, "group.claim", 400)));
    let meanwhile = async {
        join_all(stalls).await;
        other.join("job", HOUR).await;
        end_on(&pool[2], "job").await;
    };
    let ((), member) = join(meanwhile, runner.join("job", HOUR)).await;
    world.sleep(LEASE).await;
    runner.expect(&member, vec![parcel]).await;
}

/// Clients close each group at once, so no join may find the table full.
async fn join_and_close_often(pool: &[Rc<World>], are_many: bool) {
    let world = &pool[0];
    let jobs = (0..if are_many { 3 } else { 1 }).map(async |job| {
        let runner = Runner::start(pool, ms(0)).await;
        for number in 0..3 * world.node.layout.groups {
            match runner.client().parcels.join(&format!("job {job}"), HOUR).await {
                Ok(member) => runner.close(&member).await.expect("every server answers"),
                Err(why) => return world.fail("hung", format!("join {number} gets {why:?}")),
            }
        }
    });
    join_all(jobs).await;
}

/// A group survives only on server 2, which the job's next run cannot see. The old parcel expires. Its
/// tombstone then grows old, or other groups want its entry, before that run reaches the server.
async fn outlast_a_namesakes_tombstone(pool: &[Rc<World>], grows_old: bool) {
    let (world, (first, second)) = (&pool[0], start_two(pool).await);
    start_wardens(pool);
    first.seal(&*first.join("job", KEEP).await, 2, 1).await;
    second.suffer(2, Kind::CutBoth, 3 * KEEP);
    super::identity::wipe_two_unmarked(pool).await;
    world.sleep(LEASE).await;
    let member = second.join("job", KEEP).await;
    world.sleep(KEEP + LEASE).await;
    if grows_old {
        change_words(&pool[2], |word| word.is_tombstone().then(|| word.aged(1_000 * HOUR)));
    } else {
        let other = Runner::start(pool, ms(0)).await;
        for number in 0..world.node.layout.groups {
            _ = other.client().parcels.join(&format!("other {number}"), LEASE).await;
        }
    }
    world.sleep(3 * KEEP).await;
    second.expect_loss(&member, &[]).await;
}

/// More groups expire with a parcel than the table has entries. A job must still start while a server is down.
async fn create_in_an_outage_after_many_expiries(pool: &[Rc<World>]) {
    let (world, runner) = (&pool[0], Runner::start(pool, ms(0)).await);
    for number in 0..world.node.layout.groups + 16 {
        runner.seal(&*runner.join(&format!("job {number}"), LEASE).await, 0, 1).await;
        world.sleep(ms(400)).await;
    }
    world.sleep(2 * LEASE).await;
    take_down(&pool[2], HOUR).await;
    for number in 0..32 {
        if let Err(why) = runner.client().parcels.join(&format!("late {number}"), HOUR).await {
            return world.fail("hung", format!("job {number} of an outage gets {why:?}"));
        }
    }
}
