//! What the peer's workers share with its background thread: a reserve and an outbox for each
//! server, as in the library.

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Mutex, MutexGuard};

use keelring::parts::{RESERVE_LEN, Reserve, Signal};
use keelring_protocol::Instant;

#[derive(Default)]
pub(super) struct Front {
    pub(super) shelves: Vec<Shelf>,
    /// Pages that workers are waiting for, from each server.
    pub(super) wanted: AtomicUsize,
    /// Wake the background thread when the reserves fall below this.
    pub(super) refill_below: AtomicUsize,
    pub(super) flushes_asked: AtomicU64,
    pub(super) flushes_done: AtomicU64,
    pub(super) closing: AtomicBool,
    pub(super) news: Signal,
    pub(super) returned: AtomicU64,
    /// Pages that left the reserves without a worker wanting them.
    pub(super) shed: AtomicU64,
    pub(super) round_trips: AtomicU64,
    pub(super) cold_grabs: AtomicU64,
}

impl Front {
    pub(super) fn reserves(&self) -> usize {
        self.shelves.iter().map(|shelf| shelf.reserve.len()).sum()
    }
}

/// One server's part of the front.
pub(super) struct Shelf {
    pub(super) reserve: Reserve,
    /// Until when the lease is certain, in the nanoseconds of [`keelring::parts::now`].
    pub(super) reach: AtomicU64,
    outbox: Mutex<Outbox>,
}

#[derive(Default)]
pub(super) struct Outbox {
    pub(super) pages: Vec<u32>,
    /// The oldest of them was returned no earlier than this.
    pub(super) since: Instant,
    /// Wake the background thread when there are this many.
    pub(super) give_at: usize,
}

impl Shelf {
    pub(super) fn new() -> Self {
        Self { reserve: Reserve::new(RESERVE_LEN), reach: 0.into(), outbox: Mutex::default() }
    }

    pub(super) fn outbox(&self) -> MutexGuard<'_, Outbox> {
        self.outbox.lock().expect("nobody panics with an outbox")
    }
}
