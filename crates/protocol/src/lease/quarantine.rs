//! A seat's memory that a WRITE in doubt may still hit.
//!
//! When a session breaks and the node has no keep-alive, the session's WRITEs may land later. The
//! slots and segments that they aim at keep their owner tags until the quarantine has passed.

use crate::connection::CasOp;
use crate::timing::BROKEN_COMMITS_FREE;
use crate::{Branch, Connection, Instant};

#[derive(Default)]
pub(super) struct Quarantine {
    /// The CASes that remove the owner tags, each with the time from which that is safe.
    removals: Vec<(Instant, CasOp)>,
    /// For each commit whose WRITEs are in doubt: until when, and how many slots and segments.
    broken_commits: Vec<(Instant, usize)>,
}

impl Quarantine {
    pub fn is_empty(&self) -> bool {
        self.removals.is_empty()
    }

    /// Keeps one owner tag in place until `until`.
    pub fn hold(&mut self, removal: CasOp, until: Instant) {
        self.removals.push((until, removal));
    }

    /// Keeps the owner tags on all that an unanswered commit writes to. Such a commit also closes
    /// the ledger's last segment, which counts as one more.
    pub fn hold_commit(&mut self, removals: Vec<CasOp>, until: Instant) {
        self.broken_commits.push((until, 1 + removals.len()));
        self.removals.extend(removals.into_iter().map(|removal| (until, removal)));
    }

    /// Hands over the removals that are safe by now.
    pub fn expired(&mut self, now: Instant) -> impl Iterator<Item = CasOp> {
        self.removals.extract_if(.., move |(until, _)| *until <= now).map(|(_, removal)| removal)
    }

    /// A link that keeps breaking could quarantine the whole ring. So after the first few broken
    /// commits, a seat stops moving once it has used its share of the ring's slack.
    pub fn has_used_its_share(&mut self, conn: &Connection) -> bool {
        self.broken_commits.retain(|(until, _)| conn.now() < *until);
        let slack = (conn.layout.shallow * conn.layout.geometry.lanes) as usize;
        let quarantined: usize = self.broken_commits.iter().map(|(_, count)| count).sum();
        let stops = self.broken_commits.len() > BROKEN_COMMITS_FREE
            && quarantined > slack / conn.clients.get().max(1);
        if stops {
            conn.took(Branch::ShareUsedUp);
        }
        stops
    }
}
