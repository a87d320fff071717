//! A caller that asks for one page only now and then must not starve either.
//!
//! Such a caller may be gone long before a page comes, and nobody knows when it will be back. So the
//! client fetches one page for it, and keeps that page for as long as promise 4 speaks of the caller.

use std::time::Duration;

use super::{Demand, Planner};
use crate::Instant;
use crate::base::timing::STARVATION;
use crate::base::tuning::{RATION, RETRY_GAP};

/// A worker that was served one page after another so recently has only rested between two runs.
const AT_WORK: Duration = Duration::from_millis(1_500);

/// A caller that was refused one page after its client had been idle.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct SeldomCaller {
    /// The pages that workers had got at the last review.
    served: u64,
    /// When a review last found that workers had got pages.
    served_at: Option<Instant>,
    /// When a review last found that they had got one after another.
    busy_at: Option<Instant>,
    /// Whether no grab has been refused since the client was idle, and pages were served only singly.
    is_rested: bool,
    /// When any grab was last refused.
    refused_at: Option<Instant>,
    /// When the caller was refused, and the count of taken batches when it was first refused.
    refusal: Option<(Instant, u64)>,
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
        let at_work =
            if crate::planted!("busy-caller-is-a-seldom-caller") { AT_WORK / 100 } else { AT_WORK };
        self.busy_at =
            if is_busy { Some(now) } else { self.busy_at.filter(|&at| now < at + at_work) };
        self.is_rested = (self.is_rested || was_idle) && self.busy_at.is_none();
        self.refusal.take_if(|&mut (at, _)| is_served || now >= at + STARVATION);
        if demand.refused == 0 {
            return;
        }
        let is_retry = self.refused_at.replace(now).is_some_and(|at| now < at + RETRY_GAP);
        if std::mem::take(&mut self.is_rested) && !is_retry && demand.refused == 1 {
            self.refusal = Some((now, self.refusal.map_or(taken, |(_, taken)| taken)));
        } else {
            // A caller that keeps trying is soon missed when it stops.
            self.refusal.take_if(|&mut (at, _)| now >= at + RETRY_GAP);
        }
    }
}

impl Planner {
    /// Whether the page that is kept for such a caller is one of the pool's last, and another client
    /// waits for it. The caller is promised a page only if hundreds are returned.
    pub(super) fn must_pass_page_on(&self) -> bool {
        let Some((_, taken)) = self.seldom.refusal else { return false };
        let batches = self.taken.wrapping_sub(taken) as usize;
        self.sources().filter(|at| at.stock.reserved() > 0).any(|source| {
            source.ring.is_contested() && batches.saturating_mul(source.batch_len) < RATION
        })
    }
}
