//! Which reserved pages go back to the rings.

use super::{Deferral, Outlook, Planner, Review};
use crate::Instant;
use crate::tuning::{GATHER_MAX, UNUSED_AGE};

impl Planner {
    /// Plans to give back the reserved pages that workers have no use for.
    pub(super) fn plan_trims(&mut self, review: &Review, outlook: &mut Outlook) {
        let Review { now, marks, wanted, allowance, .. } = *review;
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
        let popped = self.pages_popped();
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
}
