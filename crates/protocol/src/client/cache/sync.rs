//! The atomics and sizes that the lock-free structures are built from. The model-checking tests
//! compile those structures against other versions of these.

pub use std::sync::OnceLock;
pub use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize, fence};

/// The cells in a reserve's first ring.
pub const RESERVE_LEN_MIN: usize = 1 << 13;
/// The cells of the return set that a cursor moves through before it needs another chunk.
pub const CHUNK_LEN: usize = 64;
/// The chunks that one word of the return set's dirty map covers.
pub const WORD_CHUNKS: usize = u64::BITS as usize;
/// The words of the dirty map in the return set's first level.
pub const FIRST_WORDS: usize = 16;
/// The cursors of the return set.
pub const CURSORS: usize = 64;

/// Zeros, of which the kernel backs only those with memory that are written.
pub fn zeroed<T: bytemuck::Zeroable>(len: usize) -> Box<[T]> {
    bytemuck::zeroed_slice_box(len)
}
