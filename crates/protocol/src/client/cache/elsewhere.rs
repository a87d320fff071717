//! What workers know of the servers that the client *passes over*: they lend pages, but it borrows none there.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};

use super::sites::Sites;
use crate::Instant;
use crate::base::server_set::SharedServerSet;
use crate::base::timing::EMPTY_AGE_MAX;

/// The values of [`Elsewhere::finding`] that are no time.
const NO_SERVER: u64 = 0;
const UNKNOWN: u64 = 1;

/// The default is right for a client that passes no server over.
#[derive(Default)]
pub(super) struct Elsewhere {
    /// None of them had a free page at some moment after this time.
    finding: AtomicU64,
    /// How often they have become more.
    growths: AtomicU64,
    /// A finding from before this time does not count.
    void_before: AtomicU64,
    /// Whether they may have a batch for this client, or a new lender may that has yet to answer.
    pub has_room: AtomicBool,
    /// The pages of the whole pool, or zero if every server is a home. It is the most if some size is unknown.
    pub pool_pages: AtomicU64,
    /// The servers on which workers need a seat, and whether one of them lacks it.
    pub asked_for: SharedServerSet,
    pub is_awaited: AtomicBool,
    pub sites: Sites,
    /// The servers that should lend, and that the client has tried in vain.
    pub down: SharedServerSet,
    /// The silent servers whose old counts keep the client's team at its limit.
    pub uncounted: SharedServerSet,
}

impl Elsewhere {
    /// Combines our finding with the `lenders`' own.
    ///
    /// A lender may be passed over while they are read, and is then in neither. The count of growths shows that.
    pub fn empty_since(
        &self,
        now: Instant,
        lenders: impl FnOnce() -> Option<Instant>,
    ) -> Option<Instant> {
        let growths = self.growths.load(SeqCst);
        let at = match self.finding.load(SeqCst) {
            NO_SERVER => now,
            UNKNOWN if crate::planted!("empty-speaks-for-the-homes") => now,
            UNKNOWN => return None,
            at => Instant(at),
        };
        let oldest = lenders()?.min(at);
        let is_void = self.growths.load(SeqCst) != growths || at.0 < self.void_before.load(SeqCst);
        (!is_void && now - at < EMPTY_AGE_MAX).then_some(oldest)
    }

    /// Sets the finding, and says whether waiting grabs should look again.
    pub fn set(&self, has_servers: bool, empty_at: Option<Instant>, has_room: bool) -> bool {
        let finding = if has_servers { empty_at.map_or(UNKNOWN, |at| at.0) } else { NO_SERVER };
        let has_run_dry = self.has_room.swap(has_room, SeqCst) && !has_room;
        self.finding.swap(finding, SeqCst) != finding && finding != UNKNOWN || has_run_dry
    }

    /// Hears that another server is about to be passed over.
    pub fn grow(&self) {
        self.finding.store(UNKNOWN, SeqCst);
        self.has_room.store(true, SeqCst);
        self.growths.fetch_add(1, SeqCst);
    }

    /// The pages of the whole pool, if that is large.
    pub fn pool_pages(&self) -> Option<u64> {
        Some(self.pool_pages.load(Relaxed)).filter(|&pages| pages > 0)
    }

    /// Hears that a grab has put pages back, which may be of a server that has just been passed over.
    pub fn note_put_back(&self, now: Instant) {
        if self.pool_pages().is_some() {
            self.void_before.fetch_max(now.0 + 1, SeqCst);
        }
    }
}
