//! Counts of the grabs that a workload scheduled.

use serde::{Deserialize, Serialize};

/// Scheduled grabs by outcome, as workers counted them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Calls {
    pub(crate) scheduled: u64,
    pub(crate) slow: u64,
    pub(crate) refused: u64,
    pub(crate) dropped: u64,
    /// The refusals that said Empty.
    pub(crate) empty: u64,
    /// Grabs that began too late or never, whatever their outcome.
    pub(crate) late: u64,
    /// Grabs that took over a millisecond, whatever their outcome.
    pub(crate) delayed: u64,
    /// The deferred returns that followed their runs. All the pages of one count as one call.
    pub(crate) returns: u64,
    /// Those returns that took over a millisecond.
    pub(crate) delayed_returns: u64,
    /// The pages that they received.
    pub(crate) pages: u64,
    /// The pages that they wrote and read back whole.
    pub(crate) bulk_pages: u64,
    /// Their reads and writes that failed.
    pub(crate) failed_transfers: u64,
    /// The processor time that workers spent inside reads and writes.
    pub(crate) transfer_cpu_ns: u64,
}

impl Calls {
    pub(crate) fn add(&mut self, other: Self) {
        self.scheduled += other.scheduled;
        self.slow += other.slow;
        self.refused += other.refused;
        self.dropped += other.dropped;
        self.empty += other.empty;
        self.late += other.late;
        self.delayed += other.delayed;
        self.returns += other.returns;
        self.delayed_returns += other.delayed_returns;
        self.pages += other.pages;
        self.bulk_pages += other.bulk_pages;
        self.failed_transfers += other.failed_transfers;
        self.transfer_cpu_ns += other.transfer_cpu_ns;
    }

    pub(crate) fn miss_share(self) -> f64 {
        self.share(self.slow + self.refused + self.dropped)
    }

    pub(crate) fn late_share(self) -> f64 {
        self.share(self.late)
    }

    pub(crate) fn refused_share(self) -> f64 {
        self.share(self.refused)
    }

    pub(crate) fn share(self, calls: u64) -> f64 {
        calls as f64 / self.scheduled.max(1) as f64
    }
}
