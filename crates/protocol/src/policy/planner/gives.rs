//! When returned pages go to the rings.

use super::{Outlook, Planner, Review};
use crate::policy::source::Source;

impl Planner {
    /// Plans to give the outboxes that are large, old or waited for.
    pub(super) fn plan_gives(&mut self, review: &Review, outlook: &mut Outlook) {
        let Review { now, is_tick, marks, .. } = *review;
        let linger = self.linger;
        let servers = self.sources().count().max(1);
        let large = (marks.high / servers).max(marks.batch);
        let (tick_at, mut has_returns) = (self.tick.1, false);
        for Source { stock, work, .. } in self.sources.iter_mut().flatten() {
            let due_at = stock.outbox_since + linger;
            let joins_tick = is_tick && (due_at <= tick_at || stock.outbox >= marks.batch);
            let is_due = stock.is_flushing || stock.outbox >= large || now >= due_at || joins_tick;
            work.gives = stock.outbox > 0 && (work.gives || is_due);
            if stock.outbox > 0 && !work.gives {
                outlook.review_at = outlook.review_at.min(due_at);
            }
            has_returns |= stock.outbox > 0;
        }
        // The next review dates the returns that it finds to this review, so it must come in time.
        // An outbox that has pages brings a review by itself.
        let needs_first_return = !has_returns && now + linger < tick_at;
        outlook.wake_after_returns = if needs_first_return { 0 } else { large * servers };
    }
}
