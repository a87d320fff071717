//! What a client's workers and its background thread share.

use std::cell::RefCell;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex};

use arc_swap::{ArcSwapOption, Guard};
use crossbeam_utils::CachePadded;
use keelring_protocol::{Instant, Supply};
use thread_local::ThreadLocal;

use crate::handoff::{Bell, ChuteEnd, ChuteTop, Reserve, Signal};
use crate::stats::{Activity, Figure};
use crate::worker::Transfer;
use crate::{Error, LeaseId, Pool, Result, ServerStats, Stats, clock};

/// The most pages in one server's reserve.
const RESERVE_LEN: usize = 1 << 16;

/// Returns in each chunk of a worker's chute.
pub(crate) const CHUNK_LEN: usize = 512;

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

pub(crate) struct Shared {
    pub pool: Pool,
    number: usize,
    first_serial: u32,
    pub shelves: Box<[Shelf]>,
    /// Whether some shelf may have a lost lease that nobody has been told of.
    pub untold: AtomicBool,
    pub closing: AtomicBool,
    /// Whether the background thread has ended.
    pub stopped: AtomicBool,
    pub bell: Bell,
    pub news: CachePadded<Signal>,

    /// Each worker's returns go down a chute of its own.
    pub chute_tops: ThreadLocal<RefCell<ChuteTop<CHUNK_LEN>>>,
    /// Only the background thread locks these.
    pub chute_ends: ThreadLocal<Mutex<ChuteEnd<CHUNK_LEN>>>,
    /// About how many returns are in the chutes.
    pub in_chutes: CachePadded<AtomicUsize>,
    /// The worker that brings `in_chutes` to this rings the bell.
    pub gather_at: CachePadded<AtomicUsize>,

    /// Each worker's transfer, until the background thread picks it up.
    pub transfers: ThreadLocal<ArcSwapOption<Transfer>>,
    pub transfer_waiting: CachePadded<AtomicBool>,
    pub figures: CachePadded<Figures>,
}

/// One server's part.
pub(crate) struct Shelf {
    pub reserve: Reserve,
    lease: AtomicU32,
    /// A lost lease that no caller has been told of, plus one; or zero. While there is one, no
    /// grab from this server succeeds.
    untold: AtomicU64,
    /// Workers may be given pages until this instant.
    reach: AtomicU64,
    supply: AtomicU64,
    /// The worker that leaves fewer pages than this in the reserve rings the bell.
    pub refill_below: AtomicUsize,
    /// Pages that workers are waiting for.
    pub wanted: CachePadded<AtomicUsize>,
    /// When a grab last gave up waiting for this server.
    pub refused_at: AtomicU64,
    /// Flushes are numbered from one.
    pub flushes_asked: AtomicU64,
    pub flushes_done: AtomicU64,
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
        let shelf = |server| Shelf::new(LeaseId::new(number, server, first_serial));
        let shared = Arc::new(Shared {
            pool: pool.clone(),
            number,
            first_serial,
            shelves: (0..pool.servers.len()).map(shelf).collect(),
            untold: AtomicBool::new(false),
            closing: AtomicBool::new(false),
            stopped: AtomicBool::new(false),
            bell: Bell::new().map_err(Error::io("make an eventfd"))?,
            news: CachePadded::default(),
            chute_tops: ThreadLocal::new(),
            chute_ends: ThreadLocal::new(),
            in_chutes: CachePadded::default(),
            gather_at: CachePadded::default(),
            transfers: ThreadLocal::new(),
            transfer_waiting: CachePadded::default(),
            figures: CachePadded::default(),
        });
        CLIENTS[number].store(Some(shared.clone()));
        Ok(shared)
    }

    /// Frees the client's number. Its pages do nothing from now on.
    pub fn unregister(&self) {
        CLIENTS[self.number].store(None);
    }

    /// Whether the pages of a lease are still this client's.
    #[inline]
    pub fn holds(&self, lease: LeaseId) -> bool {
        self.shelves.get(lease.server()).is_some_and(|shelf| shelf.lease() == lease)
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
        match self.shelves.get(lease.server()) {
            Some(shelf) if ours && !self.closing.load(Acquire) => {
                _ = shelf.untold.compare_exchange(u64::from(lease.0) + 1, 0, SeqCst, Relaxed);
                Err(Error::LeaseLost { server: lease.server(), lease })
            }
            _ => Err(Error::Closed),
        }
    }

    /// Starts a server's next lease, and leaves word of the lost one.
    pub fn lose_lease(&self, server: usize) {
        let shelf = &self.shelves[server];
        // If the loss before is still untold, this lease never had a page handed out.
        _ = shelf.untold.compare_exchange(0, u64::from(shelf.lease().0) + 1, SeqCst, Relaxed);
        let serial = SERIALS[self.number].fetch_add(1, Relaxed).wrapping_add(1);
        shelf.lease.store(LeaseId::new(self.number, server, serial).0, SeqCst);
        self.untold.store(true, SeqCst);
        self.figures.leases_lost.add(1);
    }

    /// Fails, once for each, if a lease has been lost.
    #[inline]
    pub fn tell_loss(&self) -> Result<()> {
        if self.untold.load(Acquire) { self.tell_loss_now() } else { Ok(()) }
    }

    #[cold]
    fn tell_loss_now(&self) -> Result<()> {
        let loss = |shelf: &Shelf| shelf.untold.swap(0, SeqCst).checked_sub(1);
        if let Some(lease) = self.shelves.iter().find_map(loss).map(|lease| LeaseId(lease as u32)) {
            return Err(Error::LeaseLost { server: lease.server(), lease });
        }
        self.untold.store(false, SeqCst);
        if self.shelves.iter().any(Shelf::has_untold_loss) {
            self.untold.store(true, SeqCst);
        }
        Ok(())
    }

    /// The servers that are out of reach, of those that `matter`.
    pub fn unreachable(&self, now: Instant, matter: impl Fn(usize) -> bool) -> Vec<usize> {
        (0..self.shelves.len())
            .filter(|&at| matter(at) && !self.shelves[at].in_reach(now))
            .collect()
    }

    pub fn stats(&self) -> Stats {
        let figures = &self.figures;
        let mut stats = Stats {
            returned: figures.delivered.get().saturating_sub(figures.put_back.get()),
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
            stats.grabbed += handed_out;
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
        stats.grabbed = stats.grabbed.saturating_sub(figures.put_back.get());
        stats
    }
}

impl Shelf {
    fn new(lease: LeaseId) -> Shelf {
        Shelf {
            reserve: Reserve::new(RESERVE_LEN),
            lease: AtomicU32::new(lease.0),
            untold: AtomicU64::new(0),
            reach: AtomicU64::new(0),
            supply: AtomicU64::new(0),
            refill_below: AtomicUsize::new(0),
            wanted: CachePadded::default(),
            refused_at: AtomicU64::new(0),
            flushes_asked: AtomicU64::new(0),
            flushes_done: AtomicU64::new(0),
            tried: AtomicBool::new(false),
            activity: Arc::default(),
            not_held: Figure::default(),
            unstocked: Figure::default(),
            outbox: Figure::default(),
        }
    }

    #[inline]
    pub fn lease(&self) -> LeaseId {
        LeaseId(self.lease.load(Acquire))
    }

    #[inline]
    pub fn has_untold_loss(&self) -> bool {
        self.untold.load(SeqCst) != 0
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
