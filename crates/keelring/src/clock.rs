//! The clock that leases are measured on.

use keelring_protocol::Instant;
use rustix::time::{ClockId, clock_gettime};

/// The time since boot. Unlike `std`'s clock, it counts while the machine is suspended.
#[inline]
pub fn now() -> Instant {
    let time = clock_gettime(ClockId::Boottime);
    Instant(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
}
