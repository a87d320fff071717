//! The pages of one server that wait to be grabbed: a ring that one thread pushes and any thread
//! pops, and that the producer replaces with a larger or a smaller one as the need changes.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use super::kept::Kept;
use super::sync::{AtomicU32, AtomicU64, OnceLock, RESERVE_LEN_MIN, zeroed};
use crate::HeldPage;

/// A ring can double so often. The largest ring has room for all the pages of a server.
const LEVELS: usize = 18;

/// A page's index, its position and its tag.
pub type RingCell = [AtomicU32; 3];

/// The bytes from one page's cell to the next.
pub const CELL_LEN: usize = size_of::<RingCell>();

/// Gives so many cells that nothing else uses, if it has them.
pub trait Lend: FnOnce(usize) -> Option<&'static [RingCell]> {}
impl<F: FnOnce(usize) -> Option<&'static [RingCell]>> Lend for F {}

/// A queue of pages. Each has a *tag*, which is a number that the producer passes on to the consumer.
///
/// A consumer copies pages out first, and then claims them with one CAS on the head. If the
/// producer has overwritten those cells meanwhile, the head has moved, so the CAS loses and the
/// copy is thrown away. A consumer that stalls therefore holds up no other thread.
#[derive(Default)]
#[repr(C)]
pub struct Reserve {
    /// The number of pages that were ever popped.
    head: AtomicU64,
    /// The number of pages that were ever pushed.
    tail: AtomicU64,
    /// The ring in use. The others are kept, because a slow consumer may still read them.
    level: AtomicU32,
    rings: [OnceLock<Kept<[RingCell]>>; LEVELS],
}

impl Reserve {
    /// The number of pages that were ever popped.
    #[inline]
    pub fn popped(&self) -> u64 {
        // Pairs with the CAS in `pop`: a consumer has read a cell before the producer reuses it.
        self.head.load(Acquire)
    }

    /// The number of pages that were ever pushed.
    #[inline]
    pub fn pushed(&self) -> u64 {
        self.tail.load(Relaxed)
    }

    /// The number of pages in the queue.
    #[inline]
    pub fn len(&self) -> usize {
        let head = self.popped();
        (self.pushed() - head) as usize
    }

    /// Appends pages. Those beyond the end of `tags` have the tag zero. Only one thread may push.
    /// If a new ring is needed, `lend` may give its cells.
    pub fn push(&self, pages: &[HeldPage], tags: &[u32], lend: impl Lend) {
        let tail = self.pushed();
        let ring = self.ring_for(tail + pages.len() as u64, lend);
        for (at, page) in pages.iter().enumerate() {
            let tag = tags.get(at).copied().unwrap_or(0);
            write(cell(ring, tail + at as u64), [page.index(), page.position(), tag]);
        }
        // Pairs with the load in `pop`, which then sees the cells and their ring.
        self.tail.store(tail + pages.len() as u64, Release);
    }

    /// A ring that has room up to the number `end`. Numbers keep their meaning in a new ring.
    ///
    /// A ring that is used again never loses a page that a slow consumer can still claim, since its cells are written
    /// only for numbers from the head on, and those all fit.
    fn ring_for(&self, end: u64, lend: impl Lend) -> &[RingCell] {
        let (head, level) = (self.popped(), self.level.load(Relaxed) as usize);
        let level_for =
            |len: usize| len.div_ceil(RESERVE_LEN_MIN).next_power_of_two().ilog2() as usize;
        // Between these bounds, a reserve whose length swings a little keeps its ring.
        let new_level =
            level.clamp(level_for((end - head) as usize), level_for(2 * (end - head) as usize));
        let len = RESERVE_LEN_MIN << new_level;
        let ring = self.rings[new_level]
            .get_or_init(|| lend(len).map_or_else(|| Kept::Owned(zeroed(len)), Kept::Lent));
        if new_level != level {
            for number in head..self.pushed() {
                write(cell(ring, number), read(cell(self.ring(level), number)));
            }
            // Pairs with the load in `pop`, which then sees the copied cells.
            self.level.store(new_level as u32, Release);
        }
        ring
    }

    #[inline]
    fn ring(&self, level: usize) -> &[RingCell] {
        self.rings[level].get().expect("a ring exists before a page is pushed to it")
    }

