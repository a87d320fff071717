//! Freeing the parts that a failed seal has left, for as long as its client runs.
//!
//! A seal can reach its deadline, or lose a lease, while a server is silent. Its caller then gets the error
//! at once, and each server's session frees that server's parts when it can. If the client stops first,
//! those parts are [orphans](super::orphans).

use std::cell::RefCell;
use std::convert::Infallible;
use std::rc::Rc;

use futures_util::future::try_join;

use super::manifest::read_parts;
use super::queue::{PartRequest, Placed};
use super::sessions::{READS_MAX, SILENCE_MAX};
use super::{Failure, ParcelError, ParcelRef, Parcels, Source};
use crate::base::notify::Notify;
use crate::base::timing::TICK;
use crate::client::servers::{Need, Use};
use crate::connection::steps;
use crate::layout::Link;
use crate::ring::{SlotRef, closed_claims};
use crate::{Connection, Fault};

/// The seal of one part that has failed for its caller, but whose commit may win or may have won.
pub(super) struct Doubt {
    pub request: Rc<PartRequest>,
    /// The nonce and the length of the parcel.
    pub parcel: (u64, u64),
    /// For a root, the parcel's other parts. They stay if the root exists, since the parcel is then whole.
    pub below: Option<Vec<Placed>>,
}

/// What failed seals have left on one server. An item stays until its work is done, whenever a session ends.
#[derive(Default)]
pub(super) struct Leftovers {
    doubts: RefCell<Vec<Rc<Doubt>>>,
    parts: RefCell<Vec<ParcelRef>>,
    /// Keeps our seat there while there is any item.
    seat: RefCell<Option<Use>>,
    work: Notify,
}

impl Parcels {
    /// Has some parts of a parcel freed in the background.
    pub(super) fn free_later(&self, parts: &[Placed], (nonce, len): (u64, u64)) {
        for &(_, root) in parts {
            let left = self.wake_leftovers(root.server.into());
            left.parts.borrow_mut().push(ParcelRef { root, nonce, len, source: Source::Own });
        }
    }

    /// Has a doubt resolved in the background.
    pub(super) fn resolve_later(&self, server: usize, doubt: Doubt) {
        self.wake_leftovers(server).doubts.borrow_mut().push(Rc::new(doubt));
    }

    fn wake_leftovers(&self, server: usize) -> &Leftovers {
        let left = &self.leftovers[server];
        left.seat.replace(Some(self.sessions.known.want(server, Need::Seat)));
        left.work.notify();
        left
    }

    /// Frees what failed seals have left on one server, and sets counts right, until the session fails.
    pub(crate) async fn roll_back(&self, conn: &Connection) -> Result<Infallible, Fault> {
        let recounts = self.queues[conn.server].recounts.run(conn);
        try_join(self.free_leftovers(conn), recounts).await.map(|(never, _)| never)
    }

    async fn free_leftovers(&self, conn: &Connection) -> Result<Infallible, Fault> {
        let left = &self.leftovers[conn.server];
        loop {
            while left.doubts.borrow().is_empty() && left.parts.borrow().is_empty() {
                left.seat.take();
                left.work.notified().await;
            }
            let doubts = left.doubts.borrow().clone();
            for doubt in doubts {
                if self.resolve(conn, &doubt).await? {
                    left.doubts.borrow_mut().retain(|other| !Rc::ptr_eq(other, &doubt));
                }
            }
            let parts = Vec::from_iter(left.parts.borrow().iter().take(READS_MAX).copied());
            if !parts.is_empty() && self.free_alone(conn, &parts).await.is_ok() {
                left.parts.borrow_mut().drain(..parts.len());
            } else {
                conn.sleep(TICK).await;
            }
        }
    }

    /// Finds out what has become of a seal, and says whether that is known yet.
    async fn resolve(&self, conn: &Connection, doubt: &Doubt) -> Result<bool, Fault> {
        if self.queues[conn.server].has_begun(&doubt.request) {
            return Ok(false);
        }
        let below = doubt.below.as_deref();
        let Some(placed @ (format_id, root)) = doubt.request.place() else {
            self.free_later(below.unwrap_or_default(), doubt.parcel);
            return Ok(true);
        };
        // Another format proves nothing about a root, and has no part of ours.
        if format_id != conn.layout.format_id {
            return Ok(true);
        } else if may_be_filled(conn, root).await? {
            return Ok(false);
        }
        let (Some(below), (nonce, len)) = (below, doubt.parcel) else {
            self.free_later(&[placed], doubt.parcel);
            return Ok(true);
        };
        let root = ParcelRef { root, nonce, len, source: Source::Own };
        let found = read_parts(&*self.sessions, &[root]).await;
        if let Ok([Err(ParcelError::Gone)]) = found.as_deref() {
            self.free_later(below, doubt.parcel);
        }
        Ok(found.is_ok())
    }

    /// Frees parts without those that they link to. The READ compares nonces, so a part that has gone
    /// meanwhile claims no slot of another parcel. A corrupt part is left to a repair.
    async fn free_alone(&self, conn: &Connection, parts: &[ParcelRef]) -> Result<(), Failure> {
        let found = read_parts(&*self.sessions, parts).await?.into_iter().flatten();
        let found = found.map(|at| (at.layout.format_id, at.link)).collect();
        self.free_parts(found, conn.now() + SILENCE_MAX).await
    }
}

/// Whether a slot still has a claim for this part, which our seat or its reclaimer may yet finish.
async fn may_be_filled(conn: &Connection, link: Link) -> Result<bool, Fault> {
    let word = link.sealed();
    let slots = conn.reread_slots(steps::PARCEL_READ, &[SlotRef { slot: link.slot, word }]).await?;
    let is_claimed = slots[0].word.is_filling() && slots[0].word.stamp == word.stamp;
    // A slot that is still FILLING after its generation was closed will never have a part.
    Ok(is_claimed
        && (closed_claims(conn, &slots).await?.is_empty()
            || conn.reread_slots(steps::PARCEL_READ, &slots).await? != slots))
}
