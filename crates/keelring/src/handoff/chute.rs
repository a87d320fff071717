//! An unbounded queue from one thread to one other. A push is two plain stores.
//!
//! The producer makes, reuses and frees the chunks, so the consumer never enters its heap.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use super::sync::{AtomicU64, AtomicUsize, OnceLock};

struct Chunk<const N: usize> {
    len: AtomicUsize,
    next: OnceLock<Arc<Chunk<N>>>,
    cells: [AtomicU64; N],
}

impl<const N: usize> Chunk<N> {
    fn new() -> Arc<Self> {
        let cells = std::array::from_fn(|_| AtomicU64::new(0));
        Arc::new(Chunk { len: AtomicUsize::new(0), next: OnceLock::new(), cells })
    }
}

impl<const N: usize> Drop for Chunk<N> {
    /// Frees a long chain in a loop, where the default would overflow the stack.
    fn drop(&mut self) {
        let mut next = self.next.take();
        while let Some(mut chunk) = next.and_then(Arc::into_inner) {
            next = chunk.next.take();
        }
    }
}

/// A queue that grows by chunks of `N` values.
pub(crate) fn chute<const N: usize>() -> (ChuteTop<N>, ChuteEnd<N>) {
    let chunk = Chunk::new();
    (ChuteTop { oldest: chunk.clone(), chunk: chunk.clone(), len: 0 }, ChuteEnd { chunk, taken: 0 })
}

/// The producer's end.
pub(crate) struct ChuteTop<const N: usize> {
    /// Keeps the chunks that the consumer has left alive.
    oldest: Arc<Chunk<N>>,
    chunk: Arc<Chunk<N>>,
    len: usize,
}

impl<const N: usize> ChuteTop<N> {
    /// Pushes a value, and says how many its chunk now has.
    #[inline]
    pub fn push(&mut self, value: u64) -> usize {
        if self.len == N {
            self.grow();
        }
        self.chunk.cells[self.len].store(value, Relaxed);
        self.len += 1;
        // Pairs with the load in `drain`, which then sees the cell.
        self.chunk.len.store(self.len, Release);
        self.len
    }

    #[cold]
    fn grow(&mut self) {
        let mut spent = None;
        while let Some(next) = Arc::get_mut(&mut self.oldest).and_then(|chunk| chunk.next.take()) {
            spent = Some(std::mem::replace(&mut self.oldest, next));
        }
        let fresh = spent.inspect(|chunk| chunk.len.store(0, Relaxed)).unwrap_or_else(Chunk::new);
        self.chunk = self.chunk.next.get_or_init(|| fresh).clone();
        self.len = 0;
    }
}

/// The consumer's end.
pub(crate) struct ChuteEnd<const N: usize> {
    chunk: Arc<Chunk<N>>,
    taken: usize,
}

impl<const N: usize> ChuteEnd<N> {
    /// Hands every value that has been pushed to `receive`, oldest first.
    pub fn drain(&mut self, mut receive: impl FnMut(u64)) {
        loop {
            let len = self.chunk.len.load(Acquire);
            self.chunk.cells[self.taken..len].iter().for_each(|cell| receive(cell.load(Relaxed)));
            self.taken = len;
            match self.chunk.next.get() {
                Some(next) if len == N => (self.chunk, self.taken) = (next.clone(), 0),
                _ => return,
            }
        }
    }
}
