//! Keeps a session's own WRITEs apart from its guesses at the node's clock, after which the session may
//! outlive its lease. Page WRITEs need no such care, since a guess extends no channel.

use std::cell::Cell;

#[derive(Default)]
pub struct Guesses {
    /// Whether a guess may have extended the session beyond the lease.
    pub is_unconfirmed: Cell<bool>,
    bans: Cell<usize>,
}

impl Guesses {
    /// Allows no guess until the result is dropped.
    pub fn ban(&self) -> Ban<'_> {
        self.bans.update(|count| count + 1);
        Ban(self)
    }

    pub fn are_banned(&self) -> bool {
        self.bans.get() > 0
    }
}

/// See [`Guesses::ban`].
#[must_use]
pub struct Ban<'a>(&'a Guesses);

impl Drop for Ban<'_> {
    fn drop(&mut self) {
        self.0.bans.update(|count| count - 1);
    }
}
