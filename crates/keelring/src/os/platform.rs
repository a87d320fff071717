//! The operating system, as the cache's platform.

mod reserves;

use crossbeam_utils::CachePadded;
use keelring_protocol::client::cache::{Cache, Platform, Refusal, Step};
use keelring_protocol::{Instant, ServerId};

use crate::LeaseId;
use crate::os::clock::{self, CycleCounter};
use crate::os::registry::ClientNumber;
use crate::os::sync::{EventCount, EventFd};
use crate::os::waits;
pub(crate) use reserves::PlacedReserves;
pub use reserves::Reserves;

/// One client's clocks and wake-ups.
#[derive(Debug)]
pub(crate) struct Os {
    pub cycles: CycleCounter,
    pub reserves: PlacedReserves,
    pub registration: ClientNumber,
    /// Wakes the background thread.
    pub background: EventFd,
    /// Wakes the workers that wait for the background thread.
    pub workers: CachePadded<EventCount>,
}

impl Platform for Os {
    #[inline]
    fn now(&self) -> Instant {
        clock::now()
    }

    #[inline]
    fn cycles(&self) -> u64 {
        self.cycles.cycles()
    }

    #[inline]
    fn thread_hint(&self) -> usize {
        thread_hint()
    }

    #[inline(always)]
    fn prefetch(&self, address: usize) {
        prefetch(address);
    }

    fn wake_background(&self) {
        self.background.notify();
    }

    fn wake_workers(&self) {
        self.workers.notify();
    }

    fn next_lease(&self, server: ServerId) -> LeaseId {
        self.registration.next_lease(server)
    }
}

/// Whether the pages of a lease are still those of the client that has this cache.
#[inline]
pub(crate) fn holds(cache: &Cache<Os>, lease: LeaseId) -> bool {
    lease.client() == cache.platform().registration.number && cache.holds(lease)
}

/// A hash, of six bits, of the address of the calling thread's stack.
///
/// A thread-local variable will not do. In a library that was loaded with `dlopen`, a thread's first
/// access to any such variable allocates, and on full cores that can take seconds.
#[inline]
pub fn thread_hint() -> usize {
    let marker = 0u8;
    let stack = ((&raw const marker).addr() >> 16) as u32;
    (stack.wrapping_mul(0x9e37_79b9) >> 26) as usize
}

/// Begins to load a cache line.
#[inline(always)]
pub fn prefetch(_address: usize) {
    // SAFETY: a prefetch changes nothing, and faults at no address.
    unsafe {
        #[cfg(target_arch = "x86_64")]
        std::arch::asm!("prefetcht0 [{}]", in(reg) _address, options(nostack, preserves_flags));
        #[cfg(target_arch = "aarch64")]
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) _address, options(nostack, preserves_flags));
    }
}

/// Polls a grab or a flush until it ends, and sleeps on `events` in between.
///
/// # Errors
///
/// The refusal with which the call ended.
#[inline]
pub fn block_on<T>(events: &EventCount, mut poll: impl FnMut() -> Step<T>) -> Result<T, Refusal> {
    loop {
        let seen = events.count();
        match poll() {
            Step::Done(result) => return result,
            Step::Wait(_) if waits::is_interrupted() => return Err(Refusal::Contention),
            Step::Wait(until) => events.wait(seen, waits::slice(until - clock::now())),
        }
    }
}
