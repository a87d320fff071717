//! Carrying on after a broken session, with all our pages.

use super::{Seat, labelled};
use crate::layout::{Root, SeatState};
use crate::{Branch, Fault, Instant, Remote};

impl Seat {
    /// Fences our own earlier tenure, learns whether its last commit won, and finishes or undoes
    /// its claims. It is an adoption in which the adopter already knows the ledger.
    pub async fn resume(&mut self, remote: &Remote) -> Result<(), Fault> {
        let greeting = remote.session.greeting();
        let restarted = greeting.registration != self.registration;
        let old_verbs_ended = greeting.keep_alive || restarted;
        if restarted {
            // Memory that went back to just after our last root CAS would pass the fence below.
            // So we rely on nothing that we did since.
            self.due.retain(|swap| !self.finishes.contains(swap));
            self.due.extend(&self.finishes);
            self.due.extend(self.spares.ready.drain(..).map(|at| at.release(&remote.layout)));
        }

        // A crash from here on leaves a RESUMING root, which is adopted like a LIVE one.
        loop {
            let fence = self.root.next_tenure(SeatState::Resuming);
            match self.try_swing(remote, labelled("resume.fence"), fence).await? {
                Ok(_) => break,
                // Only we write these words, so finding one means that a CAS in doubt won.
                Err(found) if self.proposals.contains(&found) => {
                    if !found.state.is_leased() {
                        return Err(Fault::Fenced);
                    }
                    if self.staged.is_some() && found.newest != self.root.newest {
                        remote.took(Branch::DoubtfulCommitWon);
                    }
                    self.accept(remote, found);
                }
                // We cannot know what the adopter found committed, so we touch nothing.
                Err(found) => return Err(self.explain_loss(remote, found).await?),
            }
        }

        if self.staged.is_some() {
            remote.took(Branch::DoubtfulCommitLost);
        }
        let quarantine_ends = remote.now() + remote.layout.geometry.quarantine;
        self.withdraw(remote, if old_verbs_ended { Instant(0) } else { quarantine_ends });
        self.finish(remote).await?;

        // This closes the earlier tenures: every move that they committed is finished.
        let live = Root { state: SeatState::Live, ..self.root.renewed() };
        self.swing(remote, labelled("resume.close"), live).await.map(drop)
    }
}
