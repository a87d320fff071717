//! A waiter with many lenders polls each of them less often.
//!
//! When a wide pool runs dry, a client waits at every ring from which it holds pages. Each poll may bring a sweep, and
//! each back-off begins at a millisecond. So the cost of waiting would grow with the pool.
//! See `journal/1403-a-waiter-with-many-lenders.md`.

use super::Planner;
use crate::Instant;
use crate::base::tuning::{BACKOFF_MAX, QUIET_BACKOFF_MAX};
use crate::client::board::SMALL_POOL;

impl Planner {
    /// Puts off the next poll of an empty ring at which a crowd waits. Promise 4 gives a crowd more time, and the
    /// back-off grows as long there anyway. A ring that stirs still ends that wait.
    pub fn space_polls(&mut self, server: usize, now: Instant) {
        let further = self.sources().filter(|at| at.lends()).count().saturating_sub(SMALL_POOL);
        let (gap, phase) = ((BACKOFF_MAX / 2 * further as u32).min(QUIET_BACKOFF_MAX), self.phase);
        let Some(source) = self.source(server).filter(|_| further > 0) else { return };
        let (ring, waiting) = (source.ring, source.ring.waiting);
        let is_in_a_crowd = waiting.ahead.is_some() && waiting.others >= 2;
        if is_in_a_crowd
            && ring.depth == 0
            && !ring.is_our_turn()
            && !crate::planted!("every-lender-is-polled-in-haste")
        {
            source.backoff.extend_to(now.next_tick(gap, phase));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::client::policy::{Policy, RingView};
    use crate::layout::Geometry;

    /// How often a waiter polls all its empty rings in the first 200 ms, if so many others wait at each.
    fn polls(lenders: usize, others: usize) -> usize {
        let (mut planner, start) = (Planner::new(Policy::default(), 0, 0), Instant(1));
        let mut ring = RingView::new(Geometry::new(1 << 16), 0);
        (ring.waiting.others, ring.waiting.ahead) = (others, Some(0));
        for server in 0..lenders {
            planner.observe(server, start, ring);
            planner.source(server).unwrap().stock.is_answering = true;
        }
        let mut count = 0;
        for now in (0..200).map(|ms| start + Duration::from_millis(ms)) {
            for server in 0..lenders {
                if now >= planner.source(server).unwrap().searches_at() {
                    planner.polled(server, now);
                    planner.space_polls(server, now);
                    count += 1;
                }
            }
        }
        count
    }

    #[test]
    fn polls_in_a_crowd_do_not_grow_with_the_lenders() {
        assert!(polls(16, 5) <= polls(4, 5), "{} against {}", polls(16, 5), polls(4, 5));
    }

    #[test]
    fn a_waiter_with_one_rival_polls_every_lender_as_often_as_ever() {
        assert_eq!(polls(16, 1), 4 * polls(4, 1));
    }
}
