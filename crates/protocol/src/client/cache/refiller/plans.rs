//! What one server's driver does next, and what it reports back.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use super::Refiller;
use crate::client::policy::{RingView, Source};
use crate::{HeldPage, Instant, ServerId};

/// What a server's driver should do now, besides giving the pages that it was handed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Plan {
    /// The batches to take. The driver reports the outcome with [`Refiller::took`].
    pub takes: usize,
    /// Whether to leave the ring's wait list, before anything else.
    pub leaves: bool,
    /// Whether to look for pages. The driver then calls [`Refiller::polled`].
    pub polls: bool,
    /// Whether to be on the wait list for that.
    pub queues: bool,
    /// Whether workers are going without, so that every poll is worth a sweep.
    pub is_hurried: bool,
    /// Whether to drop the clients that are ahead on the wait list.
    pub skips_ahead: bool,
    /// Whether the driver may sweep the ring if tickets find no batch.
    pub may_sweep: bool,
    /// Whether the client has pages of this server that no worker is using.
    pub has_spare: bool,
    /// Whether a page of any server is kept for a caller that may have gone.
    pub keeps_page: bool,
}

impl Refiller {
    /// Reviews the levels with a fresh view of the server's ring, and says what its driver should
    /// do. If `leaving` is empty, pages to give are put there, and the number of returns among them
    /// is given as well. The returns come first.
    pub fn plan(
        &self,
        server: ServerId,
        ring: RingView,
        leaving: &mut Vec<HeldPage>,
    ) -> (Plan, usize) {
        let now = self.cache.platform().now();
        self.cache.servers[server].pages.set(ring.geometry.pages.into());
        self.planner.borrow_mut().observe(server.get(), now, ring);
        self.review();
        self.servers[server].work.clear();

        let mut planner = self.planner.borrow_mut();
        let source = planner.source(server.get()).expect("it was just observed");
        let (returns, trim) = if leaving.is_empty() { source.start_give() } else { (0, 0) };
        if returns > 0 {
            self.servers[server].outbox.borrow_mut().collect(returns, leaving);
            self.listener.giving(server, leaving, true);
        }
        self.trim(server, trim, leaving);
        if trim > 0 && source.backlog(now) > 0 {
            // The backlog must replace those pages at once.
            self.review_at.set(now);
            self.timer.notify();
        }
        let leaves = std::mem::take(&mut source.work.leaves);
        source.work.leaves |= leaves && crate::planted!("waiter-leaves-in-a-loop");
        let source @ Source { work, stock, .. } = *source;
        // A page that is kept for a caller is free all the same, so nobody may be told `Empty`.
        let hidden = usize::from(crate::planted!("kept-page-is-not-spare"));
        let reserved = stock.reserved().saturating_sub(hidden);
        let plan = Plan {
            takes: work.quota,
            leaves,
            polls: work.polls || work.looks,
            queues: work.polls,
            is_hurried: work.polls && planner.is_hurried(now),
            skips_ahead: now >= source.skips_at(),
            may_sweep: (work.quota > 0 || work.polls || work.looks) && planner.may_sweep(&source),
            has_spare: reserved + stock.outbox + leaving.len() > 0,
            keeps_page: planner.keeps_page(),
        };
        (plan, returns)
    }

    /// Whether any worker is waiting for pages.
    pub(crate) fn has_waiting_grabs(&self) -> bool {
        self.cache.shortage.waiters.wanted() > 0
    }

    /// Whether a confirmed return keeps the client from a ring. One may have begun since the plan.
    pub(crate) fn are_takes_paused(&self, server: ServerId) -> bool {
        self.room_in_pause(server) == Some(0)
    }

    /// Hears that a driver is about to claim batches, and says whether it must not.
    pub(crate) fn calls_claims_off(&self, server: ServerId) -> bool {
        let room = self.room_in_pause(server);
        self.servers[server].has_claimed_in_pause.update(|has| has || room > Some(0));
        room == Some(0)
    }

    /// During the pause after a confirmed return, how many of a server's pages the client may keep.
    /// That is what the waiting grabs lack.
    pub(super) fn room_in_pause(&self, server: ServerId) -> Option<usize> {
        let is_paused = self.cache.platform().now() < Instant(self.cache.takes_from.load(Relaxed));
        (is_paused && !crate::planted!("no-pause-after-confirming")).then(|| {
            let (entry, (reserved, _)) =
                (&self.cache.servers[server], self.reserved_and_allowed(server));
            let is_awaited = entry.wanted.load(SeqCst) > 0 && entry.reserve.len() == 0;
            self.cache.shortage.waiters.wanted().saturating_sub(reserved).max(is_awaited.into())
        })
    }

    /// Waits until the server's driver may have work.
    pub fn work(&self, server: ServerId) -> impl Future<Output = ()> + Unpin {
        self.servers[server].work.notified()
    }

    /// Waits until the client is closing. It is for a driver that has no seat, and so no work.
    pub async fn closing(&self, server: ServerId) {
        while !self.cache.is_closing() {
            self.work(server).await;
        }
    }

    /// Moves the pages of the server's reserve that the client's limit has no room for to `leaving`.
    /// A driver calls this before it opens a validity window that was closed, since other servers
    /// may have filled that room meanwhile.
    pub fn trim_to_limit(&self, server: ServerId, leaving: &mut Vec<HeldPage>) {
        if !self.cache.is_valid(server, self.cache.platform().now()) {
            let (reserved, allowance) = self.reserved_and_allowed(server);
            self.trim(server, reserved.saturating_sub(allowance), leaving);
        }
    }

    /// Whether the client's limit has room for the server's reserve, so that its validity window may open.
    pub(crate) fn is_within_limit(&self, server: ServerId) -> bool {
        let (reserved, allowance) = self.reserved_and_allowed(server);
        reserved <= allowance
    }

    /// The reserved pages that workers can grab once this server's validity window is open, and how
    /// many more pages the limit lets them have. The reserve of a server that is down does not count,
    /// or it could keep a client with a limit from all other servers.
    pub(super) fn reserved_and_allowed(&self, server: ServerId) -> (usize, usize) {
        let now = self.cache.platform().now();
        let usable =
            self.cache.members().filter(|(at, entry)| *at == server || entry.is_valid(now));
        // A page that a worker grabs between these two readings counts twice, never not at all.
        let reserved = usable.map(|(_, entry)| entry.reserve.len()).sum();
        (reserved, self.cache.allowance())
    }

    /// Hears that the driver has tried for the `batches` of its plan, and that these pages have
    /// `arrived`. Those that other clients are waiting for go to `leaving`.
    pub fn took(
        &self,
        server: ServerId,
        batches: usize,
        arrived: &mut Vec<HeldPage>,
        leaving: &mut Vec<HeldPage>,
    ) {
        let now = self.cache.platform().now();
        let kept = self.planner.borrow_mut().took(server.get(), now, batches, arrived.len());
        leaving.extend(arrived.drain(kept..));
    }

    /// Hears what the driver saw when it polled its ring.
    pub fn polled(&self, server: ServerId, ring: RingView) {
        let (mut planner, now) = (self.planner.borrow_mut(), self.cache.platform().now());
        planner.observe(server.get(), now, ring);
        planner.polled(server.get(), now);
        planner.space_polls(server.get(), now);
    }
}
