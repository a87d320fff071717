//! What every client and every warden does for the others on one server.

use std::convert::Infallible;

use futures_util::future::try_join;

use crate::client::parcels::{PartWatcher, Role};
use crate::lease::FailureDetector;
use crate::{Connection, Fault};

/// The watch over a server's seats and parcels. It outlives sessions.
#[derive(Default)]
pub(super) struct Watch {
    pub seats: FailureDetector,
    pub parts: PartWatcher,
}

impl Watch {
    /// Watches until the session fails.
    pub async fn run(&mut self, conn: &Connection, role: Role<'_>) -> Result<Infallible, Fault> {
        try_join(self.seats.run(conn, || role.horizon()), self.parts.run(conn, role))
            .await
            .map(|(never, _)| never)
    }

    /// Leaves what we have counted to later watchers, as the last act of a client that closes.
    pub async fn hand_over(&mut self, conn: &Connection) -> Result<(), Fault> {
        self.seats.hand_over(conn).await
    }
}
