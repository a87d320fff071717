//! A refused grab counts as demand until its caller tries again.

use std::time::Duration;

use super::Demand;
use crate::Instant;
use crate::base::tuning::{RETRY_GAP, RETRY_GAP_MAX};

/// The retry that the client expects. Pages are fetched for it, and kept for it.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Retry {
    /// The largest grab that was refused lately.
    pub pages: usize,
    /// Until when the retry is expected.
    pub until: Instant,
    /// When the last refusal was heard of, and how many pages workers had got by then.
    last: Option<(Instant, u64)>,
    /// How long after a refusal its retry is expected.
    gap: Duration,
    /// Whether the caller has let more than the usual gap pass since the last refusal.
    is_slow: bool,
    /// When the caller last came back after such a pause.
    paused_at: Instant,
    /// Whether the reserves had the retry's pages at the last review.
    is_at_hand: bool,
}

impl Retry {
    /// Whether a retry is expected only because its caller has paused for as long before.
    pub fn is_slow(&self) -> bool {
        self.is_slow && self.pages > 0
    }

    /// Hears that the time since the last refusal says nothing of how often its caller tries.
    pub fn forget_caller(&mut self) {
        self.last = None;
    }

    /// Hears of the refusals since the last review.
    pub fn observe(&mut self, now: Instant, demand: &Demand, reserved: usize) {
        let unserved_since = self.last.filter(|last| last.1 == demand.served).map(|last| last.0);
        let is_at_hand = reserved >= self.pages;
        let was_at_hand = std::mem::replace(&mut self.is_at_hand, is_at_hand && self.pages > 0);
        let is_over = if is_at_hand { unserved_since.is_none() } else { was_at_hand };
        if now >= self.until || is_over {
            self.pages = 0;
        }
        if demand.refused == 0 {
            self.is_slow |= self.last.is_some_and(|(since, _)| now >= since + RETRY_GAP);
            return;
        }
        // A caller that retries slowly would otherwise lose its place on the wait list each time.
        self.gap = match unserved_since.filter(|&since| now - since < RETRY_GAP_MAX) {
            Some(since) if self.is_slow => {
                self.paused_at = now;
                (2 * (now - since)).min(RETRY_GAP_MAX)
            }
            Some(_) if now < self.paused_at + self.gap => self.gap,
            _ => RETRY_GAP,
        };
        self.is_at_hand = false;
        // A retry that the limit forbids must not hide a later one that it allows.
        let earlier = if self.pages > demand.allowance { 0 } else { self.pages };
        self.pages = earlier.max(demand.refused);
        (self.until, self.last, self.is_slow) = (now + self.gap, Some((now, demand.served)), false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client::policy::planner::Outlook;
    use crate::client::policy::{Planner, Policy, RingView};
    use crate::layout::Geometry;

    /// A client with a limit of 500 pages, at a ring of so many batches, for which one other waits.
    struct Case(Planner);

    impl Case {
        fn new(depth: usize) -> Case {
            let mut planner = Planner::new(Policy::default(), 0, 0);
            let mut ring = RingView::new(Geometry::new(1 << 16), depth);
            ring.waiting.others = 1;
            planner.observe(0, Instant(1), ring);
            let stock = &mut planner.source(0).unwrap().stock;
            (stock.is_answering, stock.answers_until) = (true, Instant::NEVER);
            Case(planner)
        }

        fn review(&mut self, ms: u64, demand: Demand) -> Outlook {
            let now = Instant(1) + Duration::from_millis(ms);
            self.0.review(now, Demand { allowance: 500, ..demand }, |_, _| now)
        }
    }

    #[test]
    fn a_refusal_beyond_the_limit_does_not_hide_the_refusals_after_it() {
        let mut case = Case::new(3);
        case.review(0, Demand { refused: 1_000, ..Demand::default() });
        case.review(10, Demand { refused: 1, ..Demand::default() });
        assert!(case.0.source(0).unwrap().work.quota > 0);
    }

    #[test]
    fn a_caller_that_retries_slowly_stays_hungry_between_its_tries_and_not_for_ever() {
        let mut case = Case::new(0);
        for ms in (0..6_000).step_by(50) {
            let refused = usize::from(ms % 700 == 0 && ms < 3_000);
            let outlook = case.review(ms, Demand { refused, ..Demand::default() });
            assert_eq!(outlook.has_unmet_demand, ms < 225 || (700..4_200).contains(&ms), "{ms}");
        }
    }

    #[test]
    fn a_pause_of_the_caller_is_forgotten_once_it_retries_quickly_again() {
        let mut case = Case::new(0);
        for ms in (0..4_000).step_by(50) {
            let refused = usize::from(ms == 0 || (700..=3_000).contains(&ms));
            let outlook = case.review(ms, Demand { refused, ..Demand::default() });
            assert_eq!(outlook.has_unmet_demand, ms < 225 || (700..3_225).contains(&ms), "{ms}");
        }
    }

    #[test]
    fn a_caller_that_has_paused_gets_only_the_pages_of_its_retry() {
        for (until_ms, kept) in [(800, 100), (1_200, 3)] {
            let mut case = Case::new(0);
            for ms in (0..=until_ms).step_by(50) {
                let refused = if ms % 700 == 0 { 3 } else { 0 };
                case.review(ms, Demand { refused, ..Demand::default() });
            }
            assert_eq!(case.0.took(0, Instant(1), 1, 100), kept);
        }
    }

    #[test]
    fn a_hopeless_grab_gives_way_although_it_has_its_limit_or_small_grabs_trickle_on() {
        for (waiting, pushed, trickle) in [(1_000, 500, 0), (450, 400, 1)] {
            let mut case = Case::new(0);
            let gives_way = (0..10).any(|step| {
                let stock = &mut case.0.source(0).unwrap().stock;
                (stock.pushed, stock.popped) = (pushed, trickle * step);
                case.review(20 * step, Demand { waiting, ..Demand::default() });
                case.0.source(0).unwrap().work.trim > 0
            });
            assert!(gives_way, "a grab of {waiting} keeps {pushed} pages");
        }
    }

    #[test]
    fn reuse_leaves_room_under_the_limit_for_a_suspect_servers_reserve() {
        let mut case = Case::new(100);
        case.0.observe(1, Instant(1), RingView::new(Geometry::new(1 << 16), 100));
        case.0.source(1).unwrap().stock.pushed = 400;
        case.0.source(0).unwrap().stock.outbox = 300;
        case.review(0, Demand { waiting: 450, ..Demand::default() });
        assert_eq!(case.0.source(0).unwrap().stock.reserved(), 100);
    }
}
