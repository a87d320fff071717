//! Whether a session and its channels may post verbs, and believe their replies.
//!
//! # A node whose process has stopped
//!
//! The node's CPU revokes overdue sessions, but its device executes verbs without the CPU. If both
//! went their own ways, one client could reclaim another's seat while the old holder's queue pairs
//! still took WRITEs. So with the keep-alive on, the node answers a ping only after it has revoked
//! every overdue session. That answer *vouches* for the verbs that were posted up to [`VOUCHED`] after
//! the ping, and a session hands over no reply until the node has vouched for its work list.
//! Nearly always, a READ of the node's [beat](super::clock_map) stands in for the ping.
//!
//! Whoever takes over from a silent holder begins with a CAS, and does more only when it has the reply.
//! It posts that CAS a whole lease after the last renewal, which is more than
//! [`KEEP_ALIVE`](crate::KEEP_ALIVE) and [`VOUCHED`] together. The old holder's queue pairs are therefore
//! gone before it learns that it has won. To its clients, a stopped node is simply unreachable.
//!
//! It is the replies that wait, and not the verbs, so that a client which wakes for less than a round
//! trip can still renew. The verbs stop too once a ping has gone unanswered for [`VOUCHED`]. A channel has no
//! renewals, and posts only what the node has vouched for already.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize};

use crate::VOUCHED;
use crate::keep_alive::now;

/// The only state that a session's thread shares with the threads that drive its channels.
pub(super) struct Gate {
    /// On the clock of [`now`], which counts suspended time.
    vouched_until: AtomicU64,
    /// How many channels were dropped with WRITEs outstanding, which may still land.
    holds: AtomicUsize,
    /// How often the node has revoked all the session's channels.
    lapses: AtomicU32,
    has_ended: AtomicBool,
}

impl Gate {
    pub fn new(keep_alive: bool) -> Self {
        Self {
            vouched_until: AtomicU64::new(if keep_alive { 0 } else { u64::MAX }),
            holds: AtomicUsize::new(0),
            lapses: AtomicU32::new(0),
            has_ended: AtomicBool::new(false),
        }
    }

    /// Whether a channel may post.
    pub fn is_open(&self) -> bool {
        now() < self.vouched_until() && self.is_unheld()
    }

    pub fn is_unheld(&self) -> bool {
        self.holds.load(SeqCst) == 0 && !self.has_ended()
    }

    /// The node has vouched for whatever was posted before this time.
    pub fn vouched_until(&self) -> u64 {
        self.vouched_until.load(SeqCst)
    }

    pub fn lapses(&self) -> u32 {
        self.lapses.load(SeqCst)
    }

    pub fn note_lapses(&self, lapses: u32) {
        self.lapses.store(lapses, SeqCst);
    }

    /// Takes in the answer to a ping that was sent at `pinged_at`, or a beat from after that time.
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
