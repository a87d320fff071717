//! The peer's platform for the library's cache. Its background thread has no event loop, so it is
//! woken as the workers are.

use keelring::parts::{CycleCounter, EventCount, now, prefetch, thread_hint};
use keelring_protocol::client::cache::Platform;
use keelring_protocol::{Instant, LeaseId, ServerId};

#[derive(Default)]
pub(super) struct Threads {
    cycles: CycleCounter,
    pub background: EventCount,
    pub workers: EventCount,
}

/// A client has one lease on each server for its whole life.
pub(super) fn lease_on(server: usize) -> LeaseId {
    LeaseId::new(0, ServerId::new(server), 0)
}

impl Platform for Threads {
    #[inline]
    fn now(&self) -> Instant {
        now()
    }

    #[inline]
    fn cycles(&self) -> u64 {
        self.cycles.cycles()
    }

    #[inline]
    fn thread_hint(&self) -> usize {
        thread_hint()
    }

    #[inline(always)]
    fn prefetch(&self, address: usize) {
        prefetch(address);
    }

    fn wake_background(&self) {
        self.background.notify();
    }

    fn wake_workers(&self) {
        self.workers.notify();
    }

    fn next_lease(&self, server: ServerId) -> LeaseId {
        lease_on(server.get())
    }
}
