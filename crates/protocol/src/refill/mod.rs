//! The refill policy: how many pages to take from which server, and which to give. It only does
//! arithmetic.
//!
//! A client must wake up to renew its leases anyway, and a commit is a renewal. So its reserves
//! together hold enough to last from one tick to the next, and each tick begins a *round* of
//! transactions that refills them and empties the outboxes. If they run low sooner, one server tops
//! them up.
//!
//! Workers take any server's pages, so one [`Planner`] serves all of a client's drivers. It spares
//! a ring that has few pages, and hurries only when every ring does. Even then it hurries less the
//! larger the fleet is: a shortage must not multiply the work that it takes to end it.

mod demand;
mod duty;
mod policy;
mod sources;
#[cfg(test)]
mod tests;

use std::time::Duration;

use demand::Demand;
use duty::Duty;
pub use policy::Policy;
pub use sources::RingView;
use sources::Sources;

use crate::Instant;
use crate::layout::MOVES_MAX;
use crate::timing::TICK;

/// Workers have this long to use pages that have arrived, before any are shed.
const GRACE: Duration = Duration::from_millis(20);

/// A client that has not grabbed for this long keeps no pages of a ring that is low.
const IDLE: Duration = Duration::from_millis(100);

/// How soon a driver looks again while a worker waits for pages that are in the reserve.
const RECHECK: Duration = Duration::from_millis(1);

/// Reserves may hold this many times the client's share of the rings.
const SHARES_MAX: usize = 3;

/// How things stand with the workers. All is about one server, unless it says otherwise.
#[derive(Clone, Copy, Debug, Default)]
pub struct CacheLevels {
    /// Pages in the reserve.
    pub reserve: usize,
    /// How many more it has room for.
    pub room: usize,
    /// Pages in the reserves of all servers that are in reach.
    pub reserves: usize,
    /// Pages that workers have ever taken from any reserve, or were refused at once.
    pub handed_out: u64,
    /// Pages that workers are waiting for.
    pub wanted: usize,
    /// Pages in the outbox.
    pub outbox: usize,
    /// The oldest of them was returned no earlier than this.
    pub outbox_since: Instant,
    /// Whether a worker is waiting for the outbox to be delivered.
    pub flushing: bool,
    /// Whether the client is closing. Workers can then no longer use any page.
    pub closing: bool,
}

/// What one driver should do now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Plan {
    /// Batches to take.
    pub takes: usize,
    /// Pages to give from the outbox.
    pub give: usize,
    /// Pages to give from the reserve.
    pub shed: usize,
    /// Pages to move from the outbox to the reserve, before any are given.
    pub reuse: usize,
    /// Whether the other drivers should plan too, because there are batches for them to take.
    pub rouses: bool,
    /// Plan again when the reserves fall below this,
    pub refill_below: usize,
    /// or the outbox reaches this,
    pub give_at: usize,
    /// or at this time.
    pub review_at: Instant,
}

/// Sizes for all the reserves together.
struct Watermarks {
    /// What a round fills them to.
    target: usize,
    /// Below this they cannot wait for the next round,
    floor: usize,
    /// and are filled to this.
    top_up: usize,
    /// What an idle client fills them to.
    idle: usize,
}

/// Follows one client's demand, and plans for all its drivers.
pub struct Planner {
    policy: Policy,
    demand: Demand,
    sources: Sources,
    /// The tick that ends the current round.
    tick_at: Instant,
    shed_at: Instant,
}

impl Planner {
    /// One that has seen no demand and no server yet.
    pub fn new(policy: Policy) -> Planner {
        Planner {
            policy,
            demand: Demand::new(policy.reserve),
            sources: Sources::default(),
            tick_at: Instant(0),
            shed_at: Instant(0),
        }
    }

    /// What it was told to aim for.
    pub fn policy(&self) -> Policy {
        self.policy
    }

    /// Decides what a server's driver does now. `tick_at` is the client's next tick.
    pub fn plan(
        &mut self,
        server: usize,
        (now, tick_at): (Instant, Instant),
        levels: &CacheLevels,
        ring: RingView,
    ) -> Plan {
        self.demand.follow(now, levels.handed_out);
        let joins_round = self.sources.see(server, (now, tick_at), ring, levels.room);
        let begins_round = std::mem::replace(&mut self.tick_at, tick_at) != tick_at;
        let watermarks = self.watermarks(now, levels, ring);
        let duty = Duty::new(self, server, now, levels);
        let mut plan = Plan {
            refill_below: watermarks.floor,
            give_at: duty.give_at,
            review_at: duty.review_at.min(tick_at),
            ..Plan::default()
        };

        let unplaced = self.order(now, levels, &watermarks, begins_round, duty.is_due);
        if levels.reserves < watermarks.floor {
            // All that can be done is being done, unless an order turns out to be late.
            plan.refill_below =
                if self.sources.expected(now) > 0 { levels.reserves / 2 } else { 0 };
        }
        plan.rouses = self.sources.has_news_for_others(server);
        let (source, batch) = (self.sources.get(server), ring.batch());
        let waited_for = levels.wanted.saturating_sub(levels.reserve);
        // What no ring seems to have, a driver whose ring seems dry must search for.
        let sought = waited_for.max(if ring.depth == 0 { unplaced } else { 0 });
        if self.policy.reuse && !ring.is_low() && !levels.flushing {
            plan.reuse = (source.ordered_pages() + sought).min(levels.outbox).min(levels.room);
        }
        let takes = source.batches_beyond(plan.reuse);
        plan.takes = (takes.max(sought.saturating_sub(plan.reuse).div_ceil(batch)))
            .min(MOVES_MAX)
            .min((levels.room - plan.reuse) / batch);

        let outbox = levels.outbox - plan.reuse;
        let rides_along = plan.takes > 0 && ring.depth > 0 && !ring.geometry.is_short(outbox);
        let is_worth_it = rides_along || joins_round && (duty.is_due_soon || outbox >= batch);
        // A give would lengthen the wait of a worker for a ring that can serve it at once.
        if duty.is_due || is_worth_it && (waited_for == 0 || ring.is_low()) {
            plan.give = outbox.min(duty.most);
        }
        let give_by = if plan.give > 0 { now + self.policy.linger } else { duty.due_at };
        self.sources.planned(server, plan.takes, give_by);
        // Another thread may take the pages that a waiting worker has yet to wake up for. If it is
        // slow to wake, the cores are full, so we look less and less often.
        if levels.wanted > 0 && plan.takes == 0 {
            let waited = now - self.sources.get(server).restocked_at;
            plan.review_at = plan.review_at.min(now + RECHECK.max(4 * waited));
        }
        self.shed(server, now, levels, watermarks.target, &mut plan);
        plan
    }

