//! Returns: a push down the worker's own chute, and a flush to wait for them.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::page::Handle;
use crate::shared::Shared;
use crate::{Busy, Error, LeaseId, Result, clock};

/// A worker adds its returns to the shared count only this many at a time.
const COUNT_STEP: usize = 64;

impl Shared {
    /// The deferred return. The background thread drops pages whose lease is gone.
    #[inline]
    pub fn send_back(&self, page: Handle) {
        self.announce(self.as_worker(|chute, _| chute.push(page.0)));
    }

    /// Counts the page that brought a chute or the leftovers to `count`, and rings if asked to.
    #[inline]
    fn announce(&self, count: usize) {
        let at_least = match count % COUNT_STEP {
            0 => self.in_chutes.fetch_add(COUNT_STEP, Relaxed) + COUNT_STEP,
            _ => 1,
        };
        // Without a fence, we may miss a request to ring while it misses our page. The page then
        // waits for the next renewal, which is cheaper than a fence in every return.
        if at_least >= self.gather_at.load(Relaxed)
            && self.gather_at.swap(usize::MAX, Relaxed) != usize::MAX
        {
            self.bell.ring();
        }
    }

    /// Returns a page that no caller ever saw.
    #[cold]
    pub fn put_back(&self, page: Handle) {
        self.figures.put_back.add(1);
        match self.leftovers.put(page.0) {
            Some(count) => self.announce(count),
            None => self.send_back(page),
        }
    }

    /// Waits until every page of these leases that was returned before is in the ring.
    pub fn flush(&self, leases: &[LeaseId], deadline: Duration) -> Result<()> {
        let until = clock::now() + deadline;
        let ask = |lease: &LeaseId| (lease.server(), self.shelves[lease.server()].flushes.ask());
        let mut waiting: Vec<(usize, u64)> = leases.iter().map(ask).collect();
        self.bell.ring();
        loop {
            let (news, now) = (self.news.count(), clock::now());
            waiting.retain(|&(server, flush)| !self.shelves[server].flushes.is_done(flush));
            // A lost lease also ends its flushes, so this check must come second.
            leases.iter().try_for_each(|&lease| self.check(lease))?;
            if waiting.is_empty() {
                return Ok(());
            }
            if now >= until {
                let down =
                    self.unreachable(now, |at| waiting.iter().any(|(server, _)| *server == at));
                let why = if down.is_empty() { Busy::Contention } else { Busy::Unreachable(down) };
                return Err(Error::Busy(why));
            }
            self.news.wait(news, until - now);
        }
    }
}
