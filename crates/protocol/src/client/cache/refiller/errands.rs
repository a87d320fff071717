//! The background thread's part in the [errands](crate::client::cache::Errand) of workers.

use super::Refiller;
use crate::client::cache::kit::Depot;
use crate::{HeldPage, LeaseId, ServerId};

impl Refiller {
    pub(crate) fn depot(&self, server: ServerId) -> &Depot {
        &self.cache.servers[server].depot
    }

    pub(crate) fn allows_errands(&self, server: ServerId) -> bool {
        self.cache.allows_errands(&self.cache.servers[server])
    }

    /// Makes room for pages at these positions, so that a worker need not. Gives their lease.
    pub(crate) fn set_aside(&self, server: ServerId, places: &[HeldPage]) -> LeaseId {
        let entry = &self.cache.servers[server];
        entry.depot.set_places(places);
        self.provide_for_returns(0);
        self.listener.setting_aside(server, places);
        entry.cells.reset(entry.lease.current(), places);
        entry.lease.current()
    }

    /// Hears that a worker has claimed a batch of so many pages.
    pub(crate) fn errand_won(&self, server: ServerId, pages: usize) {
        self.planner.borrow_mut().took(server.get(), self.cache.platform().now(), 1, pages);
    }

    /// Wakes the drivers whose kits have come back.
    pub(super) fn watch_errands(&self) {
        for (server, _) in self.cache.members().filter(|(_, entry)| entry.depot.cell.is_back()) {
            self.servers[server].work.notify();
        }
    }
}
