//! Moving pages between the return set, the outboxes, the reserves and the drivers.

use std::sync::atomic::Ordering::Relaxed;

use super::Refiller;
use crate::client::cache::Handle;
use crate::client::cache::outbox::Outbox;
use crate::client::cache::server_cache::Availability;
use crate::{HeldPage, Instant, LeaseId, ServerId};

/// Hears of pages that pass between the cache and the drivers. It runs on the background thread.
pub trait PageListener {
    /// These pages are about to enter a server's reserve.
    fn refilling(&self, _server: ServerId, _pages: &[HeldPage]) {}

    /// A number for each of those pages, which the fast grab of that page will get. There may be none.
    fn tags(&self, _server: ServerId, _pages: &[HeldPage]) -> Vec<u32> {
        Vec::new()
    }

    /// An [errand](crate::client::cache::Errand) may give a worker pages at these positions, which are vacant.
    fn setting_aside(&self, _server: ServerId, _places: &[HeldPage]) {}

    /// These pages have left a server's outbox or reserve, to be given.
    fn giving(&self, _server: ServerId, _pages: &[HeldPage], _are_returns: bool) {}

    /// These pages have left a server's outbox, and will enter its reserve next.
    fn reusing(&self, _server: ServerId, _pages: &[HeldPage]) {}

    /// These pages have left a server's reserve for its outbox.
    fn unreserved(&self, _server: ServerId, _pages: &[HeldPage]) {}

    /// A seal begins or ends a grab of one page, for the body of a part.
    fn grabbing(&self, _begins: bool) {}

    /// This page has left a server's reserve, to be sealed as the body of a part.
    fn sealing(&self, _server: ServerId, _page: HeldPage) {}

    /// The returns that were collected so far are in the ring, except for the last `except`.
    fn delivered(&self, _server: ServerId, _except: usize) {}
}

impl Refiller {
    /// Moves the returned pages to their servers' outboxes. Gives the time from just before, and whether
    /// that was all of them.
    pub(super) fn gather(&self) -> (Instant, bool) {
        let (cache, now) = (&*self.cache, self.cache.platform().now());
        let since = self.gathered_at.get();
        // A flush covers what was returned before it was asked for, so read the requests first.
        for (server, entry) in cache.members() {
            let (side, asked) = (&self.servers[server], entry.flushes.last_asked());
            side.before_gather.set((
                entry.lease.current(),
                asked,
                side.outbox.borrow().pages.len(),
            ));
        }
        let has_all = cache.returns.drain(|lease, position, index| {
            // A page of any other lease belongs to somebody else by now.
            if let Some(side) = self.servers.get(lease.server())
                && side.has_lease.get()
                && (side.before_gather.get().0 == lease || crate::planted!("stale-return-accepted"))
            {
                let index =
                    index.unwrap_or_else(|| cache.cells(lease.server_id()).index_at(position));
                side.outbox.borrow_mut().pages.push_back(HeldPage::new(index, position));
            }
        });
        self.gathered_at.set(if has_all { now } else { since });
        for (server, entry) in cache.members() {
            let (_, asked, before) = self.servers[server].before_gather.get();
            let asked = if has_all || crate::planted!("flush-misses-a-flood") { asked } else { 0 };
            let mut outbox = self.servers[server].outbox.borrow_mut();
            let count = outbox.pages.len() - before;
            entry.released.add(count);
            outbox.date(count, since);
            if outbox.is_new_flush(asked) && !crate::planted!("flush-forgets-reused") {
                self.undo_reuse(server, &mut outbox, since);
            }
            outbox.cover(asked);
            drop(outbox);
            self.settle_flushes(server);
        }
        (now, has_all)
    }

    /// Moves the oldest pages of an outbox to the reserve. If a flush is waiting for them, they are
    /// overdue, so those that no worker grabs leave with the next transaction.
    /// Gives a time that none of the remaining pages was returned before.
    pub(super) fn reuse(&self, server: ServerId, count: usize) -> Instant {
        let mut outbox = self.servers[server].outbox.borrow_mut();
        let (since, pages) = (outbox.since(0), outbox.withdraw(count));
        self.listener.reusing(server, &pages);
        self.push(server, &pages);
        self.servers[server]
            .reused
            .borrow_mut()
            .push(self.cache.servers[server].reserve.pushed(), since);
        if outbox.is_flushing() {
            self.servers[server].reused_in_flush.set(self.cache.servers[server].reserve.pushed());
        }
        self.cache.counters.reused.add(count);
        outbox.since(0)
    }

