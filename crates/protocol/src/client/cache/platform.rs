//! What the cache needs from the machine. The library and the simulator each provide it.

use crate::{Instant, LeaseId, ServerId};

/// The bytes in a cache line.
pub(super) const LINE_LEN: usize = 64;

/// Clocks and wake-ups. No method may block, allocate or take a lock.
pub trait Platform {
    /// The time on the clock of the [`Runtime`](crate::Runtime).
    fn now(&self) -> Instant;

    /// A counter that is cheaper to read than [`now`](Self::now), and rises at a steady rate of
    /// at most a few billion a second. It may jump when the machine wakes from being suspended.
    #[inline]
    fn cycles(&self) -> u64 {
        self.now().0
    }

    /// Marks a place between two shared reads of a grab. The simulator lets other threads run there.
    #[inline(always)]
    fn preemption_point(&self) {}

    /// Begins to load the cache line at an address, which may be any number.
    #[inline(always)]
    fn prefetch(&self, _address: usize) {}

    /// A number that tends to differ between threads, and to stay the same for one thread.
    fn thread_hint(&self) -> usize;

    /// Makes the background thread call [`Refiller::review`](super::Refiller::review) soon.
    fn wake_background(&self);

    /// Makes every waiting [`Grab`](super::Grab) and [`Flush`](super::Flush) poll again.
    fn wake_workers(&self);

    /// The id of a server's next lease: one that names `server`, and has not been used lately.
    fn next_lease(&self, server: ServerId) -> LeaseId;
}
