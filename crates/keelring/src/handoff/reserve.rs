//! A ring of values that one thread pushes and any thread pops.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use crossbeam_utils::CachePadded;

use super::sync::AtomicU64;

/// Consumers add up all their reserves each time that one has fallen by this much.
const COUNT_STEP: usize = 128;

/// A consumer copies values out first, and then claims them with one CAS. If the producer has
/// overwritten them meanwhile, the head has moved, so the CAS loses and the copy is thrown away.
pub struct Reserve {
    /// Values ever popped.
    head: CachePadded<AtomicU64>,
    /// Values ever pushed.
    tail: CachePadded<AtomicU64>,
    cells: Box<[AtomicU64]>,
}

impl Reserve {
    /// An empty one. The capacity is a power of two.
    pub fn new(capacity: usize) -> Reserve {
        assert!(capacity.is_power_of_two());
        Reserve {
            head: CachePadded::new(AtomicU64::new(0)),
            tail: CachePadded::new(AtomicU64::new(0)),
            // Not zero, so that the memory is faulted in now rather than during refills.
            cells: (0..capacity).map(|_| AtomicU64::new(u64::MAX)).collect(),
        }
    }

    /// How many values have ever been popped.
    pub fn popped(&self) -> u64 {
        self.head.load(Relaxed)
    }

    /// How many values it has.
    #[allow(clippy::len_without_is_empty)]
    pub fn len(&self) -> usize {
        // Pairs with `pop`'s CAS: a consumer has read a cell before the producer reuses it.
        let head = self.head.load(Acquire);
        (self.tail.load(Relaxed) - head) as usize
    }

    /// How many more fit.
    pub fn room(&self) -> usize {
        self.cells.len().saturating_sub(self.len())
    }

    /// Pushes as many values as fit, and says how many. Only one thread may push.
    pub fn push(&self, values: impl Iterator<Item = u64>) -> usize {
        let first = self.tail.load(Relaxed);
        let mut end = first;
        for value in values.take(self.room()) {
            self.cell(end).store(value, Relaxed);
            end += 1;
        }
        // Pairs with the load in `pop`, which then sees the cells.
        self.tail.store(end, Release);
        (end - first) as usize
    }

    /// Pops the oldest values into `out`. Says how many, and how many it left.
    #[inline]
    pub fn pop(&self, out: &mut [u64]) -> (usize, usize) {
        // Acquiring the head shows us the tail that its last mover saw, so it is never behind.
        let mut head = self.head.load(Acquire);
        loop {
            let len = (self.tail.load(Acquire) - head) as usize;
            let count = len.min(out.len());
            if count == 0 {
                return (0, len);
            }
            for (position, value) in (head..).zip(&mut out[..count]) {
                *value = self.cell(position).load(Relaxed);
            }
            match self.head.compare_exchange(head, head + count as u64, Release, Acquire) {
                Ok(_) => return (count, len - count),
                Err(moved) => head = moved,
            }
        }
    }

    /// Whether a pop that got `count` values and `left` others should add up all the reserves.
    #[inline]
    pub fn is_time_to_count(count: usize, left: usize) -> bool {
        // Near the end, the steps halve.
        let changed = (left + count) ^ left;
        changed >= COUNT_STEP || changed > left
    }

    #[inline]
    fn cell(&self, position: u64) -> &AtomicU64 {
        &self.cells[position as usize & (self.cells.len() - 1)]
    }
}
