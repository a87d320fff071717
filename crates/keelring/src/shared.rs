//! What a client's handle, its pages and its background thread share.

use std::cell::UnsafeCell;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, Mutex, PoisonError, RwLock};
use std::time::Duration;

use arc_swap::ArcSwap;
use keelring_protocol::client::SMALL_POOL;
use keelring_protocol::client::cache::{Cache, Refusal};
use keelring_protocol::{Fault, Instant, ServerId, ServerSet, ServerTable, Unusable};

use crate::calls::Calls;
use crate::io::Io;
use crate::os::platform::{self, Os, PlacedReserves};
use crate::os::registry::ClientNumber;
use crate::os::sync::EventFd;
use crate::os::{clock, fork};
use crate::stats::ServerCounters;
use crate::{Busy, Error, Invalid, LeaseId, Options, Pool, Result, ServerStats, Stats, Transport};

/// Once one home is ready, a new client waits this much longer for the others.
const OTHER_HOMES: Duration = Duration::from_millis(200);

/// Once one home has failed, it waits this much longer for any to be ready. A silent one fails after a second.
const ANY_HOME: Duration = Duration::from_millis(850);

/// It waits at most this long for its first reserve, and as long for its first errand's kit.
const FIRST_RESERVE: Duration = Duration::from_millis(50);

/// How often it looks for that kit meanwhile.
const KIT_LOOK: Duration = Duration::from_micros(200);

/// The open clients, by number. Only opening and closing a client write here.
static CLIENTS: [Entry; LeaseId::CLIENTS_MAX] =
    [const { Entry(UnsafeCell::new(RwLock::new(None))) }; _];

struct Entry(UnsafeCell<RwLock<Option<Arc<Shared>>>>);

// SAFETY: the lock is `Sync`, and it is replaced only while the process has one thread.
unsafe impl Sync for Entry {}

impl Entry {
    fn get(&self) -> &RwLock<Option<Arc<Shared>>> {
        // SAFETY: only `forget_clients` writes the cell, and no reference is in use then.
        unsafe { &*self.0.get() }
    }
}

/// Gives a forked child an empty list. The old locks may be held by threads that the child does not
/// have, and an inherited client is neither used nor freed.
extern "C" fn forget_clients() {
    for entry in &CLIENTS {
        // SAFETY: the child has only this thread, and no code forks while it uses an entry.
        unsafe { entry.0.get().write(RwLock::new(None)) };
    }
}

pub(crate) struct Shared {
    /// The pool, with its servers as they are now.
    pub pool: ArcSwap<Pool>,
    /// The pool as the client was given it.
    file: Pool,
    pub cache: Arc<Cache<Os>>,
    /// What the drivers have reported, by server.
    pub servers: ServerTable<Arc<ServerCounters>>,
    /// Whether the background thread has ended.
    pub stopped: AtomicBool,
    /// The channels that page data travels on.
    pub io: Io,
    pub calls: Calls,
    /// The draining servers of which a caller has been told.
    pub drains_told: Mutex<ServerSet>,
}

impl Shared {
    /// Makes a client's state, and gives it a number in this process.
    pub fn register(pool: &Pool, options: &Options) -> Result<Arc<Shared>> {
        static IS_INSTALLED: AtomicBool = AtomicBool::new(false);
        // SAFETY: the handler only writes to memory.
        unsafe { fork::install(&IS_INSTALLED, forget_clients) }?;
        let background = EventFd::new().map_err(Error::io("make an eventfd"))?;
        let (registration, returns) = ClientNumber::new()?;
        let (cycles, workers) = Default::default();
        let os = |reserves| Os { cycles, reserves, registration, background, workers };
        let cache = PlacedReserves::with_cache(cycles, returns, os);
        let shared = Arc::new(Shared {
            pool: ArcSwap::from_pointee(pool.clone()),
            file: pool.clone(),
            calls: Calls::new(cache.clone()),
            io: Io::new(&cache, options),
            cache,
            servers: ServerTable::default(),
            stopped: AtomicBool::new(false),
            drains_told: Mutex::default(),
        });
        shared.set_entry(Some(shared.clone()));
        Ok(shared)
    }

    /// Makes the client's pages find no client.
    pub fn unregister(&self) {
        self.set_entry(None);
    }

    fn set_entry(&self, entry: Option<Arc<Shared>>) {
        *CLIENTS[self.number()].get().write().unwrap_or_else(PoisonError::into_inner) = entry;
    }

