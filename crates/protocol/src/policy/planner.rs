//! The planner: one review decides what every server's driver takes and gives.

use std::time::Duration;

use super::options::Policy;
use super::rate::Rate;
use super::source::{RingView, Source};
use super::watermarks::Watermarks;
use crate::Instant;
use crate::layout::MOVES_MAX;
use crate::timing::RENEWAL;
use crate::tuning::{GATHER_MAX, PIGGYBACK_WEIGHT, PIPELINE_DEPTH, SWEEPERS, UNUSED_AGE, x};

/// What the workers have asked for.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Demand {
    /// The pages that grabs have ever got or been refused.
    pub asked: u64,
    /// The pages that waiting grabs lack.
    pub waiting: usize,
    /// The largest grab that was refused since the last review.
    pub refused: usize,
    /// How many more pages the client's limit lets workers have.
    pub allowance: usize,
}

/// A time in which no pages are gathered for large grabs, because the last attempt kept pages from
/// other clients in vain. Its length is random, so of two such clients one gets all that it needs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Deferral {
    pub until: Instant,
    /// Grabs of more pages than this are deferred.
    pub above: usize,
}

impl Deferral {
    pub fn covers(&self, pages: usize, now: Instant) -> bool {
        pages > self.above && now < self.until
    }
}

/// The part of a review's result that concerns the whole client.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Outlook {
    /// Review again at this time,
    pub review_at: Instant,
    /// or when the reserves fall below this,
    pub wake_below: usize,
    /// or after so many returns, of which zero means the first,
    pub wake_after_returns: usize,
    /// or, if this is set, when a grab begins to wait or is refused.
    pub is_listening: bool,
    /// Whether waiting for a few milliseconds is unlikely to get a grab its pages.
    pub is_dry: bool,
    /// Whether a grab is waiting, or was refused lately.
    pub has_unmet_demand: bool,
    pub deferral: Deferral,
}

/// Follows one client's demand and its servers' rings. It only does arithmetic.
#[derive(Debug)]
pub(crate) struct Planner {
    policy: Policy,
    /// Sets this client's ticks apart from those of other clients.
    phase: u64,
    random: fastrand::Rng,
    /// The servers, by number.
    sources: Vec<Option<Source>>,
    demand: Rate,
    /// The largest grab that was refused lately, and until when pages are fetched for its retry.
    refused: (usize, Instant),
    /// The period of the ticks, and the next tick.
    tick: (Duration, Instant),
    /// Whether no server could be asked for part of the last refill. A slow server is in the middle of a
    /// transaction at most ticks, and would otherwise be given pages but seldom asked for any.
    is_refill_owed: bool,
    /// When the reserved pages are next aged.
    age_at: Instant,
    /// Since when pages have been gathering at dry rings for a grab that they do not suffice for.
    gathering_since: Option<Instant>,
    /// The pages that had left the reserves at the last review with a grab unserved.
    popped: u64,
    deferral: Deferral,
    /// How long a returned page may wait, as of the last review.
    linger: Duration,
}

impl Planner {
    /// A planner that has seen no demand and no server yet.
    pub fn new(policy: Policy, phase: u64, seed: u64) -> Planner {
        Planner {
            policy,
            phase,
            random: fastrand::Rng::with_seed(seed),
            sources: Vec::new(),
            demand: Rate::default(),
            refused: Default::default(),
            tick: (RENEWAL, Instant::default()),
            is_refill_owed: false,
            age_at: Instant::default(),
            gathering_since: None,
            popped: 0,
            deferral: Deferral::default(),
            linger: policy.linger,
        }
    }

    /// Hears what a server's counters show. The first view of a session adds the server.
    pub fn observe(&mut self, server: usize, now: Instant, ring: RingView) {
        self.sources.resize(self.sources.len().max(server + 1), None);
        let source = self.sources[server].get_or_insert_with(|| Source::new(ring));
        source.ring = ring;
        source.others.observe(now, ring.taken.wrapping_sub(source.own_takes));
    }

