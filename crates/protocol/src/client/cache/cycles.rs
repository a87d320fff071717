//! Deadlines on the platform's cycle counter, which is all that the fast grab reads of time.

use std::cell::Cell;
use std::num::NonZeroU64;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use super::platform::Platform;
use crate::Instant;

/// A window that is either closed, or open until the cycle counter reaches some count.
///
/// A worker may lose its processor between reading the counter and reading the window. So "closed"
/// is a state of its own, and is never stored as "open until now".
#[derive(Default)]
pub(super) struct CycleWindow(AtomicU64);

impl CycleWindow {
    /// Whether the window was open when the counter showed `cycles`, or has been open since.
    #[inline]
    pub fn is_open(&self, cycles: u64) -> bool {
        // The range is bounded on both sides, so a counter that jumps either way fails the test.
        let until = self.0.load(Relaxed);
        until != 0 && until.wrapping_sub(cycles).wrapping_sub(1) < u32::MAX.into()
    }

    /// Opens the window until a count, or closes the window.
    pub fn set(&self, until: Option<NonZeroU64>) {
        // A client that closes sets its flag and then closes the window. The background thread sets
        // the window and then reads that flag.
        self.0.store(until.map_or(0, NonZeroU64::get), SeqCst);
    }
}

/// Converts times to counts, at the rate that the counter has had so far.
pub(super) struct CycleRate {
    /// A time, and a reading of the counter from just after that time.
    origin: Cell<(Instant, u64)>,
}

impl CycleRate {
    pub fn new(platform: &dyn Platform) -> CycleRate {
        CycleRate { origin: Cell::new((platform.now(), platform.cycles())) }
    }

    /// A count that is reached at `instant` or sooner, unless `instant` has passed.
    pub fn cycles_at(&self, platform: &dyn Platform, instant: Instant) -> Option<NonZeroU64> {
        // In this order, a stall between two readings can only make the rate and the result lower.
        let (cycles, now) = (platform.cycles(), platform.now());
        let (origin, origin_cycles) = self.origin.get();
        let Some(counted) = cycles.checked_sub(origin_cycles) else {
            // The counter has started over, as some do when the machine wakes from suspension.
            self.origin.set((now, platform.cycles()));
            return None;
        };
        let rate = counted as f64 / (now.0 - origin.0).max(1) as f64;
        let instant = if crate::planted!("closed-is-a-time") { instant.max(now) } else { instant };
        let remaining = instant.0.checked_sub(now.0)?;
        NonZeroU64::new(cycles + (remaining as f64 * rate) as u64)
    }
}
