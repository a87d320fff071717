//! The model of a NIC: a fixed latency, and one unit that executes all atomics at a fixed rate.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

pub(crate) struct EmulatedNic {
    latency_ns: u64,
    atomics_per_s: u64,
    /// When the atomic unit will have worked off its queue. Idle time earns no credit.
    free_at: AtomicU64,
}

impl EmulatedNic {
    pub(crate) fn new(latency: Duration, atomics_per_s: u64) -> Self {
        let latency_ns = latency.as_nanos().try_into().unwrap_or(u64::MAX);
        Self { latency_ns, atomics_per_s, free_at: AtomicU64::new(0) }
    }

    /// Queues a work list's atomics, and says when the work list may be executed and answered.
    pub(crate) fn due(&self, arrival: u64, atomics: u64) -> u64 {
        let mut done = arrival;
        if atomics > 0 && self.atomics_per_s > 0 {
            let cost_ns = (atomics * 1_000_000_000).div_ceil(self.atomics_per_s);
            let _ = self.free_at.fetch_update(Relaxed, Relaxed, |free_at| {
                done = free_at.max(arrival).saturating_add(cost_ns);
                Some(done)
            });
        }
        done.saturating_add(self.latency_ns)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn atomics_queue_and_other_verbs_do_not() {
        let nic = EmulatedNic::new(Duration::from_micros(3), 2_000_000);
        assert_eq!(nic.due(1_000, 4), 1_000 + 2_000 + 3_000);
        assert_eq!(nic.due(1_000, 1), 1_000 + 2_500 + 3_000);
        assert_eq!(nic.due(1_000, 0), 1_000 + 3_000);
    }

    #[test]
    fn idle_time_earns_no_credit() {
        let nic = EmulatedNic::new(Duration::ZERO, 1_000);
        assert_eq!(nic.due(60_000_000_000, 1_000), 61_000_000_000);
    }
}
