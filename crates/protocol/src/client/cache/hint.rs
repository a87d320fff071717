//! Where a client's next grab is likely to find its server and its page.
//!
//! A thread that has just woken misses the processor's caches at every step of a grab, and each step gives
//! the address for the next: the choice of server, its block of a wide pool's servers, its head, and the cell.
//! With the addresses of an earlier grab, all misses after the first overlap.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use super::platform::{LINE_LEN, Platform};
use super::reserve::CELL_LEN;
use super::server_cache::ServerCache;

/// The addresses are only ever prefetched, so they may be out of date.
#[derive(Default)]
pub(super) struct Hint {
    /// The distance from here to the server, so that zero names none and is still cheap to prefetch.
    server: AtomicUsize,
    cell: AtomicUsize,
}

impl Hint {
    /// A cell's address serves for so many pages. Each renewal costs every other running worker a miss.
    pub const PAGES: usize = 32;

    #[inline(always)]
    pub fn prefetch(&self, platform: &(impl Platform + ?Sized)) {
        let server = std::ptr::from_ref(self).addr().wrapping_add(self.server.load(Relaxed));
        // The second line says where the rings are.
        [0, LINE_LEN].iter().for_each(|line| platform.prefetch(server + line));
        let cell = self.cell.load(Relaxed);
        for line in 0..Hint::PAGES * CELL_LEN / LINE_LEN + 1 {
            platform.prefetch(cell + line * LINE_LEN);
        }
    }

    #[inline(always)]
    pub fn note_cell(&self, cell: usize) {
        self.cell.store(cell, Relaxed);
    }

    /// Hears that all threads will try this server first.
    pub fn note_server(&self, server: &ServerCache) {
        let [here, there] = [std::ptr::from_ref(self).addr(), std::ptr::from_ref(server).addr()];
        self.server.store(there.wrapping_sub(here), Relaxed);
        self.note_cell(server.reserve.next_address());
    }

    /// Hears that a thread has moved on to this server, as the others will.
    #[inline]
    pub fn follow(&self, server: &ServerCache) {
        if self.server.load(Relaxed) != 0 {
            self.note_server(server);
        }
    }

    /// Hears that threads run at the same time. They must not take the line of a server's head from each other.
    pub fn forget_server(&self) {
        if self.server.load(Relaxed) != 0 {
            self.server.store(0, Relaxed);
        }
    }
}
