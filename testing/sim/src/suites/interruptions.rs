//! Ordinary life that must not fail a job: a node that is restarted, and a client at a breakpoint.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use keelring_protocol::Policy;
use keelring_protocol::client::transfer::JobError;
use keelring_protocol::layout::{ClientId, HolderWord, LeaseWord, Term};
use keelring_verbs::channel::Direction;

use super::links::{AMPLE, Holder, require};
use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::fleet::start_warden;
use crate::base::executor::ms;
use crate::base::rng::Rng;
use crate::base::scenario::Scenario;
use crate::run::lifecycle;
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

scene!("links/goodbye", 0..12, goodbye);
scene!("links/no-comeback", 0..12, no_comeback);
scene!("leases/breakpoint", 0..16, breakpoint);
scene!("leases/cut-join", 0..16, cut_join);

fn with_holder(
    seed: u64,
    traced: bool,
    term: Term,
    script: impl AsyncFnOnce(&Rc<World>, &Holder) + 'static,
) -> Outcome {
    let rng = Rng::new(seed);
    let (drift, rdma) = (rng.percent(50), rng.percent(50));
    let scenario = Scenario { term, drift, rdma, ..Scenario::calm(seed, 512, 4, 2, 16) };
    World::run_pool(vec![scenario], traced, async move |pool| {
        lifecycle::supervise(&pool[0]);
        script(&pool[0], &Holder::fleet(&pool[0], 1).await[0]).await;
    })
}

/// The client's transport hangs up at once, and the node waits for that.
fn say_goodbye(world: &World, holder: &Holder) {
    holder
        .0
        .process
        .connections
        .borrow()
        .iter()
        .filter_map(|at| at.upgrade())
        .for_each(|at| at.end());
    world.node.said_goodbye.set(Some(world.node.incarnation.get()));
}

/// More workers than channels keep transferring through two restarts. None fails, and none succeeds meanwhile.
fn goodbye(seed: u64, traced: bool) -> Outcome {
    with_holder(seed, traced, Term::default(), async |world, holder| {
        for _ in 0..2 {
            let downtime = ms(500) + world.rng.up_to(ms(7_000));
            let back_at = world.now() + downtime;
            say_goodbye(world, holder);
            holder.strike(Kind::ServerRestart, downtime);
            let work = async |worker: u32| {
                world.sleep(downtime / 6 * worker).await;
                let direction = world.rng.pick(&[Direction::Read, Direction::Write]);
                let (outcome, now) = (holder.transfer(direction, 1, AMPLE).await, world.now());
                let is_right = outcome.is_ok() && (back_at..back_at + ms(1_200)).contains(&now);
                require(
                    world,
                    is_right,
                    format!("{outcome:?}, and the node was back at {back_at:?}"),
                );
            };
            join_all((0..6).map(work)).await;
        }
    })
}

/// A node crashes, stays away after its goodbye, or comes back blank.
fn no_comeback(seed: u64, traced: bool) -> Outcome {
    with_holder(seed, traced, Term::default(), async move |world, holder| {
        let (says_goodbye, kind, span, limit) = [
            (false, Kind::ServerRestart, ms(5_000), ms(600)),
            (true, Kind::ServerRestart, ms(20_000), ms(11_200)),
            (true, Kind::ServerMisplaced, ms(8_000), ms(1_500)),
        ][seed as usize % 3];
        if says_goodbye {
            say_goodbye(world, holder);
        }
        holder.strike(kind, span);
        for limit in [limit, ms(1)] {
            let began = world.now();
            let (outcome, took) = (holder.read(AMPLE).await, world.now() - began);
            let is_right = outcome == Err(JobError::Unreachable) && took < limit;
            require(world, is_right, format!("{outcome:?} after {took:?}"));
            world.sleep(ms(1_000)).await;
        }
    })
}

/// A client outlasts pauses of nearly its chosen lease. The checker holds its final crash to that lease too.
fn breakpoint(seed: u64, traced: bool) -> Outcome {
    let term = Term::at_least(Duration::from_secs([10, 30, 90][seed as usize % 3])).unwrap();
    with_holder(seed, traced, term, async move |world, holder| {
        let start_watcher = || match world.rng.percent(50) {
            true => start_warden(world),
            false => Client::start(world, Policy::PLAIN).process.clone(),
        };
        for _ in 0..2 {
            start_watcher();
            holder.strike(Kind::Pause, term.lease() - ms(2_000));
            // A newcomer counts on from the seat's tally.
            world.sleep(term.lease() / 2).await;
            start_watcher();
            world.sleep(term.lease() / 2 - ms(2_000)).await;
            let outcome = holder.read(AMPLE).await;
            require(world, outcome.is_ok(), format!("{outcome:?} after a breakpoint"));
        }
        holder.strike(Kind::Crash, Duration::ZERO);
        world.sleep(term.lease() + ms(6_000)).await;
    })
}

/// A client dies at any place of its join, on a seat whose last holder had a long lease. The seat outlasts the
/// pool's lease exactly if the joiner has asked for that.
fn cut_join(seed: u64, traced: bool) -> Outcome {
    let calm = Scenario::calm(seed, 512, 4, 2, 16);
    World::run(Scenario { term: Term::MAX, checked: false, ..calm }, traced, async move |world| {
        let (node, layout) = (&world.node, &world.node.layout);
        let old = HolderWord::new(ClientId(7), LeaseWord::FORMATTED.generation - 1);
        let old = old.with_term(Term::MAX).0;
        (0..16).for_each(|seat| node.set_word(layout.holder(seat), old));
        start_warden(world);
        let crash = Injection { kind: Kind::Crash, span: Duration::ZERO };
        let joiner = Client::start(world, Policy::PLAIN).process.clone();
        let failpoint = Failpoint::at_step("join", seed as usize % 16, crash);
        world.failpoints.spring(failpoint.only_for(&joiner)).await;
        world.sleep(layout.geometry.lease + ms(5_000)).await;
        for seat in 0..16 {
            let state = LeaseWord::from_word(node.word(layout.lease_word(seat))).state;
            let has_joined = node.word(layout.holder(seat)) != old;
            let finding = format!("seat {seat} is {state:?}; its holder is new: {has_joined}");
            require(world, state.is_leased() == has_joined, finding);
        }
    })
}
