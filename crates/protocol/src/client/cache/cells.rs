//! What a client knows of each page that its workers have, or can grab, on one server.
//!
//! 1. Each position of the ledger has a *cell*. Just before a page enters the reserve, the background
//!    thread makes its cell say that nothing is written yet. It does so for the client's own returns too.
//! 2. The page's [`Handle`] carries the position. A grab and a return do not touch the cell.
//! 3. [Transfers](crate::client::transfer) keep the page's *written length* in the cell.
//!
//! There are at most a third more cells than the client has ever had pages of that server at once.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};

use super::handle::Handle;
use super::sync::zeroed;
use crate::layout::{Geometry, PAGE_SIZE};
use crate::{HeldPage, LeaseId, planted};

/// The cells in the first level. Each further level has twice as many as the one before.
const FIRST_LEN: usize = 1 << 12;
const LEVELS: usize = 19;

// A cell has the lease's serial number in bits 63..44, the page's index in 43..15, and then these.
/// A write has found the cell claimed.
const CONTENDED: u64 = 1 << 14;
/// A write that will raise the written length is under way.
const CLAIMED: u64 = 1 << 13;
const WRITTEN: u64 = CLAIMED - 1;
const INDEX_SHIFT: u32 = 15;
const LEASE_SHIFT: u32 = INDEX_SHIFT + Geometry::PAGES_MAX.ilog2();

const _: () = assert!(PAGE_SIZE as u64 <= WRITTEN && Geometry::PAGES_MAX.is_power_of_two());
const _: () = assert!(LeaseId::SERIAL_MASK as u64 <= u64::MAX >> LEASE_SHIFT);
const _: () = assert!(FIRST_LEN << (LEVELS - 1) >= 2 * Geometry::PAGES_MAX as usize);

/// One server's cells. They never move, so any thread may use them without a lock.
#[derive(Default)]
pub struct Cells {
    /// They are boxed so that the parts of the cache which a grab reads stay close together.
    levels: Box<[OnceLock<Box<[AtomicU64]>>; LEVELS]>,
}

/// One held page's cell.
///
/// A worker may stall for so long that the cell passes to a later lease. From then on the page counts as
/// fully written, and the cell is left alone. That worker's transfer fails for its lost lease.
#[derive(Clone, Copy)]
pub(crate) struct PageCell<'a> {
    word: &'a AtomicU64,
    /// What the word was when the page got it.
    fresh: u64,
}

/// What a write learns when it asks to raise a page's written length.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Claim {
    /// The page is written that far already.
    Needless,
    /// No other write goes beyond `written` until [`release`](PageCell::release).
    Won { written: usize, is_contended: bool },
    /// Another write has the claim.
    Lost,
}

impl Cells {
    /// How many bytes at the start of a held page have been written since its grab.
    pub fn written(&self, page: Handle) -> usize {
        self.of(page).written()
    }

    pub(crate) fn of(&self, page: Handle) -> PageCell<'_> {
        PageCell { word: self.word(page.position()), fresh: fresh(page.lease(), page.index()) }
    }

    #[inline]
    fn word(&self, position: u32) -> &AtomicU64 {
        let (level, at) = locate(position as usize);
        &self.levels[level].get().expect("a cell exists before a handle has its position")[at]
    }

    /// Makes the cells of these pages say that nothing is written. Only the background thread calls this.
    pub(super) fn reset(&self, lease: LeaseId, pages: &[HeldPage]) {
        // Most pages lie in the same level as the page before.
        let (mut first, mut cells): (usize, &[AtomicU64]) = (0, &[]);
        for page in pages {
            let position = page.position() as usize;
            let cell = cells.get(position.wrapping_sub(first)).unwrap_or_else(|| {
                let (level, at) = locate(position);
                cells = self.levels[level].get_or_init(|| zeroed(FIRST_LEN << level));
                first = position - at;
                &cells[at]
            });
            let mut word = fresh(lease, page.index());
            if planted!("cell-keeps-its-written-length") {
                word |= cell.load(Relaxed) & WRITTEN;
            }
            // The reserve passes this store on to the worker that grabs the page.
            cell.store(word, Relaxed);
        }
    }

    /// Enters the indices of pages whose cells were [reset](Self::reset) with the index zero. The worker that calls
    /// this may have stalled, so it leaves alone the cells that have passed to a later lease.
    pub(super) fn name(&self, lease: LeaseId, pages: &[HeldPage]) {
        for page in pages {
            let (cell, named) = (self.word(page.position()), fresh(lease, page.index()));
            let is_ours = |word| word == fresh(lease, 0) || planted!("old-errand-names-a-new-cell");
            _ = cell.fetch_update(Relaxed, Relaxed, |word| is_ours(word).then_some(named));
        }
    }

    /// The index of the page at a position, which costs a cache miss.
    pub(super) fn index_at(&self, position: u32) -> u32 {
        (self.word(position).load(Relaxed) >> INDEX_SHIFT) as u32 % Geometry::PAGES_MAX
    }
}

