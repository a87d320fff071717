//! The record of the pages that C holds: one table for each client and server.
//!
//! A table has a word for each of the client's cells, so a handle's `entry` is its page's position.
//! The client's background thread starts a new generation of that word before the page can be grabbed.
//! That thread also computes the handle's serial number, which waits beside the page in the reserve. So a fast
//! grab does not touch the table, any other grab only reads the word, and a return vacates it. No such call takes
//! a lock, allocates, or touches memory that is not resident.
//!
//! A generation is the number of the table's refill, which goes on counting when the table passes to a
//! later client. So no pin, and no call that has outlived its client, can name a later client's grab.

mod key;
mod memory;
mod pins;
mod registry;
#[cfg(test)]
mod tests;
mod word;

use std::sync::{Mutex, MutexGuard, PoisonError};

use keelring::LeaseId;

use key::{Fields, Key};
pub(crate) use key::{LeaseKey, SERIAL_BIT};
use memory::Memory;
use pins::Pins;
pub(crate) use registry::Tables;
pub(crate) use word::{Refusal, Slot, State, Word};

/// `tests/word.rs` compiles `word` against a model checker's version of this.
mod sync {
    pub use std::sync::atomic::AtomicU32;
}

/// The key and the first chunk, which every call reads, share a cache line.
#[derive(Default)]
#[repr(C, align(64))]
pub(crate) struct Table {
    pub key: Key,
    memory: Memory,
    pub pins: Pins,
    /// Only the background thread and a close use this.
    refills: Mutex<Refills>,
}

#[derive(Default)]
struct Refills {
    /// The lease whose pages the table records.
    lease: Option<LeaseId>,
    /// How many refills the table has had, for all of its clients.
    count: u32,
}

impl Table {
    /// The word of an entry, if it is mapped.
    #[inline]
    pub fn word(&self, entry: u32) -> Option<&'static Word> {
        self.memory.word(entry)
    }

    /// The same, unless the entry is beyond the table's first eight million.
    #[inline(always)]
    pub fn early_word(&self, entry: u32) -> Option<&'static Word> {
        self.memory.first_word(entry)
    }

    /// All of those first words, if they are mapped.
    #[inline(always)]
    pub fn early_words(&self) -> &'static [Word] {
        self.memory.chunk(0)
    }

    /// Readies the entries of pages that are about to enter the reserve, and gives their handles' serial
    /// numbers. If there is no memory for an entry, its number is zero, and its page's grab fails.
    ///
    /// An ended lease leaves its words as they are, since each is renewed before it is used again.
    fn prepare(&self, lease: LeaseId, pages: impl Iterator<Item = Fields>) -> Vec<u32> {
        let mut refills = self.refills();
        if refills.lease.replace(lease) != Some(lease) {
            self.key.draw();
        }
        refills.count = refills.count.wrapping_add(1);
        let (early, generation) = (self.early_words(), refills.count);
        let key = self.key.of(lease.to_raw());
        let serial = |fields @ [_, entry]: Fields| {
            let word = early.get(entry as usize).or_else(|| self.memory.map(entry));
            word.map_or(0, |word| {
                // Entries rise.
                keelring::parts::prefetch(std::ptr::from_ref(word).addr() + 2048);
                key.serial(fields, word.renew(generation))
            })
        };
        pages.map(serial).collect()
    }

    /// Empties the table of a client that has closed, and gives all its memory back.
    fn release(&self) {
        self.refills().lease = None;
        self.memory.discard();
    }

    fn refills(&self) -> MutexGuard<'_, Refills> {
        self.refills.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
