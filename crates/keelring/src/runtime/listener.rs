//! Passes what the drivers and the refiller report on to the rest of the client.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Release;

use keelring_protocol::cache::{PageListener, Platform};
use keelring_protocol::{DataPath, Fault, Instant, SessionListener, Unusable};

use crate::LeaseId;
use crate::options::OnRefill;
use crate::shared::Shared;

/// Tells the hook in the [`Options`](crate::Options) how large a reserve is about to be.
#[derive(Clone)]
pub(super) struct RefillHook {
    pub shared: Arc<Shared>,
    pub hook: Option<OnRefill>,
}

impl PageListener for RefillHook {
    fn refilling(&self, server: usize, pages: &[u32]) {
        let cache = &self.shared.cache;
        if let Some((hook, lease)) = self.hook.as_ref().zip(cache.lease(server)) {
            hook(LeaseId(lease), cache.levels(server).reserved as usize + pages.len());
        }
    }
}

/// Follows the sessions with one server.
pub(super) struct ServerListener {
    shared: Arc<Shared>,
    server: usize,
    hook: RefillHook,
    is_seated: Cell<bool>,
}

impl ServerListener {
    pub fn new(hook: RefillHook, server: usize) -> ServerListener {
        ServerListener { shared: hook.shared.clone(), server, hook, is_seated: Cell::new(false) }
    }

    /// Whether the client has a seat on this server.
    pub fn is_seated(&self) -> bool {
        self.is_seated.get()
    }

    /// Lets [`Client::connect`](crate::Client::connect) go on.
    fn note_tried(&self) {
        if !self.shared.servers[self.server].is_tried.swap(true, Release) {
            self.shared.cache.platform().wake_workers();
        }
    }
}

impl SessionListener for ServerListener {
    fn opened(&self, path: Arc<DataPath>) {
        self.is_seated.set(true);
        self.shared.io.attach(self.server, path);
        self.shared.servers[self.server].set_problem(self.server, None);
    }

    fn renewed(&self, _: Instant) {
        self.hook.refilling(self.server, &[]);
        self.note_tried();
    }

    fn shut(&self, why: &Fault) {
        if *why == Fault::Unusable(Unusable::Draining) {
            self.is_seated.set(false);
        }
        // If the number has passed to another server, the driver for that one speaks for it.
        if *why == Fault::Unusable(Unusable::Removed)
            && self.shared.pool.load().address(self.server).is_some()
        {
            return;
        }
        self.shared.servers[self.server].set_problem(self.server, Some(why));
        self.note_tried();
    }

    fn lease_lost(&self) {
        log::warn!("server {}: the lease is lost, and with it every page there", self.server);
        self.is_seated.set(false);
    }
}
