//! How many batches a client takes, and from which rings.

use super::{Outlook, Planner, Review};
use crate::Instant;
use crate::layout::MOVES_MAX;
use crate::policy::source::Source;
use crate::tuning::PIGGYBACK_WEIGHT;

impl Planner {
    /// Plans to fill the reserves, if a tick has come or they cannot wait for one.
    pub(super) fn plan_takes(&mut self, review: &Review, outlook: &mut Outlook) {
        let Review { now, is_tick, marks, wanted, .. } = *review;
        self.plan_for_one_server(review, outlook);
        let (reserved, level) = (self.reserved(), self.level());
        let is_hungry = level < wanted;
        let is_urgent = is_hungry || level < marks.low;
        if is_urgent || is_tick || self.is_refill_owed {
            // The client's own returns soon close a small gap, if the client reuses them.
            let gap = if marks.is_outpaced { (marks.high - marks.low) / 2 } else { 0 };
            let rounding = if is_urgent { 0 } else { gap.max(marks.batch / 2) };
            // Running low twice in one tick shows that demand is far above its estimate.
            let is_early = is_urgent && !is_tick && !marks.is_outpaced;
            let is_surge = std::mem::replace(&mut self.has_refilled_early, is_early) && is_early;
            let goal = self.goal(review) + if is_surge { marks.high } else { 0 };
            let missing = goal.min(review.allowance).saturating_sub(level + rounding);
            self.is_refill_owed = self.distribute(now, missing, is_hungry) > 0;
        }

        // Workers need not wake us while a refill is under way, since its end brings a review.
        // In a shortage they would otherwise do so at every call, and take the time that it needs.
        let busy = self.sources().filter(|source| source.lends() && source.work.quota > 0);
        let suspect_at = busy.map(|source| source.stock.answers_until).min();
        outlook.review_at = outlook.review_at.min(suspect_at.unwrap_or(Instant::NEVER));
        let backoffs = self.sources().filter(|at| at.lends()).map(|at| at.backoff.until());
        outlook.is_listening = suspect_at.is_none() && backoffs.clone().any(|until| until <= now);
        let can_refill = outlook.is_listening || marks.is_outpaced;
        outlook.wake_below = if can_refill && reserved >= marks.low { marks.low } else { 0 };
        if is_urgent || !outlook.is_listening {
            let next = backoffs.filter(|&until| until > now).min();
            outlook.review_at = outlook.review_at.min(next.unwrap_or(Instant::NEVER));
        }
    }

    /// Plans for the grabs that take only one server's pages, whatever the other reserves have.
    fn plan_for_one_server(&mut self, review: &Review, outlook: &mut Outlook) {
        let lacks = |source: &Source| source.stock.wanted > 0 && source.stock.reserved() == 0;
        let is_crowded = self.reserved() >= review.allowance && self.sources().any(lacks);
        for source in self.sources.iter_mut().flatten() {
            if is_crowded && source.stock.wanted == 0 {
                // The other reserves fill the client's limit, and must make room.
                source.work.trim = source.stock.reserved();
            } else if lacks(source) && review.now < source.backoff.until() {
                outlook.review_at = outlook.review_at.min(source.backoff.until());
            } else if lacks(source) && source.lends() {
                let batches =
                    source.stock.wanted.min(review.allowance).div_ceil(source.ring.batch());
                source.work.quota = source.work.quota.max(batches.min(MOVES_MAX));
            }
        }
    }

    /// The pages that are reserved, or that the drivers have been told to take.
    fn level(&self) -> usize {
        let lenders = self.sources().filter(|source| source.lends());
        self.reserved() + lenders.map(|at| at.work.quota * at.ring.batch()).sum::<usize>()
    }

    /// The level to which a refill brings the reserves.
    pub(super) fn goal(&self, review: &Review) -> usize {
        let Review { marks, wanted, allowance, .. } = *review;
        // At dry rings the budget is zero, but a client that comes seldom must take enough.
        let comes_seldom = marks.is_dry && self.level() < wanted && !self.policy.reserve.is_zero();
        let until_next_visit = self.demand.per_second() * marks.backoff.as_secs_f64();
        let least = if comes_seldom { until_next_visit as usize } else { 0 };
        (marks.high.max(least) + wanted).min(allowance)
    }

    /// Raises the servers' quotas by `pages` in all. Each batch goes to a random server, weighted
    /// by depth, which evens the rings out without sending the whole fleet to the deepest.
    /// Gives the pages that no ring seems to have.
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