    /// Hears that a server's session has ended.
    pub fn forget(&mut self, server: usize) {
        self.sources.get_mut(server).map(Option::take);
    }

    /// Hears that a driver has tried for `tried` batches of its quota, and got so many pages.
    pub fn took(&mut self, server: usize, now: Instant, tried: usize, pages: usize) {
        let phase = self.phase;
        let Some(source) = self.source(server) else { return };
        if pages == 0 {
            source.work.quota = 0;
            source.backoff.fail(now, phase, source.ring.clients);
        } else {
            source.work.quota = source.work.quota.saturating_sub(tried);
            source.own_takes += tried as u64;
            source.backoff.reset();
        }
    }

    /// A server that has a session.
    pub fn source(&mut self, server: usize) -> Option<&mut Source> {
        self.sources.get_mut(server)?.as_mut()
    }

    fn sources(&self) -> impl Iterator<Item = &Source> + Clone {
        self.sources.iter().flatten()
    }

    /// The next tick, if the server may leave the last step of a transaction until then, and draw
    /// its tickets for then.
    pub fn pipeline_until(&self, source: &Source) -> Option<Instant> {
        let (period, tick_at) = self.tick;
        let own =
            self.demand.per_second() * PIPELINE_DEPTH.as_secs_f64() / source.ring.batch() as f64;
        let taken = source.taken_by_others_in(PIPELINE_DEPTH) + own as usize;
        let is_deep = source.ring.spare_batches() > taken + source.ring.clients;
        (is_deep && period < RENEWAL && !source.stock.is_flushing).then_some(tick_at)
    }

    /// Whether a page that was returned no earlier than `since` may wait for the next tick.
    pub fn may_linger(&self, since: Instant) -> bool {
        since + self.linger > self.tick.1
    }

    /// Draws lots for whether this client sweeps a ring that has no batch for it.
    pub fn may_sweep(&mut self, source: &Source) -> bool {
        let contenders = source.taken_by_others_in(RENEWAL / 2).min(source.ring.clients);
        self.random.usize(..=contenders) <= SWEEPERS
    }

    /// Decides each server's [`Work`](super::source::Work). `reuse` is called to move pages from a
    /// server's outbox to its reserve.
    pub fn review(
        &mut self,
        now: Instant,
        demand: Demand,
        reuse: impl FnMut(usize, usize) -> Instant,
    ) -> Outlook {
        self.demand.observe(now, demand.asked);
        let mut marks = Watermarks::new(&self.policy, self.demand.per_second(), self.sources());
        marks.high = marks.high.min(demand.allowance);
        marks.low = marks.low.min(demand.allowance.div_ceil(2));
        let is_tick = now >= self.tick.1;
        self.tick = (marks.tick, now.next_tick(marks.tick, self.phase));
        // At dry rings others are waiting for our returns, but each give is a visit too.
        self.linger =
            self.policy.linger.min(if marks.is_dry { marks.backoff } else { Duration::MAX });

        let mut outlook = Outlook { review_at: self.tick.1, ..Outlook::default() };
        let wanted = self.wanted(now, demand);
        self.plan_trims(now, &marks, wanted, demand.allowance, &mut outlook);
        self.reuse(&marks, (wanted, demand.allowance), is_tick, reuse);
        self.plan_gives(now, &marks, is_tick, &mut outlook);
        self.plan_takes(now, &marks, (wanted, demand.allowance), is_tick, &mut outlook);

        let is_over_limit = demand.waiting.max(self.refused.0) > demand.allowance;
        if is_over_limit && demand.waiting > 0 {
            outlook.wake_after_returns = 0;
        }
        outlook.is_dry = marks.is_dry || is_over_limit;
        outlook.has_unmet_demand = demand.waiting > 0 || now < self.refused.1;
        outlook.deferral = self.deferral;
        outlook
    }

