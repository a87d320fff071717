//! The process's clients by number, so that a page finds its client without holding a pointer.
//!
//! A return reads only what is here, and that memory is never freed. So a return needs no reference
//! count, no lock and no thread-local variable, and is harmless while its client closes.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU16, AtomicU32, AtomicUsize};
use std::sync::{Arc, OnceLock};

use keelring_protocol::client::cache::ReturnSet;
use keelring_protocol::{SERVERS_MAX, ServerId};

use crate::{Invalid, LeaseId, Result};

static IS_TAKEN: [AtomicBool; LeaseId::CLIENTS_MAX] = [const { AtomicBool::new(false) }; _];

/// All that a return needs to know of one client number and one server.
struct Current {
    /// One more than the serial number of the current lease; or zero.
    lease: AtomicU32,
    /// The serial number of the last lease that an earlier client with this number had here.
    serial_before: AtomicU16,
    /// How many leases the present client has had here.
    issued: AtomicU16,
    /// The one of [`RETURN_SETS`] that the client uses. It is set before `lease` is.
    return_set: AtomicPtr<ReturnSet>,
}

/// It is all zeros at first, so only the entries in use cost memory.
static CURRENT: [[Current; SERVERS_MAX]; LeaseId::CLIENTS_MAX] =
    // SAFETY: zero is a value of every atomic.
    unsafe { std::mem::zeroed() };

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
    current(lease).lease.load(Acquire) == lease.serial() + 1
}

/// Where the pages of a lease are returned to, if that lease is current.
#[inline]
pub(crate) fn return_set(lease: LeaseId) -> Option<&'static ReturnSet> {
    let set = is_current(lease).then(|| current(lease).return_set.load(Acquire))?;
    // SAFETY: a lease is current, so the pointer is set, and `RETURN_SETS` keeps each set for ever.
    Some(unsafe { &*set })
}

/// Uses up the ids of so many further leases of this lease's client and server, as losing them would.
#[cfg(feature = "testing")]
pub fn spend_lease_ids(lease: LeaseId, count: u16) {
    current(lease).issued.fetch_add(count, Relaxed);
}

/// A client's number. Dropping this frees the number.
#[derive(Debug)]
pub(crate) struct ClientNumber {
    pub number: usize,
    /// The place of its return set in [`RETURN_SETS`].
    set: usize,
    /// One more than the highest number of a server on which it has had a lease.
    servers: AtomicUsize,
}

impl ClientNumber {
    /// Takes a free number, and gives the return set that goes with it.
    pub fn new() -> Result<(ClientNumber, Arc<ReturnSet>)> {
        // Numbers are used in turn, so that each number's serial numbers last longest.
        static NEXT: AtomicUsize = AtomicUsize::new(0);
        let take = |flag: &AtomicBool| !flag.swap(true, Acquire);
        let first = NEXT.fetch_add(1, Relaxed);
        let number = (first..first + IS_TAKEN.len())
            .map(|number| number % IS_TAKEN.len())
            .find(|&number| take(&IS_TAKEN[number]))
            .ok_or(Invalid::TooManyClients { limit: IS_TAKEN.len() })?;
        let mut sets = (0..RETURN_SETS.len()).cycle();
        let set = sets.find(|&set| take(&RETURN_SETS[set].0)).expect("the search is endless");
        let returns = RETURN_SETS[set].1.get_or_init(Arc::default);
        Ok((ClientNumber { number, set, servers: AtomicUsize::new(0) }, returns.clone()))
    }

    /// Makes a new lease the current one on a server. Only the background thread calls this.
    pub fn next_lease(&self, server: ServerId) -> LeaseId {
        let entry = &CURRENT[self.number][server.get()];
        self.servers.fetch_max(server.get() + 1, Release);
        let serial =
            entry.serial_before.load(Relaxed).wrapping_add(entry.issued.fetch_add(1, Relaxed) + 1);
        let lease = LeaseId::new(self.number, server, serial.into());
        let returns = RETURN_SETS[self.set].1.get().expect("`new` has made it");
        // Pairs with the load in `return_set`, which may be for a lease of this number's last client.
        entry.return_set.store(Arc::as_ptr(returns).cast_mut(), Release);
        entry.lease.store(lease.serial() + 1, Release);
        lease
    }

    /// Whether the client has lost so many leases on a server that the current id is the last. It must stay unused,
    /// since its loss would bring the first one back.
    pub fn is_out_of_ids(&self, server: ServerId) -> bool {
        u32::from(CURRENT[self.number][server.get()].issued.load(Relaxed)) > LeaseId::SERIAL_MASK
    }

    /// Whether a lease with this client's number is this client's, and not an earlier client's.
    pub fn has_issued(&self, lease: LeaseId) -> bool {
        let Current { serial_before, issued, .. } = current(lease);
        let first = u32::from(serial_before.load(Relaxed)) + 1;
        lease.serial().wrapping_sub(first) & LeaseId::SERIAL_MASK < issued.load(Relaxed).into()
    }

    /// Ends all of the client's leases. Its pages do nothing from now on.
    pub fn end_leases(&self) {
        self.entries().iter().for_each(|current| current.lease.store(0, Release));
    }

    fn entries(&self) -> &'static [Current] {
        &CURRENT[self.number][..self.servers.load(Acquire)]
    }
}

impl Drop for ClientNumber {
    fn drop(&mut self) {
        self.end_leases();
        for Current { serial_before, issued, .. } in self.entries() {
            serial_before.fetch_add(issued.swap(0, Relaxed), Relaxed);
        }
        RETURN_SETS[self.set].0.store(false, Release);
        IS_TAKEN[self.number].store(false, Release);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_client_runs_out_of_ids_on_one_server_before_it_repeats_one() {
        let (client, _) = ClientNumber::new().unwrap();
        let [first, last] = [0, SERVERS_MAX - 1].map(ServerId::new);
        let (other, mut seen) = (client.next_lease(first), BTreeSet::new());
        let mut newest = client.next_lease(last);
        while !client.is_out_of_ids(last) {
            assert!(seen.insert(std::mem::replace(&mut newest, client.next_lease(last))));
        }
        assert_eq!(seen.len(), 4095);
        assert!(seen.iter().all(|&lease| client.has_issued(lease) && !is_current(lease)));
        assert!(is_current(newest) && is_current(other) && !client.is_out_of_ids(first));
        client.end_leases();
        assert!(!is_current(newest) && !is_current(other));
    }
}
