//! Heap that a thread reserves once, so that its later allocations make no system call.
//!
//! To grow or trim a heap, `malloc` calls `mmap`, `mprotect` or `madvise`. Those calls queue for
//! the kernel's one lock on the process's address space, behind every worker that maps memory. On
//! full cores each of those workers is handed the lock and then waits for a core, so the queue can
//! take longer than a lease. A thread that renews leases must therefore stay out of that queue.
//! See journal/76-heap-headroom-for-the-background-thread.md.

/// Below glibc's threshold of 128 KiB, so each block extends the thread's own heap.
const BLOCK_LEN: usize = 120 << 10;

/// About 59 MiB, which fits in one glibc heap of 64 MiB. Only a page of each block is touched.
const BLOCKS: usize = 500;

/// Keeps a large free range in the calling thread's heap for as long as it lives.
///
/// glibc serves requests of any size from a free range before it asks the kernel for memory, and
/// it gives memory back only from the top of a heap. So we allocate a row of blocks, keep the top
/// block, and free the others. With another allocator this is harmless.
#[must_use = "the heap may shrink again once this is dropped"]
pub(crate) struct Headroom {
    _top: Option<Vec<u8>>,
}

impl Headroom {
    /// Reserves as much as the process may have, up to [`BLOCKS`].
    pub fn reserve() -> Headroom {
        let allocate = |_| {
            let mut block = Vec::new();
            block.try_reserve_exact(BLOCK_LEN).ok().map(|()| std::hint::black_box(block))
        };
        let mut blocks = Vec::with_capacity(BLOCKS);
        blocks.extend((0..BLOCKS).map_while(allocate));
        Headroom { _top: blocks.pop() }
    }
}
