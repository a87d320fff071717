//! Counts each thread's allocations, and the blocks that pass between one thread and the others.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

thread_local! {
    static COUNT: Cell<u64> = const { Cell::new(0) };
    static IS_WATCHED: Cell<bool> = const { Cell::new(false) };
}

static CROSSINGS: AtomicU64 = AtomicU64::new(0);

/// Behind each block is a byte that says whether the watched thread made it.
struct Counting;

#[global_allocator]
static HEAP: Counting = Counting;

fn tagged(layout: Layout) -> Layout {
    Layout::from_size_align(layout.size() + 1, layout.align()).unwrap()
}

// SAFETY: every call is passed on to the system's allocator, with room for the tag.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        COUNT.set(COUNT.get() + 1);
        // SAFETY: the size is not zero, and the tag is the block's last byte.
        unsafe {
            let block = System.alloc(tagged(layout));
            if !block.is_null() {
                block.add(layout.size()).write(IS_WATCHED.get().into());
            }
            block
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: our caller has promised that `alloc` made the block with this layout.
        unsafe {
            let has_crossed = block.add(layout.size()).read() != IS_WATCHED.get().into();
            CROSSINGS.fetch_add(has_crossed.into(), Relaxed);
            System.dealloc(block, tagged(layout));
        }
    }
}

/// How often this thread allocates during `work`, and its result.
pub fn allocations_in<T>(work: impl FnOnce() -> T) -> (u64, T) {
    let before = COUNT.get();
    let result = work();
    (COUNT.get() - before, result)
}

/// How many blocks this thread frees for another during `work`, or another for it. Only one test
/// may call this.
pub fn crossings_in(work: impl FnOnce()) -> u64 {
    IS_WATCHED.set(true);
    work();
    let crossings = CROSSINGS.load(Relaxed);
    IS_WATCHED.set(false);
    crossings
}
