//! The planner: one review decides what every server's driver takes and gives.

mod gives;
mod reuse;
mod takes;
#[cfg(test)]
mod tests;
mod trims;

use std::time::Duration;

use super::options::Policy;
use super::rate::Rate;
use super::source::{RingView, Source};
use super::watermarks::Watermarks;
use crate::Instant;
use crate::timing::RENEWAL;
use crate::tuning::{PIPELINE_DEPTH, SWEEPERS};

/// What the workers have asked for.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Demand {
    /// The pages that grabs have ever got or been refused.
    pub asked: u64,
    /// The pages that waiting grabs lack.
    pub waiting: usize,
    /// The largest grab that was refused since the last review.
    pub refused: usize,
    /// Whether a worker has begun to flush since the last review.
    pub has_new_flush: bool,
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

/// What every part of one review works from.
struct Review {
    now: Instant,
    is_tick: bool,
    marks: Watermarks,
    /// The pages that must be in the reserves for the waiting grabs, or for a refused grab's retry.
    wanted: usize,
    /// How many more pages the client's limit lets workers have.
    allowance: usize,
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
    /// The pages that had left the reserves when a flush last cancelled a refusal's demand.
    popped_at_cancellation: Option<u64>,
    /// The period of the ticks, and the next tick.
    tick: (Duration, Instant),
    /// Whether no server could be asked for part of the last refill. A slow server is in the middle of a
    /// transaction at most ticks, and would otherwise be given pages but seldom asked for any.
    is_refill_owed: bool,
    /// Whether the last refill could not wait for its tick.
    has_refilled_early: bool,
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
            popped_at_cancellation: None,
            tick: (RENEWAL, Instant::default()),
            is_refill_owed: false,
            has_refilled_early: false,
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

    /// The pages that have ever left the reserves.
    fn pages_popped(&self) -> u64 {
        self.sources().map(|source| source.stock.popped).sum()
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

    /// Decides each server's [`Work`](super::source::Work). `reuse` is called to move the oldest
    /// pages of a server's outbox to its reserve, and says since when the rest have been there.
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
        let review = Review { now, is_tick, marks, wanted, allowance: demand.allowance };
        self.plan_trims(&review, &mut outlook);
        self.reuse(&review, reuse);
        self.plan_gives(&review, &mut outlook);
        self.plan_takes(&review, &mut outlook);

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
        // A flush hands pages to other clients, so an earlier refusal must not fetch them back.
        // But a client that has got no page since it last gave way keeps its demand. Otherwise a
        // worker that flushes after each refusal would never be served.
        if demand.has_new_flush && self.refused.0 > 0 {
            let popped = self.pages_popped();
            if self.popped_at_cancellation.replace(popped) != Some(popped) {
                self.refused.0 = 0;
            }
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
}