    /// The pages that must be in the reserves for the waiting grabs, or for a refused grab's retry.
    fn wanted(&mut self, now: Instant, demand: Demand) -> usize {
        if now >= self.refused.1 || self.reserved() >= self.refused.0 {
            self.refused.0 = 0;
        }
        if demand.refused > 0 {
            self.refused = (self.refused.0.max(demand.refused), now + RENEWAL / 2);
        }
        let refused = Some(self.refused.0).filter(|&pages| pages <= demand.allowance);
        demand.waiting.min(demand.allowance).max(refused.unwrap_or(0))
    }

    /// The reserved pages that workers can count on. Those of suspect servers count only if every
    /// server is suspect, since the delay is then probably this machine's.
    fn reserved(&self) -> usize {
        let has_lender = self.sources().any(Source::lends);
        let counted = self.sources().filter(|source| source.lends() || !has_lender);
        counted.map(|source| source.stock.reserved()).sum()
    }

    /// Plans to give back the reserved pages that workers have no use for.
    fn plan_trims(
        &mut self,
        now: Instant,
        marks: &Watermarks,
        wanted: usize,
        allowance: usize,
        outlook: &mut Outlook,
    ) {
        if now >= self.age_at {
            // After a whole period without a review, all pages from before it are old.
            self.age_at = (now + UNUSED_AGE / 2).next_tick(UNUSED_AGE, self.phase);
            for source in self.sources.iter_mut().flatten() {
                source.ages = [source.ages[1], source.stock.pushed];
            }
        }
        let reserved: usize = self.sources().map(|source| source.stock.reserved()).sum();
        let is_gathering = self.limit_gathering(now, marks.is_dry, wanted, reserved);

        let is_too_many = reserved > marks.trim_above + wanted;
        let mut surplus = if is_too_many { reserved - marks.high - wanted } else { 0 };
        let mut forbidden = reserved.saturating_sub(allowance);
        for source in self.sources.iter_mut().flatten() {
            let must = if source.stock.is_draining { usize::MAX } else { forbidden };
            // Another client may be unable to reach any ring but this dry one.
            let is_needed_elsewhere = source.ring.spare_batches() == 0 && wanted == 0;
            let unused =
                source.unused().min(if is_needed_elsewhere { usize::MAX } else { surplus });
            source.work.trim = unused.max(source.stock.reserved().min(must));
            surplus = surplus.saturating_sub(source.work.trim);
            forbidden = forbidden.saturating_sub(source.work.trim);
        }
        if surplus > 0 || is_gathering {
            outlook.review_at = outlook.review_at.min(self.age_at);
        }
    }

    /// Defers large grabs if they have long kept pages from other clients in vain. Says whether
    /// pages are gathering for such a grab.
    fn limit_gathering(
        &mut self,
        now: Instant,
        is_dry: bool,
        wanted: usize,
        reserved: usize,
    ) -> bool {
        let has_unused = self.sources().any(|source| source.unused() > 0);
        let popped = self.sources().map(|source| source.stock.popped).sum();
        // The time counts even while another client has all the pages. Otherwise several such
        // clients would keep the pages for their whole time each, one after another.
        let is_served = wanted <= reserved
            || std::mem::replace(&mut self.popped, popped) != popped && !has_unused;
        self.gathering_since =
            self.gathering_since.or(is_dry.then_some(now)).filter(|_| !is_served);
        if has_unused && self.gathering_since.is_some_and(|since| now >= since + GATHER_MAX) {
            // Another client may gather next. The deferral outlasts that, and as long again, so two
            // such clients cannot keep the pages between them.
            let until = now + GATHER_MAX.mul_f64(2.0 + self.random.f64());
            (self.deferral, self.refused.0) = (Deferral { until, above: reserved.div_ceil(2) }, 0);
            self.gathering_since = None;
        }
        wanted > reserved && reserved > 0
    }

