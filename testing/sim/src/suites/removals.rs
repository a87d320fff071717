//! Servers are removed by force while their nodes are down, and the nodes come back with their old
//! memory. Clients have the old pool file, and the remaining servers restart and fall silent at
//! random. No client may get a seat on a removed server, and all must get one on the others,
//! without a warden unless all of those have restarted.

use std::rc::Rc;
use std::time::Duration;

use keelring_protocol::Policy;
use keelring_protocol::admin::Operator;

use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::{operator, wardens};
use crate::base::executor::ms;
use crate::base::rng::Rng;
use crate::base::scenario::Scenario;
use crate::base::trace::trace;
use crate::run::lifecycle;
use crate::world::World;

/// Long enough for an operator who is killed again and again.
const DOWNTIME: Duration = Duration::from_secs(600);

/// The seeds in which most of the nodes that answer know nothing of a removal.
pub(super) const MAJORITIES: std::ops::Range<u64> = 500..504;

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    if MAJORITIES.contains(&seed) {
        let scenario = Scenario { checked: false, ..Scenario::calm(seed, 8, 2, 1, 32) };
        return World::run_pool(vec![scenario; 4], traced, outvote_the_only_witness);
    }
    let servers = Rng::new(seed).within(2..=4);
    // No page moves here, so the checker has nothing to add.
    let scenario = Scenario { checked: false, disorder: 20, ..Scenario::calm(seed, 8, 2, 1, 32) };
    World::run_pool(vec![scenario; servers], traced, async |pool| {
        let world = &pool[0];
        wardens::adopt(pool).await;
        let mut kept = pool.to_vec();
        let lost: Vec<_> = (0..world.rng.within(1..=servers_that_may_go(pool)))
            .map(|_| kept.swap_remove(world.rng.within(0..=kept.len() - 1)))
            .collect();
        lost.iter().for_each(|lost| lost.node.restart(world.now(), DOWNTIME));
        remove_by_force(pool, &lost, &kept).await;
        if world.rng.percent(70) {
            wardens::kill(world, 10 * DOWNTIME);
        }
        world.executor.sleep_until(lost[0].node.away.until()).await;
        for _ in 0..3 {
            tempt(pool, &lost, &kept).await;
        }
    })
}

/// Two of four servers are removed. Their nodes come back, a third restarts on a copy of its region from
/// before the removals, and the fourth is silent. Each removed node then has a majority that has not caught up.
async fn outvote_the_only_witness(pool: &[Rc<World>]) {
    let (world, (lost, kept)) = (&pool[0], pool.split_at(2));
    wardens::adopt(pool).await;
    let old = kept[0].node.memory.borrow().to_vec();
    lost.iter().for_each(|lost| lost.node.restart(world.now(), DOWNTIME));
    remove_by_force(pool, lost, kept).await;
    wardens::kill(world, 10 * DOWNTIME);
    world.executor.sleep_until(lost[0].node.away.until()).await;
    kept[0].node.restart(world.now(), ms(0));
    kept[0].node.memory.borrow_mut().copy_from_slice(&old);
    kept[1].node.away.begin(world.now(), DOWNTIME);
    let facets = Client::start_on(pool, Policy::PLAIN);
    world.sleep(ms(20_000)).await;
    if lost.iter().any(|server| facets[server.index].opened_at.get().is_some()) {
        world.fail("guessed", "a client has a seat on a removed server".into());
    }
}

fn servers_that_may_go(pool: &[Rc<World>]) -> usize {
    (pool.len() - 1).min(2)
}

/// One of the remaining servers may be paused at first, and so misses the first attempts.
async fn remove_by_force(pool: &[Rc<World>], lost: &[Rc<World>], kept: &[Rc<World>]) {
    let world = &pool[0];
    if world.rng.percent(50) {
        world.rng.pick(kept).node.away.begin(world.now(), DOWNTIME / 4);
    }
    let numbers = || lost.iter().map(|lost| lost.index);
    for server in numbers() {
        while operator::run(pool, async move |it: &Operator| it.drain(server).await).await.is_err()
        {
            world.sleep(ms(5_000)).await;
        }
    }
    for server in numbers() {
        let remove = async move |it: &Operator| it.remove(server, true).await;
        while operator::run(pool, remove).await.is_err() {
            world.count_fault("forced_removal_refused");
            world.sleep(ms(5_000)).await;
        }
        world.count_fault("server_removed_by_force");
    }
    if world.now() >= DOWNTIME {
        world.fail("stuck", "the removals outlasted the nodes' downtime".into());
    }
}

/// Starts a client while some of the remaining servers are silent.
async fn tempt(pool: &[Rc<World>], lost: &[Rc<World>], kept: &[Rc<World>]) {
    let (world, outage) = (&pool[0], pool[0].rng.up_to(ms(8_000)));
    for server in kept {
        match world.rng.below(4) {
            0 => server.node.restart(world.now(), ms(0)),
            1 => server.node.restart(world.now(), outage),
            2 => server.node.away.begin(world.now(), outage),
            _ => {}
        }
    }
    let facets = Client::start_on(pool, Policy::PLAIN);
    let has_seat = |server: &Rc<World>| facets[server.index].opened_at.get().is_some();
    let is_settled = || {
        if let Some(server) = lost.iter().find(|server| has_seat(server)) {
            server.fail("guessed", "a client has a seat on a removed server".into());
        }
        kept.iter().all(has_seat)
    };
    // Nodes that have all restarted need a leader.
    let needs_wardens = world.now() < world.council.down_until.get()
        && kept.iter().all(|it| wardens::is_unstamped(it));
    if needs_wardens {
        world.sleep(outage + ms(2_000)).await;
        if pool.iter().any(has_seat) {
            world.fail("guessed", "a client has a seat where nobody could vouch".into());
        }
        world.council.down_until.take();
        wardens::start(world);
    }
    lifecycle::expect(
        world,
        "a client uses every remaining server",
        outage + ms(2_000),
        is_settled,
    )
    .await;
    trace!(world, "checker", "the client has its seats");
    facets.iter().for_each(|facet| facet.process.kill());
    if needs_wardens {
        wardens::kill(world, 10 * DOWNTIME);
    }
}
