//! How a client's page data reaches one server.

use std::sync::Arc;

use arc_swap::ArcSwapOption;
use keelring_protocol::DataPath;
use keelring_protocol::cache::Cache;

use crate::LeaseId;
use crate::platform::{self, Os};

/// What a pipeline must know of its server: the newest session, and whether a lease is still held.
pub(super) struct Route {
    pub server: usize,
    /// The path of the newest session. It is missing only before the first session.
    pub path: ArcSwapOption<DataPath>,
    cache: Arc<Cache<Os>>,
}

impl Route {
    pub fn new(server: usize, cache: Arc<Cache<Os>>) -> Route {
        Route { server, path: ArcSwapOption::empty(), cache }
    }

    /// Whether the pages of a lease are still this client's.
    pub fn holds(&self, lease: LeaseId) -> bool {
        platform::holds(&self.cache, lease)
    }
}
