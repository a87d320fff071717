//! The choices that a user has.

use std::time::Duration;

use crate::timing::LINGER_MAX;

/// How much a client keeps at hand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Policy {
    /// The reserve holds about as many pages as workers grabbed in this much time. It should be
    /// a third longer than the 150 ms between renewals. With zero, a batch is taken only for a
    /// waiting worker.
    pub reserve: Duration,
    /// How long a returned page may wait for its batch to fill; at most 460 ms.
    pub linger: Duration,
    /// Whether returned pages may refill the reserve without going through the ring.
    pub reuse: bool,
}

impl Policy {
    /// No reserve and no linger: every grab and return goes to the ring at once.
    pub const PLAIN: Policy =
        Policy { reserve: Duration::ZERO, linger: Duration::ZERO, reuse: false };

    /// Says which field is out of range, if one is.
    pub fn check(&self) -> Result<(), String> {
        if self.linger > LINGER_MAX {
            return Err(format!("linger is {:?}; choose at most {LINGER_MAX:?}", self.linger));
        }
        Ok(())
    }
}

impl Default for Policy {
    fn default() -> Policy {
        Policy { reserve: Duration::from_millis(200), linger: LINGER_MAX, reuse: false }
    }
}