    /// Moves the reused pages that no worker has grabbed back to the outbox, since a flush must
    /// bring them to the ring. The pages ahead of them in the reserve go along.
    fn undo_reuse(&self, server: ServerId, outbox: &mut Outbox, since: Instant) {
        let popped = self.cache.servers[server].reserve.popped();
        let count = self.servers[server].reused.borrow().end().saturating_sub(popped);
        let before = outbox.pages.len();
        let are_awaited = popped < self.servers[server].reused_in_flush.get();
        self.pop(server, count as usize, |pages| {
            self.listener.unreserved(server, pages);
            outbox.pages.extend(pages);
        });
        let count = outbox.pages.len() - before;
        outbox.date(count, since);
        self.cache.counters.unreserved.add(count);
        if are_awaited {
            outbox.extend_flushes();
        }
    }

    /// Makes room in the return set for all the pages that workers have or can get, and so many `more`.
    pub(super) fn provide_for_returns(&self, more: usize) {
        // A page that a worker grabs between these readings counts twice, never not at all.
        let servers = self.cache.members();
        let pages = servers.map(|(_, at)| at.depot.room() + at.reserve.len() + at.held() as usize);
        self.cache.returns.provide(pages.sum::<usize>() + more);
    }

    fn push(&self, server: ServerId, pages: &[HeldPage]) {
        if pages.is_empty() {
            return;
        }
        let cache = &*self.cache;
        let tags = self.prepare(server, pages);
        cache.servers[server].reserve.push(pages, &tags, |len| cache.room.take(len));
        if !cache.shortage.is_dry.load(Relaxed) {
            cache.shortage.end();
        }
        if !crate::planted!("refill-wakes-nobody") {
            cache.platform().wake_workers();
        }
    }

    /// Makes pages ready for a worker to have, and gives their tags.
    fn prepare(&self, server: ServerId, pages: &[HeldPage]) -> Vec<u32> {
        self.provide_for_returns(pages.len());
        self.listener.refilling(server, pages);
        let entry = &self.cache.servers[server];
        entry.cells.reset(entry.lease.current(), pages);
        self.listener.tags(server, pages)
    }

    /// Gives the first of these pages to a grab that may pass the limit. Says how many it has taken.
    fn fill_overdraft(&self, server: ServerId, arrived: &[HeldPage]) -> usize {
        let entry = &self.cache.servers[server];
        let count = self.cache.overdraft.fill(server, |lacking| {
            let pages = &arrived[..lacking.min(arrived.len())];
            self.prepare(server, pages);
            entry.overdrawn.add(pages.len());
            pages.iter().map(|&page| Handle::new(entry.lease.current(), page)).collect()
        });
        if count > 0 {
            self.cache.platform().wake_workers();
        }
        count
    }

    fn settle_flushes(&self, server: ServerId) {
        let (entry, mut outbox) =
            (&self.cache.servers[server], self.servers[server].outbox.borrow_mut());
        entry.outbox.set(outbox.undelivered());
        if !self.servers[server].has_trimmed_reused.get()
            && entry.reserve.popped() >= self.servers[server].reused_in_flush.get()
            && let Some(flush) = outbox.take_finished_flush()
        {
            entry.flushes.finish(flush);
            if !crate::planted!("flush-wakes-nobody") {
                self.cache.platform().wake_workers();
            }
        }
    }

    /// Empties a server's reserve and outbox, and counts nothing as held there.
    fn forget_pages(&self, server: ServerId) {
        let entry = &self.cache.servers[server];
        if !crate::planted!("reserve-outlives-lease") {
            self.pop(server, usize::MAX, |_| {});
        }
        entry.released.set(entry.handed_out());
        if !crate::planted!("outbox-outlives-lease") {
            self.servers[server].outbox.borrow_mut().abandon();
        }
        self.servers[server].has_trimmed_reused.set(false);
    }

