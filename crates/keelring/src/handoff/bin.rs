//! A fixed place where any thread can leave values for one other, in no order.
//!
//! Unlike a chute it never allocates, so it can be used inside a grab's deadline.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use super::sync::{AtomicU64, AtomicUsize};

/// No page has the highest index.
const VACANT: u64 = u64::MAX;

pub(crate) struct Bin {
    cells: Box<[AtomicU64]>,
    /// How many cells have been tried, which names the next.
    tried: AtomicUsize,
    /// How many have been filled since the last drain began.
    filled: AtomicUsize,
}

impl Bin {
    pub fn new(len: usize) -> Bin {
        let cells = (0..len).map(|_| AtomicU64::new(VACANT)).collect();
        Bin { cells, tried: AtomicUsize::new(0), filled: AtomicUsize::new(0) }
    }

    /// Leaves a value, unless the bin is about full, and says how many are new since the last drain.
    pub fn put(&self, value: u64) -> Option<usize> {
        let cell = &self.cells[self.tried.fetch_add(1, Relaxed) % self.cells.len()];
        cell.compare_exchange(VACANT, value, Relaxed, Relaxed).ok()?;
        // Pairs with the swap in `drain`, which then sees the cell.
        Some(self.filled.fetch_add(1, Release) + 1)
    }

    /// Hands every value that has been left to `receive`. Only one thread may call this.
    pub fn drain(&self, receive: impl FnMut(u64)) {
        if self.filled.swap(0, Acquire) > 0 {
            let full = self.cells.iter().filter(|cell| cell.load(Relaxed) != VACANT);
            full.map(|cell| cell.swap(VACANT, Relaxed)).for_each(receive);
        }
    }
}
