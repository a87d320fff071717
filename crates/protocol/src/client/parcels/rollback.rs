//! Freeing the parts that a failed seal has left, for as long as its client runs.
//!
//! A seal can reach its deadline, or lose a lease, while a server is silent. Its caller then gets the error
//! at once, and each server's session frees that server's parts when it can. If the client stops first,
//! those parts are [orphans](super::orphans).

use std::convert::Infallible;
use std::rc::Rc;

use futures_util::future::try_join;
use keelring_verbs::WorkList;

use super::calls::Call;
use super::leftovers::{Doubt, Leftovers};
use super::lookup::{Goal, Lookup};
use super::remote::{Sought, Source, Wanted};
use super::sessions::{READS_MAX, SILENCE_MAX};
use super::trees::Felling;
use super::{Failure, Member, ParcelRef, Parcels};
use crate::base::timing::TICK;
use crate::client::servers::Need;
use crate::connection::steps;
use crate::council::within;
use crate::layout::{Head, Link, Pair, Part, Spot, short_format};
use crate::map::Map;
use crate::ring::{SlotRef, closed_claims};
use crate::{Connection, Fault, Instant, ServerSet, planted};

/// A part that this client has sealed.
pub(super) fn sought(head: &Head, link: Link) -> Sought {
    Sought::new(
        link,
        head.name(Spot { link, format: 0 }).piece,
        (head.nonce, head.len),
        Source::Own,
    )
}

impl Parcels {
    /// Pairs a parcel's second root, or leaves that to the background. It also fails if a root's server has been
    /// lost meanwhile. The wardens then repair the parcel, unless a searcher has found it unpaired.
    pub(super) async fn pair(&self, reference: ParcelRef, until: Instant) -> Result<(), Failure> {
        let server = reference.twin.unwrap_or(reference.root).server();
        let pair = async |conn: &Rc<Connection>| self.pair_on(conn, reference).await;
        let outcome = self.sessions.on_server(server, until - self.runtime.now(), pair).await;
        let is_paired =
            outcome.inspect_err(|_| self.resolve_later(server, Doubt::Pairing(reference)))?;
        is_paired.then_some(()).ok_or(Failure::unreachable(reference.server()))
    }

    /// Says whether the root is paired, and this server's searcher cannot have taken it for an orphan.
    async fn pair_on(&self, conn: &Connection, reference: ParcelRef) -> Result<bool, Fault> {
        let ParcelRef { root, twin: Some(twin), nonce, .. } = reference else { return Ok(true) };
        if short_format(conn.layout.format_id) != twin.format || planted!("roots-are-never-paired")
        {
            return Ok(planted!("roots-are-never-paired"));
        }
        let [from, to] = [Spot::NO_SLOT, root.link.slot].map(|slot| Pair::word(nonce, slot));
        let at = SlotRef { slot: twin.link.slot, word: twin.link.sealed() };
        let body = conn.locate_parts("root.pair", &[at]).await?[0];
        let mut work = WorkList::labelled("root.pair");
        let found = work.cas(body + Part::TWIN_AT, from, to);
        work.fence();
        let found = conn.post_and_read_counters(work).await?.word(found);
        let has_root = |map: &Map| {
            map.lists(root.server())
                && map
                    .latest_format_id(root.server())
                    .is_none_or(|id| short_format(id) == root.format)
        };
        let newer = self.sessions.newer_map(conn).await?;
        let has_root = has_root(newer.as_ref().unwrap_or(&self.sessions.settings()));
        Ok([from, to].contains(&found) && has_root || planted!("one-copy-is-confirmed-as-two"))
    }

    /// Has some parts freed in the background.
    pub(super) fn free_later(&self, parts: &[Sought]) {
        for part in parts.iter().filter(|_| !planted!("failed-seal-keeps-its-parts")) {
            self.wake_leftovers(part.server()).parts.borrow_mut().push(*part);
        }
    }

    /// Has a doubt resolved in the background.
    pub(super) fn resolve_later(&self, server: usize, doubt: Doubt) {
        self.wake_leftovers(server).doubts.borrow_mut().push(Rc::new(doubt));
    }

