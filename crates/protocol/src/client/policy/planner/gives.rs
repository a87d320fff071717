//! When returned pages go to the rings.

use super::{Outlook, Planner, Review};
use crate::Instant;
use crate::base::timing::RENEWAL;
use crate::base::tuning::{FLOOD_BATCHES, SCARCE_SHARE_OF_POOL};
use crate::client::policy::backoff::visit_period;
use crate::client::policy::source::Source;
use crate::client::policy::window::Window;
use crate::layout::MOVES_MAX;

impl Planner {
    /// Plans to give the outboxes that are old, large or waited for.
    ///
    /// Returns wait for the tick if they can. A stage of a job ends on many clients at once, and
    /// their ticks spread the gives out, so that those do not hold up the takes of the next stage.
    /// That stage often begins at once, so such a *flood* leaves in the second half of its linger.
    pub(super) fn plan_gives(&mut self, review: &Review, outlook: &mut Outlook) {
        let Review { now, is_tick, window, .. } = *review;
        // At dry rings others may be waiting for our returns, but each give is a visit too.
        let dry_linger = (window.spare == 0).then(|| visit_period(window.clients));
        let (is_fed, longest) = (self.supply.is_fed(now), self.policy.linger);
        let linger = self.policy.linger.min(dry_linger.unwrap_or(self.policy.linger));
        let (tick_at, phase, mut has_returns) = (self.tick_at, self.phase, false);
        let (large, flood) = (2 * MOVES_MAX * window.batch, FLOOD_BATCHES * window.batch);
        let is_trading = 2.0 * self.turnover.per_second() > self.demand.per_second();
        let floods_wait = !is_trading && window.spare >= window.clients * flood;
        let room = self.room_for_returns(&window);
        let fullest = self.sources().map(|source| source.stock.outbox).max().unwrap_or(0);
        let enough = if room == 0 { fullest.min(window.batch) } else { large };
        for source in self.sources_mut() {
            let Source { ring, stock, work, owed, gives_at, .. } = source;
            let is_flood = floods_wait && stock.outbox >= flood;
            let since = stock.outbox_since;
            // A fed client pays its first debt at once, and further ones once in a renewal.
            let earliest = match () {
                () if !is_fed => since,
                () if ring.is_contested() => *gives_at + RENEWAL,
                () => Instant::NEVER,
            };
            let mut due_at = earliest.clamp(since + linger, since + longest);
            if is_flood {
                let settled_at = stock.outbox_since + RENEWAL / 2;
                due_at = due_at.min(settled_at.next_tick(RENEWAL / 2, phase));
            }
            // Reuse takes the oldest returns, so a debt cannot be dated by the outbox.
            let is_owed = *owed > 0 && !crate::planted!("debt-is-never-due");
            let is_awaited = is_owed && is_fed && dry_linger.is_some();
            if is_awaited && !crate::planted!("first-debt-waits-for-the-tick") {
                due_at = due_at.min(earliest);
            }
            let is_ripe = due_at <= tick_at || stock.outbox >= window.batch;
            let joins_tick = is_tick && (is_owed || is_ripe && !is_flood);
            let is_due = stock.is_flushing || now >= due_at || joins_tick || stock.outbox >= enough;
            work.gives = stock.outbox > 0 && (work.gives || is_due);
            if work.gives {
                *gives_at = now;
            } else if stock.outbox > 0 {
                outlook.review_at = outlook.review_at.min(due_at);
            }
            has_returns |= stock.outbox > 0;
        }
        // The next review dates the returns that it finds to this review, so it must come in time.
        // An outbox that has pages brings a review by itself.
        let needs_first_return =
            !has_returns && now + if is_fed { longest } else { linger } < tick_at;
        let many = large.min(room.max(window.batch / 2));
        outlook.wake_after_returns =
            outlook.wake_after_returns.min(if needs_first_return { 0 } else { many });
    }

    /// How many more returns may linger. While pages are scarce, a client keeps only its part of the spare ones,
    /// and what it will soon reuse or trade.
    fn room_for_returns(&self, window: &Window) -> usize {
        if window.spare as f64 >= window.pool as f64 * SCARCE_SHARE_OF_POOL {
            return usize::MAX;
        }
        let part = (window.spare / window.clients).max(window.batch);
        let traded = if window.reuses_first { 0 } else { window.size };
        let pending: usize = self.sources().map(|source| source.stock.outbox).sum();
        (part + traded + window.size.saturating_sub(self.in_window())).saturating_sub(pending)
    }
}

impl Source {
    /// Hears that the driver is free to give. Says how many pages it gives from the outbox, and how
    /// many from the reserve.
    pub fn start_give(&mut self) -> (usize, usize) {
        let Source { ring, stock, work, owed, .. } = self;
        let (batch, most) = (ring.batch(), MOVES_MAX * ring.batch());
        let trim = std::mem::take(&mut work.trim).min(most);
        // An outbox that fills a batch shares the round trips of a take.
        let gives = work.gives || trim > 0 || work.quota > 0 && stock.outbox >= batch;
        // Returns that would have to wait for a later transaction stay where they can be reused.
        let room = (ring.gives_max * batch).saturating_sub(trim).max(batch);
        let room = if crate::planted!("backlog-is-collected-at-once") { most } else { room };
        let returns = if gives { stock.outbox.min(most).min(room) } else { 0 };
        *owed = owed.saturating_sub(returns);
        work.gives &= returns < stock.outbox;
        // The reserve tops a short batch up.
        let least = if returns + trim > 0 { ring.least_give() } else { 0 };
        (returns, trim.max(least.saturating_sub(returns)))
    }
}
