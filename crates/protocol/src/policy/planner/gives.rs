//! When returned pages go to the rings.

use super::{Outlook, Planner, Review};
use crate::layout::MOVES_MAX;
use crate::policy::source::Source;

impl Planner {
    /// Plans to give the outboxes that are large, old or waited for.
    pub(super) fn plan_gives(&mut self, review: &Review, outlook: &mut Outlook) {
        let Review { now, is_tick, marks, .. } = *review;
        let linger = self.linger;
        let servers = self.sources().count().max(1);
        let large = (marks.high / servers).max(marks.batch);
        let (tick_at, mut has_returns) = (self.tick.1, false);
        for source in self.sources.iter_mut().flatten() {
            let Source { ring, stock, .. } = *source;
            // A stage of a job ends on many clients at once. If they all gave at once, their gives
            // would hold up the takes of the next stage. So each waits for its turn, unless the
            // ring needs the pages sooner, or they are too many to be given in good time after that.
            let is_large = stock.outbox >= large;
            let waits_for_turn = is_large
                && stock.outbox <= 2 * MOVES_MAX * ring.batch()
                && ring.spare_batches() > source.taken_by_others_in(marks.turn_period / 2);
            let mut due_at = stock.outbox_since + linger;
            if waits_for_turn {
                due_at = due_at.min(stock.outbox_since.next_tick(marks.turn_period, self.phase));
            }
            let joins_tick = is_tick && (due_at <= tick_at || stock.outbox >= marks.batch);
            let is_due =
                stock.is_flushing || now >= due_at || !waits_for_turn && (is_large || joins_tick);
            source.work.gives = stock.outbox > 0 && (source.work.gives || is_due);
            if stock.outbox > 0 && !source.work.gives {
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
