//! What a client's workers and its background thread share.

use std::cell::RefCell;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex};

use arc_swap::{ArcSwapOption, Guard};
use crossbeam_utils::CachePadded;
use keelring_protocol::{Instant, Supply};

use crate::handoff::{
    Bell, Bin, ChuteEnd, ChuteTop, Flushes, Leases, PerThread, Reserve, Signal, chute,
};
use crate::stats::{Activity, Figure};
use crate::worker::Transfer;
use crate::{Error, LeaseId, Pool, Result, ServerStats, Stats, clock};

/// The most pages in one server's reserve.
const RESERVE_LEN: usize = 1 << 16;

/// Returns in each chunk of a worker's chute.
pub(crate) const CHUNK_LEN: usize = 512;

/// Room for the pages of refused grabs: a few dozen of a few hundred pages each.
const LEFTOVERS_LEN: usize = 1 << 13;

/// The process's clients, by number. A page finds its client here, so it needs no pointer.
static CLIENTS: [ArcSwapOption<Shared>; LeaseId::CLIENTS_MAX] =
    [const { ArcSwapOption::const_empty() }; _];

/// For each client number, the serial number of its last lease.
static SERIALS: [AtomicU32; LeaseId::CLIENTS_MAX] = [const { AtomicU32::new(0) }; _];

/// The client that has, or had, the number in a lease.
#[inline]
pub(crate) fn client_of(lease: LeaseId) -> Guard<Option<Arc<Shared>>> {
    CLIENTS[lease.client()].load()
}

/// Calls `work` with that client, if there is one. Each thread remembers the last one that it
/// used, which saves two fences on every return.
#[inline]
pub(crate) fn with_client_of(lease: LeaseId, work: impl Fn(&Shared)) {
    thread_local!(static LAST: RefCell<Option<Arc<Shared>>> = const { RefCell::new(None) });
    let remembered = LAST.try_with(|last| {
        let mut last = last.borrow_mut();
        let fits = |last: &Shared| last.number == lease.client() && !last.stopped.load(Acquire);
        if !last.as_deref().is_some_and(fits) {
            *last = client_of(lease).clone();
        }
        last.as_deref().map(&work);
    });
    if remembered.is_err() {
        client_of(lease).as_deref().map(work);
    }
}

pub(crate) struct Shared {
    pub pool: Pool,
    number: usize,
    first_serial: u32,
    pub shelves: Box<[Shelf]>,
    pub leases: Leases,
    /// A worker that finds fewer pages than this left in the reserves rings the bell.
    pub refill_below: AtomicUsize,
    pub closing: AtomicBool,
    /// Whether the background thread has ended.
    pub stopped: AtomicBool,
    pub bell: Bell,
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

    /// Says that some tray has a transfer. It is a bell of its own, so that the links sleep on.
    pub transfer_bell: Bell,
    pub figures: CachePadded<Figures>,
}

/// Where the background thread finds what one worker has left for it.
pub(crate) struct Tray {
    /// Only the background thread locks this.
    pub returns: Mutex<ChuteEnd<CHUNK_LEN>>,
    pub transfer: Mutex<Option<Arc<Transfer>>>,
}

/// One server's part.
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

#[derive(Default)]
pub(crate) struct Figures {
    /// Pages that left the reserve for a grab that then failed.
    pub put_back: Figure,
    /// Those of them that went back to the reserve, and not to the ring.
    pub restocked: Figure,
    /// Pages asked for by grabs that were refused without waiting.
    pub turned_away: Figure,
    pub delivered: Figure,
    pub reused: Figure,
    pub cold_grabs: Figure,
    pub refused_empty: Figure,
    pub refused_contention: Figure,
    pub refused_unreachable: Figure,
    pub refused_too_few: Figure,
    pub leases_lost: Figure,
}

impl Shared {
    /// Makes a client's state, and gives it a number in this process.
    pub fn register(pool: &Pool) -> Result<Arc<Shared>> {
        // Numbers are used in turn, so that each one's serial numbers last longest.
        static NEXT: Mutex<usize> = Mutex::new(0);
        let mut next = NEXT.lock().unwrap_or_else(|poisoned| poisoned.into_inner());
        let mut numbers = (*next..CLIENTS.len()).chain(0..*next);
        let number = numbers.find(|&number| CLIENTS[number].load().is_none()).ok_or_else(|| {
            Error::Invalid(format!("{} clients are open; share one between threads", CLIENTS.len()))
        })?;
        *next = number + 1;

        let first_serial = SERIALS[number].fetch_add(1, Relaxed).wrapping_add(1);
        let first_lease = |server| LeaseId::new(number, server, first_serial).0;
        let shared = Arc::new(Shared {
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
            transfer_bell: Bell::new().map_err(Error::io("make an eventfd"))?,
            figures: CachePadded::default(),
        });
        CLIENTS[number].store(Some(shared.clone()));
        Ok(shared)
    }

