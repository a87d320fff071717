//! Giving a short batch to a ring whose lanes are all too deep for one.

use super::seat::Seat;
use crate::ring::WantedSlots;
use crate::{Branch, Connection, Fault};

impl Seat {
    /// Gives a short batch together with the pages of a batch from the ring. The result is either two
    /// batches that are at least half full, or a single batch that replaces a shorter batch.
    ///
    /// One commit empties the old slot and fills the new slots, so the ring's pages never enter our
    /// ledger. A crash leaves them in the old slot before that commit, and in the new slots after it.
    pub(super) async fn merge(&mut self, conn: &Connection) -> Result<bool, Fault> {
        if !self.may_commit(conn).await? {
            return Ok(false);
        }
        conn.took(Branch::Merging);
        // A seat that gives at every tick has a use for a second slot, even if this merge has none.
        let wanted = if self.is_emptying { 1 } else { 1 + self.pace.slots_ahead(conn).min(1) };
        self.claim_for_merge(conn, 1, wanted).await?;
        if self.transaction.room.is_empty() {
            conn.took(Branch::NothingToMerge);
            self.withdraw(conn, None);
            return Ok(false);
        }
        let taken: usize = self.transaction.claims.taken().map(<[u32]>::len).sum();
        let slots = (self.leaving.len() + taken).div_ceil(conn.layout.geometry.batch as usize);
        if self.transaction.room.len() < slots {
            self.claim_for_merge(conn, 0, slots).await?;
        }
        // Without a batch or without room for it, our pages go alone.
        if self.transaction.room.len() < slots {
            self.transaction.let_go_of_batches(&conn.layout);
        }
        self.remove_due_tags(conn).await?;
        self.transaction.fill_room(slots);
        let claims = &mut self.transaction.claims;
        claims.is_merge = true;
        conn.took(if claims.taking.is_empty() { Branch::NothingToMerge } else { Branch::Merged });
        self.commit(conn, &[]).await
    }

    /// Claims so many batches, and as many slots as the room lacks.
    async fn claim_for_merge(
        &mut self,
        conn: &Connection,
        takes: usize,
        slots: usize,
    ) -> Result<(), Fault> {
        let gives = slots.saturating_sub(self.transaction.room.len());
        let request = WantedSlots { takes, gives, short: true, ..WantedSlots::default() };
        self.claim_by_ticket(conn, request).await?;
        self.pace.observe(conn);
        self.transaction.keep_room(conn, false);
        Ok(())
    }
}
