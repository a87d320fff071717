//! The regions whose place a copy has taken.
//!
//! A copy has its original's format, and a copy on another machine cannot mark the original. But a start by order
//! draws a new incarnation, while the original's plain starts continue the old one. So that names the original.

use super::region_run::RegionRun;
use super::view::Map;

/// How many the map remembers.
const SUPERSEDED_MAX: usize = 64;

impl Map {
    /// Whether a copy has taken the place of the region that this run of a node serves.
    pub fn is_superseded(&self, format_id: u64, run: u64) -> bool {
        self.superseded.iter().any(|it| it.format_id == format_id && it.is_served_by(run))
    }

    pub fn supersede(&mut self, original: RegionRun) {
        let is_latest = |id| self.servers.values().any(|entry| entry.format_id() == Some(id));
        self.superseded.retain(|it| *it != original && is_latest(it.format_id));
        self.superseded.truncate(SUPERSEDED_MAX - 1);
        self.superseded.insert(0, original);
    }
}
