//! What a seat does about claims that its workers make under its owner tag, on a channel.

use super::seat::Seat;
use super::word::Loss;
use crate::layout::OwnerTag;
use crate::ring::{SlotRef, Ticket};
use crate::{Connection, Fault, HeldPage, Instant, planted};

impl Seat {
    /// The tag for a worker's claim, if the seat can adopt one more. Then `places` gets so many vacant
    /// positions. The seat must do nothing at all until it knows whether a worker has used those.
    pub fn lend(
        &self,
        conn: &Connection,
        count: usize,
        places: &mut Vec<HeldPage>,
    ) -> Option<OwnerTag> {
        let may_adopt = self.is_finished()
            && !self.transaction.is_staged()
            && !self.must_renew_first(conn)
            && !conn.is_ledger_space_tight()
            && self.transaction.claims.handed_over.len() < self.batches_allowed(conn);
        may_adopt.then(|| {
            self.ledger.vacancies(&conn.layout, count, places);
            self.lease.owner_tag()
        })
    }

    /// [Adopts](Self::adopt) a worker's claim. The worker has `kept` some of its pages.
    pub fn adopt_lent(
        &mut self,
        conn: &Connection,
        claim: SlotRef,
        kept: &[HeldPage],
        rest: &[u32],
    ) {
        self.ledger.place_at(kept);
        self.adopt(conn, claim, rest);
        self.transaction.claims.pages_handed_over += kept.len();
        if self.transaction.claims.handed_over.len() >= self.batches_allowed(conn) {
            // The record is full, so its commit is due.
            self.transaction.taken_at = Instant::default();
        }
    }

    /// Makes sure, ahead of its commit, that the server has not forgotten such a claim. A restore ends the
    /// session only if it undoes some of the session's own verbs.
    pub async fn check_lent(&mut self, conn: &Connection, claim: SlotRef) -> Result<(), Fault> {
        let found = self.keep_during(conn, conn.reread_slots("take.check", &[claim])).await?;
        if found == [claim] || found[0].word.is_garbled() || planted!("workers-claim-is-trusted") {
            return Ok(());
        }
        // If the lease is still ours, nobody can have undone the claim. The memory has gone back.
        self.renew(conn).await?;
        Err(self.lease.abandon(conn, Loss::RolledBack).await?)
    }

    /// Undoes a claim of which its worker has kept nothing, if that claim has landed. A crash before this
    /// leaves it to our reclaimer.
    pub async fn undo_lent(&mut self, conn: &Connection, claim: SlotRef) -> Result<(), Fault> {
        // The seat may have taken that batch itself meanwhile, and its claim looks the same.
        self.finish(conn).await?;
        if self.transaction.claims.handed_over.contains(&claim)
            && !planted!("undo-hits-an-own-take")
        {
            return Ok(());
        }
        // The CAS goes alone, so that it cannot overtake a claim or a finish of the seat's.
        self.keep_during(conn, conn.cas_all(&[claim.undo(&conn.layout)])).await.map(drop)
    }

    /// Leaves such a claim to the next resume.
    pub fn undo_lent_on_resume(&mut self, claim: SlotRef) {
        self.transaction.lent_in_doubt.push(claim);
    }

    /// Takes over a ticket that a worker has not used, so that its batch is not skipped.
    pub fn keep_ticket(&mut self, conn: &Connection, ticket: Ticket) {
        self.transaction.tickets.keep(ticket, conn.now());
    }
}
