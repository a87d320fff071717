//! What every client and every warden does for the others on one server.

use std::convert::Infallible;

use futures_util::future::try_join;

use crate::lease::FailureDetector;
use crate::parcels::{GroupWatcher, Members};
use crate::{Connection, Fault};

/// The watch over a server's seats and groups. It outlives sessions.
#[derive(Default)]
pub(super) struct Watch {
    seats: FailureDetector,
    groups: GroupWatcher,
}

impl Watch {
    /// Watches, and keeps the groups of `members` alive, until the session fails.
    pub async fn run(&mut self, conn: &Connection, members: &Members) -> Result<Infallible, Fault> {
        try_join(self.seats.run(conn), self.groups.run(conn, members)).await.map(|(never, _)| never)
    }
}
