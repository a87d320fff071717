//! One seal or free that a caller has handed to a driver.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use super::Failure;
use super::sessions::Sessions;
use super::vacancies::Reach;
use crate::base::notify::Notify;
use crate::client::cache::{Refiller, Refusal};
use crate::layout::{Copies, GroupId, Link, Part};
use crate::ring::SlotRef;
use crate::{Connection, HeldPage, Instant, LeaseId};

/// A format, and a link that is valid under that format.
pub(super) type Placed = (u64, Link);

/// What a caller wants done in one commit.
pub(super) enum PartMove {
    /// The parts' pages are held under `lease`. They end up sealed, returned, or lost with that lease.
    /// The last part gets links to the others, ahead of those that it has, and its place is the outcome.
    Seal {
        lease: LeaseId,
        share: (GroupId, u16),
        parts: Vec<(Part, Vec<HeldPage>)>,
    },
    Free(Placed),
}

/// Whether a seal gets the pages for the bodies of its extended parts.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Supply {
    #[default]
    AtHand,
    /// The driver has found too few in the reserve.
    Awaited,
    /// The server has none, so only direct slots will do.
    Refused,
}

pub(super) struct PartRequest {
    pub work: PartMove,
    supply: Cell<Supply>,
    bodies: RefCell<Vec<HeldPage>>,
    /// The slot that a seal has claimed, and the number of the commit that would fill that slot.
    pub claim: Cell<Option<(Placed, u64)>>,
    /// If an attempt ends without an outcome, nothing has changed, and the work may succeed later.
    pub outcome: Cell<Option<Result<Placed, Failure>>>,
    /// Whether a seal has seen its share live after its slot was FULL.
    pub was_live: Cell<bool>,
    /// Whether a seal has found that its share must be looked for again. Its caller then has its pages.
    pub is_outdated: Cell<bool>,
    /// Wakes the caller.
    pub done: Notify,
    /// Whether the caller has stopped waiting.
    pub is_abandoned: Cell<bool>,
}

impl PartRequest {
    pub fn new(work: PartMove) -> Rc<PartRequest> {
        let (supply, bodies, claim, outcome, was_live, done, is_abandoned) = Default::default();
        let is_outdated = Cell::new(false);
        Rc::new(PartRequest {
            work,
            supply,
            bodies,
            claim,
            outcome,
            was_live,
            is_outdated,
            done,
            is_abandoned,
        })
    }

    /// Where the part of a seal that the driver has ended may be. Without a place, no commit has won.
    pub fn place(&self) -> Option<Placed> {
        self.outcome.get().and_then(Result::ok).or(self.claim.get().map(|(placed, _)| placed))
    }

    /// The share to seal into, or `None` for a free.
    pub fn share(&self) -> Option<(GroupId, u16)> {
        match self.work {
            PartMove::Seal { share, .. } => Some(share),
            PartMove::Free(_) => None,
        }
    }

    /// How many copies the parts of a seal have.
    pub fn copies(&self) -> Option<Copies> {
        let PartMove::Seal { parts, .. } = &self.work else { return None };
        Some(parts.first()?.0.pair.map_or(Copies::One, |_| Copies::Two))
    }

    /// The same seal, into the share as it has been found anew.
    pub fn redirected(&self, share: (GroupId, u16)) -> Rc<PartRequest> {
        let PartMove::Seal { lease, ref parts, .. } = self.work else {
            unreachable!("a free has no share")
        };
        let next = PartRequest::new(PartMove::Seal { lease, share, parts: parts.clone() });
        next.bodies.swap(&self.bodies);
        next
    }

    /// How many slots it moves.
    pub fn slots(&self) -> usize {
        match &self.work {
            PartMove::Seal { parts, .. } => parts.len(),
            PartMove::Free(_) => 1,
        }
    }

    pub fn reach(&self) -> Reach {
        if self.supply.get() == Supply::Refused { Reach::Direct } else { Reach::Extensions }
    }

    pub fn forgo_extensions(&self) {
        self.supply.set(Supply::Refused);
    }

    pub fn end(&self, outcome: Option<Result<Placed, Failure>>) {
        self.outcome.set(outcome);
        self.done.notify();
    }

    pub fn refuse(&self, refusal: Refusal) {
        self.end(Some(Err(Failure::Refused(refusal))));
    }

    /// What a seal puts into these slots with this `commit`, unless a page for a body is lacking.
    pub fn fill(
        &self,
        (conn, refiller): (&Connection, &Refiller),
        claims: &[SlotRef],
        commit: u64,
    ) -> Option<Vec<(SlotRef, Part, Vec<HeldPage>)>> {
        let PartMove::Seal { lease, parts, .. } = &self.work else { return None };
        let is_extended = |at: &&SlotRef| conn.layout.is_extended(at.slot);
        let (mut bodies, count) =
            (self.bodies.borrow_mut(), claims.iter().filter(is_extended).count());
        while bodies.len() < count {
            let Some(page) = refiller.pop_for_body(lease.server_id()) else {
                self.supply.set(Supply::Awaited);
                return None;
            };
            bodies.push(page);
        }
        refiller.take_back(*lease, &bodies.split_off(count));

        let mut bodies = bodies.iter();
        let mut filled =
            Vec::from_iter(claims.iter().zip(parts.clone()).map(|(at, (part, mut held))| {
                held.extend(bodies.by_ref().take(is_extended(&at).into()));
                (*at, part, held)
            }));
        let server = conn.server as u16;
        let mut links =
            claims.iter().map(|at| Link { server, slot: at.slot, stamp: at.word.stamp.0 });
        self.claim.set(Some(((conn.layout.format_id, links.next_back()?), commit)));
        filled.last_mut()?.1.links.splice(..0, links);
        Some(filled)
    }

    /// Tries to get a page if the driver has lacked one, and says whether it has lacked one.
    pub async fn await_body(&self, sessions: &Sessions, until: Instant) -> bool {
        let Sessions { refiller, runtime, .. } = sessions;
        let (&PartMove::Seal { lease, .. }, Supply::Awaited) = (&self.work, self.supply.get())
        else {
            return false;
        };
        self.supply.set(Supply::AtHand);
        match refiller.grab_for_body(lease.server_id(), &**runtime, until).await {
            Ok(page) if page.lease() == lease => self.bodies.borrow_mut().push(page.held()),
            Ok(page) => refiller.take_back(page.lease(), &[page.held()]),
            Err(Refusal::Contention | Refusal::Unreachable(_)) => {}
            Err(_) => self.supply.set(Supply::Refused),
        }
        true
    }

    /// Tells the refiller that a seal's commit has won.
    pub fn count_as_sealed(&self, refiller: &Refiller) {
        if let PartMove::Seal { lease, parts, .. } = &self.work {
            let pages: usize = parts.iter().map(|(_, held)| held.len()).sum();
            refiller.sealed(lease.server_id(), pages + self.bodies.take().len());
        }
    }

    /// Returns the pages of a seal that will never be committed.
    pub fn return_pages(&self, refiller: &Refiller) {
        if let PartMove::Seal { lease, parts, .. } = &self.work {
            parts.iter().for_each(|(_, held)| refiller.take_back(*lease, held));
            refiller.take_back(*lease, &self.bodies.take());
        }
    }
}
