//! The refill policy of the plain ring: take a batch for each waiting worker, and give every
//! returned page at once.

use std::time::Duration;

use super::Tally;
use crate::Instant;
use crate::layout::{Geometry, MOVES_MAX};

/// How long a worker has to pick up the pages that were taken for it.
const GRACE: Duration = Duration::from_millis(20);

/// How much a client keeps at hand. So far, nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Policy {
    /// How much recent demand the reserve holds. Only zero is supported.
    pub reserve: Duration,
    /// How long a returned page may wait for its batch to fill. Only zero is supported.
    pub linger: Duration,
    /// Whether returned pages may be grabbed again without going through the ring. Not supported.
    pub reuse: bool,
}

impl Policy {
    /// No reserve and no linger: every grab and return goes to the ring at once.
    pub const PLAIN: Policy =
        Policy { reserve: Duration::ZERO, linger: Duration::ZERO, reuse: false };

    /// Says which field is out of range, if one is.
    pub fn check(&self) -> Result<(), String> {
        (*self == Policy::PLAIN).then_some(()).ok_or("only the plain policy is supported".into())
    }
}

/// What is known of the server.
#[derive(Clone, Copy, Debug)]
pub(super) struct RingView {
    /// About how many batches its ring has.
    pub depth: usize,
    /// About how many clients share it.
    #[expect(dead_code, reason = "the plain policy has no shares")]
    pub clients: usize,
}

/// What to do now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Plan {
    /// Batches to take.
    pub takes: usize,
    /// Pages to give from the outbox.
    pub give: usize,
    /// Pages to give from the reserve.
    pub shed: usize,
    /// Plan again when the reserve falls below this,
    pub refill_below: usize,
    /// or the outbox reaches this,
    pub give_at: usize,
    /// or at this time.
    pub review_at: Instant,
}

pub(super) struct Planner {
    batch: usize,
    restocked_at: Instant,
}

impl Planner {
    pub fn new(_: Policy, geometry: Geometry, now: Instant, _: &Tally) -> Planner {
        Planner { batch: geometry.batch as usize, restocked_at: now }
    }

    /// Hears that pages have arrived. Workers get a moment to use them before any are shed.
    pub fn restocked(&mut self, now: Instant) {
        self.restocked_at = now;
    }

    pub fn plan(&mut self, now: Instant, tally: &Tally, _: RingView) -> Plan {
        let missing = tally.wanted.saturating_sub(tally.reserve);
        let unwanted = tally.reserve.saturating_sub(tally.wanted);
        Plan {
            takes: missing.div_ceil(self.batch).min(MOVES_MAX).min(tally.room / self.batch),
            give: tally.outbox.min(MOVES_MAX * self.batch),
            shed: if now >= self.restocked_at + GRACE { unwanted } else { 0 },
            refill_below: 0,
            give_at: 1,
            review_at: if unwanted > 0 { now + GRACE } else { Instant::NEVER },
        }
    }
}
