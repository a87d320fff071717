//! An operator who changes a running pool with the shipped commands.

use std::cell::RefCell;
use std::rc::Rc;

use keelring_protocol::admin::{ChangeError, Operator, PoolSettings};

use crate::executor::ms;
use crate::fabric;
use crate::process::Process;
use crate::trace::trace;
use crate::world::World;

/// The pool file of a client of these servers. Nobody ever brings it up to date.
pub(crate) fn pool_file(worlds: &[Rc<World>]) -> Vec<String> {
    let mut file = vec![String::new(); worlds[0].pool().len()];
    for world in worlds {
        if worlds.len() == 1 || world.orders.unlisted.get() != Some(world.index) {
            file[world.index] = address(world);
        }
    }
    file
}

pub(crate) fn address(world: &World) -> String {
    format!("server-{}:1", world.index)
}

/// Runs a command in a process of its own. That process may be killed between any two verbs, and
/// the command is then run again.
pub(crate) async fn run(
    pool: &[Rc<World>],
    command: impl AsyncFn(&Operator) -> Result<PoolSettings, ChangeError> + 'static,
) -> Result<PoolSettings, ChangeError> {
    let (world, command) = (&pool[0], Rc::new(command));
    loop {
        let first = world.new_operator();
        let others = pool[1..].iter().map(|world| world.new_facet(&first));
        let facets: Vec<_> = std::iter::once(first.clone()).chain(others).collect();
        let outcome = Rc::new(RefCell::new(None));
        let (file, slot, own, command) =
            (pool_file(pool), outcome.clone(), facets.clone(), command.clone());
        let worlds = pool.to_vec();
        let clock = world.now().as_micros() as u64;
        first.spawn(async move {
            let dial = |server: usize, _: &str| fabric::server(&worlds[server], &own[server]);
            slot.replace(Some(command(&Operator { file: &file, dial: &dial, clock }).await));
        });

        let round_trip = 2 * world.scenario.latency + world.scenario.jitter;
        let mut pause = world.rng.up_to(world.rng.pick(&[10, 25, 50]) * round_trip);
        let is_doomed = world.rng.percent(50);
        loop {
            world.sleep(pause).await;
            if is_doomed || outcome.borrow().is_some() {
                break;
            }
            pause = (2 * pause).clamp(round_trip, ms(100));
        }
        facets.iter().for_each(Process::kill);
        if let Some(outcome) = outcome.take() {
            trace!(world, first, "ends: {:?}", outcome.as_ref().map(|known| &known.settings));
            return outcome;
        }
        trace!(world, first, "*** is killed");
        world.count_fault("operator_killed");
    }
}

/// Repeats a command until every server has stored its change.
pub(crate) async fn insist(
    pool: &[Rc<World>],
    command: impl AsyncFn(&Operator) -> Result<PoolSettings, ChangeError> + Clone + 'static,
) {
    let (world, began) = (&pool[0], pool[0].now());
    loop {
        // A command cannot succeed while a fault keeps a node away, however long that goes on.
        let tried_at = world.now();
        let had_a_chance = || pool.iter().all(|at| at.node.closed_until() <= tried_at);
        match run(pool, command.clone()).await {
            Ok(known) if known.copies.values().all(Result::is_ok) => return,
            outcome if world.now() > began + ms(120_000) && had_a_chance() => {
                world.fail("stuck", format!("a command keeps failing: {outcome:?}"));
            }
            _ => {}
        }
        world.sleep(ms(200)).await;
    }
}
