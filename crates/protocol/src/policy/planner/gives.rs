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
        let (x, phase) = (crate::tuning::x(), self.phase);
        let renewal = crate::timing::RENEWAL;
        for source in self.sources.iter_mut().flatten() {
            let is_deep = source.ring.spare_batches() > source.taken_by_others_in(renewal / 2);
            let Source { stock, work, .. } = source;
            let is_bulk = stock.outbox >= 2 * large && is_deep && !stock.is_flushing;
            let turn =
                stock.outbox_since.next_tick(if x == 1 { renewal / 2 } else { renewal }, phase);
            let turn = turn.min(stock.outbox_since + linger);
            if x > 0 && is_bulk && now < turn {
                outlook.review_at = outlook.review_at.min(turn);
                (work.gives, has_returns) = (false, true);
                continue;
            }
            if x > 0
                && is_deep
                && !is_tick
                && !stock.is_flushing
                && !work.gives
                && stock.outbox >= large
                && now < turn
            {
                outlook.review_at = outlook.review_at.min(turn);
                has_returns = true;
                continue;
            }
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
