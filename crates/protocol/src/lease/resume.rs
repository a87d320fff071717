//! Carrying on after a broken session, with all our pages.

use keelring_verbs::WorkList;

use super::seat::Seat;
use super::word::Loss;
use crate::layout::{LeaseWord, SeatState};
use crate::{Branch, Connection, Fault, planted};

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
        let quarantine_ends = conn.now() + conn.layout.geometry.quarantine;
        self.withdraw(conn, (!old_verbs_ended).then_some(quarantine_ends));
        self.finish(conn).await?;

        // Resume 3 closes the earlier generations: every move that they committed is finished.
        // Pages may have arrived or been returned meanwhile, so we say that some are spare until
        // the driver knows better. Otherwise another client could prove the pool empty.
        self.has_spare = !planted!("spare-pages-hidden");
        let live =
            LeaseWord { state: SeatState::Live, has_spare: true, ..self.lease.word().renewed() };
        self.cas_lease_word(conn, WorkList::labelled("resume.close"), live).await.map(drop)
    }

    async fn fence_own_generation(&mut self, conn: &Connection) -> Result<(), Fault> {
        let mut work = WorkList::labelled("resume.fence");
        // Others may have been kept out as we were. The failure detectors learn that from this.
        let absence = conn.now() - self.renewed_at();
        work.faa(
            conn.layout.absences(),
            if planted!("arrivals-ignored") { 0 } else { absence.as_millis() as u64 },
        );
        loop {
            let before = self.lease.word();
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
            work = WorkList::labelled("resume.fence");
        }
    }
}
