//! The moves that one commit covers, from their claims to the removal of their owner tags.
//!
//! ```text
//!             claim              stage              commit               finish
//!    idle ------------> claimed -------> staged ------------> committed --------> idle
//!                          |                |
//!                          +--- withdraw ---+---------------------------------> idle
//! ```
//!
//! A transaction outlives a broken session, so that a resume can complete or withdraw it. A take whose
//! pages were handed over is never withdrawn, and stays claimed until some commit covers it.

use std::collections::BTreeMap;

use super::quarantine::Quarantine;
use super::room::Room;
use crate::connection::CasOp;
use crate::layout::{GroupId, Layout, OwnerTag};
use crate::ledger::{Segment, Staged};
use crate::ring::{Claims, SlotRef, Tickets, WantedSlots};
use crate::{Connection, Event, Fault, HeldPage, Instant, planted};

/// A group and the place of its share. A group can get another place, and a claim's stamp names only one.
pub(crate) type ShareKey = (GroupId, u16);

#[derive(Default)]
pub(super) struct Transaction {
    pub tickets: Tickets,
    pub claims: Claims,
    pub room: Room,
    /// Workers' claims that were in doubt when a session ended.
    pub lent_in_doubt: Vec<SlotRef>,
    /// The slots of the parcel table that are claimed for seals which are about to come.
    pub stock: Vec<(ShareKey, SlotRef)>,
    /// When the oldest take that is still open was handed over.
    pub taken_at: Instant,
    /// The record that a CAS in flight would commit, the pages that it takes, and how many it gives.
    staged: Option<(Staged, Vec<HeldPage>, usize)>,
    /// The CASes that finish the newest record's moves, whether or not they have run.
    finishes: Vec<CasOp>,
    /// By slot, the CASes that come before the finish of a free, if the next commit covers that.
    pub defacing: BTreeMap<u32, Vec<CasOp>>,
    /// The CASes that remove owner tags which are no longer needed.
    pub due: Vec<CasOp>,
}

impl Transaction {
    /// Claims what it can of `request`. Slots whose batches are corrupt are let go again, and are
    /// added to `corrupt`.
    pub async fn claim(
        &mut self,
        conn: &Connection,
        owner_tag: OwnerTag,
        request: WantedSlots<'_>,
        corrupt: &mut Vec<SlotRef>,
    ) -> Result<(), Fault> {
        assert!(!self.is_staged(), "the last transaction is still open");
        self.claims.acquire(conn, owner_tag, request, (&mut self.tickets, &mut self.due)).await?;
        self.let_go_of_unreadable(conn, corrupt).await
    }

    /// Undoes the claims on slots whose bodies fail their checksums, and adds those to `corrupt`.
    pub async fn let_go_of_unreadable(
        &mut self,
        conn: &Connection,
        corrupt: &mut Vec<SlotRef>,
    ) -> Result<(), Fault> {
        while let Some(&slot_ref) = self.claims.unreadable.last() {
            // If the claim was still ours, nobody was writing the body, and it really is bad.
            if conn.cas_all(&[slot_ref.undo(&conn.layout)]).await? == 1 {
                conn.runtime.report(Event::CorruptBatch { slot: slot_ref.slot });
                corrupt.push(SlotRef { word: slot_ref.word.undone(), ..slot_ref });
            }
            self.claims.unreadable.pop();
        }
        Ok(())
    }

    /// Queues the CASes that undo the claims of the takes, and keeps those of the gives.
    pub fn let_go_of_batches(&mut self, layout: &Layout) {
        self.due.extend(self.claims.taking.drain(..).map(|(at, _)| at.undo(layout)));
    }

    /// Whether any claim is neither handed over nor kept as room.
    pub fn has_claims(&self) -> bool {
        !self.claims.taking.is_empty() || !self.claims.filling.is_empty()
    }

    /// Notes that workers may have the pages of a TAKING slot from now on.
    pub fn hand_over(&mut self, claim: SlotRef, pages: usize, now: Instant) {
        assert!(!self.is_staged(), "a record covers every take that is open");
        if self.claims.handed_over.is_empty() {
            self.taken_at = now;
        }
        self.claims.handed_over.push(claim);
        self.claims.pages_handed_over += pages;
    }

    /// Keeps the FILLING slots for later commits. They were claimed for a `short` batch, or for any.
    pub fn keep_room(&mut self, conn: &Connection, short: bool) {
        let (layout, lanes, now) = (&conn.layout, conn.lanes(), conn.now());
        for slot_ref in self.claims.filling.drain(..) {
            let depth = lanes[(slot_ref.slot / layout.lane_len) as usize].depth();
            self.room.push(slot_ref, now, short || depth < layout.shallow.into());
        }
    }

    /// Adds so many slots of the room to the next commit.
    pub fn fill_room(&mut self, count: usize) {
        self.claims.filling.extend(self.room.pop(count));
    }

    /// Undoes the claims of the room that were made by this time.
    pub fn let_go_of_room(&mut self, layout: &Layout, time: Instant) {
        let count = self.room.len() - self.room.claimed_since(time);
        self.due.extend(self.room.pop(count).map(|at| at.undo(layout)));
    }

    /// Undoes the claims of the stock that are not wanted.
    pub fn trim_stock(
        &mut self,
        layout: &Layout,
        mut is_wanted: impl FnMut(ShareKey, SlotRef) -> bool,
    ) {
        let unwanted = self.stock.extract_if(.., |(share, at)| !is_wanted(*share, *at));
        self.due.extend(unwanted.map(|(_, at)| at.undo(layout)));
    }

    /// How many pages the staged record gives.
    pub fn staged_gives(&self) -> usize {
        self.staged.as_ref().map_or(0, |(.., given)| *given)
    }

