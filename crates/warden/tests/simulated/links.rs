//! Scenes in which wardens are slow to reach the servers.

use std::rc::Rc;

use keelring_executor::ms;

use crate::world::Party::{Server, Warden};
use crate::world::World;

/// Who leads in the next so many seconds, one after the other. `strike` hears the leader every 20 ms.
async fn leaders(world: &World, seconds: u64, strike: impl Fn(usize)) -> Vec<usize> {
    let mut leaders = Vec::from_iter(world.leader().map(|it| it.0));
    for _ in 0..50 * seconds {
        strike(*leaders.last().expect("somebody has led"));
        world.sleep(ms(20)).await;
        leaders.extend(world.leader().map(|it| it.0));
        leaders.dedup();
    }
    leaders
}

/// The link loses 5% of its packets, or is long. It is given up before a dead server's repair would begin.
pub async fn a_bad_link(world: Rc<World>) {
    let first = world.settle(0..3).await;
    match world.below(2) {
        0 => world.lossy.set(Some((Warden(first), 20))),
        _ => world.queue.set(Some((Warden(first), ms(30)))),
    }
    let soon = leaders(&world, 13, drop).await;
    assert_eq!(soon.len(), 2, "{soon:?}");
    assert_eq!(leaders(&world, 20, drop).await, soon[1..]);
}

/// A server is lossy for everybody, the leader's thread is busy, or its own copies fill its link.
pub async fn no_better_link(world: Rc<World>) {
    let first = world.settle(0..3).await;
    world.lossy.set(Some((Server(0), 20)));
    assert_eq!(leaders(&world, 30, drop).await, [first]);
    world.lossy.take();
    assert_eq!(leaders(&world, 20, |leader| world.freeze(leader, ms(19))).await, [first]);
    let copy = |leader| {
        world.queue.set(Some((Warden(leader), ms(30))));
        world.copied.update(|bytes| bytes + (2 << 20));
    };
    assert_eq!(leaders(&world, 20, copy).await, [first]);
}

/// Whoever leads is slow, for a cause that no trial can see. Each voter gets one turn.
pub async fn a_slow_office(world: Rc<World>) {
    world.settle(0..3).await;
    let all = leaders(&world, 60, |leader| world.queue.set(Some((Warden(leader), ms(30))))).await;
    assert_eq!(all.len(), 3, "{all:?}");
}

/// One server of five is silent. A restarted warden soon has its vote back, so the leader's death then needs only an
/// election. A cold start is quick too.
pub async fn a_silent_server(world: Rc<World>) {
    let leader = world.settle(0..3).await;
    world.cut([Server(0)], (0..3).map(Warden));
    world.nap(3000).await;
    let expect_an_answer = async |patience| {
        let audit = world.witness.borrow_mut().audit();
        assert!(world.ask(&world.caller(), audit, ms(patience)).await, "{:?}", world.reports());
    };
    world.kill((leader + 1) % 3);
    world.start((leader + 1) % 3);
    world.sleep(ms(1100)).await;
    world.kill(leader);
    expect_an_answer(3000).await;

    world.settle(0..3).await;
    (0..3).for_each(|machine| world.kill(machine));
    (0..3).for_each(|machine| world.start(machine));
    expect_an_answer(2000).await;
}
