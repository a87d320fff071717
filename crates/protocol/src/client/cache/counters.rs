//! The counts behind a client's statistics.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// A count that orders nothing else.
#[derive(Debug, Default)]
pub struct Counter(AtomicU64);

impl Counter {
    /// Raises the count.
    pub fn add(&self, count: usize) {
        self.0.fetch_add(count as u64, Relaxed);
    }

    /// Replaces the count.
    pub fn set(&self, value: u64) {
        self.0.store(value, Relaxed);
    }

    /// Reads the count.
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// What has happened in a cache since it was made.
#[derive(Debug, Default)]
#[non_exhaustive]
pub struct Counters {
    /// Grabs that the reserves could not serve at once.
    pub cold_grabs: Counter,
    /// Grabs that were refused as [`Empty`](super::Refusal::Empty).
    pub refused_empty: Counter,
    /// Grabs that were refused as [`Contention`](super::Refusal::Contention).
    pub refused_contention: Counter,
    /// Grabs that were refused as [`Unreachable`](super::Refusal::Unreachable).
    pub refused_unreachable: Counter,
    /// Grabs that were refused as [`TooFew`](super::Refusal::TooFew).
    pub refused_too_few: Counter,
    /// Grabs that were refused as [`OverLimit`](super::Refusal::OverLimit).
    pub refused_over_limit: Counter,
    /// Leases that were lost.
    pub leases_lost: Counter,
    /// Returned pages that went straight to a reserve.
    pub reused: Counter,
    /// Pages that a flush moved from a reserve to an outbox.
    pub(super) unreserved: Counter,
    /// Pages that left a reserve for a grab that then failed.
    pub put_back: Counter,
    /// Pages that have gone from an outbox to the ring.
    pub(super) delivered: Counter,
}

/// Where one server's pages are within a client.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ServerLevels {
    /// Pages in the reserve.
    pub reserved: u64,
    /// Pages that workers have.
    pub held: u64,
    /// Returned pages that are not in the ring yet.
    pub outbox: u64,
}
