//! Gives and takes of slots that no ticket names. The caller chooses the slots, and knows what their
//! bodies look like. The steps are those of [`moves`](super::moves), and so is what a crash leaves.

use keelring_verbs::{Replies, WorkList};

use super::commit::Commit;
use super::seat::Seat;
use super::transaction::ShareKey;
use crate::layout::OwnerTag;
use crate::ring::{Claims, SlotRef};
use crate::{Connection, Fault, HeldPage};

impl Seat {
    /// Finishes the last transaction. Gives the tag for new claims, unless the seat may make none now.
    pub async fn prepare_to_claim(&mut self, conn: &Connection) -> Result<Option<OwnerTag>, Fault> {
        self.finish(conn).await?;
        self.renew_or_yield(conn).await?;
        let may_claim = self.may_commit(conn).await? && conn.now() <= self.lease.writable_until();
        Ok(may_claim.then(|| self.lease.owner_tag()))
    }

    /// Step 2: posts `work`, whose CASes try to make these claims. The caller must add each claim
    /// that has won to the [`claims`](Self::claims).
    pub async fn claim(
        &mut self,
        conn: &Connection,
        work: WorkList,
        claims: &[SlotRef],
    ) -> Result<Replies, Fault> {
        self.transaction.claims.in_doubt = claims.to_vec();
        let replies = self.keep_during(conn, conn.post(work)).await?;
        self.transaction.claims.in_doubt.clear();
        Ok(replies)
    }

    /// The claims that the next commit covers.
    pub fn claims(&mut self) -> &mut Claims {
        &mut self.transaction.claims
    }

    /// Gives up the claims that have won.
    pub async fn unclaim(&mut self, conn: &Connection) -> Result<(), Fault> {
        self.withdraw(conn, None);
        self.finish(conn).await
    }

    /// The FILLING slots that are kept for later commits, each with its share. Nothing has been written to them.
    pub fn stock(&self) -> &[(ShareKey, SlotRef)] {
        &self.transaction.stock
    }

    /// Those of one share, oldest first.
    pub fn stock_of(&self, share: ShareKey) -> impl Iterator<Item = SlotRef> {
        self.stock().iter().filter(move |(of, _)| *of == share).map(|(_, at)| *at)
    }

    /// Keeps the FILLING slots that have just been claimed out of the next commit.
    pub fn add_to_stock(&mut self, share: ShareKey) {
        let transaction = &mut self.transaction;
        transaction.stock.extend(transaction.claims.filling.drain(..).map(|at| (share, at)));
    }

    /// Lets the next commit cover these slots of the stock.
    pub fn take_from_stock(&mut self, slots: impl Iterator<Item = SlotRef>) {
        let transaction = &mut self.transaction;
        transaction.claims.filling.extend(slots);
        transaction.stock.retain(|(_, at)| !transaction.claims.filling.contains(at));
    }

    /// Gives up the slots of the stock that are not wanted.
    pub async fn trim_stock(
        &mut self,
        conn: &Connection,
        is_wanted: impl FnMut(ShareKey, SlotRef) -> bool,
    ) -> Result<(), Fault> {
        let before = self.stock().len();
        self.transaction.trim_stock(&conn.layout, is_wanted);
        if self.stock().len() < before { self.remove_due_tags(conn).await } else { Ok(()) }
    }

    /// Step 3: commits the claims behind `work`, which writes the pages `gave` into the FILLING
    /// slots. Says whether anything moved.
    pub async fn commit_claims(
        &mut self,
        conn: &Connection,
        work: WorkList,
        gave: &[HeldPage],
    ) -> Result<bool, Fault> {
        self.transaction.let_go_of_unreadable(conn, &mut Vec::new()).await?;
        if !self.transaction.has_claims() {
            return Ok(false);
        }
        let commit =
            Commit::new(&conn.layout, &mut self.ledger, &self.transaction.claims, &[], gave);
        self.commit_behind(conn, work, commit).await
    }

    /// Step 4, behind the verbs in `work`. A renewal goes along, so that the sequence number covers the step.
    /// Gives the word that is at `address` after that step.
    pub async fn finish_behind(
        &mut self,
        conn: &Connection,
        mut work: WorkList,
        address: u64,
    ) -> Result<u64, Fault> {
        self.transaction.due.iter().for_each(|cas_op| cas_op.add_to(&mut work));
        work.fence();
        let word = work.read_word(address);
        let replies = self.cas_lease_word(conn, work, self.lease.word().renewed()).await?;
        self.transaction.due.clear();
        Ok(replies.word(word))
    }

    /// How many commits have won. After a broken session, only the resume knows that.
    pub fn commits(&self) -> u64 {
        assert!(!self.transaction.is_staged(), "a commit in doubt is settled by a resume");
        self.commits
    }
}