    /// The address of the oldest page's cell, to be prefetched.
    pub fn next_address(&self) -> usize {
        let ring = self.rings[self.level.load(Relaxed) as usize].get();
        ring.map_or(0, |ring| cell(ring, self.head.load(Relaxed)).as_ptr().addr())
    }

    /// Pops the oldest pages into `out`, unless `admit` objects by giving `None`.
    ///
    /// `admit` runs after the pages were pushed and before they are claimed. So if the producer
    /// empties the queue before it changes what `admit` reads, the result belongs to the pages.
    /// The orderings of the head and the tail ensure that, so `admit` needs none of its own.
    #[inline(always)]
    pub fn pop<T>(&self, out: &mut [HeldPage], admit: impl Fn() -> Option<T>) -> Option<Popped<T>> {
        self.pop_as(1, out, admit, |_, page, _| page)
    }

    /// The same, if the queue has at `least` so many pages. It stores what `wrap` makes of each page and
    /// its tag, and may overwrite `out` even if it fails.
    #[inline(always)]
    pub fn pop_as<T, U>(
        &self,
        least: usize,
        out: &mut [U],
        mut admit: impl FnMut() -> Option<T>,
        mut wrap: impl FnMut(&T, HeldPage, u32) -> U,
    ) -> Option<Popped<T>> {
        // Acquiring the head shows us the tail that its last mover saw, so the tail is never behind.
        let mut head = self.head.load(Acquire);
        // The first try is apart from the loop, so that it becomes one straight run of code.
        if let Some(popped) = self.try_pop(&mut head, least, out, &mut admit, &mut wrap)? {
            return Some(popped);
        }
        std::hint::cold_path();
        loop {
            if let Some(popped) = self.try_pop(&mut head, least, out, &mut admit, &mut wrap)? {
                return Some(Popped { was_raced: true, ..popped });
            }
        }
    }

    /// One try at a pop from `head`. It gives `Some(None)` and the new head if another thread has popped.
    #[inline(always)]
    fn try_pop<T, U>(
        &self,
        head: &mut u64,
        least: usize,
        out: &mut [U],
        admit: &mut impl FnMut() -> Option<T>,
        wrap: &mut impl FnMut(&T, HeldPage, u32) -> U,
    ) -> Option<Option<Popped<T>>> {
        let len = (self.tail.load(Acquire) - *head) as usize;
        let count = len.min(out.len());
        if count < least.max(1) {
            std::hint::cold_path();
            return None;
        }
        let (admitted, ring) = (admit()?, self.ring(self.level.load(Acquire) as usize));
        for (number, page) in (*head..).zip(&mut out[..count]) {
            let [index, position, tag] = read(cell(ring, number));
            *page = wrap(&admitted, HeldPage::new(index, position), tag);
        }
        let (end, left) = (*head + count as u64, len - count);
        let next = cell(ring, end).as_ptr().addr();
        if let Err(moved) = self.head.compare_exchange(*head, end, Release, Acquire) {
            std::hint::cold_path();
            *head = moved;
            return Some(None);
        }
        Some(Some(Popped { count, end, left, next, was_raced: false, admitted }))
    }
}

/// The result of a pop that got at least one page.
pub struct Popped<T> {
    /// The number of pages that were popped.
    pub count: usize,
    /// The number of pages that were ever popped, with these.
    pub end: u64,
    /// The number of pages that stayed in the queue.
    pub left: usize,
    /// The address of the next cell, to be prefetched.
    pub next: usize,
    /// Whether another thread popped in between, so that the CAS had to be repeated.
    pub was_raced: bool,
    /// What `admit` gave.
    pub admitted: T,
}

#[inline]
fn cell(ring: &[RingCell], number: u64) -> &RingCell {
    &ring[number as usize & (ring.len() - 1)]
}

#[inline(always)]
fn read([index, position, tag]: &RingCell) -> [u32; 3] {
    [index.load(Relaxed), position.load(Relaxed), tag.load(Relaxed)]
}

#[inline(always)]
fn write(cell: &RingCell, numbers: [u32; 3]) {
    cell.iter().zip(numbers).for_each(|(place, number)| place.store(number, Relaxed));
}
