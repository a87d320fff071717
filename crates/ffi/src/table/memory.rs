//! A table's words, in blocks that are taken from the kernel and given back one at a time.

use std::ops::Range;
use std::ptr::null_mut;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU32};

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous, munmap};

use super::word::{GENERATION_MAX, Word};

/// The words in a block, which makes 4 KiB.
pub(super) const BLOCK_LEN: u32 = 512;

/// Blocks are mapped in chunks. The chunk that begins at block `n` has `n` blocks, so a few chunks
/// hold any table. Numbering starts here, which also leaves word 0 to mean "none".
///
/// The first chunk is 32 MiB of address space, which serves over ten million pages of random
/// lifetimes. So most tables never need a second call to `mmap`.
pub(super) const FIRST_BLOCK: u32 = 1 << 13;

/// Enough chunks for 2^28 words, whose slots use up the 32 bits of a handle's `entry`.
const CHUNKS: usize = 6;

/// Chunks are never unmapped, so any handle can be checked at any time. Each chunk has its words
/// first, and then a header for each of its blocks.
#[derive(Default)]
#[repr(C)]
pub(super) struct Memory {
    chunks: [AtomicPtr<Word>; CHUNKS],
    /// No block from this number on has been used.
    end: AtomicU32,
}

/// What is known of a block, even while its words are given back. It begins as zeros.
struct BlockHeader {
    is_taken: AtomicBool,
    is_resident: AtomicBool,
    /// The last generation that words of this block were given.
    generation: AtomicU32,
}

#[derive(Clone, Copy)]
pub(super) struct Block {
    pub words: &'static [Word],
    header: &'static BlockHeader,
}

/// A block that only this thread may list words of, or give back. Other threads pass it by.
pub(super) struct TakenBlock(Block);

impl Memory {
    /// The word with a number, if it is mapped.
    #[inline]
    pub fn word(&self, number: u32) -> Option<&'static Word> {
        self.first_word(number).or_else(|| {
            std::hint::cold_path();
            let (block, at) = (self.block(number / BLOCK_LEN)?, number % BLOCK_LEN);
            Some(&block.words[at as usize])
        })
    }

    /// The same, if the word is in the first chunk. Most tables have no other.
    #[inline(always)]
    pub fn first_word(&self, number: u32) -> Option<&'static Word> {
        const FIRST_LEN: u32 = FIRST_BLOCK * BLOCK_LEN;
        let (words, at) = (self.chunks[0].load(Acquire), number.wrapping_sub(FIRST_LEN));
        // SAFETY: the chunk stays mapped and has this word, and any bytes are a valid `Word`.
        (at < FIRST_LEN && !words.is_null()).then(|| unsafe { &*words.add(at as usize) })
    }

    /// The block with a number, if it is mapped.
    pub fn block(&self, number: u32) -> Option<Block> {
        let (chunk, first) = self.chunk_of(number)?;
        let (words, at) = (chunk.load(Acquire), (number - first) as usize);
        // SAFETY: the chunk stays mapped and has `first` blocks and headers, whose bytes were zero.
        (!words.is_null()).then(|| unsafe {
            let len = BLOCK_LEN as usize;
            let header = &*words.add(first as usize * len).cast::<BlockHeader>().add(at);
            Block { words: std::slice::from_raw_parts(words.add(at * len), len), header }
        })
    }

    /// The numbers of the blocks that may have been used.
    pub fn used(&self) -> Range<u32> {
        FIRST_BLOCK..self.end.load(Relaxed)
    }

    /// The block with a number. It is mapped first if need be, unless there is no memory for that.
    pub fn map(&self, number: u32) -> Option<Block> {
        let (chunk, blocks) = self.chunk_of(number)?;
        if chunk.load(Relaxed).is_null() {
            let words_len = (blocks * BLOCK_LEN) as usize * size_of::<Word>();
            let len = words_len + blocks as usize * size_of::<BlockHeader>();
            let access = ProtFlags::READ | ProtFlags::WRITE;
            let flags = MapFlags::PRIVATE | MapFlags::NORESERVE;
            // SAFETY: the kernel chooses the address, and nobody else knows it unless we publish it.
            unsafe {
                let words = mmap_anonymous(null_mut(), len, access, flags).ok()?;
                // A child has no use for these words. If it shared them, the parent's next store to
                // each block would fault.
                _ = madvise(words, len, Advice::LinuxWipeOnFork);
                // A small table should not take 2 MiB.
                _ = madvise(words, len, Advice::LinuxNoHugepage);
                // The first fault in a mapping takes the same lock as `mmap`, and later ones do not.
                words.cast::<u8>().add(words_len).write_volatile(0);
                if chunk.compare_exchange(null_mut(), words.cast(), Release, Relaxed).is_err() {
                    _ = munmap(words, len);
                }
            }
        }
        if number >= self.end.load(Relaxed) {
            self.end.fetch_max(number + 1, Relaxed);
        }
        self.block(number)
    }

    /// The chunk of a block, and the number of that chunk's first block.
    #[inline]
    fn chunk_of(&self, block: u32) -> Option<(&AtomicPtr<Word>, u32)> {
        let chunk = (block / FIRST_BLOCK).checked_ilog2()?;
        Some((self.chunks.get(chunk as usize)?, FIRST_BLOCK << chunk))
    }
}

impl Block {
    /// Whether it has memory. All words of a block without memory are vacant.
    pub fn is_resident(self) -> bool {
        self.header.is_resident.load(Relaxed)
    }

    pub fn take(self) -> Option<TakenBlock> {
        (!self.header.is_taken.swap(true, Acquire)).then(|| TakenBlock(self))
    }
}

impl TakenBlock {
    /// Notes that words are about to be listed, and gives the generation for them.
    pub fn next_generation(&self) -> u32 {
        let header = self.0.header;
        let generation = header.generation.load(Relaxed) % GENERATION_MAX + 1;
        header.generation.store(generation, Relaxed);
        header.is_resident.store(true, Relaxed);
        generation
    }

    /// Gives the block's memory back to the kernel if every word is vacant, and says whether it did.
    pub fn discard(&self) -> bool {
        let Block { words, header } = self.0;
        // On a machine with larger pages, the kernel would discard the neighbouring blocks too.
        if rustix::param::page_size() > size_of_val(words) || !words.iter().all(Word::is_vacant) {
            return false;
        }
        let start = words.as_ptr().cast_mut().cast();
        // SAFETY: only the thread that has the block changes a vacant word, and zeros are vacant
        // too. The call fails if the program has locked its memory, and then the memory should stay.
        _ = unsafe { madvise(start, size_of_val(words), Advice::LinuxDontNeed) };
        header.is_resident.store(false, Relaxed);
        true
    }
}

impl Drop for TakenBlock {
    fn drop(&mut self) {
        self.0.header.is_taken.store(false, Release);
    }
}
