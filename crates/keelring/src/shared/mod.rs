//! What a client's workers and its background thread share.

mod figures;
mod registry;
mod shelf;

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use crossbeam_utils::CachePadded;
use keelring_protocol::Instant;

use figures::Figures;
pub(crate) use registry::{client_of, with_client_of};
pub use shelf::RESERVE_LEN;
pub(crate) use shelf::Shelf;

use crate::handoff::{Bell, Bin, ChuteEnd, ChuteTop, Leases, PerThread, Signal, chute};
use crate::io::Io;
use crate::{Error, LeaseId, Options, Pool, Result};

/// Returns in each chunk of a worker's chute.
const CHUNK_LEN: usize = 512;

/// Room for the pages of refused grabs: a few dozen of a few hundred pages each.
const LEFTOVERS_LEN: usize = 1 << 13;

pub(crate) struct Shared {
    pub pool: Pool,
    /// Its number in this process, and the serial number of its first leases.
    number: usize,
    first_serial: u32,
    pub shelves: Box<[Shelf]>,
    pub leases: Leases,
    /// A worker that finds fewer pages than this left in the reserves rings the bell.
    pub refill_below: AtomicUsize,
    pub closing: AtomicBool,
    /// Whether the background thread has ended.
    pub stopped: AtomicBool,
    /// Wakes the drivers.
    pub bell: Bell,
    /// Wakes the workers that wait for the background thread.
    pub news: CachePadded<Signal>,
    /// Workers that are waiting for pages.
    pub waiting: CachePadded<AtomicUsize>,
    /// When the first grab began that was refused since pages last arrived; or zero.
    pub starved_since: AtomicU64,

    /// Each worker's returns go down a chute of its own.
    pub workers: PerThread<ChuteTop<CHUNK_LEN>, Tray>,
    /// Pages that refused grabs had already popped.
    pub leftovers: Bin,
    /// About how many pages are in the chutes and the leftovers.
    pub in_chutes: CachePadded<AtomicUsize>,
    /// The worker that brings `in_chutes` to this rings the bell.
    pub gather_at: CachePadded<AtomicUsize>,

    pub io: Io,
    pub figures: CachePadded<Figures>,
}

/// Where the background thread finds what one worker has left for it.
pub(crate) struct Tray {
    /// Only the background thread locks this.
    pub returns: Mutex<ChuteEnd<CHUNK_LEN>>,
}

impl Shared {
    fn new(pool: &Pool, options: &Options, number: usize, first_serial: u32) -> Result<Shared> {
        let first_lease = |server| LeaseId::new(number, server, first_serial).0;
        Ok(Shared {
            pool: pool.clone(),
            number,
            first_serial,
            shelves: pool.servers.iter().map(|_| Shelf::new()).collect(),
            leases: Leases::new((0..pool.servers.len()).map(first_lease)),
            refill_below: AtomicUsize::new(0),
            closing: AtomicBool::new(false),
            stopped: AtomicBool::new(false),
            bell: Bell::new().map_err(Error::io("make an eventfd"))?,
            news: CachePadded::default(),
            waiting: CachePadded::default(),
            starved_since: AtomicU64::new(0),
            workers: PerThread::new(),
            leftovers: Bin::new(LEFTOVERS_LEN),
            in_chutes: CachePadded::default(),
            gather_at: CachePadded::default(),
            io: Io::new(pool.servers.len(), options),
            figures: CachePadded::default(),
        })
    }

    /// Calls `work` with the calling thread's chute and tray.
    #[inline]
    pub fn as_worker<T>(&self, work: impl FnOnce(&mut ChuteTop<CHUNK_LEN>, &Tray) -> T) -> T {
        let make = || {
            let (top, end) = chute();
            (top, Tray { returns: Mutex::new(end) })
        };
        self.workers.with(make, work)
    }

    /// The pages in the reserves that workers may be given.
    pub fn reserves(&self, now: Instant) -> usize {
        self.shelves
            .iter()
            .filter(|shelf| shelf.in_validity_window(now))
            .map(|at| at.reserve.len())
            .sum()
    }

    /// The servers that are out of reach, of those that `matter`.
    pub fn unreachable(&self, now: Instant, matter: impl Fn(usize) -> bool) -> crate::ServerSet {
        (0..self.shelves.len())
            .filter(|&at| matter(at) && !self.shelves[at].in_validity_window(now))
            .collect()
    }
}
