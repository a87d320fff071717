//! Scenes in which the leader is slow to reach the servers.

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
