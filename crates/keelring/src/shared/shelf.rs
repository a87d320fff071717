//! One server's reserve, and what workers and its link tell each other about it.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use crossbeam_utils::CachePadded;
use keelring_protocol::{Instant, Supply};

use crate::handoff::{Flushes, Reserve};
use crate::stats::{Activity, Figure};

/// The most pages in one server's reserve.
pub const RESERVE_LEN: usize = 1 << 16;

/// One server's part of what is shared.
pub(crate) struct Shelf {
    pub reserve: Reserve,
    /// Workers may be given pages until this instant.
    reach: AtomicU64,
    supply: AtomicU64,
    /// Pages that workers are waiting for.
    pub wanted: CachePadded<AtomicUsize>,
    /// When a grab last gave up waiting for this server.
    pub refused_at: AtomicU64,
    /// When its link goes for pages without being rung; or zero.
    pub takes_at: AtomicU64,
    pub flushes: Flushes,
    /// Whether the first session has begun or failed.
    pub tried: AtomicBool,
    pub activity: Arc<Activity>,
    /// Pages that left the reserve, and are no longer with a worker.
    pub not_held: Figure,
    /// Pages that the background thread itself took out of the reserve.
    pub unstocked: Figure,
    pub outbox: Figure,
}

impl Shelf {
    pub(super) fn new() -> Shelf {
        Shelf {
            reserve: Reserve::new(RESERVE_LEN),
            reach: AtomicU64::new(0),
            supply: AtomicU64::new(0),
            wanted: CachePadded::default(),
            refused_at: AtomicU64::new(0),
            takes_at: AtomicU64::new(0),
            flushes: Flushes::default(),
            tried: AtomicBool::new(false),
            activity: Arc::default(),
            not_held: Figure::default(),
            unstocked: Figure::default(),
            outbox: Figure::default(),
        }
    }

    /// Pages that workers have ever taken from the reserve.
    pub fn handed_out(&self) -> u64 {
        self.reserve.popped().saturating_sub(self.unstocked.get())
    }

    #[inline]
    pub fn in_reach(&self, now: Instant) -> bool {
        now.0 < self.reach.load(Acquire)
    }

    pub fn set_reach(&self, until: Instant) {
        self.reach.store(until.0, Release);
    }

    pub fn supply(&self) -> Supply {
        let word = self.supply.load(Acquire);
        match word & 3 {
            0 => Supply::Stocked,
            1 => Supply::Dry,
            2 => Supply::Empty(Instant(word >> 2)),
            _ => Supply::Spoiled(Instant(word >> 2)),
        }
    }

    pub fn set_supply(&self, supply: Supply) {
        let word = match supply {
            Supply::Stocked => 0,
            Supply::Dry => 1,
            Supply::Empty(at) => at.0 << 2 | 2,
            Supply::Spoiled(at) => at.0 << 2 | 3,
        };
        self.supply.store(word, Release);
    }
}
