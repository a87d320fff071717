//! Keeping the counts of one server's shares right, while a limit depends on them.

use std::convert::Infallible;

use futures_util::future::try_join;

use super::{Leader, Post};
use keelring_protocol::base::timing::PAUSE;
use keelring_protocol::client::parcels::raise_counts;
use keelring_protocol::connection::steps;
use keelring_protocol::{Fault, planted};

/// The rest after a count is so many times as long as the count.
const REST: u32 = 20;

impl Leader {
    /// Whether a limit depends on the counts of this server's shares.
    pub(super) fn is_counted(&self, server: usize) -> bool {
        let map = self.map();
        (map.teams().next().is_some() || map.limits().next().is_some())
            && self.read_groups(|it| it.has_shares_on(server))
    }

    /// Runs until the session fails. A move that is cut off ends its seat's generation, so this counts only after that.
    pub(super) async fn keep_counts(&self, post: &Post) -> Result<Infallible, Fault> {
        let (conn, mut counted) = (&post.conn, Vec::new());
        let raising = async {
            loop {
                post.counting.notified().await;
                let (began, seats) = (self.now(), conn.read_lease_words(steps::GROUP_READ).await?);
                let generations = Vec::from_iter(seats.iter().map(|it| it.generation));
                if generations != counted && !planted!("busy-group-stays-miscounted") {
                    counted = if raise_counts(conn).await? { Vec::new() } else { generations };
                }
                conn.sleep(PAUSE.max(REST * (self.now() - began))).await;
            }
        };
        try_join(conn.groups.recounts.run(conn), raising).await.map(|(never, ()): (_, ())| never)
    }
}
