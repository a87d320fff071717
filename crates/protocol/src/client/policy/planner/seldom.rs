//! A caller that asks for one page only now and then must not starve either.
//!
//! Such a caller may be gone long before a page comes, and nobody knows when it will be back. So the
//! client waits in its stead, for as long as promise 4 speaks of the caller, and fetches one page. It keeps that
//! page only while nobody else lacks it: no other client waits, or plenty of pages keep reaching those that do.

use std::time::Duration;

use super::{Demand, Planner};
use crate::Instant;
use crate::base::timing::STARVATION;
use crate::base::tuning::{RATION, RETRY_GAP};
use crate::client::policy::source::Source;

/// Pages *flow* while half a ration is taken in this time, which is below any rate that promise 4 speaks of. With
/// a tick to notice the end of a flow, that leaves a kept page time to reach a waiter within a second.
const FLOW_GAP: Duration = Duration::from_millis(550);

/// Refused grabs of which each began within [`RETRY_GAP`] of the end of the one before.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Refusals {
    /// When the first was refused.
    pub since: Instant,
    /// When the last began.
    pub retried_at: Instant,
}

/// A caller that was refused one page after its client had been idle.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct SeldomCaller {
    /// The pages that workers had got at the last review.
    served: u64,
    /// When a review last found that workers had got pages.
    served_at: Option<Instant>,
    /// Whether no grab has been refused since the client was idle, and pages were served only singly.
    is_rested: bool,
    /// When the caller was refused.
    refusal: Option<Instant>,
    /// The count of taken batches from which the next half ration is counted, and when the last one was complete.
    flow: (u64, Option<Instant>),
    /// Whether the caller's page has gone to others, and must not be fetched again while they lack pages.
    has_yielded: bool,
}

impl SeldomCaller {
    /// Whether one page is to be at hand for the caller.
    pub fn is_expected(&self) -> bool {
        self.refusal.is_some() && !crate::planted!("seldom-caller-is-forgotten")
    }

    /// Hears of the grabs since the last review, before which the client `was_idle` or not.
    pub fn observe(&mut self, now: Instant, demand: &Demand, was_idle: bool, taken: u64) {
        let served = demand.served.wrapping_sub(std::mem::replace(&mut self.served, demand.served));
        let is_served = served > 0;
        // A review hears of a served grab up to a renewal late, so the client may not seem idle yet
        // when the caller is back.
        let is_busy = served > 1
            || is_served && self.served_at.replace(now).is_some_and(|at| now < at + RETRY_GAP);
        self.is_rested = (self.is_rested || was_idle) && !is_busy;
        let forgets = !crate::planted!("seldom-caller-is-always-expected");
        self.refusal.take_if(|&mut at| is_served || now >= at + STARVATION && forgets);
        if demand.refused == 0 {
            return;
        }
        let keeps_trying = demand.refusals.retried_at >= demand.refusals.since + RETRY_GAP
            && !crate::planted!("refusals-are-dated-by-their-review");
        if std::mem::take(&mut self.is_rested) && !keeps_trying && demand.refused == 1 {
            if self.refusal.replace(now).is_none() {
                (self.flow, self.has_yielded) = ((taken, None), false);
            }
        } else {
            // A caller that keeps trying is soon missed when it stops.
            self.refusal.take_if(|&mut at| keeps_trying || now >= at + RETRY_GAP);
        }
    }
}

impl Planner {
    /// Whether the page that is kept for such a caller is one of the pool's last, and another client
    /// waits for it. The caller is promised a page only if hundreds are returned.
    pub(super) fn must_pass_page_on(&mut self, now: Instant) -> bool {
        let has_yielded = self.seldom.has_yielded && self.seldom.refusal.is_some();
        let keepers = || self.sources().filter(|at| has_yielded || self.keeps_page_of(at));
        let Some(batch_len) = keepers().map(|at| at.batch_len).min() else { return false };
        let is_wanted = keepers().any(|at| at.ring.is_contested());
        let batches = self.taken.wrapping_sub(self.seldom.flow.0) as usize;
        if batches.saturating_mul(batch_len) >= RATION / 2 {
            self.seldom.flow = (self.taken, Some(now));
        }
        let has_ended =
            |at| now >= at + FLOW_GAP && !crate::planted!("kept-page-outlasts-the-flow");
        self.seldom.has_yielded = is_wanted && self.seldom.flow.1.is_none_or(has_ended);
        self.seldom.has_yielded
    }

    /// Whether a page is kept for such a caller. All rings must then be watched, for waiters and for the flow's end.
    pub fn keeps_page(&self) -> bool {
        self.seldom.refusal.is_some() && self.sources().any(|at| self.keeps_page_of(at))
    }

    fn keeps_page_of(&self, source: &Source) -> bool {
        self.seldom.refusal.is_some() && source.stock.reserved() > 0
    }
}
