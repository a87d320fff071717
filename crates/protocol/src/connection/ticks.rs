//! Letting periodic work share the round trips of a transaction.

use std::cell::Cell;

use super::Connection;
use crate::Instant;
use crate::base::timing::{RENEWAL, TICK};

#[derive(Default)]
pub(super) struct Ticks {
    /// The latest transaction that stood in for a tick began at this time.
    ticked_at: Cell<Option<Instant>>,
}

impl Connection {
    /// Lets the transaction that begins now stand in for this server's next tick. The failure
    /// detector's scan then leaves together with the transaction's first work list.
    pub(crate) fn tick_now(&self) {
        self.ticks.ticked_at.set(Some(self.now()));
        self.hurry_rider();
    }

    /// When periodic work that was last done at `done_at` is next due, given the client's next
    /// `tick`. Work that went with a transaction has a whole period, in which another may come.
    pub(crate) fn due_at(&self, done_at: Instant, tick: Instant) -> Instant {
        let ticked_at = self.ticks.ticked_at.get().filter(|&at| done_at < at + TICK);
        ticked_at.map_or(tick, |at| at.min(done_at) + RENEWAL)
    }
}
