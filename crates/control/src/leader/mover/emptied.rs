//! Noting which drains are complete. Such a server can be down, or lose its memory, at no cost to any group.
//!
//! A client that still holds pages there can seal them. It reads the settings word after its claim, and we read the table
//! after the word that says "draining". So either we see that claim, or the client tells the wardens before its seal returns.

use futures_util::future::join_all;

use super::Mover;
use super::copier::has_copier;
use keelring_protocol::client::parcels::read_places;
use keelring_protocol::layout::ServerState;
use keelring_protocol::map::groups::Change;
use keelring_protocol::map::{self, Stored};
use keelring_protocol::{Connection, Fault, planted};

impl Mover<'_> {
    /// A server that fails is asked again at the next step.
    pub(super) async fn note_emptied(&self) {
        let map = &self.sight.map;
        let is_due = |at: usize| {
            map.server_state(at) == ServerState::Draining
                && self.leader.read_groups(|it| it.has_shares_on(at) && !it.is_emptied(at, map))
                && !planted!("drained-server-is-still-needed")
        };
        let due = self.sight.conns.values().filter(|it| is_due(it.server));
        join_all(due.map(|it| self.note_if_empty(it))).await;
    }

    async fn note_if_empty(&self, conn: &Connection) -> Result<(), Fault> {
        let (leader, server) = (self.leader, conn.server);
        self.sight.map.admit_run(map::RegionRun::of(conn))?;
        let seen = leader.read_groups(|it| it.uncoverings());
        let Stored { word, map, .. } = map::publish(conn, &self.sight.map).await?;
        // An earlier leader's copier would tell nobody.
        if word.state() == ServerState::Draining
            && !has_copier(conn).await?
            && conn.read_table("remove").await?.is_empty()
        {
            leader.note_repairs(server, &read_places(conn).await?).await?;
            let (format_id, drained) = (conn.layout.format_id, map.revised_at(server));
            leader.change_groups(Change::EmptiedSince { server, format_id, drained, seen }).await?;
        }
        Ok(())
    }
}
