//! What can befall a process, its link or the server, at a time or between two verbs.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use keelring_verbs::{Batch, Op};

use crate::executor::{extend, ms};
use crate::process::Process;
use crate::trace::trace;
use crate::world::World;

/// How long a lost packet stalls a queue on a real device.
const RESEND: Duration = ms(134);

/// The kinds of fault. Each lasts for its [`Blow::span`], where that makes sense.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Crash,
    /// Every process at once.
    MassCrash,
    Pause,
    /// No fault, but it has crash points of its own.
    Close,
    CutRequests,
    CutReplies,
    CutBoth,
    /// The session breaks again and again.
    Flap,
    /// The session breaks at once, and its verbs stay in the network.
    Reset,
    /// The session's verbs stay in the network, while a new session would work.
    Stall,
    ServerPause,
    ServerDeaf,
    ServerRestart,
    ServerBlank,
    /// The server's memory is copied now, and later restarts from the copy.
    ServerRollback,
}

impl Kind {
    pub const ALL: [(Kind, &str); 15] = [
        (Kind::Crash, "crash"),
        (Kind::MassCrash, "mass_crash"),
        (Kind::Pause, "pause"),
        (Kind::Close, "close"),
        (Kind::CutRequests, "cut_requests"),
        (Kind::CutReplies, "cut_replies"),
        (Kind::CutBoth, "cut_both"),
        (Kind::Flap, "flap"),
        (Kind::Reset, "reset"),
        (Kind::Stall, "stall"),
        (Kind::ServerPause, "server_pause"),
        (Kind::ServerDeaf, "server_deaf"),
        (Kind::ServerRestart, "server_restart"),
        (Kind::ServerBlank, "server_blank"),
        (Kind::ServerRollback, "server_rollback"),
    ];
}

/// One fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Blow {
    pub kind: Kind,
    pub span: Duration,
}

impl Blow {
    pub fn strike(self, victim: &Rc<Process>) {
        let (world, Blow { kind, span }) = (&victim.world, self);
        let now = world.now();
        trace!(world, victim, "*** {kind:?} for {span:.3?}");
        world.count_fault(Kind::ALL[kind as usize].1);
        if victim.adopted_at.get().is_some_and(|at| now < at + ms(50)) {
            world.count_fault(if kind == Kind::Crash { "adopter_death" } else { "adopter_struck" });
            world.judge(|judge| judge.adopter_struck(now));
        }
        match kind {
            Kind::Crash => victim.kill(),
            Kind::MassCrash => world.processes.take().iter().for_each(Process::kill),
            Kind::Pause => {
                victim.pauses.borrow_mut().push(now..now + span);
                extend(&victim.life.frozen_until, now + span);
                world.judge(|judge| judge.paused(world, span));
            }
            Kind::Close => {
                victim.client.borrow().upgrade().iter().for_each(|client| client.close())
            }
            Kind::CutRequests | Kind::CutReplies | Kind::CutBoth => {
                let span = span + world.dice.up_to(RESEND);
                if kind != Kind::CutReplies {
                    victim.requests_cut.begin(now, span);
                }
                if kind != Kind::CutRequests {
                    victim.replies_cut.begin(now, span);
                }
                extend(&victim.link_troubled_until, now + span);
            }
            Kind::Flap => flap(victim, span),
            Kind::Reset | Kind::Stall => {
                for connection in victim.connections.borrow().iter().filter_map(|at| at.upgrade()) {
                    extend(&connection.held_until, now + span);
                    match kind {
                        Kind::Reset => connection.end(),
                        _ if connection.is_open() => extend(&victim.stalled_until, now + span),
                        _ => {}
                    }
                }
                extend(&victim.link_troubled_until, now);
            }
            Kind::ServerPause => world.node.away.begin(now, span),
            Kind::ServerDeaf => world.node.deaf.begin(now, span),
            Kind::ServerRestart => world.node.restart(now, span),
            Kind::ServerBlank => restart_blank(world, span),
            Kind::ServerRollback => roll_back(world, span),
        }
    }
}

