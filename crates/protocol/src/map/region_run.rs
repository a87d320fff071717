//! Tells a region from its copies.

use keelring_verbs::ServerHello;
use serde::{Deserialize, Serialize};

use crate::Connection;

/// One of the regions that have the same format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionRun {
    /// The id of that format.
    pub format_id: u64,
    /// An incarnation that has served this region.
    pub run: u64,
}

impl RegionRun {
    /// The most bytes that one takes in a copy of the map.
    pub(super) const LEN: usize = 21;

    #[doc(hidden)]
    pub fn of(conn: &Connection) -> RegionRun {
        RegionRun { format_id: conn.layout.format_id, run: conn.session.server_hello().incarnation }
    }

    /// Whether only plain starts lie between that run and ours.
    pub fn is_served_by(&self, run: u64) -> bool {
        ServerHello::continues(run, self.run) || ServerHello::continues(self.run, run)
    }
}