    /// The client that has, or had, the number in a lease.
    pub fn of(lease: LeaseId) -> Option<Arc<Shared>> {
        CLIENTS[lease.client()].get().read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    pub fn number(&self) -> usize {
        self.cache.platform().registration.number
    }

    /// Hears of servers that were added or removed. What was known of a number is void once that
    /// number has passed to another server.
    pub fn set_addresses(&self, addresses: &[String]) {
        let (before, now) = (self.pool.load(), self.file.with_servers(addresses.to_vec()));
        for server in now.numbers().filter(|&server| now.address(server) != before.address(server))
        {
            self.servers[server].is_tried.store(false, Release);
        }
        self.pool.store(Arc::new(now));
    }

    /// Waits until a new client's homes are ready or have failed, but not for a slow one beside one that is ready.
    pub fn await_homes(&self, keeps_reserve: bool) {
        let (began, homes) = (clock::now(), || self.cache.server_numbers());
        let is_tried = |server: ServerId| self.servers[server].is_tried.load(Acquire);
        let is_ready = || homes().any(|server| self.cache.is_valid(server, clock::now()));
        // A driver names the homes that take its place, or that were added, before it counts as having tried.
        let is_any_tried = || self.servers.values().any(|server| server.is_tried.load(Acquire));
        self.wait(Instant::NEVER, is_any_tried);
        let is_settled = || homes().all(is_tried);
        // In a small pool, the homes that have not failed yet are the last hope, however slow they are.
        let is_small = self.pool.load().numbers().count() <= SMALL_POOL;
        let until = if is_small { Instant::NEVER } else { clock::now() + ANY_HOME };
        self.wait(until, || is_ready() || is_settled());
        if is_ready() {
            self.wait(clock::now() + OTHER_HOMES, is_settled);
        }
        // A first grab would otherwise be cold. A take needs fewer round trips than connecting did.
        if keeps_reserve && is_ready() {
            let until = clock::now() + FIRST_RESERVE.min(2 * (clock::now() - began));
            self.wait(until, || homes().any(|server| self.cache.levels(server).reserved > 0));
        }
        // So would a first cold grab have to wait for the background thread, where it need not.
        if matches!(self.pool.load().transport, Transport::Rdma(_)) {
            let until = clock::now() + FIRST_RESERVE;
            while clock::now() < until && self.cache.hasten_errands() {
                std::thread::sleep(KIT_LOOK);
            }
        }
    }

    fn wait(&self, until: Instant, is_done: impl Fn() -> bool) {
        let events = &self.cache.platform().workers;
        loop {
            let seen = events.count();
            if self.stopped.load(Acquire) || is_done() || clock::now() >= until {
                return;
            }
            events.wait(seen, until - clock::now());
        }
    }

    /// Ends all calls on the client and its pages, and tells the background thread to close.
    pub fn close(&self) {
        self.cache.close();
        self.cache.platform().registration.end_leases();
    }

    /// Whether the pages of a lease are still this client's.
    #[inline]
    pub fn holds(&self, lease: LeaseId) -> bool {
        platform::holds(&self.cache, lease)
    }

    /// Says why the pages of a lease are not this client's, unless they are. The error clears the
    /// notice of a lost lease, so it must reach the user. Use [`holds`](Self::holds) otherwise.
    pub fn check(&self, lease: LeaseId) -> Result<()> {
        if self.holds(lease) {
            return Ok(());
        } else if lease.client() != self.number() {
            return Err(Invalid::ForeignPage.into());
        } else if self.cache.is_closing() || !self.cache.platform().registration.has_issued(lease) {
            return Err(Error::Closed);
        }
        self.cache.report_loss(lease);
        Err(Error::LeaseLost { server: lease.server(), lease })
    }

    /// The error for a refusal, which must reach the user. It allocates only if no server can be used at all.
    #[cold]
    pub fn explain(&self, refusal: Refusal) -> Error {
        match refusal {
            Refusal::Empty => Error::Empty,
            Refusal::Corrupt(server) => {
                self.pool.load().explain(server.get(), Unusable::CorruptBatches.into())
            }
            Refusal::TooFew => Busy::TooFew.into(),
            Refusal::TooLarge(pool) => crate::Invalid::LargerThanPool { pool }.into(),
            Refusal::OverLimit => match self.cache.uncounted() {
                none if none.is_empty() => Busy::OverLimit.into(),
                servers => Busy::Unreachable(servers).into(),
            },
            Refusal::Contention => Busy::Contention.into(),
            Refusal::Unreachable(servers) => {
                let is_all = self.cache.lenders().all(|server| servers.contains(server.get()));
                let unusable = is_all.then(|| self.first_unusable(|_, _| true)).flatten();
                unusable.unwrap_or(Busy::Unreachable(servers).into())
            }
            Refusal::LeaseLost(lease) => {
                self.cache.report_loss(lease);
                Error::LeaseLost { server: lease.server(), lease }
            }
            Refusal::Evicted => Error::Evicted,
            Refusal::Closed => Error::Closed,
        }
    }

    /// The error of the first lender that answers but cannot be used, for a reason that `matters`.
    pub fn first_unusable(&self, matters: impl Fn(usize, &Unusable) -> bool) -> Option<Error> {
        let is_unusable = |&server: &ServerId| self.servers[server].is_unusable.load(Acquire);
        self.cache.lenders().filter(is_unusable).find_map(|server| {
            let problem = self.servers[server].problem.load_full()?;
            // The server lends by now, so these reasons are out of date.
            let is_stale = |why: &_| matches!(why, Unusable::Draining | Unusable::Removed);
            let is_meant =
                matches!(&*problem, Fault::Unusable(why) if !is_stale(why) && matters(server.get(), why));
            is_meant.then(|| self.pool.load().explain(server.get(), (*problem).clone()))
        })
    }

    pub fn stats(&self) -> Stats {
        let (cache, counters) = (&self.cache, self.cache.counters());
        let [reads, writes] = self.io.stats();
        let mut stats = Stats {
            reads,
            writes,
            grabbed: cache.grabbed(),
            returned: cache.returned(),
            reused: counters.reused.get(),
            cold_grabs: counters.cold_grabs.get(),
            refused_empty: counters.refused_empty.get(),
            refused_contention: counters.refused_contention.get(),
            refused_unreachable: counters.refused_unreachable.get(),
            refused_too_few: counters.refused_too_few.get(),
            refused_over_limit: counters.refused_over_limit.get(),
            leases_lost: counters.leases_lost.get(),
            ..Stats::default()
        };
        let pool = self.pool.load();
        for server in ServerId::all() {
            // A server that has left the pool still counts in the totals.
            if server.get() >= pool.servers.len() && cache.lease(server).is_none() {
                continue;
            }
            let counters = &self.servers[server];
            let levels = cache.levels(server);
            stats.outbox += levels.outbox;
            let server = ServerStats {
                address: pool.address(server.get()).unwrap_or_default().into(),
                reachable: cache.is_valid(server, clock::now()),
                draining: cache.sites().is_draining(server),
                problem: None,
                ailment: cache.health(server).ailment(clock::now()).map(|it| it.name()),
                reserved: levels.reserved,
                held: levels.held,
            };
            counters.add_to(&mut stats, server);
        }
        stats.servers.truncate(pool.servers.len());
        stats
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A child has none of the threads that were using the list of clients at the fork.
    #[test]
    fn a_forked_child_can_use_the_list_while_its_parent_opens_and_closes_clients() {
        let pool = Pool::new("fork", vec!["127.0.0.1:1".into()]);
        let shared = Shared::register(&pool, &Options::default()).unwrap();
        let lease =
            shared.cache.platform().registration.next_lease(ServerId::all().next().unwrap());
        let open_and_close = || {
            shared.set_entry(Some(shared.clone()));
            drop(Shared::of(lease));
            shared.unregister();
        };
        let child_succeeds = || {
            let mut status = -1;
            // SAFETY: the child only uses the list, and the alarm ends a child that hangs.
            unsafe {
                let child = libc::fork();
                if child == 0 {
                    libc::alarm(20);
                    open_and_close();
                    libc::_exit(0);
                }
                libc::waitpid(child, &mut status, 0);
            }
            status == 0
        };
        let is_over = AtomicBool::new(false);
        let all_succeed = std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_over.load(Acquire) {
                    open_and_close();
                }
            });
            let all_succeed = (0..200).all(|_| child_succeeds());
            is_over.store(true, Release);
            all_succeed
        });
        assert!(all_succeed, "a child hung");
    }
}