fn flap(victim: &Rc<Process>, span: Duration) {
    let (world, until) = (victim.world.clone(), victim.world.now() + span);
    extend(&victim.link_troubled_until, until);
    let victim = victim.clone();
    world.clone().spawn(async move {
        while world.now() < until && !victim.life.is_dead() {
            // The next batch that does more than read is cut somewhere.
            let blow = Blow { kind: Kind::Reset, span: world.dice.up_to(ms(300)) };
            world.traps.disarm(&victim);
            world.traps.arm(Trap::after(Some(&victim), world.dice.within(0..=12), blow));
            world.sleep(world.dice.up_to(ms(200))).await;
        }
        world.traps.disarm(&victim);
    });
}

pub(crate) fn restart_blank(world: &World, downtime: Duration) {
    world.node.restart(world.now(), downtime);
    world.node.memory.borrow_mut().fill(0);
    world.judge(|judge| judge.replaced(world.now(), false));
}

/// A real node refuses to vouch for a copy. This one is fooled, to try the clients' own defence.
fn roll_back(world: &Rc<World>, span: Duration) {
    let (world, copy) = (world.clone(), world.node.memory.borrow().clone());
    extend(&world.node.last_arrival, world.now() + span);
    world.clone().spawn(async move {
        world.sleep(span).await;
        trace!(world, "server", "*** restarts from the copy");
        world.node.restart(world.now(), world.dice.up_to(ms(100)));
        world.node.memory.replace(copy);
        world.node.changed.set(true);
        world.judge(|judge| judge.replaced(world.now(), true));
        world.judge(|judge| judge.stepped(&world, None));
    });
}

/// A blow that waits for a certain verb.
pub(crate) struct Trap {
    /// The step whose first batch chooses the victim, and starts the count.
    step: Option<&'static str>,
    /// Whose verbs are counted; everybody's if `None`.
    victim: Option<Rc<Process>>,
    /// How many verbs go out before it strikes. Batches that only read are not counted.
    verbs: usize,
    blow: Blow,
}

impl Trap {
    pub fn after(victim: Option<&Rc<Process>>, verbs: usize, blow: Blow) -> Trap {
        Trap { step: None, victim: victim.cloned(), verbs, blow }
    }

    pub fn at_step(step: &'static str, verbs: usize, blow: Blow) -> Trap {
        Trap { step: Some(step), victim: None, verbs, blow }
    }
}

#[derive(Default)]
pub(crate) struct Traps(RefCell<Vec<Trap>>);

impl Traps {
    pub fn arm(&self, trap: Trap) {
        self.0.borrow_mut().push(trap);
    }

    pub fn disarm(&self, victim: &Rc<Process>) {
        let is_for = |trap: &Trap| trap.victim.as_ref().is_some_and(|at| Rc::ptr_eq(at, victim));
        self.0.borrow_mut().retain(|trap| !is_for(trap));
    }

    /// Disarms them all, and says how many had not sprung.
    pub fn clear(&self) -> usize {
        self.0.take().len()
    }

    /// Sees a batch being posted. If a trap springs, says after how many of its verbs.
    pub fn watch(&self, process: &Rc<Process>, batch: &Batch) -> Option<(usize, Blow)> {
        if batch.labels().iter().any(|step| step.starts_with("adopt.")) {
            process.adopted_at.set(Some(process.world.now()));
        }
        let mut traps = self.0.borrow_mut();
        let only_reads = || batch.verbs().iter().all(|verb| matches!(verb.op, Op::Read { .. }));
        if traps.is_empty() || only_reads() || process.is_operator() {
            return None;
        }
        let sprung = traps.iter_mut().position(|trap| {
            if trap.step.take_if(|step| batch.labels().contains(step)).is_some() {
                trap.victim = Some(process.clone());
            }
            let counts = trap.victim.as_ref().is_none_or(|victim| Rc::ptr_eq(victim, process));
            if trap.step.is_some() || !counts {
                return false;
            }
            // A batch of n verbs has n + 1 places for a blow.
            let left = trap.verbs.checked_sub(batch.verbs().len() + 1);
            trap.verbs = left.unwrap_or(trap.verbs);
            left.is_none()
        })?;
        let trap = traps.swap_remove(sprung);
        Some((trap.verbs, trap.blow))
    }
}
