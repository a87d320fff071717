//! How many pages one transaction may move, which bounds the bytes that a seat has in flight.
//!
//! A commit is also a renewal, so it must not wait long. When a whole fleet fills or closes at once,
//! it waits behind every other client's commit at the server's link. So a seat begins with small
//! transactions, as TCP does, and they grow only while their commits meet no queue.

use std::time::Duration;

use crate::Instant;
use crate::base::timing::RENEWAL;

/// The pages that a transaction may always move each way. That is about 48 KiB, or 31 MB for 640
/// clients, which a link of 2 Gbit/s carries in an eighth of a second.
const FLIGHT_MIN: usize = 8192;

/// The most pages that a transaction moves each way, however large the batches are. With more, a
/// commit that both takes and gives could exceed a work list.
const FLIGHT_MAX: usize = 32 * 1024;

/// A commit that took this much longer than the shortest round trip has met a queue.
const QUEUEING_MAX: Duration = Duration::from_millis(25);

/// What a seat's round trips have shown of the way to its server.
#[derive(Default)]
pub(super) struct Flight {
    /// The shortest round trip so far, which is taken to have met no queue.
    shortest: Option<Duration>,
    /// Twice the pages of the last commit, and until when the next transaction may move that many.
    earned: (usize, Instant),
    /// What a seat that commits at every tick may move, and until when.
    usual: (usize, Instant),
}

impl Flight {
    /// The most pages that a transaction may take, and the most that it may give.
    pub fn pages_max(&self, now: Instant) -> usize {
        let at = |(pages, until)| if now < until { pages } else { 0 };
        at(self.earned).max(at(self.usual)).clamp(FLIGHT_MIN, FLIGHT_MAX)
    }

    /// Hears of a round trip that has just ended, and of the pages that it committed, if any.
    pub fn note(&mut self, posted_at: Instant, now: Instant, pages: usize) {
        let shortest = self.shortest.unwrap_or(Duration::MAX).min(now - posted_at);
        self.shortest = Some(shortest);
        if pages > 0 {
            // A few round trips may come between two transactions of a series.
            // A long route varies more, by up to its own length.
            let queueing_max = shortest.clamp(QUEUEING_MAX, 4 * QUEUEING_MAX);
            let is_prompt = now - posted_at <= shortest + queueing_max;
            let until = now + 4 * shortest + QUEUEING_MAX;
            self.earned = (if is_prompt { 2 * pages } else { 0 }, until);
            // Ticks are spread out, so the link has shown that it carries about this much from every seat.
            let usual =
                (pages + pages / 2).max(self.usual.0 - self.usual.0 / 8).min(2 * FLIGHT_MIN);
            self.usual = (if is_prompt { usual } else { 0 }, now + 2 * RENEWAL);
        }
    }
}

#[cfg(test)]
mod tests {
    use keelring_verbs::{WORK_LIST_BYTES_MAX, WorkList};

    use super::*;
    use crate::layout::{Geometry, Layout, MOVES_MAX, OwnerTag};
    use crate::ledger::{Ledger, Segment};

    /// A seat takes as many skipped batches as a commit allows, and gives all that it may.
    #[test]
    fn the_largest_commit_of_the_largest_batches_fits_a_work_list() {
        let (batch, now) = (4096, Instant(0));
        let layout = Layout::new(Geometry::new(1 << 22).with_batch(batch as u32), 7);
        let mut flight = Flight::default();
        flight.note(now, now, MOVES_MAX * batch);
        let gives = flight.pages_max(now).div_ceil(batch).min(MOVES_MAX);
        let mut ids = Vec::from_iter(0..1 << 20);
        fastrand::Rng::with_seed(1).shuffle(&mut ids);
        let (mut ledger, mut gave) = (Ledger::new(), Vec::new());
        for (round, ids) in ids.chunks(MOVES_MAX * batch).enumerate() {
            let mut took = Vec::new();
            ledger.place(ids, &mut took);
            let (draft, mut work) = (ledger.draft(&layout, &[], &gave), WorkList::new());
            let segment = Segment { index: 0, owner: OwnerTag { seat: 1, generation: 1 } };
            let fresh = vec![segment; ledger.segments_for(&layout, &draft)];
            let staged = ledger.stage(&layout, &mut work, draft, fresh, (0, 1));
            ledger.commit(&layout, staged);
            let len = work.payload().len() + gives * layout.body_len();
            assert!(len <= WORK_LIST_BYTES_MAX, "a commit of {len} bytes");
            gave = took[..if round < 3 { 0 } else { gives * batch }].to_vec();
        }
    }

    #[test]
    fn a_seat_may_move_as_much_at_its_next_tick_unless_it_has_met_a_queue() {
        let (mut flight, at) = (Flight::default(), |ms: u64| Instant(ms * 1_000_000));
        flight.note(at(0), at(1), FLIGHT_MAX);
        assert_eq!(flight.pages_max(at(450)), 2 * FLIGHT_MIN);
        flight.note(at(450), at(500), 2 * FLIGHT_MIN);
        assert_eq!(flight.pages_max(at(900)), FLIGHT_MIN);
    }

    /// Seats keep committing through a link of 2 Gbit/s, at 6 bytes a page and at most 32,768
    /// pages a transaction.
    #[test]
    fn a_fleet_that_shares_a_link_stays_small_and_a_lone_seat_does_not() {
        for (seats, last) in [(640, FLIGHT_MIN), (1, 32_768)] {
            let (mut flight, mut now) = (Flight::default(), Instant(2_000_000));
            flight.note(Instant(0), now, 0);
            for _ in 0..10 {
                let (posted_at, pages) = (now, flight.pages_max(now).min(32_768));
                now = now + Duration::from_nanos(2_000_000 + (seats * pages * 6 * 4) as u64);
                assert!(now - posted_at < Duration::from_millis(150));
                flight.note(posted_at, now, pages);
            }
            assert_eq!(flight.pages_max(now).min(32_768), last);
            assert_eq!(flight.pages_max(now + Duration::from_secs(1)), FLIGHT_MIN);
        }
    }
}
