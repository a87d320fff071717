//! A block of memory that is one huge page, if the kernel has those to give.
//!
//! It is mapped, and not allocated. If glibc frees so large a block, it keeps more of the whole process's heap from then on.

use std::alloc::{Layout, handle_alloc_error};
use std::ptr::NonNull;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use memmap2::{Advice, MmapOptions, MmapRaw};

const HUGE_LEN: usize = 2 << 20;

/// A process has at most so many huge blocks at once, since all of each one is resident.
const HUGE_BLOCKS_MAX: usize = 2;

static HUGE_BLOCKS: AtomicUsize = AtomicUsize::new(0);

#[derive(Debug)]
pub(crate) struct Block {
    map: MmapRaw,
    /// Where the block begins in the mapping.
    offset: usize,
    len: usize,
}

impl Block {
    /// Zeros, with room for at `least` this. That must be less than a huge page, and not empty.
    pub fn zeroed(least: Layout) -> Block {
        assert!((1..HUGE_LEN).contains(&least.size()) && least.align() <= HUGE_LEN);
        let block = Block::huge().or_else(|| Block::new(least.size(), least.align()));
        let block = block.unwrap_or_else(|| handle_alloc_error(least));
        // SAFETY: the block is this long. The thread that connects takes the fault, so no worker does.
        unsafe { block.start().write_bytes(0, block.len) };
        block
    }

    pub fn start(&self) -> NonNull<u8> {
        NonNull::new(self.map.as_mut_ptr().wrapping_add(self.offset)).expect("no mapping is null")
    }

    pub fn len(&self) -> usize {
        self.len
    }

    fn huge() -> Option<Block> {
        let one_more = |count| (count < HUGE_BLOCKS_MAX && has_huge_pages()).then_some(count + 1);
        HUGE_BLOCKS.fetch_update(Relaxed, Relaxed, one_more).ok()?;
        let Some(block) = Block::new(HUGE_LEN, HUGE_LEN) else {
            HUGE_BLOCKS.fetch_sub(1, Relaxed);
            return None;
        };
        _ = block.map.advise_range(Advice::HugePage, block.offset, HUGE_LEN);
        Some(block)
    }

    fn new(len: usize, align: usize) -> Option<Block> {
        let map = MmapRaw::from(MmapOptions::new().len(len + align).map_anon().ok()?);
        let start = map.as_ptr().addr();
        Some(Block { offset: start.next_multiple_of(align) - start, map, len })
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        HUGE_BLOCKS.fetch_sub((self.len == HUGE_LEN).into(), Relaxed);
    }
}

/// Whether the kernel gives huge pages of our length to a program that asks.
fn has_huge_pages() -> bool {
    let read =
        |name| std::fs::read_to_string(format!("/sys/kernel/mm/transparent_hugepage/{name}"));
    read("enabled").is_ok_and(|modes| !modes.contains("[never]"))
        && read("hpage_pmd_size").is_ok_and(|len| len.trim().parse() == Ok(HUGE_LEN))
}
