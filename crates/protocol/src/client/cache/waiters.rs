//! What the workers lack, and how they make sure that the background thread hears of it.
//!
//! A worker records its need and then checks whether the background thread is listening. The
//! background thread begins to listen and then reads the needs. These four accesses are
//! sequentially consistent, so at least one of the two threads sees the other.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use super::sync::AtomicUsize;

#[derive(Default)]
pub struct Waiters {
    /// The pages that waiting grabs lack, in all.
    wanted: AtomicUsize,
    /// The largest grab that was refused since the background thread last looked.
    refused_max: AtomicUsize,
    /// The largest grab that began since then.
    largest: AtomicUsize,
    /// One if the background thread would act on a new need, and so should be woken.
    listeners: AtomicUsize,
}

/// The calls of the workers.
impl Waiters {
    /// Changes the number of pages that one grab is waiting for.
    pub fn change_wanted(&self, before: usize, pages: usize) {
        self.wanted.fetch_add(pages.wrapping_sub(before), SeqCst);
    }

    /// Records the size of a grab.
    #[inline]
    pub fn note_size(&self, pages: usize) {
        if pages > self.largest.load(Relaxed) {
            self.largest.fetch_max(pages, Relaxed);
        }
    }

    /// Records a refused grab, and says whether it is the largest that has not been looked at.
    pub fn refuse(&self, pages: usize) -> bool {
        pages > self.refused_max.load(Relaxed) && pages > self.refused_max.fetch_max(pages, SeqCst)
    }

    /// Whether the caller should wake the background thread. Only one caller is told to.
    pub fn claim_wake_up(&self) -> bool {
        self.listeners.load(SeqCst) == 1 && self.listeners.swap(0, Relaxed) == 1
    }
}

/// The calls of the background thread.
impl Waiters {
    /// Asks to be woken for any need that the calls after this one do not show.
    pub fn listen(&self) {
        self.listeners.store(1, SeqCst);
    }

    /// Asks not to be woken. The caller must then look again at a time of its own.
    pub fn stop_listening(&self) {
        self.listeners.store(0, Relaxed);
    }

    /// The pages that waiting grabs lack, in all.
    pub fn wanted(&self) -> usize {
        self.wanted.load(SeqCst)
    }

    /// The largest grab that began since the last call.
    pub fn take_largest(&self) -> usize {
        self.largest.swap(0, Relaxed)
    }

    /// The largest grab that was refused since the last call.
    pub fn take_refused(&self) -> usize {
        self.refused_max.swap(0, SeqCst)
    }
}
