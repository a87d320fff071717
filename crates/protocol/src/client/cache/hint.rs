//! Where a client's next grab is likely to find its page.
//!
//! A thread that has just woken misses the processor's caches at every step of a grab, and each step gives
//! the address for the next: the choice of server, that server's head, and the cell. With the address of
//! an earlier grab's cell, the last two misses overlap.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use super::platform::{LINE_LEN, Platform};
use super::reserve::CELL_LEN;

/// The address of a cell in a reserve. It is only ever prefetched, so it may be out of date.
#[derive(Default)]
pub(super) struct Hint(AtomicUsize);

impl Hint {
    /// A hint covers so many pages. Each renewal costs every other running worker a miss.
    pub const PAGES: usize = 32;

    #[inline(always)]
    pub fn prefetch(&self, platform: &(impl Platform + ?Sized)) {
        let cell = self.0.load(Relaxed);
        for line in 0..Hint::PAGES * CELL_LEN / LINE_LEN + 1 {
            platform.prefetch(cell + line * LINE_LEN);
        }
    }

    #[inline(always)]
    pub fn note(&self, cell: usize) {
        self.0.store(cell, Relaxed);
    }
}
