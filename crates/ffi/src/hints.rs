//! Where a client's next grab is likely to find what it needs.
//!
//! A thread that has just woken misses the processor's caches at every step of a grab, and each step
//! gives the address for the next. With the addresses of an earlier grab, the misses overlap.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use keelring::parts::prefetch;

/// The addresses that one grab reads. They are only ever prefetched, so they may be out of date.
#[derive(Default)]
#[repr(align(64))]
pub(crate) struct Hint([AtomicUsize; 7]);

impl Hint {
    #[inline(always)]
    pub fn prefetch(&self) {
        self.0.iter().for_each(|address| prefetch(address.load(Relaxed)));
    }

    /// Notes the addresses in the cache, and those in the table of handles.
    #[inline(always)]
    pub fn note(&self, cache: [usize; 5], table: [usize; 2]) {
        for (hint, address) in self.0.iter().zip(cache.into_iter().chain(table)) {
            hint.store(address, Relaxed);
        }
    }
}
