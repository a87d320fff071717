//! The clock that leases are measured on, and a cheaper counter for the fast path.

use keelring_protocol::Instant;
use rustix::time::{ClockId, clock_gettime};

/// The time since boot. Unlike `std`'s clock, it counts while the machine is suspended.
#[inline]
pub fn now() -> Instant {
    let time = clock_gettime(ClockId::Boottime);
    Instant(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
}

/// The processor's time-stamp counter where the kernel trusts it, and otherwise [`now`].
///
/// Reading the counter takes one instruction and touches no memory. A thread that has just woken
/// would miss the CPU's caches several times on its way through `clock_gettime`.
#[derive(Clone, Copy, Debug)]
pub struct CycleCounter {
    /// A time, and a reading of the time-stamp counter from just after it.
    origin: Option<(Instant, u64)>,
}

impl Default for CycleCounter {
    fn default() -> CycleCounter {
        // The kernel chooses this source only if the counters of all processors agree.
        let source = "/sys/devices/system/clocksource/clocksource0/current_clocksource";
        let is_trusted = std::fs::read(source).is_ok_and(|name| name == b"tsc\n");
        CycleCounter { origin: Some(now()).zip(read_tsc()).filter(|_| is_trusted) }
    }
}

impl CycleCounter {
    /// The count now.
    #[inline]
    pub fn cycles(&self) -> u64 {
        self.origin.and_then(|_| read_tsc()).unwrap_or_else(|| now().0)
    }

    /// A count that is reached at `instant`, or sooner.
    pub fn cycles_at(&self, instant: Instant) -> u64 {
        let Some((origin, origin_cycles)) = self.origin else { return instant.0 };
        // In this order, a stall between two readings can only make the rate and the result lower.
        // So can a suspension, during which the counter stops or starts over.
        let (cycles, now) = (self.cycles(), now());
        let rate = cycles.saturating_sub(origin_cycles) as f64 / (now.0 - origin.0).max(1) as f64;
        cycles + (instant.0.saturating_sub(now.0) as f64 * rate) as u64
    }
}

#[inline]
fn read_tsc() -> Option<u64> {
    // SAFETY: every x86-64 processor has this instruction.
    #[cfg(target_arch = "x86_64")]
    return Some(unsafe { std::arch::x86_64::_rdtsc() });
    #[cfg(not(target_arch = "x86_64"))]
    None
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_count_is_never_reached_after_its_instant() {
        let counter = CycleCounter::default();
        for _ in 0..20 {
            std::thread::sleep(Duration::from_millis(1));
            let instant = now() + Duration::from_millis(2);
            let cycles = counter.cycles_at(instant);
            // The kernel's clock is steered by up to 0.05%, which the counter is not.
            while now() < instant + Duration::from_micros(5) {}
            assert!(counter.cycles() >= cycles);
        }
    }
}