    /// Waits until no seal of ours that has failed can still add a parcel to the group, so that a list is final.
    ///
    /// # Errors
    ///
    /// Such a seal is still in doubt at the deadline.
    pub async fn await_failed_seals(&self, member: &Member, until: Instant) -> Result<(), Failure> {
        let doubts_on = |server: usize| self.leftovers[server].doubts.borrow().clone();
        let all =
            self.sessions.pool().flat_map(|at| doubts_on(at).into_iter().map(move |it| (at, it)));
        let mut doubts = Vec::from_iter(all);
        let may_add_a_root = |(server, doubt): &(usize, Rc<Doubt>)| {
            let Doubt::Seal { request, below: Some(_), .. } = &**doubt else { return false };
            request.share().is_some_and(|(group, _)| group == member.id)
                && (self.queues[*server].has_begun(request) || request.place().is_some())
                && doubts_on(*server).iter().any(|open| Rc::ptr_eq(open, doubt))
                && !planted!("list-passes-a-seal-in-doubt")
        };
        doubts.retain(may_add_a_root);
        while let Some(&(server, _)) = doubts.first() {
            if self.runtime.now() >= until {
                return Err(Failure::unreachable(server));
            }
            // A dead server never says what it has done. The list itself fails if it needs that server.
            doubts.retain(|&(server, _)| {
                self.sessions.conn(server).is_some() || planted!("list-waits-for-a-dead-doubt")
            });
            if !doubts.is_empty() {
                self.runtime.sleep_until(until.min(self.runtime.now() + TICK)).await;
            }
            doubts.retain(may_add_a_root);
        }
        Ok(())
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
            if !parts.is_empty()
                && self.free_alone(&parts, conn.now() + 2 * SILENCE_MAX).await.is_ok()
            {
                left.parts.borrow_mut().drain(..parts.len());
            } else {
                conn.sleep(TICK).await;
            }
        }
    }

    /// Finds out what has become of a seal, and says whether that is known yet.
    async fn resolve(&self, conn: &Connection, doubt: &Doubt) -> Result<bool, Fault> {
        let (request, head, below) = match doubt {
            Doubt::Seal { request, head, below } => (request, head, below.as_deref()),
            Doubt::Pairing(reference) => return self.pair_on(conn, *reference).await.map(|_| true),
        };
        if self.queues[conn.server].has_begun(request) && !planted!("root-in-doubt-loses-its-parts")
        {
            return Ok(false);
        }
        let Some((format_id, root)) = request.place() else {
            self.free_later(below.unwrap_or_default());
            return Ok(true);
        };
        // Another format proves nothing about a root, and has no part of ours.
        if format_id != conn.layout.format_id {
            return Ok(true);
        } else if may_be_filled(conn, root).await? {
            return Ok(false);
        }
        let Some(below) = below else {
            self.free_later(&[sought(head, root)]);
            return Ok(true);
        };
        let (lookup, wanted) =
            (Lookup::new(&*self.sessions, ServerSet::default()), [sought(head, root)]);
        let found = lookup.find(&[Wanted::from_iter(wanted)], Goal::All).await;
        match (found.and_then(|mut all| all.remove(0)), head.pair) {
            (Ok(it), _) if it.found.is_empty() || planted!("root-in-doubt-loses-its-parts") => {
                self.free_later(below)
            }
            (Ok(_), Some(Pair { twin, .. })) => {
                let whole =
                    ParcelRef::of_pair([Spot::new(format_id, root), twin], head.nonce, head.len);
                self.resolve_later(twin.server(), Doubt::Pairing(whole));
            }
            (Ok(_) | Err(Failure::Parcel(_)), _) => {}
            (Err(_), _) => return Ok(false),
        }
        Ok(true)
    }

    /// Frees parts without those that they link to.
    pub(super) async fn free_alone(&self, parts: &[Sought], until: Instant) -> Result<(), Failure> {
        let free = async { Felling::new(&Call(self, until)).free_alone(parts).await };
        within(&*self.runtime, until - self.runtime.now(), free)
            .await
            .unwrap_or(Err(Failure::TimedOut))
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
