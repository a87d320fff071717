//! A server's current lease id, and whether a caller has been told that the one before is lost.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use super::sync::AtomicU64;
use crate::LeaseId;

/// What a grab does about a lost lease of which no caller has been told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Notices {
    /// The grab fails with the notice.
    Given,
    /// The grab leaves the notice to another call, and takes no page of that server.
    Avoided,
    /// The grab leaves the notice, and may take pages of that server. It must not be part of a user's call.
    Ignored,
}

/// The current lease id is in the low half, and the id that callers believe in is in the high half.
/// A loss is unreported while the halves differ.
///
/// A loss is one step on one word, so nobody can see the next lease and miss the loss.
#[derive(Default)]
pub struct LeaseState(AtomicU64);

fn settled(lease: LeaseId) -> u64 {
    u64::from(lease.to_raw()) << 32 | u64::from(lease.to_raw())
}

#[inline]
fn believed(word: u64) -> LeaseId {
    current(word >> 32)
}

#[inline]
fn current(word: u64) -> LeaseId {
    LeaseId::from_raw(word as u32)
}

impl LeaseState {
    /// Sets the first lease, before any other thread knows of the server.
    pub fn begin(&self, lease: LeaseId) {
        self.0.store(settled(lease), Relaxed);
    }

    /// The current lease.
    #[inline]
    pub fn current(&self) -> LeaseId {
        // Pairs with `lose`, so that whoever sees the next lease also sees that a loss is counted.
        current(self.0.load(Acquire))
    }

    /// The current lease, unless a loss is unreported. Only then may its pages be handed out.
    #[inline]
    pub fn settled(&self) -> Option<LeaseId> {
        let word = self.0.load(Relaxed);
        (believed(word) == current(word)).then_some(current(word))
    }

    /// Replaces the lease, and says whether that leaves one more loss to report. If the loss before
    /// is still unreported, it does not: no page of the lease in between was handed out.
    pub fn lose(&self, next: LeaseId) -> bool {
        if crate::planted!("loss-not-reported") {
            self.begin(next);
            return false;
        }
        let replace = |word: u64| Some(word >> 32 << 32 | u64::from(next.to_raw()));
        let (Ok(before) | Err(before)) = self.0.fetch_update(Release, Relaxed, replace);
        believed(before) == current(before)
    }

    /// Takes on the duty to report a loss, if the lost lease is `meant`. Only one caller gets it.
    pub fn report(&self, meant: impl Fn(LeaseId) -> bool) -> Option<LeaseId> {
        let settle = |word: u64| {
            (believed(word) != current(word) && meant(believed(word)))
                .then(|| settled(current(word)))
        };
        self.0.fetch_update(Relaxed, Relaxed, settle).ok().map(believed)
    }
}
