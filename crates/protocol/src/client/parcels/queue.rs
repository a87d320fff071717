//! The seals and frees that wait for one server's driver. A seat does one thing at a time, so the
//! driver carries them out between its other transactions, many with one commit.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use super::moves::{self, Claimed, Freed, parts_per_commit};
use super::{Failure, ParcelError};
use crate::base::notify::Notify;
use crate::client::cache::{Refiller, Refusal};
use crate::layout::{EntryId, Link, Part};
use crate::lease::Seat;
use crate::ring::SlotRef;
use crate::{Branch, Connection, Fault, LeaseId, ServerId};

/// What a caller wants done with one part.
pub(super) enum Work {
    /// The part's pages are held under `lease`. Unless the outcome is "not yet", they are sealed,
    /// returned or lost with that lease.
    Seal { lease: LeaseId, group: EntryId, part: Part },
    /// The link is valid under this format.
    Free { format_id: u64, link: Link },
}

/// How some work has ended.
#[derive(Clone, Copy)]
pub(super) enum Outcome {
    Sealed {
        format_id: u64,
        link: Link,
    },
    Freed,
    /// Nothing has changed, and the same work may succeed later.
    NotYet,
    Failed(Failure),
}

pub(super) struct Request {
    work: Work,
    pub outcome: Cell<Option<Outcome>>,
    /// Wakes the caller.
    pub done: Notify,
    /// Whether the caller has stopped waiting.
    is_abandoned: Cell<bool>,
}

impl Request {
    pub fn new(work: Work) -> Rc<Request> {
        let (outcome, done, is_abandoned) = Default::default();
        Rc::new(Request { work, outcome, done, is_abandoned })
    }

    /// Returns the pages of a seal that will never be committed.
    fn return_pages(&self, refiller: &Refiller) {
        if let Work::Seal { lease, part, .. } = &self.work {
            refiller.take_back(*lease, &part.pages);
        }
    }

    fn end(&self, outcome: Outcome) {
        self.outcome.set(Some(outcome));
        self.done.notify();
    }

    fn refuse(&self, refusal: Refusal) {
        self.end(Outcome::Failed(Failure::Refused(refusal)));
    }

    /// The group to seal into, or `None` for a free.
    fn group(&self) -> Option<EntryId> {
        match self.work {
            Work::Seal { group, .. } => Some(group),
            Work::Free { .. } => None,
        }
    }
}

/// One server's requests.
#[derive(Default)]
pub(crate) struct Queue {
    waiting: RefCell<VecDeque<Rc<Request>>>,
    /// The requests that the driver has begun. They stay here while a session is broken.
    begun: RefCell<Vec<Rc<Request>>>,
    work: Notify,
    /// Each seal whose root is yet to go to this server has a clone.
    awaited_roots: Rc<()>,
}

/// The calls of the callers' tasks.
impl Queue {
    pub(super) fn push(&self, request: &Rc<Request>) {
        self.waiting.borrow_mut().push_back(request.clone());
        self.work.notify();
    }

    /// Keeps the driver in its seat on a draining server for as long as the result exists.
    pub(super) fn await_root(&self) -> Rc<()> {
        self.awaited_roots.clone()
    }

    /// Gives up a request that has no outcome. If the driver has begun it, the driver ends it.
    pub(super) fn abandon(&self, request: &Rc<Request>, refiller: &Refiller) {
        request.is_abandoned.set(true);
        let mut waiting = self.waiting.borrow_mut();
        if let Some(at) = waiting.iter().position(|other| Rc::ptr_eq(other, request)) {
            waiting.remove(at);
            request.return_pages(refiller);
        }
    }
}

/// The calls of the driver.
impl Queue {
    /// Waits until there may be requests.
    pub fn work(&self) -> impl Future<Output = ()> + Unpin {
        self.work.notified()
    }

    /// Whether there is nothing to do.
    #[inline]
    pub fn is_idle(&self) -> bool {
        self.waiting.borrow().is_empty() && self.begun.borrow().is_empty()
    }

    /// Whether a seal will put its root here. Without our seat, its parts would pass for orphans.
    pub fn awaits_root(&self) -> bool {
        Rc::strong_count(&self.awaited_roots) > 1
    }

