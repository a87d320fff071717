//! What the checker and the faults know of a client.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use keelring_protocol::client::cache::Cache;

use crate::base::executor::Time;
use crate::machines::environment::Environment;
use crate::machines::platform::Simulated;
use crate::machines::process::Process;

/// A client's state, as one server sees it.
pub(crate) struct ClientView {
    pub process: Rc<Process>,
    pub cache: Arc<Cache<Simulated>>,
    /// When the last renewal that it knows of was posted, or when it began to wait for a seat.
    pub renewed_at: Cell<Time>,
    /// When the driver last got a seat, or got it back; `None` while it has none.
    pub opened_at: Cell<Option<Time>>,
}

impl ClientView {
    pub fn new(process: Rc<Process>, cache: Arc<Cache<Simulated>>) -> ClientView {
        let (renewed_at, opened_at) = (Cell::new(process.env.now()), Cell::new(None));
        ClientView { process, cache, renewed_at, opened_at }
    }

    pub fn env(&self) -> &Environment {
        &self.process.env
    }

    /// When the grab that is just ending last began to look for pages. A preempted grab may tell of
    /// any moment since then, as it would if it had been preempted just before it returned.
    pub fn looked_at(&self) -> Time {
        self.env().now() - self.cache.platform().preempted_for.get()
    }

    pub fn is_closing(&self) -> bool {
        self.cache.is_closing()
    }
}

/// Why a worker got no page, as far as the promises tell reasons apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Refusal {
    Empty,
    /// Fewer pages are free than the grab needs, which is this many.
    TooFew(usize),
    Corrupt,
    /// The grab would have been content with one page.
    Busy,
    /// The grab needed more than one page, or the client is closing or at its limit. Pages may
    /// have been free all the same.
    Other,
}
