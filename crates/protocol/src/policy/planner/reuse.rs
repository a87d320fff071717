//! When a client's returned pages refill its own reserves, without going through a ring.
//!
//! A client does that if its user has asked for it, or if the client is
//! [outpaced](crate::policy::watermarks::Watermarks::is_outpaced). The rings then carry only the
//! difference between what the client grabs and what it returns.

use super::{Planner, Review};
use crate::Instant;

impl Planner {
    /// Moves pages from the outboxes to the reserves, if a refill is due and may be made that way.
    pub(super) fn reuse(
        &mut self,
        review: &Review,
        mut reuse: impl FnMut(usize, usize) -> Instant,
    ) {
        let (Review { is_tick, marks, wanted, allowance, .. }, reserved) =
            (review, self.reserved());
        let is_due = *is_tick || reserved < marks.low.max(*wanted);
        if !(is_due && (marks.is_outpaced || self.policy.reuse)) {
            return;
        }
        let mut missing = self.goal(review).saturating_sub(reserved);
        // The reserves may get a batch too many, so that no short batch is left to give.
        let rounding = if marks.is_dry { 0 } else { marks.batch };
        let mut room = (missing + rounding).min(allowance.saturating_sub(reserved));
        for (server, source) in self.sources.iter_mut().enumerate() {
            let Some(source) = source else { continue };
            // A dry ring gets the outbox at each tick, for the clients that have no returns to reuse.
            let is_needed_elsewhere = *is_tick && source.ring.spare_batches() == 0;
            let pages = if source.stock.outbox <= room { source.stock.outbox } else { missing };
            if pages > 0 && source.lends() && !source.stock.is_flushing && !is_needed_elsewhere {
                source.stock.outbox_since = reuse(server, pages);
                source.stock.outbox -= pages;
                source.stock.pushed += pages as u64;
                source.work.gives = false;
                (missing, room) = (missing.saturating_sub(pages), room - pages);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use crate::Instant;
    use crate::layout::Geometry;
    use crate::policy::{Demand, Planner, Policy, RingView, Stock};
    use crate::timing::RENEWAL;

    /// Reviews an outbox of old pages while a grab waits for one page. Gives the pages that stay in
    /// the outbox, and whether they are to be given.
    fn review(depth: usize, outbox: usize) -> (usize, bool) {
        let policy = Policy { reserve: Duration::ZERO, ..Policy::default().with_reuse(true) };
        let (mut planner, now) = (Planner::new(policy, 0, 0), Instant(0) + 10 * RENEWAL);
        let geometry = Geometry::new(1 << 20).with_batch(4);
        planner.observe(0, now, RingView { geometry, depth, drawn_ahead: 0, clients: 1, taken: 0 });
        planner.source(0).unwrap().stock = Stock { outbox, is_answering: true, ..Stock::default() };
        let demand = Demand { waiting: 1, allowance: usize::MAX, ..Demand::default() };
        planner.review(now, demand, |_, _| Instant(0));
        let source = planner.source(0).unwrap();
        (source.stock.outbox, source.work.gives)
    }

    #[test]
    fn reusing_some_returned_pages_does_not_hold_back_those_that_are_due() {
        assert_eq!(review(100, 7), (6, true));
    }

    #[test]
    fn no_short_batch_is_left_behind() {
        assert_eq!(review(100, 3), (0, false));
    }

    #[test]
    fn a_dry_ring_gets_the_outbox_at_a_tick() {
        assert_eq!(review(0, 3), (3, true));
    }
}