    /// Hears that a transaction has ended, in which a driver tried for `takes` batches and got
    /// `pages`.
    pub fn transacted(&mut self, server: usize, now: Instant, takes: usize, pages: usize) {
        self.sources.transacted(server, now, takes, pages);
    }

    /// Hears that a server cannot be used, until its driver next plans.
    pub fn forget(&mut self, server: usize) {
        self.sources.forget(server);
    }

    fn watermarks(&self, now: Instant, levels: &CacheLevels, ring: RingView) -> Watermarks {
        let demand = self.demand.expected();
        // Workers go on grabbing while a transaction is under way.
        let in_transit = self.demand.expected_in(self.sources.lead());
        let idle = if self.policy.reserve.is_zero() { 0 } else { self.sources.idle_share() };
        let need = (demand + in_transit).max(idle);

        let mut allowance = (SHARES_MAX * self.sources.share()).max(demand / 4);
        if self.sources.are_low() {
            allowance = allowance.min(self.hurried_demand(now, ring));
        }
        let capacity = self.sources.count() * (levels.reserve + levels.room) / 2;
        let target = need.min(allowance).min(capacity);
        let floor = (need.div_ceil(6) + in_transit).max(ring.batch().min(target) / 2);
        let floor = floor.min(target.div_ceil(2));
        let left = (self.tick_at - now).div_duration_f64(TICK);
        let top_up = target.min(floor + (need as f64 * (left + 0.2)) as usize);
        Watermarks { target, floor, top_up, idle }
    }

    /// What workers will grab before we next review a ring that is low.
    fn hurried_demand(&self, now: Instant, ring: RingView) -> usize {
        if now < self.demand.grabbed_at + IDLE {
            self.demand.recent_in(self.sources.haste(ring))
        } else {
            0
        }
    }

    /// Deals what the reserves lack out to the servers, and says how many pages none of them has.
    fn order(
        &mut self,
        now: Instant,
        levels: &CacheLevels,
        watermarks: &Watermarks,
        begins_round: bool,
        transacts_anyway: bool,
    ) -> usize {
        // What we shed can make a ring look stocked. Others must get a chance at it.
        if self.demand.grabbed_at <= self.shed_at && now < self.shed_at + IDLE {
            return 0;
        }
        let goal = if begins_round { watermarks.target } else { watermarks.top_up };
        // Demand is remembered for seconds, which is reason to keep pages but not to fetch any.
        let is_idle = now > self.demand.grabbed_at + TICK / 2 && levels.wanted == 0;
        let goal = if is_idle { goal.min(watermarks.idle) } else { goal };
        let missing = goal.saturating_sub(levels.reserves + self.sources.expected(now));
        let tops_up =
            (levels.reserves < watermarks.floor || transacts_anyway) && missing > goal / 4;
        if begins_round || tops_up { self.sources.deal(now, missing, begins_round) } else { 0 }
    }

    /// Plans to give back what workers will not use soon.
    fn shed(
        &mut self,
        server: usize,
        now: Instant,
        levels: &CacheLevels,
        target: usize,
        plan: &mut Plan,
    ) {
        let source = self.sources.get(server);
        let (ring, unwanted) = (source.ring, levels.reserve.saturating_sub(levels.wanted));
        let (spare, fair, slack) = if ring.is_low() {
            let fair = self.hurried_demand(now, ring);
            (unwanted, fair, fair)
        } else {
            (levels.reserves.saturating_sub(levels.wanted), target, ring.batch().max(target / 2))
        };
        if spare > fair + slack && now >= source.restocked_at + GRACE && plan.takes == 0 {
            plan.shed = unwanted.min(spare - fair);
        }
        if plan.shed > 0 {
            self.shed_at = now;
        }
        if ring.is_low() && levels.reserve > 0 {
            plan.review_at = plan.review_at.min(now + self.sources.haste(ring));
        }
    }
}
