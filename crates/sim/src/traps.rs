//! Faults that wait for the moment between two verbs.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use keelring_protocol::layout::{Root, SeatState};
use keelring_verbs::{Batch, Op};

use crate::executor::Signal;
use crate::faults::Blow;
use crate::process::Process;
use crate::world::World;

/// The protocol's steps that change memory, as its batches are labelled.
pub const STEPS: [&str; 21] = [
    "join",
    "renew",
    "take.draw",
    "take.claim",
    "take.commit",
    "take.finish",
    "give.draw",
    "give.claim",
    "give.commit",
    "give.finish",
    "ledger.claim",
    "ledger.release",
    "page.write",
    "sweep",
    "undo",
    "resume.fence",
    "resume.close",
    "adopt.fence",
    "adopt.close",
    "vacate",
    "clean",
];

/// A blow that waits for a certain verb.
pub(crate) struct Trap {
    /// The step whose next batch chooses the victim, and starts the count.
    step: Option<&'static str>,
    /// Whose verbs are counted; everybody's if `None`.
    victim: Option<Rc<Process>>,
    /// How many places it lets pass. A batch of n verbs has n + 1, unless it only reads.
    places: usize,
    blow: Blow,
    sprung: Rc<Signal>,
}

impl Trap {
    pub fn after(places: usize, blow: Blow) -> Trap {
        Trap { step: None, victim: None, places, blow, sprung: Rc::default() }
    }

    pub fn at_step(step: &'static str, places: usize, blow: Blow) -> Trap {
        Trap { step: Some(step), ..Trap::after(places, blow) }
    }

    pub fn only_for(self, victim: &Rc<Process>) -> Trap {
        Trap { victim: Some(victim.clone()), ..self }
    }

    /// Sees a batch, and says whether its place is in there.
    fn springs(&mut self, process: &Rc<Process>, batch: &Batch) -> bool {
        if self.victim.as_ref().is_some_and(|victim| !Rc::ptr_eq(victim, process)) {
            return false;
        }
        if self.step.take_if(|step| batch.labels().contains(step)).is_some() {
            self.victim = Some(process.clone());
        }
        let left = self.places.checked_sub(batch.verbs().len() + 1);
        if self.step.is_none() {
            self.places = left.unwrap_or(self.places);
        }
        self.step.is_none() && left.is_none()
    }
}

#[derive(Default)]
pub(crate) struct Traps {
    armed: RefCell<Vec<Trap>>,
    retired: Cell<bool>,
}

impl Traps {
    pub fn arm(&self, trap: Trap) {
        self.armed.borrow_mut().extend(Some(trap).filter(|_| !self.retired.get()));
    }

    /// Arms a trap, and waits until it has sprung, which may be never.
    pub async fn spring(&self, trap: Trap) {
        let sprung = trap.sprung.clone();
        self.arm(trap);
        sprung.wait().await;
    }

    pub fn disarm(&self, victim: &Rc<Process>) {
        let is_for = |trap: &Trap| trap.victim.as_ref().is_some_and(|at| Rc::ptr_eq(at, victim));
        self.armed.borrow_mut().retain(|trap| !is_for(trap));
    }

    /// Disarms them all, for good.
    pub fn retire(&self) {
        self.retired.set(true);
        self.armed.take();
    }

    /// Sees a batch being posted. If a trap springs, says after how many of its verbs.
    pub fn watch(&self, process: &Rc<Process>, batch: &Batch) -> Option<(usize, Blow)> {
        let world = &process.world;
        if batch.labels().iter().any(|step| step.starts_with("adopt."))
            || renews_adoption(world, batch)
        {
            process.adopted_at.set(Some(world.now()));
        }
        let mut armed = self.armed.borrow_mut();
        let only_reads = || batch.verbs().iter().all(|verb| matches!(verb.op, Op::Read { .. }));
        if armed.is_empty() || only_reads() || process.is_operator() {
            return None;
        }
        let index = armed.iter_mut().position(|trap| trap.springs(process, batch))?;
        let trap = armed.remove(index);
        trap.sprung.raise();
        for step in batch.labels() {
            *world.counts.borrow_mut().steps_struck.entry(step).or_default() += 1;
        }
        Some((trap.places, trap.blow))
    }
}

/// Whether a batch renews a dead client's seat that its sender still has. An adopter that wakes from
/// a pause and does so is at work again.
fn renews_adoption(world: &World, batch: &Batch) -> bool {
    let layout = &world.node.layout;
    let roots = layout.root(0)..layout.root(0) + 8 * u64::from(layout.geometry.seats);
    batch.verbs().iter().any(|verb| match verb.op {
        Op::Cas { expect, swap } if roots.contains(&verb.address) => {
            Root::from_word(swap).state == SeatState::Adopted
                && world.node.word(verb.address) == expect
        }
        _ => false,
    })
}
