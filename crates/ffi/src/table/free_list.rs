//! The words that are ready for grabs, and the scan that finds them.
//!
//! A return only clears a slot. The client's background thread scans for vacant words before pages
//! enter the reserve, and lists enough for all of those pages. So that thread takes the page faults
//! when the table grows. A worker scans for itself only if it outruns the list, which takes grabs
//! of many thousands of pages while a refill is under way.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicI64, AtomicU32, AtomicU64};

use super::memory::{BLOCK_LEN, FIRST_BLOCK, Memory};

/// A pass of the scan ends once one in this many of the words that it saw were vacant. The table is
/// then at most half as large again as its words in use, and the blocks beyond drain.
const WORDS_PER_VACANCY: i64 = 3;

/// A scan that has passed this many full blocks in a row takes a block without memory instead. That
/// bounds the words that a call looks at, however many pages are held.
const FULL_BLOCKS_MAX: usize = 64;

/// The words in a cache line.
const LINE_LEN: u32 = 8;

/// A lock-free stack (Treiber's) that is linked through the words themselves.
#[derive(Default)]
pub(super) struct FreeList {
    /// The first word's number in the low half, or zero. The high half counts the words that were
    /// ever popped, so a pop fails if the stack has changed and come back to the same first word.
    head: AtomicU64,
    /// The words that were ever pushed.
    pushed: AtomicU32,
    /// The blocks that this pass of the scan has seen. Racing scans may repeat or skip a block.
    scanned: AtomicU32,
    /// The words that this pass has seen, less `WORDS_PER_VACANCY` for each vacant one.
    shortfall: AtomicI64,
}

impl FreeList {
    /// Takes a word, with all its slots held. Gives its number and generation.
    #[inline]
    pub fn pop(&self, memory: &Memory) -> Option<(u32, u32)> {
        loop {
            // Pairs with the push in `list_block`, so that we see the link.
            let head = self.head.load(Acquire);
            let Some(word) = memory.word(head as u32) else {
                self.scan(memory)?;
                continue;
            };
            // The list runs through a block in rising order, so later pops need the next lines.
            for ahead in [0, LINE_LEN, 2 * LINE_LEN] {
                memory.word(head as u32 + ahead).inspect(|word| word.prefetch_for_write());
            }
            let (generation, next) = word.link();
            let popped = (head >> 32).wrapping_add(1) << 32 | u64::from(next);
            if self.head.compare_exchange(head, popped, Relaxed, Relaxed).is_ok() {
                word.hold_all(generation);
                return Some((head as u32, generation));
            }
        }
    }

    /// Lists words until there are so many, or until there is no memory for more.
    pub fn fill(&self, memory: &Memory, words: usize) {
        while self.len() < words && self.scan(memory).is_some() {}
    }

    /// Takes up to `most` words off the list while it has more than `words`, so that their blocks
    /// can be given back. The list is that long after a very large grab was refused.
    pub fn shrink(&self, memory: &Memory, words: usize, most: usize) {
        for _ in 0..self.len().saturating_sub(words).min(most) {
            if let Some(word) = self.pop(memory).and_then(|(number, _)| memory.word(number)) {
                word.clear();
            }
        }
    }

    pub fn len(&self) -> usize {
        let popped = (self.head.load(Relaxed) >> 32) as u32;
        (self.pushed.load(Relaxed).wrapping_sub(popped) as i32).max(0) as usize
    }

    /// Goes on with the scan until it has listed some words. It fails if there is no memory.
    #[cold]
    fn scan(&self, memory: &Memory) -> Option<()> {
        for _ in 0..FULL_BLOCKS_MAX {
            let listed = self.list_block(memory, FIRST_BLOCK + self.scanned.fetch_add(1, Relaxed));
            let change = i64::from(BLOCK_LEN) - WORDS_PER_VACANCY * i64::from(listed.unwrap_or(0));
            if self.shortfall.fetch_add(change, Relaxed) + change <= 0 || listed.is_none() {
                self.restart();
            }
            if listed? > 0 {
                return Some(());
            }
        }
        let is_unused = |&number: &u32| memory.block(number).is_none_or(|it| !it.is_resident());
        let mut listed = (FIRST_BLOCK..).filter(is_unused).map(|at| self.list_block(memory, at));
        listed.find(|&listed| listed != Some(0))?.map(drop)
    }

    /// Begins a new pass of the scan.
    pub fn restart(&self) {
        self.scanned.store(0, Relaxed);
        self.shortfall.store(0, Relaxed);
    }

    /// Lists the vacant words of a block, and says how many there were. A block that another thread
    /// has taken counts as full.
    fn list_block(&self, memory: &Memory, number: u32) -> Option<u32> {
        let block = memory.map(number)?;
        let Some(taken) = block.take() else { return Some(0) };
        // Reading a block without memory before writing it would cost a second page fault.
        let (is_fresh, generation) = (!block.is_resident(), taken.next_generation());
        let (mut first, mut last, mut count) = (0, None, 0);
        for (at, word) in block.words.iter().enumerate().rev() {
            if is_fresh || word.is_vacant() {
                word.list(generation, first);
                (first, last, count) =
                    (number * BLOCK_LEN + at as u32, last.or(Some(word)), count + 1);
            }
        }
        if let Some(last) = last {
            _ = self.head.fetch_update(Release, Relaxed, |head| {
                last.list(generation, head as u32);
                Some(head >> 32 << 32 | u64::from(first))
            });
            self.pushed.fetch_add(count, Relaxed);
        }
        Some(count)
    }
}
