//! Letting periodic work share the round trips of a transaction.

use std::cell::Cell;

use super::Connection;
use crate::Instant;
use crate::base::notify::Notify;
use crate::base::timing::{RENEWAL, TICK};

#[derive(Default)]
pub(super) struct Ticks {
    /// The latest transaction that stood in for a tick began at this time, and notified `ticked`.
    ticked_at: Cell<Option<Instant>>,
    ticked: Notify,
}

impl Connection {
    /// Lets the transaction that begins now stand in for this server's next tick. The failure
    /// detector's scan then leaves together with the transaction's first work list.
    pub(crate) fn tick_now(&self) {
        self.ticks.ticked_at.set(Some(self.now()));
        self.ticks.ticked.notify();
    }

    /// Waits for a call of [`tick_now`](Self::tick_now) that comes no earlier than `time`.
    pub(crate) async fn ticks_after(&self, time: Instant) {
        while self.ticks.ticked_at.get() < Some(time) {
            self.ticks.ticked.notified().await;
        }
    }

    /// When periodic work that was last done at `done_at` is next due, given the client's next
    /// `tick`. Work that went with a transaction has a whole period, in which another may come.
    pub(crate) fn due_at(&self, done_at: Instant, tick: Instant) -> Instant {
        let ticked_at = self.ticks.ticked_at.get().filter(|&at| done_at < at + TICK);
        ticked_at.map_or(tick, |at| at.min(done_at) + RENEWAL)
    }
}
