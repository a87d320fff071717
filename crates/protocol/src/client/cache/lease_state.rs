//! A server's current lease id, and whether a caller has been told that the one before is lost.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use super::sync::AtomicU64;

/// The current lease id is in the low half, and the id that callers believe in is in the high half.
/// A loss is unreported while the halves differ.
///
/// A loss is one step on one word, so nobody can see the next lease and miss the loss.
#[derive(Default)]
pub struct LeaseState(AtomicU64);

fn settled(lease: u32) -> u64 {
    u64::from(lease) << 32 | u64::from(lease)
}

fn believed(word: u64) -> u32 {
    (word >> 32) as u32
}

impl LeaseState {
    /// Sets the first lease, before any other thread knows of the server.
    pub fn begin(&self, lease: u32) {
        self.0.store(settled(lease), Relaxed);
    }

    /// The current lease.
    #[inline]
    pub fn current(&self) -> u32 {
        // Pairs with `lose`, so that whoever sees the next lease also sees that a loss is counted.
        self.0.load(Acquire) as u32
    }

    /// The current lease, unless a loss is unreported. Only then may its pages be handed out.
    #[inline]
    pub fn settled(&self) -> Option<u32> {
        let word = self.0.load(Relaxed);
        (believed(word) == word as u32).then_some(word as u32)
    }

    /// Replaces the lease, and says whether that leaves one more loss to report. If the loss before
    /// is still unreported, it does not: no page of the lease in between was handed out.
    pub fn lose(&self, next: u32) -> bool {
        let replace = |word: u64| Some(word >> 32 << 32 | u64::from(next));
        let (Ok(before) | Err(before)) = self.0.fetch_update(Release, Relaxed, replace);
        believed(before) == before as u32
    }

    /// Takes on the duty to report a loss, if the lost lease is `meant`. Only one caller gets it.
    pub fn report(&self, meant: impl Fn(u32) -> bool) -> Option<u32> {
        let settle = |word: u64| {
            (believed(word) != word as u32 && meant(believed(word))).then(|| settled(word as u32))
        };
        self.0.fetch_update(Relaxed, Relaxed, settle).ok().map(believed)
    }
}
