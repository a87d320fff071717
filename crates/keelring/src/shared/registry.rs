//! Whose a page is: the process's clients by number, and the leases that each holds or has lost.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};

use arc_swap::{ArcSwapOption, Guard};

use super::Shared;
use crate::{Error, Invalid, LeaseId, Options, Pool, Result};

/// The process's clients, by number. A page finds its client here, so it needs no pointer.
static CLIENTS: [ArcSwapOption<Shared>; LeaseId::CLIENTS_MAX] =
    [const { ArcSwapOption::const_empty() }; _];

/// Which client numbers are in use. A lock would not do, since a `fork` could leave it held.
static TAKEN: [AtomicBool; LeaseId::CLIENTS_MAX] = [const { AtomicBool::new(false) }; _];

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

fn next_serial(number: usize) -> u32 {
    SERIALS[number].fetch_add(1, Relaxed).wrapping_add(1)
}

impl Shared {
    /// Makes a client's state, and gives it a number in this process.
    pub fn register(pool: &Pool, options: &Options) -> Result<Arc<Shared>> {
        // Numbers are used in turn, so that each one's serial numbers last longest.
        static NEXT: AtomicUsize = AtomicUsize::new(0);
        let next = NEXT.load(Relaxed);
        let mut numbers = (next..CLIENTS.len()).chain(0..next);
        let number = numbers
            .find(|&at| !TAKEN[at].swap(true, Acquire))
            .ok_or(Invalid::TooManyClients { limit: CLIENTS.len() })?;
        NEXT.store(number + 1, Relaxed);

        let shared = Shared::new(pool, options, number, next_serial(number));
        let shared = Arc::new(shared.inspect_err(|_| TAKEN[number].store(false, Release))?);
        CLIENTS[number].store(Some(shared.clone()));
        Ok(shared)
    }

    /// Frees the client's number. Its pages do nothing from now on.
    pub fn unregister(&self) {
        CLIENTS[self.number].store(None);
        TAKEN[self.number].store(false, Release);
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
            return Err(Invalid::ForeignPage.into());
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
        let serial = next_serial(self.number);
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
}
