//! The refill policy: how many pages to take, and which to give. It only does arithmetic.
//!
//! The reserve follows the client's recent demand, and is refilled ahead of need so that workers
//! do not wait. Returns wait in the outbox until they fill a batch or have lingered. When the ring
//! runs low, both shrink to what is about to be used, so that no page idles here while another
//! client goes without.

use std::time::Duration;

use super::Tally;
use crate::Instant;
use crate::layout::{Geometry, MOVES_MAX};
use crate::timing::LINGER_MAX;

/// While the ring is low, a return lingers no longer than this, and the reserve is reviewed this
/// often.
const HASTE: Duration = Duration::from_millis(20);

/// How much a client keeps at hand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Policy {
    /// The reserve holds about as many pages as workers grabbed in this much time. It should be
    /// longer than a refill ever takes. With zero, a batch is taken only for a waiting worker.
    pub reserve: Duration,
    /// How long a returned page may wait for its batch to fill; at most 400 ms.
    pub linger: Duration,
    /// Whether returned pages may refill the reserve without going through the ring.
    pub reuse: bool,
}

impl Policy {
    /// No reserve and no linger: every grab and return goes to the ring at once.
    pub const PLAIN: Policy =
        Policy { reserve: Duration::ZERO, linger: Duration::ZERO, reuse: false };

    /// Says which field is out of range, if one is.
    pub fn check(&self) -> Result<(), String> {
        if self.linger > LINGER_MAX {
            return Err(format!("linger is {:?}; choose at most {LINGER_MAX:?}", self.linger));
        }
        Ok(())
    }
}

impl Default for Policy {
    fn default() -> Policy {
        Policy {
            reserve: Duration::from_millis(60),
            linger: Duration::from_millis(250),
            reuse: false,
        }
    }
}

/// What is known of the server.
#[derive(Clone, Copy, Debug)]
pub struct RingView {
    /// About how many batches its ring has.
    pub depth: usize,
    /// About how many clients share it.
    pub clients: usize,
}

/// What to do now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Plan {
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

/// Follows one client's demand on one server.
pub struct Planner {
    policy: Policy,
    geometry: Geometry,
    /// Pages handed out lately: each one fades over `policy.reserve`.
    demand: f64,
    handed_out: u64,
    planned_at: Instant,
    restocked_at: Instant,
}

impl Planner {
    /// One that has seen no demand yet.
    pub fn new(policy: Policy, geometry: Geometry, now: Instant, tally: &Tally) -> Planner {
        let handed_out = tally.handed_out;
        Planner { policy, geometry, demand: 0.0, handed_out, planned_at: now, restocked_at: now }
    }

    /// Hears that pages have arrived. Workers get a moment to use them before any are shed.
    pub fn restocked(&mut self, now: Instant) {
        self.restocked_at = now;
    }

    /// Decides what to do now.
    pub fn plan(&mut self, now: Instant, tally: &Tally, ring: RingView) -> Plan {
        let batch = self.geometry.batch as usize;
        let low = ring.depth < self.geometry.lanes as usize;
        let demand = self.follow_demand(now, tally);
        let target = demand.max(self.idle_share(ring)).min((tally.reserve + tally.room) / 2);
        let refill_below = target - target / 4;

        let linger = if low { self.policy.linger.min(HASTE) } else { self.policy.linger };
        // A waiting worker may be waiting for these very pages.
        let overdue =
            tally.flushing || low && tally.wanted > 0 || now >= tally.outbox_since + linger;
        let must_give = tally.outbox >= batch || tally.outbox > 0 && overdue;
        let must_take = tally.reserve < refill_below.max(tally.wanted);

        // A take and a give share their round trips, so one is a good moment for the other.
        let give = if overdue || must_take && !self.geometry.is_short(tally.outbox) {
            tally.outbox
        } else {
            tally.outbox - tally.outbox % batch
        };
        let missing = (target + tally.wanted).saturating_sub(tally.reserve);
        let takes = if must_take || must_give { missing.div_ceil(batch) } else { 0 };

        let keep = tally.wanted + 2 * target + if low { 0 } else { batch };
        let idle = tally.reserve > keep && now >= self.restocked_at + HASTE;
        let mut review_at = Instant::NEVER;
        if tally.outbox > 0 {
            review_at = tally.outbox_since + linger;
        }
        if tally.reserve > 0 && low {
            review_at = review_at.min(now + HASTE);
        }
        Plan {
            takes: takes.min(MOVES_MAX).min(tally.room / batch),
            give: give.min(MOVES_MAX * batch),
            shed: if idle { tally.reserve - tally.wanted - target } else { 0 },
            refill_below,
            give_at: if linger <= HASTE && tally.outbox == 0 { 1 } else { batch },
            review_at,
        }
    }

    /// About how many pages workers grab in `policy.reserve`.
    fn follow_demand(&mut self, now: Instant, tally: &Tally) -> usize {
        let grabbed = (tally.handed_out - self.handed_out) as f64;
        let faded = (now - self.planned_at).div_duration_f64(self.policy.reserve);
        (self.handed_out, self.planned_at) = (tally.handed_out, now);
        if self.policy.reserve.is_zero() {
            return 0;
        }
        self.demand = self.demand * (1.0 - faded).max(0.0) + grabbed / faded.max(1.0);
        self.demand as usize
    }

    /// What even an idle client keeps, so that a burst does not start cold: its share of a
    /// hundredth of the server, or of a quarter of the free pages if that is less.
    fn idle_share(&self, ring: RingView) -> usize {
        let (pages, batch) = (self.geometry.pages as usize, self.geometry.batch as usize);
        let share = (pages / 100).min(ring.depth * batch / 4) / ring.clients.max(1);
        // Pages come by the batch, so a small share would be overdrawn many times over.
        let none = self.policy.reserve.is_zero() || self.geometry.is_short(share);
        if none { 0 } else { share.min(4 * batch) }
    }
}