    /// Plans to give the outboxes that are large, old or waited for.
    fn plan_gives(
        &mut self,
        now: Instant,
        marks: &Watermarks,
        is_tick: bool,
        outlook: &mut Outlook,
    ) {
        let linger = self.linger;
        let servers = self.sources().count().max(1);
        let large = (marks.high / servers).max(marks.batch);
        let (tick_at, mut has_returns) = (self.tick.1, false);
        for Source { stock, work, .. } in self.sources.iter_mut().flatten() {
            let due_at = stock.outbox_since + linger;
            let joins_tick = is_tick && (due_at <= tick_at || stock.outbox >= marks.batch);
            let is_due = stock.is_flushing || stock.outbox >= large || now >= due_at || joins_tick;
            work.gives = stock.outbox > 0 && (work.gives || is_due);
            if stock.outbox > 0 && !work.gives {
                outlook.review_at = outlook.review_at.min(due_at);
            }
            has_returns |= stock.outbox > 0;
        }
        // The next review dates the returns that it finds to this review, so it must come in time.
        // An outbox that has pages brings a review by itself.
        let needs_first_return = !has_returns && now + linger < tick_at;
        outlook.wake_after_returns = if needs_first_return { 0 } else { large * servers };
    }

    /// The level to which a refill brings the reserves, when `wanted` pages are waited for.
    fn goal(&self, marks: &Watermarks, (wanted, allowance): (usize, usize)) -> usize {
        let is_hungry = self.level() < wanted;
        // At dry rings the budget is zero, but a client that comes seldom must take enough.
        let until_next_visit = match is_hungry && marks.is_dry && !self.policy.reserve.is_zero() {
            true => (self.demand.per_second() * marks.backoff.as_secs_f64()) as usize,
            false => 0,
        };
        (marks.high.max(until_next_visit) + wanted).min(allowance)
    }

    /// The pages that are reserved, or that the drivers have been told to take.
    fn level(&self) -> usize {
        let lenders = self.sources().filter(|source| source.lends());
        self.reserved() + lenders.map(|at| at.work.quota * at.ring.batch()).sum::<usize>()
    }

    /// Refills the reserves from their own outboxes, where the rings are too slow or too costly.
    fn reuse(
        &mut self,
        marks: &Watermarks,
        (wanted, allowance): (usize, usize),
        is_tick: bool,
        mut reuse: impl FnMut(usize, usize) -> Instant,
    ) {
        let reserved = self.reserved();
        let is_low = reserved < marks.low.max(wanted);
        if !((marks.is_outpaced || self.policy.reuse) && (is_low || is_tick)) {
            return;
        }
        let mut missing = self.goal(marks, (wanted, allowance)).saturating_sub(reserved);
        // The reserves may round up by a batch, so that no short batch is left to give.
        let mut room = (missing + marks.batch * usize::from(!marks.is_dry))
            .min(allowance.saturating_sub(reserved));
        for (server, source) in self.sources.iter_mut().enumerate() {
            if let Some(source) = source
                && source.lends()
                && !source.stock.is_flushing
                && (source.ring.spare_batches() > 0 || !is_tick)
            {
                let stock = &mut source.stock;
                let pages = if stock.outbox <= room { stock.outbox } else { missing };
                if pages > 0 {
                    stock.outbox_since = reuse(server, pages);
                    (stock.outbox, stock.pushed) =
                        (stock.outbox - pages, stock.pushed + pages as u64);
                    source.work.gives = false;
                    (missing, room) = (missing.saturating_sub(pages), room - pages);
                }
            }
        }
    }

