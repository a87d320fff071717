//! The lease that a client has chosen for itself.

use std::time::Duration;

/// A lease's length, in the four bits that a [holder word](super::HolderWord) has for it. The default is the pool's lease.
///
/// It only asks the wardens to wait. Its client still stops using pages within the shortest lease, so
/// evictions and formats need not know of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Term(pub(super) u8);

impl Term {
    const SECONDS: [u64; 16] =
        [0, 5, 10, 15, 20, 30, 45, 60, 90, 120, 180, 300, 600, 900, 1_800, 3_600];

    /// The longest.
    pub const MAX: Term = Term(15);

    /// The shortest that lasts for so long, if any does.
    pub fn at_least(lease: Duration) -> Option<Term> {
        (0..=Self::MAX.0).map(Term).find(|term| term.lease() >= lease)
    }

    /// How long the lease lasts, unless the pool's is longer.
    pub fn lease(self) -> Duration {
        Duration::from_secs(Self::SECONDS[usize::from(self.0)])
    }
}
