//! Where a thread's next grab is likely to find what it needs.
//!
//! A thread that has just woken misses the processor's caches at every step of a grab, and each step
//! gives the address for the next. With the addresses of an earlier grab, the misses overlap.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use keelring::parts::thread_hint;

/// Threads are spread over this many sets of addresses.
const STRIPES: usize = 8;

/// The addresses that one grab reads. They are only ever prefetched, so they may be out of date.
#[derive(Default)]
#[repr(align(64))]
pub(crate) struct Hint([AtomicUsize; 7]);

#[derive(Default)]
pub(crate) struct Hints([Hint; STRIPES]);

impl Hints {
    /// The calling thread's hint.
    #[inline(always)]
    pub fn own(&self) -> &Hint {
        &self.0[thread_hint() % STRIPES]
    }
}

/// Begins to load a cache line.
#[inline(always)]
pub(crate) fn prefetch(_address: usize) {
    // SAFETY: a prefetch changes nothing, and faults at no address.
    unsafe {
        #[cfg(target_arch = "x86_64")]
        std::arch::asm!("prefetcht0 [{}]", in(reg) _address, options(nostack, preserves_flags));
        #[cfg(target_arch = "aarch64")]
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) _address, options(nostack, preserves_flags));
    }
}

impl Hint {
    #[inline(always)]
    pub fn prefetch(&self) {
        self.0.iter().for_each(|address| prefetch(address.load(Relaxed)));
    }

    /// Notes the addresses in the cache, and those in the table of handles.
    pub fn note(&self, cache: [usize; 5], table: [usize; 2]) {
        for (hint, address) in self.0.iter().zip(cache.into_iter().chain(table)) {
            hint.store(address, Relaxed);
        }
    }
}
