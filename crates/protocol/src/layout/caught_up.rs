//! The word which says that a restarted node has caught up.

use std::time::Duration;

/// Which start of the node has caught up, and when: the node's uptime in seconds in bits 63..36, and the
/// end of its incarnation in 35..0. A format writes the word afresh.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CaughtUpWord(pub u64);

impl CaughtUpWord {
    /// The word of a format that has not been stamped yet.
    pub const NEVER: CaughtUpWord = CaughtUpWord(0);

    const START_BITS: u32 = 36;

    /// The word for this start of the node. The uptime is rounded up.
    pub fn new(incarnation: u64, uptime: Duration) -> CaughtUpWord {
        let seconds = (uptime.as_secs() + 1).min(u64::MAX >> Self::START_BITS);
        CaughtUpWord((seconds << Self::START_BITS) | (incarnation % (1 << Self::START_BITS)))
    }

    /// Whether this start of the node has caught up.
    pub fn is_for(self, incarnation: u64) -> bool {
        self != Self::NEVER && (self.0 ^ incarnation).is_multiple_of(1 << Self::START_BITS)
    }
}
