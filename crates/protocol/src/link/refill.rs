//! The refill policy: how many pages to take, and which to give. It only does arithmetic.
//!
//! A client must wake up to renew its lease anyway, and a commit is a renewal. So the reserve holds
//! enough to last from one renewal to the next, and each renewal becomes a trade that refills it
//! and empties the outbox. Only a burst makes the client trade in between. As the ring runs low,
//! reserve and outbox shrink, so that no page idles here while another client goes without.

use std::time::Duration;

use super::Tally;
use super::demand::Demand;
use crate::Instant;
use crate::layout::{Geometry, MOVES_MAX};
use crate::timing::{LINGER_MAX, RENEWAL};

/// While the ring is low, a return lingers no longer than this, and the reserve is reviewed this
/// often.
const HASTE: Duration = Duration::from_millis(20);

/// While the ring is low, a client that has not grabbed for this long keeps no reserve.
const IDLE: Duration = Duration::from_millis(100);

/// The ring is low when it has fewer batches than one a lane, and this many more.
const DEPTH_MIN: usize = 2;

/// How much a client keeps at hand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Policy {
    /// The reserve holds about as many pages as workers grabbed in this much time. It should be a
    /// little longer than the 150 ms between renewals. With zero, a batch is taken only for a
    /// waiting worker.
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
        Policy { reserve: Duration::from_millis(170), linger: LINGER_MAX, reuse: false }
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
    /// Pages to move from the outbox to the reserve, before any are given.
    pub reuse: usize,
    /// Plan again when the reserve falls below this,
    pub refill_below: usize,
    /// or the outbox reaches this,
    pub give_at: usize,
    /// or at this time.
    pub review_at: Instant,
}

/// The reserve is filled to `target` when convenient, and at once below `refill_below`.
struct Levels {
    target: usize,
    refill_below: usize,
    give_at: usize,
}

/// What the outbox calls for.
struct Duty {
    /// Whether it must be given now,
    is_due: bool,
    /// or would be before the next renewal.
    is_due_soon: bool,
    /// The most pages to give at once.
    most: usize,
    give_at: usize,
    review_at: Instant,
}

/// Follows one client's demand on one server.
pub struct Planner {
    policy: Policy,
    geometry: Geometry,
    demand: Demand,
    traded_at: Instant,
    restocked_at: Instant,
    shed_at: Instant,
}

impl Planner {
    /// One that has seen no demand yet.
    pub fn new(policy: Policy, geometry: Geometry, now: Instant, tally: &Tally) -> Planner {
        Planner {
            policy,
            geometry,
            demand: Demand::new(policy.reserve, now, tally.handed_out),
            traded_at: Instant(0),
            restocked_at: now,
            shed_at: Instant(0),
        }
    }

    /// Hears that pages have arrived. Workers get a moment to use them before any are shed.
    pub fn restocked(&mut self, now: Instant) {
        self.restocked_at = now;
    }

    /// Decides what to do now.
    pub fn plan(&mut self, now: Instant, tally: &Tally, ring: RingView) -> Plan {
        let batch = self.geometry.batch as usize;
        let low = ring.depth < self.geometry.lanes as usize + DEPTH_MIN;
        self.demand.follow(now, tally.handed_out);
        let Levels { target, refill_below, give_at } = self.levels(now, tally, ring, low);
        let duty = self.duty(now, tally, ring, low, give_at);
        let Duty { give_at, review_at, .. } = duty;
        let mut plan =
            Plan { takes: 0, give: 0, shed: 0, reuse: 0, refill_below, give_at, review_at };

        // Whatever woke us, do all that is worth doing, so that nothing need wake us again soon.
        let must_take = tally.reserve < refill_below.max(tally.wanted);
        if duty.is_due || must_take || now >= self.traded_at + HASTE {
            let missing = (target + tally.wanted).saturating_sub(tally.reserve);
            if self.policy.reuse && !low && !tally.flushing {
                plan.reuse = missing.min(tally.outbox).min(tally.room);
            }
            let [missing, room, outbox] =
                [missing, tally.room, tally.outbox].map(|n| n - plan.reuse);
            plan.takes = missing.div_ceil(batch).min(MOVES_MAX).min(room / batch);
            // A give would lengthen the wait of a worker that found the reserve empty.
            let is_cold = tally.reserve < tally.wanted;
            if duty.is_due || !is_cold && (duty.is_due_soon || !self.geometry.is_short(outbox)) {
                plan.give = outbox.min(duty.most);
            }
        }
        // What we shed can make the ring look stocked. Others must get a chance at it.
        if tally.wanted == 0 && self.demand.grabbed_at <= self.shed_at && now < self.shed_at + IDLE
        {
            plan.takes = 0;
        }
        if plan.takes + plan.give > 0 {
            self.traded_at = now;
        }

        let keep = tally.wanted + target + if low { target } else { batch.max(target / 4) };
        if tally.reserve > keep && now >= self.restocked_at + HASTE {
            plan.shed = tally.reserve - tally.wanted - target;
            self.shed_at = now;
        }
        if tally.reserve > 0 && low {
            plan.review_at = plan.review_at.min(now + HASTE);
        }
        plan
    }

    fn duty(&self, now: Instant, tally: &Tally, ring: RingView, low: bool, give_at: usize) -> Duty {
        let (batch, outbox) = (self.geometry.batch as usize, tally.outbox);
        let linger = if low { self.policy.linger.min(HASTE) } else { self.policy.linger };
        let lingered_at = tally.outbox_since + linger;
        // A waiting worker may be waiting for these very pages.
        let overdue = tally.flushing || low && tally.wanted > 0 || now >= lingered_at;
        let duty = Duty {
            is_due: outbox >= give_at || outbox > 0 && overdue,
            is_due_soon: !low && now + RENEWAL >= lingered_at,
            most: MOVES_MAX * batch,
            give_at: if linger <= HASTE && outbox == 0 { 1 } else { give_at },
            review_at: if outbox > 0 { lingered_at } else { Instant::NEVER },
        };
        // A bulk return is spread over half of its linger, unless the ring would miss it, so that
        // it does not crowd out other clients' refills.
        if overdue || !(2 * give_at..ring.depth * batch / 32).contains(&outbox) {
            return duty;
        }
        let pause = ((lingered_at - now) / 2).mul_f64(give_at as f64 / outbox as f64);
        let next_at = self.traded_at + pause;
        Duty { is_due: now >= next_at, most: give_at, review_at: next_at.max(now), ..duty }
    }

    fn levels(&self, now: Instant, tally: &Tally, ring: RingView, low: bool) -> Levels {
        let batch = self.geometry.batch as usize;
        let demand = self.demand.expected();
        // What may wait here, in the reserve and again in the outbox, without starving others.
        let allowance = match low {
            false => (2 * ring.depth * batch / ring.clients.max(1)).max(demand / 8),
            true if now < self.demand.grabbed_at + IDLE => batch.min(self.demand.recent() / 4),
            true => 0,
        };
        // Taking whole batches overshoots, which is slack of its own.
        let less_slack = |pages: usize| pages.saturating_sub(batch / 8).max(pages.div_ceil(2));
        let capacity = (tally.reserve + tally.room) / 2;
        let target = less_slack(demand).max(self.idle_share(ring)).min(allowance).min(capacity);
        Levels {
            target,
            refill_below: less_slack(demand.max(target).div_ceil(4)).min(target - target / 4),
            give_at: allowance.clamp(2 * batch, MOVES_MAX / 2 * batch),
        }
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
