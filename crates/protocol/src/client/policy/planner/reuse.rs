//! The second source: a client's returned pages refill its own reserves, without a round trip.

use std::time::Duration;

use super::{Outlook, Planner, Review};
use crate::Instant;
use crate::base::timing::REUSE_AGE_MAX;
use crate::client::policy::source::Source;

impl Planner {
    /// Moves pages from the outboxes to the reserves, where the ring cannot deliver in time.
    pub(super) fn reuse(
        &mut self,
        review: &Review,
        outlook: &mut Outlook,
        mut reuse: impl FnMut(usize, usize) -> Instant,
    ) {
        let Review { now, is_tick, window, wanted, demand } = *review;
        if self.policy.reserve.is_zero() && !self.policy.reuse {
            return;
        }
        let (in_window, reserved) = (self.in_window(), self.reserved());
        let is_late = in_window < window.reuse_below || reserved < wanted;
        let is_due = is_late || is_tick && window.reuses_first;
        // As the second source, returns only bridge the time until the ring delivers.
        let is_bridge = !window.reuses_first && wanted == 0;
        let goal = if is_bridge { window.low } else { self.goal(review) };
        let mut missing = if is_due { goal.saturating_sub(in_window) } else { 0 };
        // Workers can grab a suspect server's pages too, so those count toward the limit.
        let in_reach: usize = self.sources().map(|source| source.stock.reserved()).sum();
        let mut allowed = demand.allowance.saturating_sub(in_reach);
        // A reserve may get a batch too many, so that no short batch is left to give.
        let rounding = if window.spare == 0 { 0 } else { window.batch };
        let slow_part = window.size_for(Duration::ZERO) / self.sources().count().max(1);
        for source in self.sources_mut().filter(|at| at.may_reuse()) {
            // A slow server never delivers in time, so its returns always come first.
            let room = match source.is_prompt {
                true => missing,
                false => slow_part.max(missing).saturating_sub(source.stock.reserved()),
            };
            let room = room.max(if source.is_awaited() { source.stock.wanted } else { 0 });
            let outbox = source.stock.outbox;
            let pages = if outbox <= room + rounding { outbox } else { room }.min(allowed);
            if room > 0 && pages > 0 {
                if source.is_awaited() {
                    // The grab is served, as by a take, so its call's next grab need not back off.
                    source.backoff.reset();
                }
                outlook.review_at =
                    outlook.review_at.min(now.max(source.stock.outbox_since + REUSE_AGE_MAX));
                source.stock.outbox_since = reuse(source.server, pages);
                source.stock.outbox -= pages;
                source.stock.pushed += pages as u64;
                allowed -= pages;
                missing = missing.saturating_sub(if source.is_prompt { pages } else { 0 });
            }
        }
        // Further returns help as soon as they would serve a waiting grab, or end the shortfall.
        if self.sources().any(Source::may_reuse) && allowed > 0 {
            if self.reserved() < wanted || self.sources().any(Source::is_awaited) {
                outlook.wake_after_returns = 0;
            } else if self.in_window() < window.reuse_below {
                outlook.wake_after_returns = window.reuse_below - self.in_window();
            }
        }
    }
}

impl Source {
    /// Whether nobody is waiting for this server's returns: no other client, and no flush.
    fn may_reuse(&self) -> bool {
        let is_contested =
            self.ring.is_contested() && !crate::planted!("reuse-at-a-contested-ring");
        self.lends() && !self.stock.is_flushing && !is_contested
    }
}
