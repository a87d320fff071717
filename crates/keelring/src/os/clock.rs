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
    is_trusted: bool,
}

impl Default for CycleCounter {
    fn default() -> CycleCounter {
        // The kernel chooses this source only if the counters of all processors agree.
        let source = "/sys/devices/system/clocksource/clocksource0/current_clocksource";
        let is_trusted = std::fs::read(source).is_ok_and(|name| name == b"tsc\n");
        CycleCounter { is_trusted }
    }
}

impl CycleCounter {
    /// The count now.
    #[inline]
    pub fn cycles(&self) -> u64 {
        if self.is_trusted
            && let Some(cycles) = read_tsc()
        {
            return cycles;
        }
        nanoseconds()
    }
}

/// Kept out of line, so that the fast grab is one straight run of code.
#[cold]
#[inline(never)]
fn nanoseconds() -> u64 {
    now().0
}

#[inline]
fn read_tsc() -> Option<u64> {
    // SAFETY: every x86-64 processor has this instruction.
    #[cfg(target_arch = "x86_64")]
    return Some(unsafe { std::arch::x86_64::_rdtsc() });
    #[cfg(not(target_arch = "x86_64"))]
    None
}
