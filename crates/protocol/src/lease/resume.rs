//! Carrying on after a broken session, with all our pages.

use super::{Seat, labelled};
use crate::layout::{LeaseWord, SeatState};
use crate::{Branch, Connection, Fault, Instant};

impl Seat {
    /// Fences our own earlier generation, learns whether its last commit won, and finishes or
    /// undoes its claims. It is a reclaim in which the reclaimer already knows the ledger.
    pub async fn resume(&mut self, conn: &Connection) -> Result<(), Fault> {
        let server_hello = conn.session.server_hello();
        let restarted = server_hello.incarnation != self.incarnation;
        let old_verbs_ended = server_hello.keep_alive || restarted;
        if restarted {
            // Memory that went back to just after our last lease word CAS would pass the fence
            // below. So we rely on nothing that we did since.
            self.due.retain(|cas_op| !self.finishes.contains(cas_op));
            self.due.extend(&self.finishes);
            self.due.extend(self.segment_cache.ready.drain(..).map(|at| at.release(&conn.layout)));
        }

        // A crash from here on leaves a RESUMING lease word, which is reclaimed like a LIVE one.
        loop {
            let fence = self.lease_word.next_generation(SeatState::Resuming);
            match self.try_cas_lease_word(conn, labelled("resume.fence"), fence).await? {
                Ok(_) => break,
                // Only we write these words, so finding one means that a CAS in doubt won.
                Err(found) if self.proposals.contains(&found) => {
                    if !found.state.is_leased() {
                        return Err(Fault::Fenced);
                    }
                    if self.staged.is_some() && found.log_tail != self.lease_word.log_tail {
                        conn.took(Branch::DoubtfulCommitWon);
                    }
                    self.accept(conn, found);
                }
                // We cannot know what the reclaimer found committed, so we touch nothing.
                Err(found) => return Err(self.explain_loss(conn, found).await?),
            }
        }

        if self.staged.is_some() {
            conn.took(Branch::DoubtfulCommitLost);
        }
        let quarantine_ends = conn.now() + conn.layout.geometry.quarantine;
        self.withdraw(conn, if old_verbs_ended { Instant(0) } else { quarantine_ends });
        self.finish(conn).await?;

        // This closes the earlier generations: every move that they committed is finished.
        let live = LeaseWord { state: SeatState::Live, ..self.lease_word.renewed() };
        self.cas_lease_word(conn, labelled("resume.close"), live).await.map(drop)
    }
}
