//! How many bytes a channel puts in one list, and so how many it has in flight.
//!
//! A full link queues whatever the fleet has in flight, and renewals wait in that same queue. So a
//! channel sizes its lists to complete promptly. Every channel that shares the queue does the same,
//! which keeps the queue short, and a link with room to spare gets the largest lists.

use std::time::Duration;

use keelring_verbs::channel::LIST_BYTES_MAX;

use crate::Instant;
use crate::base::timing::QUEUE_DELAY_MAX;
use crate::connection::MEMORY;
use crate::layout::PAGE_SIZE;

/// The limit on a link whose speed is not known. Any small transfer fits.
const LIST_BYTES_FIRST: usize = 8 * PAGE_SIZE;
const LIST_BYTES_MIN: usize = 2 * PAGE_SIZE;

/// The most by which one list can multiply the limit.
const GROWTH_MAX: f64 = 2.0;

#[derive(Debug)]
pub(super) struct SendWindow {
    limit: usize,
    learned_at: Instant,
}

impl SendWindow {
    pub fn new(now: Instant) -> SendWindow {
        SendWindow { limit: LIST_BYTES_FIRST, learned_at: now }
    }

    /// The most bytes in a list that is posted now. It is a whole number of pages.
    pub fn list_bytes(&mut self, now: Instant) -> usize {
        if now >= self.learned_at + MEMORY {
            self.limit = self.limit.min(LIST_BYTES_FIRST);
        }
        if crate::planted!("no-bound-in-flight") {
            LIST_BYTES_MAX
        } else {
            self.limit / PAGE_SIZE * PAGE_SIZE
        }
    }

    /// Hears that a list has completed, on a link whose empty round trip is `least`.
    pub fn completed(&mut self, bytes: usize, posted_at: Instant, now: Instant, least: Duration) {
        let share = (least + QUEUE_DELAY_MAX).div_duration_f64(now - posted_at);
        let fitting = (bytes as f64 * share.min(GROWTH_MAX)) as usize;
        let limit = if share < 1.0 { fitting.min(self.limit) } else { fitting.max(self.limit) };
        (self.limit, self.learned_at) = (limit.clamp(LIST_BYTES_MIN, LIST_BYTES_MAX), now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_list_shortens_the_next() {
        let (mut window, now) = (SendWindow::new(Instant(0)), Instant(0) + 2 * QUEUE_DELAY_MAX);
        window.completed(LIST_BYTES_FIRST, Instant(0), now, Duration::ZERO);
        assert_eq!(window.list_bytes(now), LIST_BYTES_FIRST / 2);
    }
}
