//! Leaving a seat: how a client closes, and how an adoption or a repair ends.

use std::time::Duration;

use super::{Seat, labelled};
use crate::layout::{MOVES_MAX, Root, SeatState};
use crate::{Event, Fault, Instant, Remote};

/// How long to wait when the ring or the ledgers have no room.
const RETRY: Duration = Duration::from_millis(5);

impl Seat {
    /// Gives back every page in the ledger, in the ordinary way, and leaves the seat.
    pub async fn vacate(&mut self, remote: &Remote) -> Result<(), Fault> {
        self.finish(remote).await?;
        self.give_all(remote).await?;

        // Every given slot is FULL. A crash from here on leaves only segments to be freed.
        self.swing(remote, labelled("vacate"), Root { newest: 0, ..self.root.renewed() }).await?;
        self.due.extend(self.spares.ready.drain(..).map(|at| at.release(&remote.layout)));
        self.finish(remote).await?;

        // An adopter cannot know where its predecessors' WRITEs may still land.
        let clean = self.root.state == SeatState::Live && self.aside.is_empty();
        let state = if clean { SeatState::Vacant } else { SeatState::Resting };
        let left = Root { has_spare: false, ..self.root.next_tenure(state) };
        self.swing(remote, labelled("vacate"), left).await.map(drop)
    }

    async fn give_all(&mut self, remote: &Remote) -> Result<(), Fault> {
        self.leaving.clear();
        self.arrived.clear();
        self.has_spare = true;
        let round = (MOVES_MAX + 1) * remote.layout.geometry.batch as usize;
        let mut buckets = 0..self.ledger.buckets();
        let quarantine = remote.layout.geometry.quarantine;
        let mut quiet_at = remote.now() + quarantine + quarantine / 100;
        loop {
            while self.leaving.len() < round
                && let Some(bucket) = buckets.next()
            {
                self.ledger.list(bucket, &mut self.leaving);
            }
            if self.leaving.is_empty() {
                return self.finish(remote).await;
            }
            // The last rounds use up the tickets, so that they leave no holes.
            let held = self.ledger.held();
            self.draws_ahead = held >= 3 * round;
            let moved = self.trade(remote, 0, Vec::new()).await?;
            if self.ledger.held() < held && self.root.state == SeatState::Live {
                remote.host.report(Event::Vacating);
            }
            if moved {
                self.finish_later(remote).await?;
            } else {
                self.finish(remote).await?;
            }
            if !moved && remote.now() >= quiet_at {
                self.make_room(remote).await?;
                quiet_at = Instant::NEVER;
            } else if !moved {
                remote.sleep(RETRY).await;
            }
            self.pace(remote).await?;
        }
    }
}