impl PageCell<'_> {
    pub fn written(self) -> usize {
        self.written_in(self.word.load(Acquire))
    }

    /// Asks for the sole right to write beyond the written length, if that is less than `end`.
    pub fn claim(self, end: usize) -> Claim {
        let claim = |word: u64| {
            let flag = if word & CLAIMED == 0 { CLAIMED } else { CONTENDED };
            (self.written_in(word) < end).then_some(word | flag)
        };
        match self.word.fetch_update(AcqRel, Acquire, claim) {
            Err(_) => Claim::Needless,
            Ok(word) if word & CLAIMED != 0 && !planted!("two-writes-pad-one-page") => Claim::Lost,
            Ok(word) => {
                Claim::Won { written: self.written_in(word), is_contended: word & CONTENDED != 0 }
            }
        }
    }

    /// Ends a claim, and raises the written length to at least `written`.
    pub fn release(self, written: usize) {
        let release = |word: u64| {
            let written = (word & WRITTEN).max(written as u64);
            self.is_ours(word).then_some(word & !(CLAIMED | WRITTEN) | written)
        };
        _ = self.word.fetch_update(AcqRel, Acquire, release);
    }

    fn written_in(self, word: u64) -> usize {
        if self.is_ours(word) { (word & WRITTEN) as usize } else { PAGE_SIZE }
    }

    fn is_ours(self, word: u64) -> bool {
        (word ^ self.fresh) >> INDEX_SHIFT == 0 || planted!("old-write-ends-next-leases-claim")
    }
}

#[inline]
fn fresh(lease: LeaseId, index: u32) -> u64 {
    u64::from(lease.to_raw() & LeaseId::SERIAL_MASK) << LEASE_SHIFT
        | u64::from(index) << INDEX_SHIFT
}

/// A cell's level, and its place within that level.
#[inline]
fn locate(position: usize) -> (usize, usize) {
    let level = (position / FIRST_LEN + 1).ilog2() as usize;
    (level, position + FIRST_LEN - (FIRST_LEN << level))
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEASE: LeaseId = LeaseId::from_raw(u32::MAX);

    #[test]
    fn an_errand_names_only_the_cells_of_its_own_lease() {
        let (cells, next) = (Cells::default(), LeaseId::from_raw(1));
        cells.reset(LEASE, &[HeldPage::new(0, 1), HeldPage::new(0, 2)]);
        cells.reset(next, &[HeldPage::new(9, 2)]);
        cells.name(LEASE, &[HeldPage::new(7, 1), HeldPage::new(8, 2)]);
        assert_eq!([1, 2].map(|position| cells.index_at(position)), [7, 9]);
    }

    #[test]
    fn a_cell_in_any_level_starts_afresh_with_each_page() {
        let (cells, mut rng) = (Cells::default(), fastrand::Rng::with_seed(1));
        for _ in 0..3 {
            let positions = rng.choose_multiple(0..40_000, 30_000).into_iter();
            let page = |position| HeldPage::new(rng.u32(..Geometry::PAGES_MAX), position);
            let pages = Vec::from_iter(positions.map(page));
            cells.reset(LEASE, &pages);
            for cell in pages.iter().map(|&page| cells.of(Handle::new(LEASE, page))) {
                assert_eq!(cell.claim(1), Claim::Won { written: 0, is_contended: false });
                assert_eq!(cell.claim(1), Claim::Lost);
                cell.release(PAGE_SIZE);
                assert_eq!(cell.claim(PAGE_SIZE), Claim::Needless);
            }
        }
    }
}
