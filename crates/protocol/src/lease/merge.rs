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
        let request =
            |takes| WantedSlots { takes, gives: 1, short: true, ..WantedSlots::default() };
        conn.took(Branch::Merging);
        self.claim_by_ticket(conn, request(1)).await?;
        let claims = &self.transaction.claims;
        if claims.filling.is_empty() {
            conn.took(Branch::NothingToMerge);
            self.withdraw(conn, None);
            return Ok(false);
        }
        let pages = self.leaving.len() + claims.taken().map(<[u32]>::len).sum::<usize>();
        let slots = pages.div_ceil(conn.layout.geometry.batch as usize);
        if slots > 1 {
            self.claim_by_ticket(conn, request(0)).await?;
        }
        // Without a batch or without room for it, our pages go alone.
        if self.transaction.claims.filling.len() < slots {
            self.transaction.let_go_of_batches(conn).await?;
        }
        let claims = &mut self.transaction.claims;
        claims.is_merge = true;
        conn.took(if claims.taking.is_empty() { Branch::NothingToMerge } else { Branch::Merged });
        self.commit(conn, &[]).await
    }
}
