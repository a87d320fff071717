//! What workers and the background thread tell each other while the reserves fall short.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use super::counters::Counter;
use super::waiters::Waiters;
use crate::Instant;
use crate::base::tuning;
use crate::client::policy::{Deferral, Refusals};

/// How exactly a run of refusals is dated. Many threads may be refused at once, and most of them then only read.
const RUN_GRAIN: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Shortage {
    pub waiters: Waiters,
    /// The pages that refused grabs have ever asked for. Unmet demand is demand too.
    pub refused: Counter,
    /// Whether no server can be expected to have pages for us before its back-off ends.
    pub is_dry: AtomicBool,
    /// Whether a waiting grab must be woken when a search finds a ring dry.
    pub is_watching_rings: AtomicBool,
    /// When the first refused grab of this shortage began, or zero if there has been none.
    since: AtomicU64,
    /// The present run of refusals: when its first grab ended, and when its last grab began and ended.
    run: [AtomicU64; 3],
    deferred_until: AtomicU64,
    deferred_above: AtomicUsize,
}

impl Shortage {
    /// Notes that a grab which began at `began` is refused `now`.
    pub fn note_refusal(&self, began: Instant, now: Instant) {
        if self.since.load(Relaxed) == 0 {
            self.since.store(began.0, Relaxed);
        }
        let [first_ended, last_began, last_ended] = &self.run;
        let before = Instant(last_ended.load(Relaxed));
        if before.0 == 0 || began >= before + tuning::RETRY_GAP {
            first_ended.store(now.0, Relaxed);
        } else if now < before + RUN_GRAIN {
            return;
        }
        last_began.store(began.0, Relaxed);
        last_ended.store(now.0, Relaxed);
    }

    /// The latest run of refusals. The background thread may hear of them much later.
    pub fn refusals(&self) -> Refusals {
        let [since, retried_at] = [0, 1].map(|at| Instant(self.run[at].load(Relaxed)));
        Refusals { since, retried_at }
    }

    /// Notes that grabs are worth waiting for again.
    pub fn end(&self) {
        self.since.store(0, Relaxed);
    }

    /// Whether a grab should be refused without waiting.
    ///
    /// Once a grab has waited in vain, the next is likely to do so too. If every worker slept out
    /// its deadline, call after call, the wake-ups alone would take the processors from the threads
    /// that could end the shortage. A caller with a long deadline has chosen to wait.
    pub fn should_fail_fast(&self, now: Instant, deadline: Duration) -> bool {
        let since = self.since.load(Relaxed);
        deadline < tuning::OVERDUE_AFTER
            && since != 0
            && (self.is_dry.load(Relaxed) || now - Instant(since) >= tuning::OVERDUE_AFTER)
    }

    pub fn deferral(&self) -> Deferral {
        Deferral {
            until: Instant(self.deferred_until.load(Relaxed)),
            above: self.deferred_above.load(Relaxed),
        }
    }

    pub fn set_deferral(&self, deferral: Deferral) {
        self.deferred_above.store(deferral.above, Relaxed);
        self.deferred_until.store(deferral.until.0, Relaxed);
    }
}
