//! The atomics and sizes that the lock-free structures are built from. The model-checking tests
//! compile those structures against other versions of these.

pub use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize, fence};

/// The cells in a reserve's first ring.
pub const RESERVE_LEN_MIN: usize = 1 << 13;
/// The cells of the return set that a cursor moves through before it needs another chunk.
pub const CHUNK_LEN: usize = 64;
/// The cursors of the return set.
pub const CURSORS: usize = 64;

/// Zeros, of which the kernel backs only those with memory that are written.
pub fn zeroed<T: bytemuck::Zeroable>(len: usize) -> Box<[T]> {
    bytemuck::zeroed_slice_box(len)
}

/// Stands between a sequentially consistent read-modify-write and a sequentially consistent load.
/// Those are ordered already, but the model checker knows that only of fences.
#[inline]
pub fn fence_after_cas() {}
