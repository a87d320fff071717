//! Leaving a seat: how a client closes, and how a reclaim or a repair ends.

use std::time::Duration;

use super::{Seat, labelled};
use crate::layout::{LeaseWord, MOVES_MAX, SeatState};
use crate::{Connection, Event, Fault, Instant};

/// How long to wait when the ring or the ledgers have no room.
const RETRY: Duration = Duration::from_millis(5);

impl Seat {
    /// Gives back every page in the ledger, in the ordinary way, and leaves the seat.
    pub async fn release(&mut self, conn: &Connection) -> Result<(), Fault> {
        self.finish(conn).await?;
        self.give_all(conn).await?;

        // Every given slot is FULL. A crash from here on leaves only segments to be freed.
        self.cas_lease_word(
            conn,
            labelled("vacate"),
            LeaseWord { log_tail: 0, ..self.lease_word.renewed() },
        )
        .await?;
        self.due.extend(self.segment_cache.ready.drain(..).map(|at| at.release(&conn.layout)));
        self.finish(conn).await?;

        // A reclaimer cannot know where its predecessors' WRITEs may still land.
        let clean = self.lease_word.state == SeatState::Live && self.quarantined.is_empty();
        let state = if clean { SeatState::Free } else { SeatState::Quarantined };
        let left = LeaseWord { has_spare: false, ..self.lease_word.next_generation(state) };
        self.cas_lease_word(conn, labelled("vacate"), left).await.map(drop)
    }

    async fn give_all(&mut self, conn: &Connection) -> Result<(), Fault> {
        self.leaving.clear();
        self.arrived.clear();
        self.has_spare = true;
        let round = (MOVES_MAX + 1) * conn.layout.geometry.batch as usize;
        let mut buckets = 0..self.ledger.buckets();
        let quarantine = conn.layout.geometry.quarantine;
        let mut quiet_at = conn.now() + quarantine + quarantine / 100;
        loop {
            while self.leaving.len() < round
                && let Some(bucket) = buckets.next()
            {
                self.ledger.list(bucket, &mut self.leaving);
            }
            if self.leaving.is_empty() {
                return self.finish(conn).await;
            }
            // The last rounds use up the tickets, so that they leave no holes.
            let held = self.ledger.held();
            self.prefetches_tickets = held >= 3 * round;
            let moved = self.transact(conn, 0, Vec::new()).await?;
            if self.ledger.held() < held && self.lease_word.state == SeatState::Live {
                conn.runtime.report(Event::Releasing);
            }
            if moved {
                self.finish_later(conn).await?;
            } else {
                self.finish(conn).await?;
            }
            if !moved && conn.now() >= quiet_at {
                self.make_room(conn).await?;
                quiet_at = Instant::NEVER;
            } else if !moved {
                conn.sleep(RETRY).await;
            }
            self.renew_or_yield(conn).await?;
        }
    }
}
