//! A confirmed change beats every earlier one, whichever servers have missed them.

use std::rc::Rc;

use keelring_protocol::admin::{Format, Operator};
use keelring_protocol::layout::ServerState;
use keelring_protocol::map::Limit;

use super::{
    Tapped, World, format, lifecycle, ms, operator, pause, read, restart_blank, until_done, wardens,
};

pub(super) fn servers(seed: u64) -> usize {
    if seed % 5 < 2 { 3 } else { 2 + seed as usize % 4 }
}

pub(super) async fn run(pool: &[Rc<World>], seed: u64) {
    match seed % 5 {
        0 => set_limits_beside_a_wiped_server(pool).await,
        1 => drain_after_interrupted_undrains(pool).await,
        _ => {
            wardens::harass(&pool[0], pool[0].rng.pick(&[ms(0), ms(1_000_000)]));
            set_limits_in_turn(pool).await;
            drain_in_turn(pool).await;
        }
    }
}

/// Servers 0 and 1 confirm a limit. Server 1 then loses it, and is formatted from what server 2 has.
async fn set_limits_beside_a_wiped_server(pool: &[Rc<World>]) {
    let set = |pages| async move |it: &Operator| it.set_limit("*", Some(Limit::Pages(pages))).await;
    pause(&pool[2]);
    until_done(pool, set(1)).await;
    pool[0].executor.sleep_until(pool[2].node.away.until()).await;
    pause(&pool[0]);
    restart_blank(&pool[1], ms(0));
    until_done(pool, format(&pool[1], false)).await;
    let is_confirmed = operator::start(pool, set(2)).outcome().await.is_ok();
    pool[0].executor.sleep_until(pool[0].node.away.until()).await;
    if is_confirmed && read(pool).await.map.limit_of("job") != Some(2) {
        pool[0]
            .fail("over_limit", "a wiped server has helped to confirm a limit that is lost".into());
    }
}

/// All but `kept` servers fall silent just before a command is committed, or just after.
/// It must lose to a later command that does not hear server 0.
pub(super) async fn lose_the_majority_after_the_read(pool: &[Rc<World>], kept: usize, step: u32) {
    let (world, silent) = (&pool[0], pool[kept..].to_vec());
    let first = operator::start(pool, async move |it: &Operator| {
        let fall_silent = async { silent.iter().for_each(|world| pause(world)) };
        let wardens = &Tapped::new(it.wardens, step, fall_silent);
        let it = Operator { wardens, ..*it };
        it.set_limit("*", Some(Limit::Pages(1))).await
    });
    if first.outcome().await.is_ok() != (step > 0 || 2 * kept >= pool.len()) {
        world.fail(
            "guessed",
            "a limit must be confirmed just if half of the servers have it".into(),
        );
    }
    world.executor.sleep_until(pool[kept].node.away.until()).await;
    pause(world);
    let later = async |it: &Operator| it.set_limit("*", Some(Limit::Pages(2))).await;
    if operator::start(pool, later).outcome().await.is_err() {
        world.fail("stuck", "a majority does not confirm a limit".into());
    }
    world.executor.sleep_until(world.node.away.until()).await;
    if read(pool).await.map.limit_of("job") != Some(2) {
        world.fail("over_limit", "a limit that failed beats a later one".into());
    }
}

/// A command that calls a drain off is killed. The server that it may have told misses the next drain.
async fn drain_after_interrupted_undrains(pool: &[Rc<World>]) {
    let (world, drain) = (&pool[0], async |it: &Operator| it.drain(2).await);
    for _ in 0..10 {
        until_done(pool, drain).await;
        let (address, shape) = (operator::address(&pool[2]), lifecycle::shape(world));
        let undrain = async move |it: &Operator| it.add(&address, &shape).await;
        let running = operator::start(pool, undrain);
        world.sleep(world.rng.up_to(100 * world.scenario.latency)).await;
        running.kill();
        world.sleep(ms(5_000)).await;
        pause(world);
        until_done(pool, drain).await;
        world.executor.sleep_until(world.node.away.until()).await;
        if read(pool).await.map.server_state(2) != ServerState::Draining {
            world.fail("guessed", "a command that was killed beats a later drain".into());
        }
    }
}

/// In each round, a few commands meet paused servers, or are killed. All servers then answer,
/// and no limit from before the last confirmed one may be in force.
async fn set_limits_in_turn(pool: &[Rc<World>]) {
    let (world, mut pages, mut confirmed, mut stored) = (&pool[0], 0, 0, 0);
    for _ in 0..10 {
        for _ in 0..3 {
            pages += 1;
            let set = async move |it: &Operator| it.set_limit("*", Some(Limit::Pages(pages))).await;
            // A short pause ends in the middle of the command.
            for paused in pool.iter().filter(|_| world.rng.percent(40)) {
                let span = world.rng.pick(&[ms(1_500), ms(3_000), ms(20_000)]);
                paused.node.away.begin(world.now(), span);
            }
            let running = operator::start(pool, set);
            let outcome = if world.rng.percent(30) {
                world.sleep(world.rng.up_to(100 * world.scenario.latency)).await;
                running.kill()
            } else {
                Some(running.outcome().await)
            };
            if let Some(Ok(now)) = outcome {
                confirmed = pages;
                stored = if now.copies.values().any(Result::is_ok) { pages } else { stored };
            }
            world.sleep(ms(20_000)).await;
        }
        // Only a leader can publish a limit that every server has missed, so one must have had a second for that.
        if stored < confirmed {
            until_done(pool, async |it: &Operator| it.decided().await.map(|_| Default::default()))
                .await;
            world.sleep(ms(1_000)).await;
        }
        let found = read(pool).await.map.limit_of("job").unwrap_or(0);
        if found < confirmed {
            world.fail("over_limit", format!("limit {found} beats the later limit {confirmed}"));
        }
    }
    if confirmed == 0 {
        world.fail("stuck", "no limit was confirmed".into());
    }
}

/// In each round, a few commands drain the last server or call that off, while some servers are paused.
/// If the last command is confirmed, it must be in force.
async fn drain_in_turn(pool: &[Rc<World>]) {
    let (world, last) = (&pool[0], pool.len() - 1);
    for _ in 0..10 {
        let mut confirmed = None;
        for _ in 0..4 {
            let state = world.rng.pick(&[ServerState::Draining, ServerState::Active]);
            let address = operator::address(&pool[last]);
            let shape = Format { force: true, ..lifecycle::shape(world) };
            let set = async move |it: &Operator| match state {
                ServerState::Draining => it.drain(last).await,
                _ => it.add(&address, &shape).await,
            };
            for paused in pool.iter().filter(|_| world.rng.percent(40)) {
                let span = world.rng.pick(&[ms(1_500), ms(3_000), ms(20_000)]);
                paused.node.away.begin(world.now(), span);
            }
            let outcome = operator::start(pool, set).outcome().await;
            confirmed = outcome.is_ok().then_some(state);
            world.sleep(ms(20_000)).await;
        }
        let found = read(pool).await.map.server_state(last);
        if confirmed.is_some_and(|state| state != found) {
            world.fail("guessed", format!("an earlier command has left the server {found:?}"));
        }
    }
}
