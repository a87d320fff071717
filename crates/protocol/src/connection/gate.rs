//! Lets the driver make sure that no page WRITE is under way on a session.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

/// Counts a session's lists of page WRITEs. A worker enters before it looks whether the gate is shut, and the
/// driver shuts it before it looks at the count. So at least one of them sees the other.
#[derive(Default)]
pub(crate) struct WriteGate {
    writes: AtomicUsize,
    is_shut: AtomicBool,
}

impl WriteGate {
    pub fn enter(&self) {
        self.writes.fetch_add(1, SeqCst);
    }

    pub fn leave(&self) {
        self.writes.fetch_sub(1, SeqCst);
    }

    /// Counts as one list until it is dropped, whether or not the gate is shut.
    pub fn hold(&self) -> Hold<'_> {
        self.enter();
        Hold(self)
    }

    pub fn is_idle(&self) -> bool {
        self.writes.load(SeqCst) == 0
    }

    /// Admits no further list, and says whether all earlier ones have ended.
    pub fn shut(&self) -> bool {
        self.is_shut.store(true, SeqCst);
        self.is_idle()
    }

    pub fn open(&self) {
        self.is_shut.store(false, SeqCst);
    }

    pub fn is_shut(&self) -> bool {
        self.is_shut.load(SeqCst)
    }
}

/// Keeps the driver from making a guess.
#[must_use]
pub(crate) struct Hold<'a>(&'a WriteGate);

impl Drop for Hold<'_> {
    fn drop(&mut self) {
        self.0.leave();
    }
}
