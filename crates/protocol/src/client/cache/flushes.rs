//! Lets a worker wait until the pages that were returned before are in the ring.

use std::sync::atomic::Ordering::{Acquire, Release};

use super::sync::AtomicU64;

/// One server's flushes, numbered from one. Finishing a flush finishes all flushes before it.
#[derive(Default)]
pub struct Flushes {
    asked: AtomicU64,
    done: AtomicU64,
}

impl Flushes {
    /// Asks for a flush, and gives its number.
    pub fn ask(&self) -> u64 {
        // Pairs with `last_asked`, after which the return set shows every return that we know of.
        self.asked.fetch_add(1, Release) + 1
    }

    /// The last flush that is covered by draining the return set *after* this call.
    pub fn last_asked(&self) -> u64 {
        self.asked.load(Acquire)
    }

    /// Finishes a flush.
    pub fn finish(&self, flush: u64) {
        // Pairs with `is_done`, whose caller then sees whether a lost lease ended the flush.
        self.done.store(flush, Release);
    }

    /// Whether a flush is finished.
    pub fn is_done(&self, flush: u64) -> bool {
        self.done.load(Acquire) >= flush
    }
}
