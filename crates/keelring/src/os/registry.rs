//! The process's clients by number, so that a page finds its client without holding a pointer.
//!
//! A return reads only what is here, and that memory is never freed. So a return needs no reference
//! count, no lock and no thread-local variable, and is harmless while its client closes.

use std::ptr::null_mut;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU32, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};

use keelring_protocol::client::cache::ReturnSet;
use keelring_protocol::{SERVERS_MAX, ServerId};

use crate::{Invalid, LeaseId, Result};

/// What is known of the client that has one number.
struct NumberEntry {
    /// The serial number of the last lease that any client with this number had.
    serial: AtomicU32,
    is_taken: AtomicBool,
}

static ENTRIES: [NumberEntry; LeaseId::CLIENTS_MAX] =
    [const { NumberEntry { serial: AtomicU32::new(0), is_taken: AtomicBool::new(false) } }; _];

/// All that a return needs to know of one client number and one server.
struct Current {
    /// One more than the id of the current lease; or zero.
    lease: AtomicU64,
    /// The one of [`RETURN_SETS`] that the client uses. It is set before `lease` is.
    return_set: AtomicPtr<ReturnSet>,
}

static CURRENT: [[Current; SERVERS_MAX]; LeaseId::CLIENTS_MAX] = [const {
    [const { Current { lease: AtomicU64::new(0), return_set: AtomicPtr::new(null_mut()) } }; _]
}; _];

#[inline]
fn current(lease: LeaseId) -> &'static Current {
    &CURRENT.as_flattened()[lease.client() * SERVERS_MAX + lease.server()]
}

/// A client takes the first set that is free, so only as many exist as were ever in use at once.
static RETURN_SETS: [(AtomicBool, OnceLock<Arc<ReturnSet>>); LeaseId::CLIENTS_MAX] =
    [const { (AtomicBool::new(false), OnceLock::new()) }; _];

/// Whether a lease is the current one of an open client.
#[inline]
pub(crate) fn is_current(lease: LeaseId) -> bool {
    current(lease).lease.load(Acquire) == u64::from(lease.to_raw()) + 1
}

/// Where the pages of a lease are returned to, if that lease is current.
#[inline]
pub(crate) fn return_set(lease: LeaseId) -> Option<&'static ReturnSet> {
    let set = is_current(lease).then(|| current(lease).return_set.load(Acquire))?;
    // SAFETY: a lease is current, so the pointer is set, and `RETURN_SETS` keeps each set for ever.
    Some(unsafe { &*set })
}

/// A client's number. Dropping this frees the number.
#[derive(Debug)]
pub(crate) struct ClientNumber {
    pub number: usize,
    /// The place of its return set in [`RETURN_SETS`].
    set: usize,
    /// The serial number just before that of this client's first lease.
    serial_before: u32,
}

impl ClientNumber {
    /// Takes a free number, and gives the return set that goes with it.
    pub fn new() -> Result<(ClientNumber, Arc<ReturnSet>)> {
        // Numbers are used in turn, so that each number's serial numbers last longest.
        static NEXT: AtomicUsize = AtomicUsize::new(0);
        let take = |flag: &AtomicBool| !flag.swap(true, Acquire);
        let first = NEXT.fetch_add(1, Relaxed);
        let number = (first..first + ENTRIES.len())
            .map(|number| number % ENTRIES.len())
            .find(|&number| take(&ENTRIES[number].is_taken))
            .ok_or(Invalid::TooManyClients { limit: ENTRIES.len() })?;
        let mut sets = (0..RETURN_SETS.len()).cycle();
        let set = sets.find(|&set| take(&RETURN_SETS[set].0)).expect("the search is endless");
        let returns = RETURN_SETS[set].1.get_or_init(Arc::default);
        // Pairs with the load in `return_set`, which may be for a lease of this number's last client.
        for Current { return_set, .. } in &CURRENT[number] {
            return_set.store(Arc::as_ptr(returns).cast_mut(), Release);
        }
        let registration =
            ClientNumber { number, set, serial_before: ENTRIES[number].serial.load(Relaxed) };
        Ok((registration, returns.clone()))
    }

    /// Makes a new lease the current one on a server.
    pub fn next_lease(&self, server: ServerId) -> LeaseId {
        let entry = &ENTRIES[self.number];
        let serial = entry.serial.fetch_add(1, Relaxed).wrapping_add(1);
        let lease = LeaseId::new(self.number, server, serial);
        current(lease).lease.store(u64::from(lease.to_raw()) + 1, Release);
        lease
    }

    /// Whether a lease with this client's number is this client's, and not an earlier client's.
    pub fn has_issued(&self, lease: LeaseId) -> bool {
        let age = |serial: u32| serial.wrapping_sub(self.serial_before) & LeaseId::SERIAL_MASK;
        (1..=age(ENTRIES[self.number].serial.load(Relaxed))).contains(&age(lease.to_raw()))
    }

    /// Ends all of the client's leases. Its pages do nothing from now on.
    pub fn end_leases(&self) {
        CURRENT[self.number].iter().for_each(|current| current.lease.store(0, Release));
    }
}

impl Drop for ClientNumber {
    fn drop(&mut self) {
        let entry = &ENTRIES[self.number];
        self.end_leases();
        RETURN_SETS[self.set].0.store(false, Release);
        entry.is_taken.store(false, Release);
    }
}
