//! The regions whose place a copy has taken.
//!
//! A copy has its original's format, and a copy on another machine cannot mark the original. But a start by order
//! draws a new incarnation, while the original's plain starts continue the old one. So that names the original.

use super::region_run::RegionRun;
use super::view::Map;
use crate::{Unusable, planted};

/// How many the map remembers.
const SUPERSEDED_MAX: usize = 64;

impl Map {
    /// Fails if a copy has taken the place of the region that this run serves.
    pub fn admit_run(&self, RegionRun { format_id, run }: RegionRun) -> Result<(), Unusable> {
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
