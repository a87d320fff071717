//! Leaving a seat: how a client closes, and how a reclaim or a repair ends.

use std::time::Duration;

use keelring_verbs::WorkList;

use super::seat::Seat;
use crate::base::timing::{WRITE_AGE_MAX, with_drift};
use crate::layout::{LeaseWord, MOVES_MAX, SeatState};
use crate::{Connection, Event, Fault, Instant, planted};

/// How long to wait when the ring or the ledgers have no room.
const RETRY: Duration = Duration::from_millis(5);

impl Seat {
    /// Gives back every page in the ledger, in the ordinary way, and leaves the seat.
    pub async fn release(&mut self, conn: &Connection) -> Result<(), Fault> {
        self.give_everything_back(conn).await?;
        self.leave(conn).await
    }

    /// Empties the ledger, and frees its segments.
    pub(super) async fn give_everything_back(&mut self, conn: &Connection) -> Result<(), Fault> {
        self.transaction.trim_stock(&conn.layout, |_, _| planted!("stock-outlives-its-seat"));
        self.finish(conn).await?;
        self.give_pages(conn).await?;

        // Every given slot is FULL. A crash from here on leaves only segments to be freed.
        let empty = LeaseWord { log_tail: 0, ..self.lease.word().renewed() };
        self.cas_lease_word(conn, WorkList::labelled("vacate"), empty).await?;
        self.release_cached_segments(conn);
        self.finish(conn).await
    }

    /// Ends the lease on a seat that holds nothing.
    pub(super) async fn leave(&mut self, conn: &Connection) -> Result<(), Fault> {
        let word = self.lease.word();
        assert!(word.log_tail == 0 && self.is_settled(), "a seat is left only when it is empty");
        // A reclaimer cannot know where its predecessors' WRITEs may still land.
        let clean = !self.is_inherited && self.quarantine.is_empty();
        let state = if clean { SeatState::Free } else { SeatState::Quarantined };
        let left = LeaseWord { has_spare: false, ..word.next_generation(state) };
        self.cas_lease_word(conn, WorkList::labelled("vacate"), left).await.map(drop)
    }

    /// Whether the seat is empty, and the CAS that leaves it went unanswered.
    pub fn may_have_left(&self) -> bool {
        self.lease.may_have_left()
    }

    /// Gives back every page in the ledger. This waits for as long as there is no room.
    pub(crate) async fn give_pages(&mut self, conn: &Connection) -> Result<(), Fault> {
        self.arrived.clear();
        self.has_spare = true;
        self.is_emptying = true;
        let round = (2 * MOVES_MAX + 1) * conn.layout.geometry.batch as usize;
        let quarantine = conn.layout.geometry.quarantine;
        let mut quiet_at = conn.now() + with_drift(WRITE_AGE_MAX + quarantine);
        loop {
            self.ledger.list_next(round, &mut self.leaving);
            if self.leaving.is_empty() {
                self.transaction.let_go_of_room(&conn.layout, Instant::NEVER);
                return self.finish(conn).await;
            }
            let given = self.given;
            let moved = self.visit(conn, Default::default()).await?.has_moved;
            if self.given > given && self.lease.word().state == SeatState::Live {
                conn.runtime.report(Event::Releasing);
            }
            self.finish(conn).await?;
            if !moved && conn.now() >= quiet_at {
                if !planted!("adopter-makes-no-room") {
                    self.make_room(conn).await?;
                }
                quiet_at = Instant::NEVER;
            } else if !moved {
                conn.sleep(RETRY).await;
            }
            // The next round begins with a commit, which also renews the lease.
            if moved && !self.transaction.room.is_empty() {
                self.yield_now_and_then(conn).await;
            } else {
                self.renew_or_yield(conn).await?;
            }
        }
    }
}
