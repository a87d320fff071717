//! How long a page may lie in a reserve while other clients wait for it.
//!
//! In a shortage most grabs are refused at once, so pages are fetched on the chance that their callers try
//! again. A page that nobody uses goes on to the next waiter, whose callers may have gone too. That can happen
//! at every waiter ahead of one that has a use for the page, so each *stay* must be short.

use super::{Outlook, Planner, Review};
use crate::base::tuning::{STAY_MAX, UNUSED_AGE};
use crate::client::policy::source::Stay;

/// Pages stay on while workers use them at a pace that would use them up in so many further stays.
const STAYS_TO_USE_UP: u64 = 4;

impl Planner {
    /// Lets the pages whose stay is over count as unused, so that they are trimmed. A waiting grab keeps its
    /// pages, and so does an expected caller the one page that promise 4 owes it.
    pub(super) fn end_stays(&mut self, review: &mut Review, outlook: &mut Outlook) {
        let Review { now, demand, .. } = *review;
        let is_limited = demand.waiting == 0 && !crate::planted!("page-rests-in-every-reserve");
        let mut has_ended = false;
        for source in self.sources_mut() {
            let stock = source.stock;
            let mut stay = source.stay.take().filter(|stay| stock.popped < stay.pushed);
            // A distant client would gain little, and could miss its own turn during the give.
            let is_distant = stock.refill_time > UNUSED_AGE;
            if !is_limited || is_distant || !source.ring.is_contested() || stock.reserved() == 0 {
                continue;
            }
            if let Some(Stay { popped, pushed, .. }) = stay.take_if(|stay| now >= stay.until) {
                let (used, left) = (stock.popped - popped, pushed - stock.popped);
                if STAYS_TO_USE_UP * used < left {
                    source.ages = source.ages.map(|age| age.max(pushed));
                    has_ended |= left > 1;
                }
            }
            let next = Stay { until: now + STAY_MAX, popped: stock.popped, pushed: stock.pushed };
            let stay = source.stay.insert(stay.unwrap_or(next));
            outlook.review_at = outlook.review_at.min(stay.until);
        }
        // The retry has missed its pages, and they must not be fetched for it again.
        if has_ended {
            self.refused.pages = self.refused.pages.min(1);
            review.wanted = review.wanted.min(1);
        }
    }
}
