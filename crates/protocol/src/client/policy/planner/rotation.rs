//! Whether a client visits all its servers at the tick, or one after another.
//!
//! A *visit* is one transaction, which takes, gives and renews the lease. It costs its round trips
//! however little it moves, and each server needs a visit in each period of renewal. A busy client
//! must also refill between its ticks. So that client *rotates*: each refill goes to the server
//! whose returns are oldest, and stands in for that server's visit at the tick.

use std::time::Duration;

use super::{Planner, Review};
use crate::base::timing::RENEWAL;
use crate::base::tuning::VISIT_BATCHES;
use crate::client::policy::source::Source;
use crate::client::policy::window::Window;
use crate::layout::MOVES_MAX;

/// A rotating client's returns wait for at most this long, so that their give comes just before a
/// renewal would have to.
pub(super) const ROTATION: Duration = RENEWAL.saturating_sub(Duration::from_millis(10));

impl Planner {
    /// Whether the client's transactions stand in for its ticks, as of the last review.
    pub fn rotates(&self) -> bool {
        self.rotates
    }

    /// A client rotates if a refill lasts for less than a tick, and it has returns to give. Beside a
    /// slow or suspect server it does not, since its fuller window would add to that server's reserve.
    pub(super) fn should_rotate(&self, window: &Window) -> bool {
        let per_tick = (self.demand.per_second() * RENEWAL.as_secs_f64()) as usize;
        let has_returns = self.sources().any(|source| source.stock.outbox > 0);
        let least = window.batch * self.sources().count();
        let has_slow = self.sources().any(|source| !source.is_prompt);
        let has_ring_first = !window.reuses_first && !has_slow;
        has_ring_first && has_returns && per_tick > least.max(window.size - window.wake_below)
    }

    /// Takes `pages` toward `goal` from the servers that get a give anyway. While over half of a
    /// refill is still missing, it goes on to the server whose returns are oldest.
    pub(super) fn take_in_rotation(&mut self, review: &Review, goal: usize, mut pages: usize) {
        let Review { now, window, .. } = *review;
        let half_refill = goal.saturating_sub(window.wake_below) / 2;
        // The batches that a server's quota may grow by. The parts keep the rings even.
        let room = |source: &Source| {
            let (part, batch) = (Self::part_of(goal, source, &window), source.ring.batch());
            let visit = part.div_ceil(batch).clamp(VISIT_BATCHES, MOVES_MAX);
            let open = visit.min(source.ring.spare_batches()).saturating_sub(source.work.quota);
            let wanted = (3 * part).saturating_sub(source.level()).div_ceil(batch);
            if now >= source.backoff.until() { open.min(wanted) } else { 0 }
        };
        let turn = |Source { stock, work, .. }: &Source| {
            (!work.gives, if stock.outbox > 0 { stock.outbox_since } else { now })
        };
        while pages > 0
            && let Some(next) =
                self.sources_mut().filter(|at| room(at) > 0).min_by_key(|at| turn(at))
            && (next.work.gives || pages > half_refill)
        {
            let batches = room(next).min(pages.div_ceil(next.ring.batch()));
            (next.work.quota, next.work.is_rationed) = (next.work.quota + batches, false);
            pages = pages.saturating_sub(batches * next.ring.batch());
        }
    }
}
