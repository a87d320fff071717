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
#[cfg(test)]
mod tests;
mod word;

use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Mutex, MutexGuard, PoisonError};

use keelring::{LeaseId, Pool};

use cursor::{Cursor, Cursors, Run, UsedUp};
use free_list::FreeList;
use key::Key;
pub(crate) use key::SERIAL_BIT;
use memory::{BLOCK_LEN, FIRST_BLOCK, Memory};
use pins::Pins;
pub(crate) use word::{Refusal, SLOTS, Slots, State};

/// `tests/word.rs` compiles `word` against a model checker's version of this.
mod sync {
    pub use std::sync::atomic::AtomicU64;
}

/// The tables, by client number and server. A table is never freed, so a handle can be checked at
/// any time. It passes to the next lease, and to the next client with that number.
static TABLES: [[AtomicPtr<Table>; Pool::SERVERS_MAX]; LeaseId::CLIENTS_MAX] =
    [const { [const { AtomicPtr::new(std::ptr::null_mut()) }; _] }; _];

/// Words that are listed beyond the reserve's needs, for grabs that have popped their pages but not
/// yet taken slots.
const SPARE_WORDS: usize = BLOCK_LEN as usize;

/// Words that may stay listed beyond that, so that a reserve whose length swings causes no work.
const SURPLUS_WORDS: usize = 16 * BLOCK_LEN as usize;

/// One round of upkeep looks at this share of a table for memory to give back: one part in 64.
const TRIM_ROUNDS: u32 = 64;

/// One round of upkeep gives back at most this many blocks, so that it delays no refill for long.
const TRIM_BLOCKS_MAX: usize = 256;

/// The key and the first chunks, which every call reads, share a cache line.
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

/// Readies a lease's table for a reserve of so many pages. The client's background thread calls
/// this before each refill, and now and then while it is idle.
pub(crate) fn prepare(lease: LeaseId, reserved: usize) {
    let table = Table::of(lease).unwrap_or_else(|| {
        let table: &Table = Box::leak(Box::default());
        TABLES[lease.client()][lease.server()].store(std::ptr::from_ref(table).cast_mut(), Release);
        table
    });
    table.prepare(lease, reserved);
}

/// Gives back the memory of a closed client's tables. A later client may have taken its number
/// already, and `is_over` tells the leases of the two apart.
pub(crate) fn release(client: usize, is_over: impl Fn(LeaseId) -> bool) {
    for table in TABLES[client].iter().filter_map(Table::at) {
        let upkeep = table.upkeep();
        if upkeep.lease.is_some_and(&is_over) {
            table.free.shrink(&table.memory, 0, usize::MAX);
            table.clear();
            table
                .resident_blocks()
                .filter_map(|block| block.take())
                .for_each(|it| _ = it.discard());
        }
    }
}

impl Table {
    /// The table for a lease's client number and server, if there has ever been one.
    #[inline]
    pub fn of(lease: LeaseId) -> Option<&'static Table> {
        Table::at(&TABLES[lease.client()][lease.server()])
    }

    #[inline]
    fn at(place: &AtomicPtr<Table>) -> Option<&'static Table> {
        // SAFETY: it is null, or a table that is never freed.
        unsafe { place.load(Acquire).as_ref() }
    }

    /// Takes from one to `most` slots, unless there is no memory for them.
    #[inline(always)]
    pub fn take(&self, most: usize) -> Option<Run> {
        let (cursor, most) = (self.cursors.own(), most.min(SLOTS as usize) as u32);
        cursor.take(most).map_or_else(|used_up| self.take_word(cursor, used_up, most), Some)
    }

    /// Takes the first slots of a listed word, and leaves the rest with the cursor.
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

    /// Gives back some blocks that have drained. The first chunk stays, for ordinary bursts.
    fn trim(&self, upkeep: &mut Upkeep) {
        let first = 2 * FIRST_BLOCK;
        let count = self.memory.mapped().end.saturating_sub(first);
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
        self.memory.mapped().filter_map(|at| self.memory.block(at)).filter(|it| it.is_resident())
    }

    fn upkeep(&self) -> MutexGuard<'_, Upkeep> {
        self.upkeep.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