    fn pop(&self, server: ServerId, mut count: usize, mut receive: impl FnMut(&[HeldPage])) {
        if count == 0 {
            return;
        }
        let (entry, mut pages) = (&self.cache.servers[server], [HeldPage::default(); 1024]);
        while let Some(popped) = entry.reserve.pop(&mut pages[..count.min(1024)], || Some(())) {
            entry.trimmed.add(popped.count);
            receive(&pages[..popped.count]);
            count -= popped.count;
        }
    }

    /// Moves up to `count` pages from the server's reserve to `leaving`.
    pub fn trim(&self, server: ServerId, count: usize, leaving: &mut Vec<HeldPage>) {
        // A sweep leaves our own seat out, so its finding says nothing of these pages.
        if count.min(self.cache.servers[server].reserve.len()) > 0 {
            self.set_availability(server, Availability::Unknown);
        }
        let side = &self.servers[server];
        let has_reused = self.cache.servers[server].reserve.popped() < side.reused.borrow().end();
        self.pop(server, count, |pages| {
            side.has_trimmed_reused.update(|has| has || has_reused);
            self.listener.giving(server, pages, false);
            leaving.extend_from_slice(pages);
        });
    }

    /// Moves pages whose take has committed to the reserve. Those that the client's limit or a
    /// confirmed return leaves no room for go to `leaving` instead.
    pub fn refill(
        &self,
        server: ServerId,
        arrived: &mut Vec<HeldPage>,
        leaving: &mut Vec<HeldPage>,
    ) {
        if !arrived.is_empty() {
            arrived.drain(..self.fill_overdraft(server, arrived));
            let (reserved, allowance) = self.reserved_and_allowed(server);
            let room = allowance.saturating_sub(reserved).min(arrived.len());
            // A batch that was claimed before the return began has none of the confirmed pages.
            let is_for_grabs = self.servers[server].has_claimed_in_pause.take()
                && !crate::planted!("pause-keeps-the-batch");
            let lacking = self.room_in_pause(server).filter(|_| is_for_grabs);
            let room = lacking.map_or(room, |lacking| lacking.min(room));
            self.push(server, &arrived[..room]);
            leaving.extend_from_slice(&arrived[room..]);
            arrived.clear();
        }
    }

    /// Hears that the returns collected so far are in the ring, except for the last `except`.
    pub fn delivered(&self, server: ServerId, except: usize) {
        let count = self.servers[server].outbox.borrow_mut().deliver(except);
        let ends_trim = except == 0 && self.servers[server].has_trimmed_reused.take();
        if count > 0 {
            self.listener.delivered(server, except);
            self.cache.counters.delivered.add(count);
        }
        if count > 0 || ends_trim {
            self.settle_flushes(server);
        }
    }

    /// Hears that so many pages which workers held have left the server's ledger for a parcel.
    pub(crate) fn sealed(&self, server: ServerId, pages: usize) {
        self.cache.servers[server].released.add(pages);
        self.tally_sealed(pages as u64);
    }

    /// Returns pages that workers handed in for a parcel, and that will not be sealed.
    pub(crate) fn take_back(&self, lease: LeaseId, pages: &[HeldPage]) {
        let server = lease.server_id();
        if self.cache.holds(lease) && !pages.is_empty() {
            let mut outbox = self.servers[server].outbox.borrow_mut();
            outbox.pages.extend(pages);
            outbox.date(pages.len(), self.cache.platform().now());
            self.cache.servers[server].released.add(pages.len());
            self.cache.platform().wake_background();
        }
    }

    /// Whether the server's outbox has pages, counting every return up to this moment.
    pub fn has_returns(&self, server: ServerId) -> bool {
        let (_, has_all) = self.gather();
        !has_all || !self.servers[server].outbox.borrow().pages.is_empty()
    }

    /// Hears that every page of the server is gone: held, reserved and returned pages alike.
    pub fn lose_lease(&self, server: ServerId) {
        self.forget_pages(server);
        self.cache.replace_lease(server);
        self.settle_flushes(server);
        self.cache.platform().wake_workers();
    }
}
