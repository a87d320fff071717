//! A block of memory that is one huge page, if the kernel has those to give.

use std::alloc::{Layout, alloc, dealloc, handle_alloc_error};
use std::ptr::NonNull;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

const HUGE_LEN: usize = 2 << 20;

/// A process has at most so many huge blocks at once, since all of each one is resident.
const HUGE_BLOCKS_MAX: usize = 2;

static HUGE_BLOCKS: AtomicUsize = AtomicUsize::new(0);

#[derive(Debug)]
pub(crate) struct Block {
    start: NonNull<u8>,
    layout: Layout,
}

// SAFETY: it only owns memory.
unsafe impl Send for Block {}
// SAFETY: likewise.
unsafe impl Sync for Block {}

impl Block {
    /// Zeros, with room for at `least` this. That must be less than a huge page, and not empty.
    pub fn zeroed(least: Layout) -> Block {
        assert!((1..HUGE_LEN).contains(&least.size()) && least.align() <= HUGE_LEN);
        let block = Block::huge().or_else(|| Block::new(least));
        let block = block.unwrap_or_else(|| handle_alloc_error(least));
        // SAFETY: the block is this long. The thread that connects takes the fault, so no worker does.
        unsafe { block.start.write_bytes(0, block.len()) };
        block
    }

    pub fn start(&self) -> NonNull<u8> {
        self.start
    }

    pub fn len(&self) -> usize {
        self.layout.size()
    }

    fn huge() -> Option<Block> {
        let layout =
            Layout::from_size_align(HUGE_LEN, HUGE_LEN).ok().filter(|_| has_huge_pages())?;
        let one_more = |count| (count < HUGE_BLOCKS_MAX).then_some(count + 1);
        HUGE_BLOCKS.fetch_update(Relaxed, Relaxed, one_more).ok()?;
        let Some(block) = Block::new(layout) else {
            HUGE_BLOCKS.fetch_sub(1, Relaxed);
            return None;
        };
        // SAFETY: the range is the block's, and the advice does not change its contents.
        unsafe { libc::madvise(block.start.as_ptr().cast(), HUGE_LEN, libc::MADV_HUGEPAGE) };
        Some(block)
    }

    fn new(layout: Layout) -> Option<Block> {
        // SAFETY: no layout here is empty.
        NonNull::new(unsafe { alloc(layout) }).map(|start| Block { start, layout })
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        // SAFETY: `new` has allocated it so.
        unsafe { dealloc(self.start.as_ptr(), self.layout) };
        HUGE_BLOCKS.fetch_sub((self.len() == HUGE_LEN).into(), Relaxed);
    }
}

/// Whether the kernel gives huge pages of our length to a program that asks.
fn has_huge_pages() -> bool {
    let read =
        |name| std::fs::read_to_string(format!("/sys/kernel/mm/transparent_hugepage/{name}"));
    read("enabled").is_ok_and(|modes| !modes.contains("[never]"))
        && read("hpage_pmd_size").is_ok_and(|len| len.trim().parse() == Ok(HUGE_LEN))
}