    /// Plans to fill the reserves, if a tick has come or they cannot wait for one.
    fn plan_takes(
        &mut self,
        now: Instant,
        marks: &Watermarks,
        (wanted, allowance): (usize, usize),
        is_tick: bool,
        outlook: &mut Outlook,
    ) {
        let (reserved, level) = (self.reserved(), self.level());
        let missing = self.goal(marks, (wanted, allowance)).saturating_sub(level);
        let is_hungry = level < wanted;
        let is_urgent = is_hungry || level < marks.low;
        if is_urgent || is_tick || self.is_refill_owed {
            // Returns soon make up for a small gap, so an outpaced client leaves that open.
            let gap = if marks.is_outpaced { (marks.high - marks.low) / 2 } else { 0 };
            let rounding = if is_urgent { 0 } else { gap.max(marks.batch / 2) };
            let left = self.distribute(now, missing.saturating_sub(rounding), is_hungry);
            self.is_refill_owed = left > 0 && x(1, 1.0) > 0.0;
        }

        // Workers need not wake us while a refill is under way, since its end brings a review.
        // In a shortage they would otherwise do so at every call, and take the time that it needs.
        let busy = self.sources().filter(|source| source.lends() && source.work.quota > 0);
        let suspect_at = busy.map(|source| source.stock.answers_until).min();
        outlook.review_at = outlook.review_at.min(suspect_at.unwrap_or(Instant::NEVER));
        let backoffs = self.sources().filter(|at| at.lends()).map(|at| at.backoff.until());
        outlook.is_listening = suspect_at.is_none() && backoffs.clone().any(|until| until <= now);
        let can_act = outlook.is_listening || marks.is_outpaced;
        outlook.wake_below = if can_act && reserved >= marks.low { marks.low } else { 0 };
        if is_urgent || !outlook.is_listening {
            let next = backoffs.filter(|&until| until > now).min();
            outlook.review_at = outlook.review_at.min(next.unwrap_or(Instant::NEVER));
        }
    }

    /// Raises the servers' quotas by `pages` in all. Each batch goes to a random server, weighted
    /// by depth, which evens the rings out without sending the whole fleet to the deepest.
    fn distribute(&mut self, now: Instant, mut pages: usize, is_hungry: bool) -> usize {
        let is_open = |source: &Source| source.lends() && now >= source.backoff.until();
        let weight = |source: &Source| {
            let Source { ring, work, .. } = source;
            let depth = if is_hungry { ring.depth } else { ring.spare_batches() };
            let has_room = is_open(source) && work.quota < MOVES_MAX;
            let bonus = if work.gives || work.quota > 0 { PIGGYBACK_WEIGHT } else { 1 };
            if has_room { depth.saturating_sub(work.quota) as u64 * bonus } else { 0 }
        };
        while pages > 0 {
            let total: u64 = self.sources().map(weight).sum();
            if total == 0 {
                break;
            }
            let mut lot = self.random.u64(..total);
            let mut sources = self.sources.iter_mut().flatten();
            let is_chosen =
                |at: &&mut Source| lot.checked_sub(weight(at)).map(|rest| lot = rest).is_none();
            let chosen = sources.find(is_chosen).expect("the lot is below the total");
            chosen.work.quota += 1;
            pages = pages.saturating_sub(chosen.ring.batch());
        }

        // What no ring seems to have, the drivers of the rings that seem empty must search for.
        let is_empty = |source: &Source| is_open(source) && source.ring.depth == 0;
        let searchers = self.sources().filter(|source| is_empty(source)).count();
        for source in self.sources.iter_mut().flatten().filter(|at| is_hungry && is_empty(at)) {
            let part = pages.div_ceil(searchers * source.ring.batch());
            source.work.quota = (source.work.quota + part).min(MOVES_MAX);
        }
        pages
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::Geometry;
    use crate::policy::source::Stock;

    #[test]
    fn reusing_some_returned_pages_does_not_hold_back_those_that_are_due() {
        let policy = Policy { reserve: Duration::ZERO, ..Policy::default().with_reuse(true) };
        let (mut planner, now) = (Planner::new(policy, 0, 0), Instant(0) + 10 * RENEWAL);
        let ring = RingView {
            geometry: Geometry::new(1 << 20),
            depth: 100,
            drawn_ahead: 0,
            clients: 1,
            taken: 0,
        };
        planner.observe(0, now, ring);
        planner.source(0).unwrap().stock =
            Stock { outbox: 3, is_answering: true, ..Stock::default() };
        let demand = Demand { waiting: 1, allowance: usize::MAX, ..Demand::default() };
        planner.review(now, demand, |_, pages| {
            assert_eq!(pages, 1);
            Instant(0)
        });
        let source = planner.source(0).unwrap();
        assert_eq!((source.stock.outbox, source.work.gives), (2, true));
    }
}
