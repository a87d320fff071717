//! Each server's current lease, and whether a caller has been told that the one before is lost.

use std::sync::atomic::Ordering::Relaxed;

use super::sync::AtomicU64;

/// One word for each server: the current lease in its low half, and in its high half the lease
/// that callers believe in. A loss is untold while they differ.
///
/// Since a loss is one step on one word, nobody can see the next lease and miss the loss. The
/// words publish nothing else. Whoever gets a page of the next lease, or sees a flush that the loss
/// ended, has synchronised with the background thread through that.
pub(crate) struct Leases(Box<[AtomicU64]>);

/// A word whose halves agree.
fn settled(lease: u32) -> u64 {
    u64::from(lease) << 32 | u64::from(lease)
}

fn believed(word: u64) -> u32 {
    (word >> 32) as u32
}

impl Leases {
    pub fn new(first: impl Iterator<Item = u32>) -> Leases {
        Leases(first.map(|lease| AtomicU64::new(settled(lease))).collect())
    }

    #[inline]
    pub fn current(&self, server: usize) -> u32 {
        self.0[server].load(Relaxed) as u32
    }

    /// Whether pages of `lease` may be handed out: it is current, and no loss is untold.
    #[inline]
    pub fn is_settled(&self, server: usize, lease: u32) -> bool {
        self.0[server].load(Relaxed) == settled(lease)
    }

    /// Ends a server's lease. If the loss before is still untold, that is the one to tell: no page
    /// of this lease was handed out.
    pub fn lose(&self, server: usize, next: u32) {
        let replace = |word: u64| Some(word >> 32 << 32 | u64::from(next));
        _ = self.0[server].fetch_update(Relaxed, Relaxed, replace);
    }

    /// Takes on the duty to tell of some lost lease. Exactly one caller gets each.
    #[inline]
    pub fn tell_any(&self) -> Option<u32> {
        (0..self.0.len()).find_map(|server| self.tell_if(server, |_| true))
    }

    /// Notes that a caller is being told of this lease's loss.
    pub fn tell(&self, server: usize, lost: u32) {
        self.tell_if(server, |lease| lease == lost);
    }

    #[inline]
    fn tell_if(&self, server: usize, meant: impl Fn(u32) -> bool) -> Option<u32> {
        let settle = |word: u64| {
            (believed(word) != word as u32 && meant(believed(word))).then(|| settled(word as u32))
        };
        self.0[server].fetch_update(Relaxed, Relaxed, settle).ok().map(believed)
    }
}
