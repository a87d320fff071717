//! What a client knows of each page that its workers have, or can grab, on one server.
//!
//! 1. The background thread gives a page a vacant *cell*, just before that page enters the reserve.
//!    It does so for the client's own returns too. The cell says that nothing is written yet.
//! 2. The page's [`Handle`] carries the cell's *position*. A grab and a return do not touch the cell.
//! 3. [Transfers](crate::client::transfer) keep the page's *written length* in the cell.
//! 4. The background thread vacates the cell when the page is returned, trimmed or sealed, and
//!    vacates all cells when the lease is lost.
//!
//! There are at most a third more cells than the client has ever had pages of that server at once.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};

use super::handle::{Handle, Reserved};
use super::sync::zeroed;
use crate::layout::{Geometry, PAGE_SIZE};
use crate::{LeaseId, planted};

/// The cells in the first level. Each further level has twice as many as the one before.
const FIRST_LEN: usize = 1 << 12;
const LEVELS: usize = 19;

/// The cells grow when less than one in so many is vacant.
const VACANT_SHARE: usize = 4;

/// More cache misses than a core can have outstanding.
const LOADED_TOGETHER: usize = 64;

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

    /// The 64 cells that one word of [`Vacancies`] stands for.
    fn provide(&self, group: usize) -> &[AtomicU64] {
        let (level, at) = locate(group * 64);
        &self.levels[level].get_or_init(|| zeroed(FIRST_LEN << level))[at..][..64]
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

/// Which of one server's cells are vacant. Only the background thread knows that.
#[derive(Default)]
pub(super) struct Vacancies {
    /// A bit for each cell, which is set if that cell is vacant.
    groups: Vec<u64>,
    vacant: usize,
    /// The search goes round the groups, so the pages of one refill get cells that are close together.
    next: usize,
}

impl Vacancies {
    /// Gives each of these pages a cell.
    pub fn fill(&mut self, cells: &Cells, lease: LeaseId, mut indices: &[u32]) -> Vec<Reserved> {
        let mut pages = Vec::with_capacity(indices.len());
        while !indices.is_empty() {
            let group = self.find_group();
            let (bits, words) = (&mut self.groups[group], cells.provide(group));
            let (these, rest) = indices.split_at(indices.len().min(bits.count_ones() as usize));
            pages.extend(these.iter().map(|&index| {
                let (at, mut word) = (bits.trailing_zeros() as usize, fresh(lease, index));
                *bits &= *bits - 1;
                if planted!("cell-keeps-its-written-length") {
                    word |= words[at].load(Relaxed) & WRITTEN;
                }
                // The reserve passes this store on to the worker that grabs the page.
                words[at].store(word, Relaxed);
                Reserved::new(index, (group * 64 + at) as u32)
            }));
            (self.vacant, indices) = (self.vacant - these.len(), rest);
        }
        pages
    }

    /// The next group that has a vacant cell.
    fn find_group(&mut self) -> usize {
        loop {
            match self.groups.get(self.next) {
                Some(0) => self.next += 1,
                Some(_) => return self.next,
                None if self.vacant * VACANT_SHARE > self.groups.len() * 64 => self.next = 0,
                None => {
                    self.groups.push(u64::MAX);
                    self.vacant += 64;
                }
            }
        }
    }

    /// Vacates the cells of pages of the current lease, and replaces each position with its page's index.
    ///
    /// Each cell is a cache miss. Those overlap only in a loop that does nothing but load.
    pub fn vacate(&mut self, cells: &Cells, positions: &mut [u32]) {
        let mut vacated = 0;
        for positions in positions.chunks_mut(LOADED_TOGETHER) {
            let mut words = [cells.word(positions[0]); LOADED_TOGETHER];
            for (word, &position) in words.iter_mut().zip(&*positions) {
                *word = cells.word(position);
            }
            for &position in &*positions {
                let (bits, bit) = (&mut self.groups[position as usize / 64], 1 << (position % 64));
                vacated += usize::from(*bits & bit == 0);
                *bits |= bit;
            }
            for (position, word) in positions.iter_mut().zip(&words) {
                *position = (word.load(Relaxed) >> INDEX_SHIFT) as u32 % Geometry::PAGES_MAX;
            }
        }
        self.vacant += vacated;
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
    use std::collections::HashSet;

    use super::*;

    const LEASE: LeaseId = LeaseId::from_raw(u32::MAX);

    #[test]
    fn held_pages_never_share_a_cell_and_cells_follow_their_number_not_their_indices() {
        const HELD: usize = 30_000;
        let (cells, mut vacancies) = (Cells::default(), Vacancies::default());
        let (mut held, mut taken) = (Vec::new(), HashSet::new());
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..300 {
            let indices =
                Vec::from_iter((held.len()..HELD).map(|_| rng.u32(..Geometry::PAGES_MAX)));
            let pages = vacancies.fill(&cells, LEASE, &indices);
            assert!(pages.iter().map(|page| page.index()).eq(indices));
            assert!(pages.iter().all(|page| taken.insert(page.position())));
            held.extend(pages);
            for _ in 0..rng.usize(..5_000) {
                let page = Handle::new(LEASE, held.swap_remove(rng.usize(..held.len())));
                assert_eq!(cells.of(page).claim(1), Claim::Won { written: 0, is_contended: false });
                assert_eq!(cells.of(page).claim(1), Claim::Lost);
                cells.of(page).release(PAGE_SIZE);
                assert_eq!(cells.of(page).claim(PAGE_SIZE), Claim::Needless);
                let mut found = [page.position()];
                vacancies.vacate(&cells, &mut found);
                assert_eq!(found, [page.index()]);
                taken.remove(&page.position());
            }
        }
        assert!(vacancies.groups.len() * 64 <= HELD * 4 / 3 + 64);
    }
}
