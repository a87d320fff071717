//! What a driver tells its client about the session with one server.

use std::sync::Arc;

use crate::client::transfer::DataPath;
use crate::{Fault, Instant};

/// Hears how a client stands with one server. It runs on the background thread.
pub trait SessionListener {
    /// The seat is ours under a new session, and `path` leads to its pages.
    fn opened(&self, path: Arc<DataPath>);

    /// The server has answered, and the seat is still ours. It may not be usable yet.
    fn resumed(&self) {}

    /// Whether the client has a name for another lease on this server.
    fn may_take_seat(&self) -> bool {
        true
    }

    /// A renewal that was posted at this time has won.
    fn renewed(&self, posted_at: Instant);

    /// The server cannot be used for now.
    fn shut(&self, why: &Fault);

    /// The client holds nothing on the server, and has no use for it for now.
    fn left(&self);

    /// Every page of this server is gone. Workers are told just after this call.
    fn lease_lost(&self);
}
