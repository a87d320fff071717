//! One server's part of the cache.

use std::sync::atomic::Ordering::{Acquire, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use super::cells::Cells;
use super::counters::Counter;
use super::cycles::CycleWindow;
use super::flushes::Flushes;
use super::health::Health;
use super::kit::Depot;
use super::lease_state::LeaseState;
use super::reserve::Reserve;
use crate::Instant;

/// What a sweep of a server's ring has proved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Availability {
    /// Pages may be free.
    Unknown,
    /// No page was free at some moment after this instant. Workers may be told so for
    /// [`EMPTY_AGE_MAX`](crate::base::timing::EMPTY_AGE_MAX).
    Empty(Instant),
    /// A sweep that began at this time found no free page, except in batches that fail their
    /// checksums.
    Corrupt(Instant),
}

/// A server's reserve, and what the background thread tells workers about that server.
///
/// The fields that a warm grab reads come first, so that they share a cache line.
#[derive(Default)]
#[repr(C, align(128))]
pub(super) struct ServerCache {
    /// Open until the server becomes suspect, unless it answers before then. That is never later
    /// than `valid_until`.
    pub answering: CycleWindow,
    pub lease: LeaseState,
    pub reserve: Reserve,
    /// The end of the validity window. No page of this server is handed out from then on.
    valid_until: AtomicU64,
    availability: AtomicU64,
    /// When a grab last put pages back. A finding from before then says nothing of those pages.
    put_back_at: AtomicU64,
    /// If the last search found no batch for this client, when the next search may begin. Otherwise
    /// zero. Unlike an [`Availability`], this proves nothing of the pages that other clients have.
    pub dry_until: AtomicU64,
    /// When a search last found no batch, whatever has happened since.
    pub dry_at: AtomicU64,
    /// Until when a store waits for the server, if its last session ended while its ring was not dry.
    pub awaited_until: AtomicU64,
    /// Whether the client borrows from the server.
    pub lends: AtomicBool,
    /// Whether it does not, although it could.
    pub is_passed_over: AtomicBool,
    /// The size of the server in pages, or zero before the first session.
    pub pages: Counter,
    pub flushes: Flushes,
    /// The pages that waiting grabs would like, if they take only this server's.
    pub wanted: AtomicUsize,
    /// The pages that the background thread itself took out of the reserve.
    pub trimmed: Counter,
    /// The pages that left the reserve for a worker, and are no longer with a worker.
    pub released: Counter,
    /// The pages that went to a worker through the overdraft.
    pub overdrawn: Counter,
    /// The returned pages that are not in the ring yet.
    pub outbox: Counter,
    pub cells: Cells,
    pub depot: Depot,
    pub health: Health,
}

impl ServerCache {
    /// Whether the server has answered as soon as it should have.
    #[inline]
    pub fn is_answering(&self, cycles: u64) -> bool {
        self.answering.is_open(cycles)
    }

    /// Whether a fast grab may have so many of its pages.
    #[inline(always)]
    pub fn can_serve(&self, pages: usize, cycles: u64) -> bool {
        self.is_answering(cycles) && self.reserve.len() >= pages
    }

    #[inline]
    pub fn is_valid(&self, now: Instant) -> bool {
        now < self.valid_until()
    }

    pub fn valid_until(&self) -> Instant {
        Instant(self.valid_until.load(Acquire))
    }

    pub fn set_valid_until(&self, until: Instant) {
        self.valid_until.store(until.0, Release);
    }

    /// The pages that workers have ever taken from the reserve or the overdraft, or kept of an errand.
    pub fn handed_out(&self) -> u64 {
        self.reserve.popped().saturating_sub(self.trimmed.get())
            + self.depot.cell.kept()
            + self.overdrawn.get()
    }

    /// The pages that workers have. A return shows once the background thread has gathered it.
    pub fn held(&self) -> u64 {
        self.handed_out().saturating_sub(self.released.get())
    }

    pub fn availability(&self) -> Availability {
        let word = self.availability.load(Acquire);
        match word & 3 {
            _ if word >> 2 < self.put_back_at.load(Acquire) => Availability::Unknown,
            1 => Availability::Empty(Instant(word >> 2)),
            2 => Availability::Corrupt(Instant(word >> 2)),
            _ => Availability::Unknown,
        }
    }

    /// Whether the ring is known to have been dry at some moment after `time`.
    pub fn was_dry_after(&self, time: Instant) -> bool {
        self.dry_until.load(SeqCst).max(self.dry_at.load(SeqCst)) > time.0
    }

    /// Voids the findings of all sweeps that have begun by `now`, finished or not.
    pub fn note_put_back(&self, now: Instant) {
        if !crate::planted!("put-back-unseen") {
            self.put_back_at.fetch_max(now.0 + 1, Release);
        }
        self.dry_until.store(0, SeqCst);
    }

    pub fn set_availability(&self, availability: Availability) {
        let word = match availability {
            Availability::Unknown => 0,
            Availability::Empty(at) => at.0 << 2 | 1,
            Availability::Corrupt(at) => at.0 << 2 | 2,
        };
        self.availability.store(word, Release);
    }
}