    /// Does one commit's worth of work. The pages of freed parts are then in the seat's `arrived`.
    pub async fn serve(
        &self,
        conn: &Connection,
        seat: &mut Seat,
        refiller: &Refiller,
    ) -> Result<(), Fault> {
        // If a broken session has left requests, the resume has decided them.
        self.settle(conn, seat.take_filled(), refiller);
        self.begin(conn, refiller);
        let begun = self.begun.borrow().clone();
        match begun.first().map(|first| first.group()) {
            None => {}
            Some(Some(group)) => self.seal(conn, seat, refiller, group, &begun).await?,
            Some(None) => {
                free(conn, seat, &begun).await?;
                self.begun.take();
            }
        }
        self.settle(conn, seat.take_filled(), refiller);
        if !self.is_idle() {
            self.work.notify();
        }
        Ok(())
    }

    /// Hears that the seat is lost. A seal that was in doubt may have been committed all the same,
    /// so its pages are left alone. The cache has forgotten them.
    pub fn lose_lease(&self) {
        for request in self.begun.take().into_iter().chain(self.waiting.take()) {
            match request.work {
                Work::Seal { lease, .. } => request.refuse(Refusal::LeaseLost(lease)),
                Work::Free { .. } => request.end(Outcome::NotYet),
            }
        }
    }

    /// Chooses the oldest request, and others of its kind.
    fn begin(&self, conn: &Connection, refiller: &Refiller) {
        let (mut waiting, mut begun) = (self.waiting.borrow_mut(), self.begun.borrow_mut());
        let (kind, most) = (waiting.front().map(|first| first.group()), parts_per_commit(conn));
        waiting.retain(|request| {
            if begun.len() == most || Some(request.group()) != kind {
                return true;
            }
            match request.work {
                // A closing client may have given these pages back already, in an earlier session.
                Work::Seal { .. } if refiller.cache().is_closing() => {
                    request.refuse(Refusal::Closed)
                }
                Work::Seal { lease, .. } if !refiller.cache().holds(lease) => {
                    request.refuse(Refusal::LeaseLost(lease));
                }
                Work::Free { format_id, .. } if format_id != conn.layout.format_id => {
                    request.end(Outcome::Freed);
                }
                _ => begun.push(request.clone()),
            }
            false
        });
    }

    async fn seal(
        &self,
        conn: &Connection,
        seat: &mut Seat,
        refiller: &Refiller,
        group: EntryId,
        begun: &[Rc<Request>],
    ) -> Result<(), Fault> {
        let parts = begun.iter().filter_map(|request| match &request.work {
            Work::Seal { part, .. } => Some(part),
            Work::Free { .. } => None,
        });
        let server = conn.server;
        let error = match moves::claim_for_parts(seat, conn, group, begun.len()).await? {
            Claimed::Slots(slots) if slots.is_empty() => return Ok(()),
            Claimed::Slots(slots) => {
                let parts: Vec<_> = slots.into_iter().zip(parts).collect();
                return moves::seal(seat, conn, group, &parts).await;
            }
            Claimed::TableFull => ParcelError::TableFull { server },
            Claimed::GroupEnded => ParcelError::GroupEnded { server },
        };
        for request in self.begun.take() {
            request.return_pages(refiller);
            request.end(Outcome::Failed(error.into()));
        }
        Ok(())
    }

    /// Ends the requests that were begun. The first ones are sealed in the `filled` slots.
    fn settle(&self, conn: &Connection, filled: Vec<SlotRef>, refiller: &Refiller) {
        let (server, format_id) = (conn.server, conn.layout.format_id);
        let mut sealed = filled.into_iter();
        for request in self.begun.take() {
            match (&request.work, sealed.next()) {
                (Work::Seal { part, .. }, Some(SlotRef { slot, word })) => {
                    refiller.sealed(ServerId::new(server), part.pages.len());
                    let link = Link { server: server as u8, slot, stamp: word.stamp.0 };
                    request.end(Outcome::Sealed { format_id, link });
                }
                _ if request.is_abandoned.get() => request.return_pages(refiller),
                _ => request.end(Outcome::NotYet),
            }
        }
    }
}

async fn free(conn: &Connection, seat: &mut Seat, begun: &[Rc<Request>]) -> Result<(), Fault> {
    let parts = begun.iter().filter_map(|request| match request.work {
        Work::Free { link, .. } => Some(SlotRef { slot: link.slot, word: link.sealed() }),
        Work::Seal { .. } => None,
    });
    for (request, freed) in
        begun.iter().zip(moves::free(seat, conn, &parts.collect::<Vec<_>>()).await?)
    {
        request.end(match freed {
            Freed::Done => Outcome::Freed,
            Freed::NotYet => {
                conn.took(Branch::FreeWaited);
                Outcome::NotYet
            }
            Freed::Corrupt => Outcome::Failed(ParcelError::Corrupt { server: conn.server }.into()),
        });
    }
    Ok(())
}
