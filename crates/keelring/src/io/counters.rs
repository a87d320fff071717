//! How much a client has read and written, and how long that took.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crossbeam_utils::CachePadded;
use serde::Serialize;

/// A client's reads, or its writes. One call is one transfer, however many pages it touches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct TransferStats {
    /// Transfers that succeeded.
    pub completed: u64,
    /// The bytes that they moved.
    pub bytes: u64,
    /// The nanoseconds that they took in all, including any wait for a channel.
    pub total_ns: u64,
    /// The nanoseconds that the slowest of them took.
    pub max_ns: u64,
    /// Transfers that had valid arguments, and failed.
    pub failed: u64,
}

#[derive(Default)]
pub(crate) struct TransferCounters(CachePadded<[AtomicU64; 5]>);

impl TransferCounters {
    pub fn record(&self, succeeded: bool, len: usize, took: Duration) {
        let ([completed, bytes, total_ns, max_ns, failed], ns) = (&*self.0, took.as_nanos() as u64);
        if !succeeded {
            failed.fetch_add(1, Relaxed);
            return;
        }
        completed.fetch_add(1, Relaxed);
        bytes.fetch_add(len as u64, Relaxed);
        total_ns.fetch_add(ns, Relaxed);
        max_ns.fetch_max(ns, Relaxed);
    }

    pub fn snapshot(&self) -> TransferStats {
        let [completed, bytes, total_ns, max_ns, failed] =
            self.0.each_ref().map(|counter| counter.load(Relaxed));
        TransferStats { completed, bytes, total_ns, max_ns, failed }
    }
}
