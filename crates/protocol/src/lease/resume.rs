//! Carrying on after a broken session, with all our pages.

use keelring_verbs::WorkList;

use super::seat::Seat;
use super::word::Loss;
use crate::layout::{LeaseWord, OwnerTag, SeatState, Slot, SlotState};
use crate::{Branch, Connection, Fault, Instant, planted};

impl Seat {
    /// Fences our own earlier generation, learns whether its last commit won, and finishes or
    /// undoes its claims. It is a reclaim in which the reclaimer already knows the ledger.
    pub async fn resume(&mut self, conn: &Connection) -> Result<(), Fault> {
        assert!(self.lease.word().state.is_clients(), "only a client resumes its seat");
        let restarted = self.lease.has_node_restarted(conn);
        let old_verbs_ended =
            conn.session.server_hello().keep_alive || restarted || planted!("reuse-after-resume");
        if restarted {
            // Memory that went back to just after our last lease word CAS would pass the fence
            // below. So we rely on nothing that we did since.
            if !planted!("rollback-unseen") {
                self.transaction.repeat_finishes();
            }
            self.release_cached_segments(conn);
        }

        // Resume 1. A crash from here on leaves a RESUMING word, which is reclaimed like a LIVE one.
        self.fence_own_generation(conn).await?;
        if planted!("place-ends-with-the-session") {
            self.wait_list = Default::default();
        }

        // Resume 2: whatever is still staged was not committed, and now never will be.
        if self.transaction.is_staged() {
            conn.took(Branch::DoubtfulCommitLost);
        }
        self.transaction.claims.in_doubt.append(&mut self.transaction.lent_in_doubt);
        let quarantine_ends = conn.now() + conn.layout.geometry.quarantine;
        self.withdraw(conn, (!old_verbs_ended).then_some(quarantine_ends));
        self.transaction.let_go_of_room(&conn.layout, Instant::NEVER);
        if !planted!("resume-closes-an-open-take") {
            self.carry_takes_over(conn).await?;
        }
        self.finish(conn).await?;

        // Resume 3 closes the earlier generations: every move that they committed is finished.
        // Pages may have arrived or been returned meanwhile, so we say that some are spare until
        // the driver knows better. Otherwise another client could prove the pool empty.
        self.has_spare = !planted!("spare-pages-hidden");
        let live =
            LeaseWord { state: SeatState::Live, has_spare: true, ..self.lease.word().renewed() };
        self.cas_lease_word(conn, WorkList::labelled("resume.close"), live).await.map(drop)
    }

    /// Gives our new owner tag to the takes whose pages were handed over, since any sweep may undo a claim of
    /// a closed generation. A crash leaves each under one tag or the other, and our reclaimer closes both.
    async fn carry_takes_over(&mut self, conn: &Connection) -> Result<(), Fault> {
        let ours = self.lease.owner_tag();
        let carried = |word| Slot { state: SlotState::Taking(ours), ..word };
        loop {
            let (transaction, mut work) = (&self.transaction, WorkList::labelled("resume.carry"));
            let open = transaction.claims.handed_over.iter().enumerate();
            let cases = Vec::from_iter(open.filter(|(_, at)| at.word != carried(at.word)).map(
                |(index, at)| {
                    let address = conn.layout.slot(at.slot);
                    (index, work.cas(address, at.word.word(), carried(at.word).word()))
                },
            ));
            if cases.is_empty() {
                return Ok(());
            }
            transaction.due.iter().for_each(|cas_op| cas_op.add_to(&mut work));
            let replies = self.keep_during(conn, conn.post(work)).await?;
            self.transaction.due.clear();
            conn.took(Branch::TakeCarriedOver);
            for (index, found) in cases {
                let found = Slot::from_word(replies.word(found));
                let claim = &mut self.transaction.claims.handed_over[index];
                // Nobody undoes a garbled claim, so that still protects its pages.
                if found == claim.word
                    || found.is_garbled() && !planted!("garbled-take-is-a-rollback")
                    || planted!("forgotten-take-is-trusted")
                {
                    claim.word = carried(claim.word);
                } else if was_carried(claim.word, found, ours) {
                    claim.word = found;
                } else {
                    // If the lease is still ours, nobody can have undone the claim. The memory has gone back.
                    self.renew(conn).await?;
                    return Err(self.lease.abandon(conn, Loss::RolledBack).await?);
                }
            }
        }
    }

    async fn fence_own_generation(&mut self, conn: &Connection) -> Result<(), Fault> {
        loop {
            let (before, work) = (self.lease.word(), WorkList::labelled("resume.fence"));
            match self.lease.cas(conn, work, before.next_generation(SeatState::Resuming)).await? {
                Ok(_) => return Ok(()),
                // Only we write these words, so finding one means that a CAS in doubt won.
                Err(Loss::OwnProposal(found)) if found.state.is_leased() => {
                    if self.transaction.is_staged() && found.log_tail != before.log_tail {
                        conn.took(Branch::DoubtfulCommitWon);
                    }
                    self.lease.accept_proposal(conn, found);
                    self.follow_log_tail(conn, before);
                }
                // We cannot know what a reclaimer found committed, so we touch nothing.
                Err(loss) => return Err(self.lease.abandon(conn, loss).await?),
            }
        }
    }
}

/// Whether an earlier resume of ours has made `found` of our `claim`. A later generation than `ours` is
/// that of the seat's next client, who may have claimed the same batch.
fn was_carried(claim: Slot, found: Slot, ours: OwnerTag) -> bool {
    let (SlotState::Taking(first), SlotState::Taking(tag)) = (claim.state, found.state) else {
        return false;
    };
    claim.may_become(found)
        && (ours.since(tag) < ours.since(first) || planted!("successors-take-is-carried"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::Stamp;

    #[test]
    fn a_resume_carries_only_the_tags_that_it_has_had_itself() {
        let tag = |rise: u16| OwnerTag { seat: 3, generation: (u16::MAX - 1).wrapping_add(rise) };
        let take = |tag| Slot { state: SlotState::Taking(tag), stamp: Stamp::new(7) };
        let is_ours = |found| was_carried(take(tag(0)), found, tag(3));
        assert_eq!([1, 2, 4, 200].map(|rise| is_ours(take(tag(rise)))), [true, true, false, false]);
        assert!(!is_ours(take(OwnerTag { seat: 4, ..tag(1) })));
        assert!(!is_ours(Slot { stamp: Stamp::new(8), ..take(tag(1)) }));
    }
}
