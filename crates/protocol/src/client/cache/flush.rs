//! A worker's wait for returned pages to reach the ring.

use std::sync::atomic::Ordering::SeqCst;

use smallvec::SmallVec;

use super::grab::{Refusal, Step};
use super::platform::Platform;
use super::state::Cache;
use crate::base::timing::CONFIRMED_PAUSE;
use crate::{Instant, LeaseId, ServerSet};

/// A wait for every page of some leases that was returned before the flush began.
pub struct Flush<'a, P: ?Sized> {
    cache: &'a Cache<P>,
    until: Instant,
    /// For each server that the flush covers, the lease and the number of the flush.
    requests: SmallVec<[(LeaseId, u64); 32]>,
}

impl<'a, P: Platform + ?Sized> Flush<'a, P> {
    /// Begins a flush of some leases, which are of different servers.
    ///
    /// The pause in takes begins before `leases` is read. A confirmed return hands its pages in
    /// during that reading, so the client cannot take the first pages back before the last are in.
    pub fn new(
        cache: &'a Cache<P>,
        leases: impl IntoIterator<Item = LeaseId>,
        until: Instant,
    ) -> Self {
        let mut flush = Flush { cache, until, requests: Default::default() };
        cache.takes_from.fetch_max((cache.platform().now() + CONFIRMED_PAUSE).0, SeqCst);
        for lease in leases {
            flush.requests.push((lease, cache.servers[lease.server()].flushes.ask()));
        }
        if !crate::planted!("flush-asks-nobody") {
            cache.platform().wake_background();
        }
        flush
    }

    /// Says whether the flush has ended. If it fails, the pages are still on their way.
    pub fn poll(&self) -> Step<()> {
        let (cache, now) = (self.cache, self.cache.platform().now());
        let is_done = |&(lease, flush): &(LeaseId, u64)| {
            let server = lease.server_id();
            cache.servers[server].flushes.is_done(flush) || cache.lease(server).is_none()
        };
        let pending = self.requests.iter().filter(|request| !is_done(request));
        let pending: ServerSet = pending.map(|(lease, _)| lease.server_id()).collect();
        // A lost lease also ends its flushes, so this check must come second.
        let lost = self.requests.iter().map(|&(lease, _)| lease).find(|&at| !cache.holds(at));
        Step::Done(match lost {
            Some(_) if cache.is_closing() => Err(Refusal::Closed),
            Some(_) if crate::planted!("flush-hides-loss") && pending.is_empty() => Ok(()),
            Some(lease) => {
                cache.report_loss(lease);
                Err(Refusal::LeaseLost(lease))
            }
            None if pending.is_empty() => Ok(()),
            None if now < self.until => return Step::Wait(self.until),
            None => match pending.and(cache.unreachable(now)) {
                none if none.is_empty() => Err(Refusal::Contention),
                servers => Err(Refusal::Unreachable(servers)),
            },
        })
    }
}
