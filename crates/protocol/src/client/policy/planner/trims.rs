//! Which reserved pages go back to the rings.

use super::{Deferral, Outlook, Planner, Review};
use crate::base::timing::RENEWAL;
use crate::base::tuning::{OVERDUE_AFTER, UNUSED_AGE};

impl Planner {
    /// Plans to give back the reserved pages that workers have no use for.
    pub(super) fn plan_trims(&mut self, review: &Review, outlook: &mut Outlook) {
        let Review { now, window, wanted, demand, .. } = *review;
        if now >= self.age_at {
            self.age_at = (now + UNUSED_AGE / 2).next_tick(UNUSED_AGE, self.phase);
            self.sources_mut().for_each(|at| at.ages = [at.ages[1], at.stock.pushed]);
        }
        // After a whole period without a review, all pages from before it are old.
        let has_slept = now >= std::mem::replace(&mut self.reviewed_at, now) + UNUSED_AGE;
        for source in self.sources_mut() {
            let before = std::mem::replace(&mut source.pushed_at_review, source.stock.pushed);
            if has_slept {
                source.ages = source.ages.map(|age| age.max(before));
            }
        }
        let reserved: usize = self.sources().map(|source| source.stock.reserved()).sum();
        // A refill rounds up to a batch, and the size of the window wavers with its estimates.
        let (needed, slack) = (window.size + wanted, (window.size / 4).max(window.batch));
        let is_too_many = reserved > needed + if window.size > 0 { slack } else { 0 };
        let mut surplus = if is_too_many { reserved - needed } else { 0 };
        // A client at its limit makes room for the server whose pages a grab is waiting for.
        let awaited = self.sources().filter(|at| at.is_awaited()).map(|at| at.stock.wanted);
        let mut forbidden = (reserved + awaited.sum::<usize>()).saturating_sub(demand.allowance);
        for source in self.sources_mut() {
            let must = if source.stock.is_draining { usize::MAX } else { forbidden };
            // Another client may be unable to reach any ring but this dry one.
            let is_needed_elsewhere = source.ring.spare_batches() == 0 && wanted == 0;
            let unused =
                source.unused().min(if is_needed_elsewhere { usize::MAX } else { surplus });
            let is_worth_it = source.stock.reserved() >= source.ring.least_give();
            let overdue =
                if crate::planted!("reused-page-never-overdue") { 0 } else { source.stock.overdue };
            let must = source.stock.reserved().min(must).max(overdue);
            source.work.trim = must.max(if is_worth_it { unused } else { 0 });
            outlook.review_at = outlook.review_at.min(source.stock.next_due_at);
            surplus = surplus.saturating_sub(source.work.trim);
            forbidden = forbidden.saturating_sub(source.work.trim);
        }
        if surplus > 0 {
            outlook.review_at = outlook.review_at.min(self.age_at);
        }
    }

    /// Gives up on a large grab whose pages other clients are waiting for, if no more pages are in
    /// sight. While nobody else is waiting, a grab may gather pages for as long as it likes.
    pub(super) fn stop_hoarding(&mut self, review: &mut Review, outlook: &mut Outlook) {
        let Review { now, window, demand, .. } = *review;
        // A grab that is beyond the client's limit can use no pages, however many have gathered.
        let wanted = demand.waiting.max(self.refused.pages);
        if window.spare > 2 * self.hoarded_for {
            self.deferral = Deferral::default();
        }
        let (reserved, lenders) = (self.reserved(), || self.sources().filter(|at| at.lends()));
        let is_hoarding = (1..wanted).contains(&reserved)
            && lenders().any(|source| source.ring.is_contested())
            && lenders().all(|source| source.ring.depth == 0);
        // Small grabs that use a few of the pages are no reason to keep them all.
        let popped: u64 = self.sources().map(|source| source.stock.popped).sum();
        let begins_now = (now, popped + reserved.div_ceil(2) as u64);
        let since =
            self.hoarding.filter(|&(_, half_gone)| popped < half_gone).unwrap_or(begins_now);
        self.hoarding = is_hoarding.then_some(since);
        // Workers that could use the pages need a moment to wake.
        let give_up_at = since.0 + OVERDUE_AFTER;
        if is_hoarding && now < give_up_at {
            outlook.review_at = outlook.review_at.min(give_up_at);
        } else if is_hoarding {
            let until = now + RENEWAL.mul_f64(1.0 + 2.0 * self.random.f64());
            self.deferral = Deferral { until, above: reserved.div_ceil(2) };
            (self.hoarded_for, self.refused.pages, review.wanted) = (wanted, 0, 0);
            self.sources_mut().for_each(|source| source.ages = [source.stock.pushed; 2]);
        }
    }
}