    /// The most pages that the staged record moves in one direction.
    pub fn pages_claimed(&self, layout: &Layout) -> usize {
        let Claims { taking, handed_over, filling, .. } = &self.claims;
        let slots = filling.len().max(taking.len() + handed_over.len());
        if self.is_staged() { slots * layout.geometry.batch as usize } else { 0 }
    }

    pub fn is_staged(&self) -> bool {
        self.staged.is_some()
    }

    /// Notes the record whose WRITEs and CAS are about to be posted.
    pub fn stage(&mut self, record: Staged, taken: Vec<HeldPage>, given: usize) {
        assert!(!self.is_staged(), "only one commit is in flight");
        assert!(self.due.is_empty(), "a record's moves are finished before the next commit");
        assert!(self.claims.in_doubt.is_empty(), "every claim is answered before its commit");
        self.staged = Some((record, taken, given));
    }

    /// Notes that the staged record is committed, and adds the pages that it took to `arrived`.
    /// Gives the record, and how many pages it gave.
    pub fn commit(&mut self, layout: &Layout, arrived: &mut Vec<HeldPage>) -> (Staged, usize) {
        let (record, taken, given) =
            self.staged.take().expect("only a staged record can be committed");
        let claims = std::mem::take(&mut self.claims);
        let mut defacing = std::mem::take(&mut self.defacing);
        self.due
            .extend(claims.taking.iter().filter_map(|(at, _)| defacing.remove(&at.slot)).flatten());
        self.finishes = claims.moves().map(|slot_ref| slot_ref.finish(layout)).collect();
        self.due.extend(&self.finishes);
        arrived.extend(taken);
        (record, given)
    }

    /// Removes the owner tags that are due. A crash here leaves the rest to our reclaimer.
    pub async fn finish(&mut self, conn: &Connection) -> Result<(), Fault> {
        conn.cas_all(&self.due).await?;
        self.due.clear();
        Ok(())
    }

    /// Queues the CASes that finish the newest record's moves once more. They are harmless to
    /// repeat.
    pub fn repeat_finishes(&mut self) {
        self.due.retain(|cas_op| !self.finishes.contains(cas_op));
        self.due.extend(&self.finishes);
    }

    /// Gives up the claims and the record, which will never be committed, and the claims on
    /// `segments_in_doubt`. If verbs of ours may still land, `quarantined` says where to keep the
    /// memory that they aim at, and until when.
    pub fn withdraw(
        &mut self,
        (layout, now): (&Layout, Instant),
        segments_in_doubt: Vec<Segment>,
        mut quarantined: Option<(&mut Quarantine, Instant)>,
    ) {
        let Claims {
            taking,
            filling,
            unreadable,
            mut in_doubt,
            handed_over,
            pages_handed_over,
            ..
        } = std::mem::take(&mut self.claims);
        // An old ticket or a sweep can lead to a slot that we have taken already. That claim cannot have won,
        // and its undoing would be word for word that of the earlier take.
        let is_taken =
            |at: &SlotRef| handed_over.contains(at) || self.finishes.contains(&at.finish(layout));
        in_doubt.retain(|at| !is_taken(at) || planted!("second-claim-undoes-the-first"));
        // Workers may still be using those pages, even if our lease has ended.
        self.claims = Claims { handed_over, pages_handed_over, ..Claims::default() };
        self.tickets.discard();
        self.trim_stock(layout, |_, _| planted!("stock-outlives-its-generation"));
        let takes = taking.into_iter().map(|(slot_ref, _)| slot_ref).chain(unreadable);
        self.due.extend(takes.map(|slot_ref| slot_ref.undo(layout)));

        // Nothing is written behind a claim that was never answered, so it can go now. In case it
        // lands even later, it goes once more.
        let segments = segments_in_doubt.into_iter().map(|at| at.release(layout));
        for removal in in_doubt.into_iter().map(|slot_ref| slot_ref.undo(layout)).chain(segments) {
            self.due.push(removal);
            if let Some((quarantine, until)) = &mut quarantined {
                quarantine.hold(removal, *until);
            }
        }

        let mut exposed: Vec<_> = filling.into_iter().map(|at| at.undo(layout)).collect();
        let staged = self.staged.take().map(|(staged, ..)| staged);
        exposed.extend(staged.iter().flat_map(|at| &at.fresh).map(|at| at.release(layout)));
        match quarantined.filter(|_| staged.is_some()) {
            Some((quarantine, until)) => quarantine.hold_commit(exposed, until, now),
            None => self.due.extend(exposed),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::{Geometry, Slot, SlotState, Stamp};

    #[test]
    fn a_claim_in_doubt_is_not_undone_if_it_repeats_an_earlier_take() {
        let (layout, now) = (Layout::new(Geometry::new(1 << 16), 7), Instant(0));
        let state = SlotState::Taking(OwnerTag { seat: 1, generation: 1 });
        let [open, committed, new] =
            [0, 1, 2].map(|slot| SlotRef { slot, word: Slot { state, stamp: Stamp::new(5) } });
        let finishes = vec![committed.finish(&layout)];
        let mut transaction = Transaction { due: finishes.clone(), finishes, ..Default::default() };
        transaction.hand_over(open, 1, now);
        transaction.claims.in_doubt = vec![open, committed, new];
        let mut quarantine = Quarantine::default();
        transaction.withdraw((&layout, now), Vec::new(), Some((&mut quarantine, now)));
        assert_eq!(transaction.due, [committed.finish(&layout), new.undo(&layout)]);
        assert!(quarantine.expired(now).eq([new.undo(&layout)]));
    }
}
