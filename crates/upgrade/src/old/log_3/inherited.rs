//! The map that the settings of format 7 become. It tells the first wardens that the servers have groups already.

use super::servers::{Entry, FormatRecord, Revision};
use super::view::Map;
use crate::old::header::Header;
use crate::old::types::{ClientId, ServerState};

/// Wardens never give this revision out, since their first adoption jumps far past it.
const INHERITED: Revision = Revision(1);

impl Map {
    /// The map of this header's pool, with its evictions and nothing else.
    pub fn inherited(header: &Header, evicted: impl Iterator<Item = ClientId>) -> Map {
        let (pool_id, revision) = (header.pool_id, INHERITED);
        let mut map = Map { pool_id, revision, ..Map::of_founding(header.founding) };
        evicted.for_each(|client| map.evictions.add(client));
        map
    }

    /// Gives the map a server.
    pub fn inherit_server(
        &mut self,
        (server, address): (usize, &str),
        state: ServerState,
        format: Option<&FormatRecord>,
        (was_added, earlier_machines): (bool, &[u32]),
    ) {
        let entry = Entry {
            address: address.into(),
            added: Revision(was_added.into()),
            state,
            format: format.cloned(),
            earlier_machines: earlier_machines.into(),
            ..Entry::default()
        };
        self.servers.insert(server, entry);
    }

    /// Removes a member whose memory the upgrade could not read.
    pub fn disinherit_server(&mut self, server: usize) {
        if let Some(it) =
            self.servers.get_mut(&server).filter(|it| it.state != ServerState::Removed)
        {
            (it.state, it.revised) = (ServerState::Removed, INHERITED);
        }
    }

    /// One such server. It may have had the only trace of a group.
    pub fn disinherited(&self) -> Option<usize> {
        let lost = self.servers.iter().find(|(_, it)| it.revised == INHERITED);
        lost.map(|(&server, _)| server)
    }

    /// Whether an upgrade has made this map, and no wardens have adopted it.
    pub fn is_inherited(&self) -> bool {
        self.revision == INHERITED
    }
}