    /// Frees the client's number. Its pages do nothing from now on.
    pub fn unregister(&self) {
        CLIENTS[self.number].store(None);
    }

    /// Calls `work` with the calling thread's chute and tray.
    #[inline]
    pub fn as_worker<T>(&self, work: impl FnOnce(&mut ChuteTop<CHUNK_LEN>, &Tray) -> T) -> T {
        let make = || {
            let (top, end) = chute();
            (top, Tray { returns: Mutex::new(end), transfer: Mutex::default() })
        };
        self.workers.with(make, work)
    }

    /// The current lease on a server.
    #[inline]
    pub fn lease(&self, server: usize) -> LeaseId {
        LeaseId(self.leases.current(server))
    }

    /// Whether the pages of a lease are still this client's.
    #[inline]
    pub fn holds(&self, lease: LeaseId) -> bool {
        lease.server() < self.shelves.len()
            && self.lease(lease.server()) == lease
            && !self.closing.load(Acquire)
    }

    /// Says why the pages of a lease are not this client's, unless they are.
    pub fn check(&self, lease: LeaseId) -> Result<()> {
        if self.holds(lease) {
            return Ok(());
        }
        if lease.client() != self.number {
            return Err(Error::Invalid(
                "a page of another client; use the one that grabbed it".into(),
            ));
        }
        let age = |serial: u32| serial.wrapping_sub(self.first_serial) & LeaseId::SERIAL_MASK;
        let ours = age(lease.0) <= age(SERIALS[self.number].load(Relaxed));
        if !ours || lease.server() >= self.shelves.len() || self.closing.load(Acquire) {
            return Err(Error::Closed);
        }
        self.leases.tell(lease.server(), lease.0);
        Err(Error::LeaseLost { server: lease.server(), lease })
    }

    /// Starts a server's next lease, and leaves word of the lost one.
    pub fn lose_lease(&self, server: usize) {
        let serial = SERIALS[self.number].fetch_add(1, Relaxed).wrapping_add(1);
        self.leases.lose(server, LeaseId::new(self.number, server, serial).0);
        self.figures.leases_lost.add(1);
    }

    /// Fails, once for each, if a lease has been lost.
    #[inline]
    pub fn tell_loss(&self) -> Result<()> {
        match self.leases.tell_any().map(LeaseId) {
            Some(lease) => Err(Error::LeaseLost { server: lease.server(), lease }),
            None => Ok(()),
        }
    }

    /// The pages in the reserves that workers may be given.
    pub fn reserves(&self, now: Instant) -> usize {
        self.shelves.iter().filter(|shelf| shelf.in_reach(now)).map(|at| at.reserve.len()).sum()
    }

    /// The servers that are out of reach, of those that `matter`.
    pub fn unreachable(&self, now: Instant, matter: impl Fn(usize) -> bool) -> Vec<usize> {
        (0..self.shelves.len())
            .filter(|&at| matter(at) && !self.shelves[at].in_reach(now))
            .collect()
    }

    /// The pages that workers have ever been given.
    pub fn grabbed(&self) -> u64 {
        let handed_out: u64 = self.shelves.iter().map(Shelf::handed_out).sum();
        handed_out.saturating_sub(self.figures.put_back.get())
    }

    pub fn stats(&self) -> Stats {
        let figures = &self.figures;
        let mut stats = Stats {
            grabbed: self.grabbed(),
            returned: (figures.delivered.get() + figures.restocked.get())
                .saturating_sub(figures.put_back.get()),
            reused: figures.reused.get(),
            cold_grabs: figures.cold_grabs.get(),
            refused_empty: figures.refused_empty.get(),
            refused_contention: figures.refused_contention.get(),
            refused_unreachable: figures.refused_unreachable.get(),
            refused_too_few: figures.refused_too_few.get(),
            leases_lost: figures.leases_lost.get(),
            ..Stats::default()
        };
        for (shelf, address) in self.shelves.iter().zip(&self.pool.servers) {
            let handed_out = shelf.handed_out();
            stats.outbox += shelf.outbox.get();
            let server = ServerStats {
                address: address.clone(),
                reachable: shelf.in_reach(clock::now()),
                problem: None,
                reserved: shelf.reserve.len() as u64,
                held: handed_out.saturating_sub(shelf.not_held.get()),
            };
            shelf.activity.add_to(&mut stats, server);
        }
        stats
    }
}

impl Shelf {
    fn new() -> Shelf {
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
