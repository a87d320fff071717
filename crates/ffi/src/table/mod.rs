//! The record of the pages that C holds: one table for each client and server.
//!
//! A grab takes a slot of two bits, and a return vacates it. Sixteen slots share a word and its
//! generation, so a table is small enough to stay in a cache. Neither call takes a lock, allocates,
//! or touches memory that is not resident. Whatever may be slow runs on the client's background
//! thread: growing the table, shrinking it, and clearing it when a lease has ended.

mod cursor;
mod free_list;
mod key;
mod memory;
mod pins;
mod registry;
#[cfg(test)]
mod tests;
mod word;

use std::sync::{Mutex, MutexGuard, PoisonError};

use keelring::LeaseId;

pub(crate) use cursor::Run;
use cursor::{Cursor, Cursors, UsedUp};
use free_list::FreeList;
use key::Key;
pub(crate) use key::SERIAL_BIT;
use memory::{BLOCK_LEN, FIRST_BLOCK, Memory};
use pins::Pins;
pub(crate) use registry::Tables;
pub(crate) use word::{Refusal, SLOTS, Slots, State};

/// `tests/word.rs` compiles `word` against a model checker's version of this.
mod sync {
    pub use std::sync::atomic::AtomicU64;
}

/// Words that are listed beyond the reserve's needs, for grabs that have popped their pages but not
/// yet taken slots.
const SPARE_WORDS: usize = BLOCK_LEN as usize;

/// Words that may stay listed beyond that, so that a reserve whose length swings causes no work.
const SURPLUS_WORDS: usize = 16 * BLOCK_LEN as usize;

/// The first blocks keep their memory (64 KiB), so that ordinary bursts cause no work.
const BLOCKS_KEPT: u32 = 16;

/// One round of upkeep looks at this share of a table for memory to give back: one part in 64.
const TRIM_ROUNDS: u32 = 64;

/// One round of upkeep gives back at most this many blocks, so that it delays no refill for long.
const TRIM_BLOCKS_MAX: usize = 256;

/// The key and the first chunk, which every call reads, share a cache line.
#[derive(Default)]
#[repr(C)]
pub(crate) struct Table {
    pub key: Key,
    memory: Memory,
    cursors: Cursors,
    free: FreeList,
    pub pins: Pins,
    upkeep: Mutex<Upkeep>,
}

/// What only the background thread, or a call that closes the client, uses.
#[derive(Default)]
struct Upkeep {
    /// The lease whose pages the table records.
    lease: Option<LeaseId>,
    /// Counts the blocks that trimming has looked at.
    trimmed: u32,
}

impl Table {
    /// The addresses that the calling thread's next `take` and its handle will read.
    pub fn addresses(&self) -> [usize; 2] {
        [std::ptr::from_ref(self.cursors.own()).addr(), std::ptr::from_ref(&self.key).addr()]
    }

    /// Takes a slot, if the calling thread's cursor has one left.
    #[inline(always)]
    pub fn take_at_hand(&self) -> Option<Run> {
        self.cursors.own().take(1).ok()
    }

    /// Takes from one to `most` slots, unless there is no memory for them.
    #[inline(always)]
    pub fn take(&self, most: usize) -> Option<Run> {
        let (cursor, most) = (self.cursors.own(), most.min(SLOTS as usize) as u32);
        cursor.take(most).map_or_else(|used_up| self.take_word(cursor, used_up, most), Some)
    }

    /// Takes the first slots of a listed word, and leaves the rest with the cursor.
    #[cold]
    #[inline(never)]
    fn take_word(&self, cursor: &Cursor, used_up: UsedUp, len: u32) -> Option<Run> {
        let (number, generation) = self.free.pop(&self.memory)?;
        let run = Run { entry: number * SLOTS, generation, len };
        if len < SLOTS && !cursor.replace(used_up, run) {
            let mask = ((1_u32 << SLOTS) - (1 << len)) as u16;
            _ = Slots { word: self.memory.word(number)?, generation, mask }.claim(State::Vacant);
        }
        Some(run)
    }

    /// The slot with an entry number, in one generation, if its word is mapped.
    #[inline]
    pub fn slot(&self, entry: u32, generation: u32) -> Option<Slots<'static>> {
        let word = self.memory.word(entry / SLOTS)?;
        Some(Slots { word, generation, mask: 1 << (entry % SLOTS) })
    }

    /// The word of an entry number, unless that is beyond the table's first 64 million.
    #[inline(always)]
    pub fn early_word(&self, entry: u32) -> Option<&'static word::Word> {
        self.memory.first_word(entry / SLOTS)
    }

    fn prepare(&self, lease: LeaseId, reserved: usize) {
        let mut upkeep = self.upkeep();
        // No page of the new lease can be grabbed yet, so every slot is the old lease's.
        if upkeep.lease.replace(lease) != Some(lease) {
            self.clear();
            self.key.draw();
        }
        let words = reserved.div_ceil(SLOTS as usize) + SPARE_WORDS;
        self.free.fill(&self.memory, words);
        self.free.shrink(&self.memory, words + SURPLUS_WORDS, TRIM_BLOCKS_MAX * BLOCK_LEN as usize);
        self.trim(&mut upkeep);
    }

    /// Vacates every slot, since callers need not return the handles of a lease that has ended.
    ///
    /// A grab of that lease may still be under way. The cursors are reset last, so that it cannot
    /// leave a cleared word with one. At worst it keeps a word in use until the next lease ends.
    fn clear(&self) {
        self.resident_blocks().flat_map(|block| block.words).for_each(word::Word::clear);
        self.cursors.reset();
        self.free.restart();
    }

    /// Empties the table of a client that has closed, and gives all its memory back.
    fn release(&self) {
        self.upkeep().lease = None;
        self.free.shrink(&self.memory, 0, usize::MAX);
        self.clear();
        self.resident_blocks().filter_map(|block| block.take()).for_each(|it| _ = it.discard());
    }

    /// Gives back some blocks that have drained.
    fn trim(&self, upkeep: &mut Upkeep) {
        let first = FIRST_BLOCK + BLOCKS_KEPT;
        let count = self.memory.used().end.saturating_sub(first);
        let (mut to_keep, mut to_discard) = (count.div_ceil(TRIM_ROUNDS), TRIM_BLOCKS_MAX);
        while to_keep > 0 && to_discard > 0 {
            upkeep.trimmed = (upkeep.trimmed + 1) % count;
            let block = self.memory.block(first + upkeep.trimmed).filter(|it| it.is_resident());
            if block.and_then(|block| block.take()).is_some_and(|block| block.discard()) {
                to_discard -= 1;
            } else {
                to_keep -= 1;
            }
        }
    }

    fn resident_blocks(&self) -> impl Iterator<Item = memory::Block> {
        self.memory.used().filter_map(|at| self.memory.block(at)).filter(|it| it.is_resident())
    }

    fn upkeep(&self) -> MutexGuard<'_, Upkeep> {
        self.upkeep.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
