//! An operator who changes a running pool with the shipped commands.

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;

use futures_util::future::{LocalBoxFuture, select};
use keelring_protocol::admin::{Census, ChangeError, Operator};

use crate::actors::wardens::{Line, new_facets};
pub(crate) use crate::actors::wardens::{address, pool_file};
use crate::base::executor::{Signal, ms};
use crate::base::trace::trace;
use crate::fabric;
use crate::machines::process::Process;
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

/// A command that runs in a process of its own.
pub(crate) struct Running<T> {
    /// The process, as each server sees it.
    pub facets: Vec<Rc<Process>>,
    outcome: Rc<RefCell<Option<T>>>,
    ended: Rc<Signal>,
}

/// Starts a command, with the usual pool file.
pub(crate) fn start<T: 'static>(
    pool: &[Rc<World>],
    command: impl AsyncFnOnce(&Operator) -> T + 'static,
) -> Running<T> {
    let (outcome, ended) = (Rc::new(RefCell::new(None)), Rc::<Signal>::default());
    let (kept, raised) = (outcome.clone(), ended.clone());
    let facets = spawn(
        pool,
        Box::new(|operator| {
            Box::pin(async move {
                kept.replace(Some(command(operator).await));
                raised.raise();
            })
        }),
    );
    Running { facets, outcome, ended }
}

type Command = Box<dyn for<'a> FnOnce(&'a Operator<'a>) -> LocalBoxFuture<'a, ()>>;

/// Is not generic, so that it is compiled once, and not once for each command.
fn spawn(pool: &[Rc<World>], command: Command) -> Vec<Rc<Process>> {
    let facets = new_facets(pool);
    let own = facets.clone();
    let (file, worlds) = (pool_file(pool), pool.to_vec());
    facets[0].spawn(async move {
        let dial = |server: usize, _: &str| fabric::server(&worlds[server], &own[server]);
        let (wardens, runtime) = (&Line(worlds[0].clone()), &*own[0]);
        command(&Operator { file: &file, added: &[].into(), dial: &dial, wardens, runtime }).await;
    });
    facets
}

impl<T> Running<T> {
    pub fn has_ended(&self) -> bool {
        self.outcome.borrow().is_some()
    }

    /// Ends the process, and gives the command's outcome if it had one.
    pub fn kill(&self) -> Option<T> {
        self.facets.iter().for_each(Process::kill);
        self.outcome.take()
    }

    pub async fn outcome(self) -> T {
        if !self.has_ended() {
            self.ended.wait().await;
        }
        self.kill().expect("the command has ended")
    }
}

/// Runs a command. Its process may be killed between any two verbs, and the command is then run
/// again.
pub(crate) async fn run(
    pool: &[Rc<World>],
    command: impl AsyncFn(&Operator) -> Result<Census, ChangeError> + 'static,
) -> Result<Census, ChangeError> {
    let (world, command) = (&pool[0], Rc::new(command));
    loop {
        let command = command.clone();
        let running = start(pool, async move |it: &Operator| command(it).await);
        let first = &running.facets[0];

        let round_trip = 2 * world.scenario.latency + world.scenario.jitter;
        let mut pause = world.rng.up_to(world.rng.pick(&[10, 25, 50]) * round_trip);
        let is_doomed = world.rng.percent(50);
        loop {
            world.sleep(pause).await;
            if is_doomed || running.has_ended() {
                break;
            }
            pause = (2 * pause).clamp(round_trip, ms(100));
        }
        if let Some(outcome) = running.kill() {
            trace!(world, first, "ends: {:?}", outcome.as_ref().map(|known| &known.map));
            return outcome;
        }
        trace!(world, first, "*** is killed");
        world.count_fault("operator_killed");
    }
}

/// Repeats a command until every server has stored its change.
pub(crate) async fn insist(
    pool: &[Rc<World>],
    command: impl AsyncFn(&Operator) -> Result<Census, ChangeError> + Clone + 'static,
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

/// Runs a command. Half of the time, a fault strikes between two of its verbs on this server. Gives
/// `None` if that fault has killed the command.
pub(crate) async fn troubled<T: 'static>(
    pool: &[Rc<World>],
    server: usize,
    command: impl AsyncFnOnce(&Operator) -> T + 'static,
) -> Option<T> {
    let (world, running) = (&pool[server], start(pool, command));
    let (rng, victim) = (&world.rng, &running.facets[server]);
    if rng.percent(50) {
        let kind = rng.pick(&[Kind::Crash, Kind::Pause, Kind::Pause, Kind::Reset, Kind::Stall]);
        // Without the keep-alive, nothing guards against a WRITE that outlasts the quarantine.
        let longest = if world.scenario.keep_alive { ms(15_000) } else { ms(3_900) };
        let span = rng.up_to(rng.pick(&[20 * world.scenario.latency, longest, longest]));
        let places = rng.within(0..=rng.pick(&[4, 40, 120]));
        world.failpoints.arm(Failpoint::after(places, Injection { kind, span }).only_for(victim));
    }
    while !running.has_ended() && !victim.life.is_dead() {
        select(pin!(running.ended.wait()), pin!(world.sleep(ms(100)))).await;
    }
    world.failpoints.disarm(victim);
    running.kill()
}

/// Repeats a command under such faults, until it has succeeded.
pub(crate) async fn persist(
    pool: &[Rc<World>],
    server: usize,
    command: impl AsyncFn(&Operator) -> Result<Census, ChangeError> + Clone + 'static,
) {
    repeat(&pool[0], async || troubled(pool, server, command.clone()).await).await;
}

/// Repeats a command that nothing troubles, until it has succeeded.
pub(crate) async fn until_done(
    pool: &[Rc<World>],
    command: impl AsyncFn(&Operator) -> Result<Census, ChangeError> + Clone + 'static,
) {
    repeat(&pool[0], async || Some(start(pool, command.clone()).outcome().await)).await;
}

async fn repeat(world: &World, attempt: impl AsyncFn() -> Option<Result<Census, ChangeError>>) {
    let began = world.now();
    loop {
        match attempt().await {
            Some(Ok(_)) => return,
            Some(Err(error)) if world.now() > began + ms(120_000) => {
                world.fail("stuck", format!("a command keeps failing: {error:?}"));
            }
            _ => {}
        }
        world.sleep(world.rng.up_to(ms(400))).await;
    }
}
