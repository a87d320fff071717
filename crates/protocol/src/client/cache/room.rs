//! Cells for the reserves' small rings, close to the rest of what a grab reads.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use super::reserve::RingCell;
use super::sync::RESERVE_LEN_MIN;

/// A larger ring would use up the room in one burst, and a reserve soon leaves it again.
const RING_LEN_MAX: usize = 2 * RESERVE_LEN_MIN;

pub(super) struct Room {
    cells: &'static [RingCell],
    used: AtomicUsize,
}

impl Room {
    pub fn new(cells: &'static [RingCell]) -> Room {
        Room { cells, used: AtomicUsize::new(0) }
    }

    /// Cells that no other ring has. Only the background thread calls this.
    pub fn take(&self, len: usize) -> Option<&'static [RingCell]> {
        let used = self.used.load(Relaxed);
        let cells = self.cells.get(used..used + len).filter(|_| len <= RING_LEN_MAX)?;
        self.used.store(used + len, Relaxed);
        Some(cells)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client::cache::sync::zeroed;

    #[test]
    fn small_rings_get_cells_of_their_own_while_there_are_some() {
        let cells: &[RingCell] = Box::leak(zeroed(4 * RESERVE_LEN_MIN));
        let room = Room::new(cells);
        let start = |ring: &[RingCell]| cells.element_offset(&ring[0]).unwrap() / RESERVE_LEN_MIN;
        let starts = [4, 1, 2, 2, 1, 1].map(|len| room.take(len * RESERVE_LEN_MIN).map(start));
        assert_eq!(starts, [None, Some(0), Some(1), None, Some(3), None]);
    }
}
