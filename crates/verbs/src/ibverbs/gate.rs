//! Whether a session and its channels may post verbs right now.
//!
//! # A node whose process has stopped
//!
//! The node's CPU revokes overdue sessions, but its device executes verbs without the CPU. If both
//! went their own ways, one client could reclaim another's seat while the old holder's queue pairs
//! still took WRITEs. So with the keep-alive on, the node answers a ping only after it has revoked
//! every overdue session, and a client posts verbs only for [`VOUCHED`] after sending a ping that
//! was answered. A seat is reclaimed a whole lease after its last renewal, which is more than
//! [`KEEP_ALIVE`](crate::KEEP_ALIVE) and [`VOUCHED`] together. The old holder's session is
//! therefore gone before the reclaimer's CAS can leave. To its clients, a stopped node is simply
//! unreachable.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use crate::VOUCHED;
use crate::keep_alive::now;

/// The only state that a session's thread shares with the threads that drive its channels.
pub(super) struct Gate {
    /// On the clock of [`now`], which counts suspended time.
    vouched_until: AtomicU64,
    /// How many channels were dropped with WRITEs outstanding, which may still land.
    holds: AtomicUsize,
    has_ended: AtomicBool,
}

impl Gate {
    pub fn new(keep_alive: bool) -> Self {
        Self {
            vouched_until: AtomicU64::new(if keep_alive { 0 } else { u64::MAX }),
            holds: AtomicUsize::new(0),
            has_ended: AtomicBool::new(false),
        }
    }

    pub fn is_open(&self) -> bool {
        now() < self.vouched_until.load(SeqCst) && self.holds.load(SeqCst) == 0 && !self.has_ended()
    }

    /// Takes in the answer to a ping that was sent at `pinged_at`.
    pub fn vouch(&self, pinged_at: u64) {
        self.vouched_until.fetch_max(pinged_at + VOUCHED.as_nanos() as u64, SeqCst);
    }

    /// Closes the gate until [`release`](Self::release). A session that ends never releases it.
    pub fn hold(&self) {
        self.holds.fetch_add(1, SeqCst);
    }

    pub fn release(&self) {
        self.holds.fetch_sub(1, SeqCst);
    }

    pub fn end(&self) {
        self.has_ended.store(true, SeqCst);
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended.load(SeqCst)
    }
}
