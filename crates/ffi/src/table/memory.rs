//! A table's words, in chunks of address space of which only the used part has memory.

use std::ptr::null_mut;
use std::slice::from_raw_parts;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::{Acquire, Release};

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};

use super::word::Word;

/// The words in the first chunk, which is 32 MiB of address space. So most tables never need a second
/// call to `mmap`. Each further chunk has twice as many words as the one before.
pub(super) const FIRST_LEN: usize = 1 << 23;

/// Enough chunks for the cells of the largest server.
const CHUNKS: usize = 8;

/// Chunks are never unmapped, so any handle can be checked at any time.
#[derive(Default)]
pub(super) struct Memory([AtomicPtr<Word>; CHUNKS]);

impl Memory {
    /// The word of an entry, if it is mapped.
    #[inline]
    pub fn word(&self, entry: u32) -> Option<&'static Word> {
        self.first_word(entry).or_else(|| {
            std::hint::cold_path();
            let (chunk, at) = locate(entry);
            self.chunk(chunk).get(at)
        })
    }

    /// The same, if the word is in the first chunk. Most tables have no other.
    #[inline(always)]
    pub fn first_word(&self, entry: u32) -> Option<&'static Word> {
        self.chunk(0).get(entry as usize)
    }

    /// The words of a chunk, which has none until it is mapped.
    #[inline(always)]
    pub fn chunk(&self, chunk: usize) -> &'static [Word] {
        match self.0.get(chunk).map(|words| words.load(Acquire)) {
            // SAFETY: the chunk stays mapped, and any bytes are a valid `Word`.
            Some(words) if !words.is_null() => unsafe { from_raw_parts(words, FIRST_LEN << chunk) },
            _ => &[],
        }
    }

    /// The word of an entry. It is mapped first if need be, unless there is no memory for that. Only one
    /// thread at a time may call this.
    #[inline]
    pub fn map(&self, entry: u32) -> Option<&'static Word> {
        self.word(entry).or_else(|| self.map_chunk(locate(entry).0).and_then(|()| self.word(entry)))
    }

    #[cold]
    fn map_chunk(&self, chunk: usize) -> Option<()> {
        let (place, len) = (self.0.get(chunk)?, bytes_in(chunk));
        let access = ProtFlags::READ | ProtFlags::WRITE;
        let flags = MapFlags::PRIVATE | MapFlags::NORESERVE;
        // SAFETY: the kernel chooses the address, and nobody else knows it until we publish it.
        unsafe {
            let words = mmap_anonymous(null_mut(), len, access, flags).ok()?;
            // A child has no use for these words. If it shared them, the parent's next store to each
            // of their pages would fault.
            _ = madvise(words, len, Advice::LinuxWipeOnFork);
            // A small table should not take 2 MiB.
            _ = madvise(words, len, Advice::LinuxNoHugepage);
            // The first fault in a mapping takes the same lock as `mmap`, and later ones do not.
            words.cast::<u8>().write_volatile(0);
            place.store(words.cast(), Release);
        }
        Some(())
    }

    /// Gives all memory back to the kernel.
    pub fn discard(&self) {
        let chunks = self.0.iter().map(|chunk| chunk.load(Acquire)).enumerate();
        for (chunk, words) in chunks.filter(|(_, words)| !words.is_null()) {
            // SAFETY: the words become zeros, which are vacant. The call fails if the program has
            // locked its memory, and then the memory should stay.
            _ = unsafe { madvise(words.cast(), bytes_in(chunk), Advice::LinuxDontNeed) };
        }
    }
}

/// An entry's chunk, and its place within that chunk.
fn locate(entry: u32) -> (usize, usize) {
    let chunk = (entry as usize / FIRST_LEN + 1).ilog2() as usize;
    (chunk, entry as usize + FIRST_LEN - (FIRST_LEN << chunk))
}

fn bytes_in(chunk: usize) -> usize {
    (FIRST_LEN << chunk) * size_of::<Word>()
}
