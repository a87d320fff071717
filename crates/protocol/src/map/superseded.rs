//! The regions whose place a copy has taken.
//!
//! A copy has its original's format, and a copy on another machine cannot mark the original. But a start by order
//! draws a new incarnation, while the original's plain starts continue the old one. So that names the original.

use keelring_verbs::ServerHello;
use serde::{Deserialize, Serialize};

use super::view::Map;
use crate::{Connection, Unusable, planted};

/// How many the map remembers.
const SUPERSEDED_MAX: usize = 64;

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

    pub(crate) fn of(conn: &Connection) -> RegionRun {
        RegionRun { format_id: conn.layout.format_id, run: conn.session.server_hello().incarnation }
    }

    /// Whether only plain starts lie between that run and ours.
    pub(crate) fn is_served_by(&self, run: u64) -> bool {
        ServerHello::continues(run, self.run) || ServerHello::continues(self.run, run)
    }
}

impl Map {
    /// Fails if a copy has taken the place of the region that this run serves.
    pub(crate) fn admit_run(
        &self,
        RegionRun { format_id, run }: RegionRun,
    ) -> Result<(), Unusable> {
        let is_it = |it: &RegionRun| it.format_id == format_id && it.is_served_by(run);
        match self.superseded.iter().any(is_it) && !planted!("original-is-admitted-again") {
            true => Err(Unusable::Replaced),
            false => Ok(()),
        }
    }

    pub(super) fn supersede(&mut self, original: RegionRun) {
        let is_latest = |id| self.servers.values().any(|entry| entry.format_id() == Some(id));
        self.superseded.retain(|it| *it != original && is_latest(it.format_id));
        self.superseded.truncate(SUPERSEDED_MAX - 1);
        self.superseded.insert(0, original);
    }
}
