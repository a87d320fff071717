//! One server's reserve, and what workers and its driver tell each other about it.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use crossbeam_utils::CachePadded;
use keelring_protocol::{Availability, Instant};

use crate::handoff::{Flushes, Reserve};
use crate::stats::{Counter, ServerCounters};

/// The most pages in one server's reserve.
pub const RESERVE_LEN: usize = 1 << 16;

/// One server's part of what is shared.
pub(crate) struct Shelf {
    pub reserve: Reserve,
    /// Workers may be given pages until this instant.
    valid_until: AtomicU64,
    availability: AtomicU64,
    /// Pages that workers are waiting for.
    pub wanted: CachePadded<AtomicUsize>,
    /// When a grab last gave up waiting for this server.
    pub refused_at: AtomicU64,
    /// When its driver goes for pages without being rung; or zero.
    pub takes_at: AtomicU64,
    pub flushes: Flushes,
    /// Whether the first session has begun or failed.
    pub tried: AtomicBool,
    pub counters: Arc<ServerCounters>,
    /// Pages that left the reserve, and are no longer with a worker.
    pub not_held: Counter,
    /// Pages that the background thread itself took out of the reserve.
    pub unstocked: Counter,
    pub outbox: Counter,
}

impl Shelf {
    pub(super) fn new() -> Shelf {
        Shelf {
            reserve: Reserve::new(RESERVE_LEN),
            valid_until: AtomicU64::new(0),
            availability: AtomicU64::new(0),
            wanted: CachePadded::default(),
            refused_at: AtomicU64::new(0),
            takes_at: AtomicU64::new(0),
            flushes: Flushes::default(),
            tried: AtomicBool::new(false),
            counters: Arc::default(),
            not_held: Counter::default(),
            unstocked: Counter::default(),
            outbox: Counter::default(),
        }
    }

    /// Pages that workers have ever taken from the reserve.
    pub fn handed_out(&self) -> u64 {
        self.reserve.popped().saturating_sub(self.unstocked.get())
    }

    #[inline]
    pub fn in_validity_window(&self, now: Instant) -> bool {
        now.0 < self.valid_until.load(Acquire)
    }

    pub fn set_valid_until(&self, until: Instant) {
        self.valid_until.store(until.0, Release);
    }

    pub fn availability(&self) -> Availability {
        let word = self.availability.load(Acquire);
        match word & 3 {
            0 => Availability::Available,
            1 => Availability::Dry,
            2 => Availability::Empty(Instant(word >> 2)),
            _ => Availability::Corrupt(Instant(word >> 2)),
        }
    }

    pub fn set_availability(&self, availability: Availability) {
        let word = match availability {
            Availability::Available => 0,
            Availability::Dry => 1,
            Availability::Empty(at) => at.0 << 2 | 2,
            Availability::Corrupt(at) => at.0 << 2 | 3,
        };
        self.availability.store(word, Release);
    }
}
