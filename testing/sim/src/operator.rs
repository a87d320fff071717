//! An operator who changes a running pool with the shipped commands, and what clients owe to that.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use keelring_protocol::admin::{ChangeError, Operator, PoolSettings};
use keelring_protocol::layout::ClientId;

use crate::client::Client;
use crate::executor::{Time, ms};
use crate::process::Process;
use crate::trace::trace;
use crate::world::World;

/// How long a client that nothing troubles may take to obey a change.
pub(crate) const NOTICE: Duration = ms(1_500);

/// What the operator has ordered.
#[derive(Default)]
pub(crate) struct Orders {
    /// The limit of every client, and since when every server has had it.
    pub limit: Cell<Option<(usize, Time)>>,
    /// Each limit that was ever ordered, and since when every server has had a later one.
    pub limits_ordered: RefCell<Vec<(usize, Option<Time>)>>,
    /// Each client that is being evicted, and since when every server has had it fenced.
    pub evictions: RefCell<BTreeMap<ClientId, Option<Time>>>,
    /// The server that no pool file lists, if any.
    pub unlisted: Cell<Option<usize>>,
}

impl Orders {
    pub fn is_evicted(&self, process: &Process) -> bool {
        self.evictions.borrow().contains_key(&process.id())
    }
}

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

/// Checks a client that has just grabbed pages against the orders. `facets` is that client as each
/// of its servers sees it.
pub(crate) fn check_grab(facets: &[Rc<Client>]) {
    let (world, who) = (facets[0].world(), &facets[0].process);
    let evicted_at = world.orders.evictions.borrow().get(&who.id()).copied().flatten();
    if evicted_at.is_some_and(|at| world.now() > at + NOTICE) && !who.life.is_dead() {
        world.fail("double_hold", format!("{who} got pages long after it was evicted"));
    }
    let Some((limit, since)) = world.orders.limit.get() else { return };
    let must_know = who.born_at > since || world.now() > known_by(facets, since);
    let held = held(facets);
    if held == limit {
        world.count_fault("limit_reached");
    } else if held > limit && must_know {
        world.fail("over_limit", format!("{who} holds {held} pages, and may hold {limit}"));
    }
}

/// The lowest limit that a client may have been obeying at any time from `since` on.
pub(crate) fn lowest_limit(facets: &[Rc<Client>], since: Time) -> Option<usize> {
    let limits = facets[0].world().orders.limits_ordered.borrow();
    let may_last =
        |replaced_at: Option<Time>| replaced_at.is_none_or(|at| since <= known_by(facets, at));
    limits.iter().filter(|limit| may_last(limit.1)).map(|limit| limit.0).min()
}

/// Whether a client holds so many pages that a limit from `since` on may keep it from getting more.
pub(crate) fn may_be_at_limit(facets: &[Rc<Client>], since: Time) -> bool {
    lowest_limit(facets, since).is_some_and(|limit| held(facets) >= limit)
}

/// When a client must be obeying a change that every server has had since `stored_at`.
fn known_by(facets: &[Rc<Client>], stored_at: Time) -> Time {
    let troubles =
        facets.iter().map(|it| it.process.troubled_until().max(it.world().node.troubled_until()));
    troubles.fold(stored_at, Time::max) + NOTICE
}

fn held(facets: &[Rc<Client>]) -> usize {
    facets.iter().map(|it| it.world().ask(|checker| checker.held_by(it))).sum()
}

/// Runs a command in a process of its own. That process may be killed between any two verbs, and
/// the command is then run again.
pub(crate) async fn run(
    pool: &[Rc<World>],
    command: impl AsyncFn(&Operator) -> Result<PoolSettings, ChangeError> + 'static,
) -> Result<PoolSettings, ChangeError> {
    let (world, command) = (&pool[0], Rc::new(command));
    loop {
        let first = Process::operator(world);
        let others = pool[1..].iter().map(|world| first.facet_in(world));
        let facets: Vec<_> = std::iter::once(first.clone()).chain(others).collect();
        let outcome = Rc::new(RefCell::new(None));
        let (file, slot, own, command) =
            (pool_file(pool), outcome.clone(), facets.clone(), command.clone());
        let clock = world.now().as_micros() as u64;
        first.spawn(async move {
            let dial = |server: usize, _: &str| own[server].server();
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
        match run(pool, command.clone()).await {
            Ok(known) if known.copies.values().all(Result::is_ok) => return,
            outcome if world.now() > began + ms(120_000) => {
                world.fail("stuck", format!("a command keeps failing: {outcome:?}"));
            }
            _ => {}
        }
        world.sleep(ms(200)).await;
    }
}
