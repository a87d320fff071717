//! Faults that wait for the moment between two verbs.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use keelring_protocol::layout::{LeaseWord, SeatState};
use keelring_verbs::{Op, WorkList};

use crate::base::executor::Signal;
use crate::machines::environment::Environment;
use crate::machines::process::Process;
use crate::world::injection::Injection;

/// The protocol's steps that change memory, as its work lists are labelled.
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

/// The same for groups and parcels.
pub const PARCEL_STEPS: [&str; 9] = [
    "share.open",
    "share.end",
    "share.free",
    "seal.claim",
    "seal.commit",
    "seal.finish",
    "free.claim",
    "free.commit",
    "take.finish",
];

/// The steps that the end of a group takes besides its own.
pub(crate) const ENDING_STEPS: [&str; 5] =
    ["join", "adopt.close", "give.commit", "give.finish", "vacate"];

/// An injection that waits for a certain verb.
pub(crate) struct Failpoint {
    /// The step whose next work list chooses the victim, and starts the count.
    step: Option<&'static str>,
    /// Whose verbs are counted; everybody's if `None`.
    victim: Option<Rc<Process>>,
    /// The steps whose work lists are counted; all if there are none.
    among: Vec<&'static str>,
    /// How many places the failpoint lets pass. A work list of n verbs has n + 1 places, before,
    /// between and after its verbs, unless it only reads.
    places: usize,
    injection: Injection,
    sprung: Rc<Signal>,
}

impl Failpoint {
    pub fn after(places: usize, injection: Injection) -> Failpoint {
        Failpoint {
            step: None,
            victim: None,
            among: Vec::new(),
            places,
            injection,
            sprung: Rc::default(),
        }
    }

    pub fn at_step(step: &'static str, places: usize, injection: Injection) -> Failpoint {
        Failpoint { step: Some(step), ..Failpoint::after(places, injection) }
    }

    pub fn only_for(self, victim: &Rc<Process>) -> Failpoint {
        Failpoint { victim: Some(victim.clone()), ..self }
    }

    pub fn among(self, steps: Vec<&'static str>) -> Failpoint {
        Failpoint { among: steps, ..self }
    }

    /// Counts the places of a work list, and says whether the failpoint's place is among them.
    fn springs(&mut self, process: &Rc<Process>, work: &WorkList) -> bool {
        if self.victim.as_ref().is_some_and(|victim| !Rc::ptr_eq(victim, process)) {
            return false;
        }
        if !self.among.is_empty() && !self.among.iter().any(|step| work.labels().contains(step)) {
            return false;
        }
        if self.step.take_if(|step| work.labels().contains(step)).is_some() {
            self.victim = Some(process.clone());
        }
        let left = self.places.checked_sub(work.verbs().len() + 1);
        if self.step.is_none() {
            self.places = left.unwrap_or(self.places);
        }
        self.step.is_none() && left.is_none()
    }
}

#[derive(Default)]
pub(crate) struct Failpoints {
    armed: RefCell<Vec<Failpoint>>,
    retired: Cell<bool>,
}

impl Failpoints {
    pub fn arm(&self, failpoint: Failpoint) {
        self.armed.borrow_mut().extend(Some(failpoint).filter(|_| !self.retired.get()));
    }

    /// Arms a failpoint, and waits until it has sprung, which may be never.
    pub async fn spring(&self, failpoint: Failpoint) {
        let sprung = failpoint.sprung.clone();
        self.arm(failpoint);
        sprung.wait().await;
    }

    pub fn disarm(&self, victim: &Rc<Process>) {
        let is_for = |failpoint: &Failpoint| {
            failpoint.victim.as_ref().is_some_and(|at| Rc::ptr_eq(at, victim))
        };
        self.armed.borrow_mut().retain(|failpoint| !is_for(failpoint));
    }

    /// Disarms every failpoint, for good.
    pub fn retire(&self) {
        self.retired.set(true);
        self.armed.take();
    }

    /// Sees a work list being posted. If a failpoint springs, says after how many of its verbs.
    pub fn watch(&self, process: &Rc<Process>, work: &WorkList) -> Option<(usize, Injection)> {
        let env = &process.env;
        if work.labels().iter().any(|step| step.starts_with("adopt.")) || renews_reclaim(env, work)
        {
            process.reclaimed_at.set(Some(env.now()));
        }
        let mut armed = self.armed.borrow_mut();
        let only_reads = || work.verbs().iter().all(|verb| matches!(verb.op, Op::Read { .. }));
        if armed.is_empty() || only_reads() {
            return None;
        }
        // A fault strikes an operator only if it is aimed at that very operator.
        let is_for_groups = |step| PARCEL_STEPS.contains(step) || ENDING_STEPS.contains(step);
        let is_exposed = process.is_leader() && work.labels().iter().any(is_for_groups);
        let may_strike =
            |it: &Failpoint| it.victim.is_some() || !process.is_operator() || is_exposed;
        let index = armed.iter_mut().position(|it| may_strike(it) && it.springs(process, work))?;
        let failpoint = armed.remove(index);
        failpoint.sprung.raise();
        for step in work.labels() {
            *env.counts.borrow_mut().steps_struck.entry(step).or_default() += 1;
        }
        Some((failpoint.places, failpoint.injection))
    }
}

/// Whether a work list renews a dead client's seat that its sender still has. A reclaimer that
/// wakes from a pause and does so is at work again.
fn renews_reclaim(env: &Environment, work: &WorkList) -> bool {
    let layout = &env.node.layout;
    let lease_words =
        layout.lease_word(0)..layout.lease_word(0) + 8 * u64::from(layout.geometry.seats);
    work.verbs().iter().any(|verb| match verb.op {
        Op::Cas { expect, swap } if lease_words.contains(&verb.address) => {
            LeaseWord::from_word(swap).state == SeatState::Reclaiming
                && env.node.word(verb.address) == expect
        }
        _ => false,
    })
}
