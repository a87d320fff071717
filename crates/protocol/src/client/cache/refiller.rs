//! The background thread's side of the cache. It gathers returns, has the planner review the
//! levels, and tells each server's driver what to take and give.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, Release, SeqCst};
use std::time::Duration;

use futures_util::future::select;

use super::cells::Vacancies;
use super::cycles::CycleRate;
use super::handle::{Handle, Reserved};
use super::outbox::Outbox;
use super::platform::Platform;
use super::reused::Reused;
use super::server_cache::Availability;
use super::state::Cache;
use crate::base::notify::Notify;
use crate::base::timing::VALIDITY_WINDOW;
use crate::base::tuning;
use crate::client::policy::{Demand, Planner, Policy, RingView, Source, Stock, Work};
use crate::{Instant, LeaseId, Runtime, ServerId, ServerTable};

/// Hears of pages that pass between the cache and the drivers. It runs on the background thread.
pub trait PageListener {
    /// These pages are about to enter a server's reserve.
    fn refilling(&self, _server: ServerId, _pages: &[u32]) {}

    /// The same pages have got their cells.
    fn placed(&self, _server: ServerId, _pages: &[Reserved]) {}

    /// These pages have left a server's outbox or reserve, to be given.
    fn giving(&self, _server: ServerId, _pages: &[u32], _are_returns: bool) {}

    /// These pages have left a server's outbox, and will enter its reserve next.
    fn reusing(&self, _server: ServerId, _pages: &[u32]) {}

    /// These pages have left a server's reserve for its outbox.
    fn unreserved(&self, _server: ServerId, _pages: &[u32]) {}

    /// The returns that were collected so far are in the ring, except for the last `except`.
    fn delivered(&self, _server: ServerId, _except: usize) {}
}

/// What a server's driver should do now, besides giving the pages that it was handed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Plan {
    /// The batches to take. The driver reports the outcome with [`Refiller::took`].
    pub takes: usize,
    /// Whether to leave the ring's wait list, before anything else.
    pub leaves: bool,
    /// Whether to be on the wait list and to look for pages. The driver then calls
    /// [`Refiller::polled`].
    pub polls: bool,
    /// Whether to drop the clients that are ahead on the wait list.
    pub skips_ahead: bool,
    /// Whether the driver may sweep the ring if tickets find no batch.
    pub may_sweep: bool,
    /// Whether the client has pages of this server that no worker is using.
    pub has_spare: bool,
    /// Whether a transaction stands in for the server's next renewal and scan.
    pub rotates: bool,
}

/// Keeps a [`Cache`] filled. All of a client's drivers share one refiller.
pub struct Refiller {
    cache: Arc<Cache<dyn Platform>>,
    listener: Rc<dyn PageListener>,
    planner: RefCell<Planner>,
    servers: ServerTable<ServerSide>,
    cycle_rate: CycleRate,
    gathered_at: Cell<Instant>,
    review_at: Cell<Instant>,
    /// Tells [`run`](Self::run) that `review_at` has moved.
    timer: Notify,
}

/// What the background thread alone keeps for one server.
#[derive(Default)]
struct ServerSide {
    outbox: RefCell<Outbox>,
    reused: RefCell<Reused>,
    vacancies: RefCell<Vacancies>,
    /// Whether reused pages may have been trimmed, and not have reached the ring yet. No flush ends
    /// before they have.
    has_trimmed_reused: Cell<bool>,
    /// Nor does a flush end before so many pages have left the reserve, since it has let those be reused.
    reused_in_flush: Cell<u64>,
    /// Whether the pages that arrive next may have been claimed in the pause after a confirmed return.
    has_claimed_in_pause: Cell<bool>,
    /// When the server becomes suspect, unless its driver hears from it before then.
    answers_until: Cell<Instant>,
    /// When the driver will next post verbs, and when a probe is due to be answered.
    posts_at: Cell<Instant>,
    probe_due: Cell<Option<Instant>>,
    /// Wakes the driver's prober.
    probe: Notify,
    /// How long the last two renewals took.
    round_trips: Cell<[Duration; 2]>,
    /// Whether the server has ever been in the pool. Its lease id outlasts its membership.
    has_lease: Cell<bool>,
    /// The driver's work, and whether it was flushing, when the latest review began.
    before_review: Cell<(Work, bool)>,
    /// The lease, the last flush that was asked for, and the outbox's length, when the latest gathering began.
    before_gather: Cell<(LeaseId, u64, usize)>,
    /// Wakes the server's driver.
    work: Notify,
}

impl ServerSide {
    /// How long a transaction should take. A single slow reply does not raise that time.
    fn refill_time(&self) -> Duration {
        let [last, before] = self.round_trips.get();
        tuning::TRANSACTION_TRIPS * last.min(before)
    }
}

/// The calls of the client's runtime.
impl Refiller {
    /// A refiller for a cache that has none. `phase` is that of the client's [`Runtime`].
    pub fn new(
        cache: Arc<Cache<dyn Platform>>,
        listener: Rc<dyn PageListener>,
        policy: Policy,
        phase: u64,
        seed: u64,
    ) -> Refiller {
        Refiller {
            cycle_rate: CycleRate::new(cache.platform()),
            gathered_at: Cell::new(cache.platform().now()),
            planner: RefCell::new(Planner::new(policy, phase, seed)),
            servers: Default::default(),
            review_at: Cell::new(Instant::NEVER),
            timer: Notify::default(),
            cache,
            listener,
        }
    }

    /// The cache that this refiller fills.
    pub fn cache(&self) -> &Cache<dyn Platform> {
        &self.cache
    }

    /// Adds a server to the pool. It lends pages once its driver has a session.
    pub fn add_server(&self, server: ServerId) {
        let entry = &self.cache.servers[server];
        assert!(self.cache.lease(server).is_none(), "server {server} is in the pool already");
        if !self.servers[server].has_lease.replace(true) {
            entry.lease.begin(self.cache.platform().next_lease(server));
        }
        entry.lends.store(true, Relaxed);
        self.cache.members.insert(server);
    }

    /// Makes a server lend no more pages and give its reserve back, or undoes that.
    pub fn set_draining(&self, server: ServerId, is_draining: bool) {
        if self.cache.servers[server].lends.swap(!is_draining, Relaxed) == is_draining {
            self.review();
        }
    }

    /// Refuses every grab from now on, since an operator has evicted the client.
    pub fn evict(&self) {
        self.cache.is_evicted.store(true, Release);
        self.cache.platform().wake_workers();
    }

    /// Sets the most pages that the client's workers and reserves may have together.
    pub fn set_limit(&self, pages: Option<u64>) {
        let limit = pages.unwrap_or(u64::MAX);
        if crate::planted!("limit-never-lifted") && limit > self.cache.limit.load(Relaxed) {
            return;
        }
        if self.cache.limit.swap(limit, Relaxed) != limit {
            self.review();
        }
    }

    /// Reviews the levels whenever a timer calls for that, until the client is closing.
    pub async fn run(&self, runtime: &dyn Runtime) {
        while !self.cache.is_closing() {
            select(self.timer.notified(), runtime.sleep_until(self.review_at.get())).await;
            if self.cache.platform().now() >= self.review_at.get() {
                self.review();
            }
            // A stream of returns makes each review overdue before the last has ended. Nothing above
            // waits then, and the drivers must still renew their leases.
            if self.cache.platform().now() > self.review_at.get() {
                runtime.yield_now().await;
            }
        }
    }

    /// Gathers the returns, decides what each server's driver does, and wakes those that have work.
    /// Says when it should be called again, unless the platform is told to wake this thread sooner.
    pub fn review(&self) -> Instant {
        let cache = &*self.cache;
        if cache.is_closing() {
            self.servers
                .values()
                .map(|server| &server.work)
                .chain([&self.timer])
                .for_each(Notify::notify);
            return Instant::NEVER;
        }
        cache.probes.drain(|server| self.servers[server].probe.notify());
        // From here on a worker that begins to wait wakes us, so none is overlooked.
        cache.shortage.waiters.listen();
        let now = self.gather();
        let mut planner = self.planner.borrow_mut();
        for (server, _) in cache.members() {
            if let Some(source) = planner.source(server.get()) {
                self.servers[server].before_review.set((source.work, source.stock.is_flushing));
                source.stock = self.stock(server, now);
            }
        }
        let handed_out: u64 = cache.members().map(|(_, server)| server.handed_out()).sum();
        let demand = Demand {
            asked: handed_out + cache.shortage.refused.get(),
            served: handed_out,
            waiting: cache.shortage.waiters.wanted(),
            refused: cache.shortage.waiters.take_refused(),
            largest: cache.shortage.waiters.take_largest(),
            takes_from: Instant(cache.takes_from.load(Relaxed)),
            allowance: cache.allowance(),
        };
        let reuse = |server, pages| self.reuse(ServerId::new(server), pages);
        let outlook = planner.review(now, demand, reuse);

        for (server, _) in cache.members() {
            // Only new work wakes a driver. Two drivers that cannot do their work yet would
            // otherwise wake each other for ever.
            let (work, was_flushing) = self.servers[server].before_review.get();
            let has_news = |source: &mut Source| {
                source.work.exceeds(work) || source.stock.is_flushing && !was_flushing
            };
            if planner.source(server.get()).is_some_and(has_news) {
                self.servers[server].work.notify();
            }
        }
        cache.wake_below.store(outlook.wake_below, Relaxed);
        cache.shortage.is_dry.store(outlook.is_dry, Relaxed);
        if !outlook.is_listening {
            cache.shortage.waiters.stop_listening();
        }
        if !outlook.has_unmet_demand {
            cache.shortage.end();
        }
        if cache.shortage.deferral() != outlook.deferral {
            cache.shortage.set_deferral(outlook.deferral);
            cache.platform().wake_workers();
        }
        let has_missed_a_return = cache.returns.wake_after(outlook.wake_after_returns);
        let review_at = if has_missed_a_return { now } else { outlook.review_at };
        if review_at != self.review_at.replace(review_at) {
            self.timer.notify();
        }
        review_at
    }

    /// Moves the returned pages to their servers' outboxes, and gives the time from just before.
    fn gather(&self) -> Instant {
        let (cache, now) = (&*self.cache, self.cache.platform().now());
        let since = self.gathered_at.replace(now);
        // A flush covers what was returned before it was asked for, so read the requests first.
        for (server, entry) in cache.members() {
            let (side, asked) = (&self.servers[server], entry.flushes.last_asked());
            side.before_gather.set((
                entry.lease.current(),
                asked,
                side.outbox.borrow().pages.len(),
            ));
        }
        cache.returns.drain(|page| {
            // A page of any other lease belongs to somebody else by now.
            if let Some(side) = self.servers.get(page.server().get())
                && side.has_lease.get()
                && (side.before_gather.get().0 == page.lease()
                    || crate::planted!("stale-return-accepted"))
            {
                side.outbox.borrow_mut().pages.push_back(page.position());
            }
        });
        for (server, entry) in cache.members() {
            let (_, asked, before) = self.servers[server].before_gather.get();
            let mut outbox = self.servers[server].outbox.borrow_mut();
            let count = outbox.pages.len() - before;
            // The new entries are positions so far.
            let mut vacancies = self.servers[server].vacancies.borrow_mut();
            let (front, back) = outbox.pages.as_mut_slices();
            let old_in_front = before.min(front.len());
            vacancies.vacate(&entry.cells, &mut front[old_in_front..]);
            vacancies.vacate(&entry.cells, &mut back[before - old_in_front..]);
            drop(vacancies);
            entry.released.add(count);
            outbox.date(count, since);
            if outbox.is_new_flush(asked) && !crate::planted!("flush-forgets-reused") {
                self.undo_reuse(server, &mut outbox, since);
            }
            outbox.cover(asked);
            drop(outbox);
            self.settle_flushes(server);
        }
        now
    }

    fn stock(&self, server: ServerId, now: Instant) -> Stock {
        let (entry, side) = (&self.cache.servers[server], &self.servers[server]);
        let (outbox, popped) = (side.outbox.borrow(), entry.reserve.popped());
        let (overdue, next_due_at) = side.reused.borrow_mut().overdue(popped, now);
        Stock {
            popped,
            overdue,
            next_due_at,
            pushed: entry.reserve.pushed(),
            wanted: entry.wanted.load(SeqCst),
            outbox: outbox.pages.len(),
            outbox_since: outbox.since(0),
            is_paused: self.are_takes_paused(server),
            is_flushing: outbox.is_flushing(),
            is_answering: now < side.answers_until.get(),
            answers_until: side.answers_until.get(),
            refill_time: side.refill_time(),
            is_draining: !entry.lends.load(Relaxed),
        }
    }

    /// Moves the oldest pages of an outbox to the reserve. If a flush is waiting for them, they are
    /// overdue, so those that no worker grabs leave with the next transaction.
    /// Gives a time that none of the remaining pages was returned before.
    fn reuse(&self, server: ServerId, count: usize) -> Instant {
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

    fn push(&self, server: ServerId, pages: &[u32]) {
        if pages.is_empty() {
            return;
        }
        let cache = &*self.cache;
        // A page that a worker grabs between these two readings counts twice, never not at all.
        let reserved = cache.reserved();
        let held: u64 = cache.members().map(|(_, server)| server.held()).sum();
        cache.returns.provide(held as usize + reserved + pages.len());
        self.listener.refilling(server, pages);
        let (entry, vacancies) = (&cache.servers[server], &self.servers[server].vacancies);
        let pages = vacancies.borrow_mut().fill(&entry.cells, entry.lease.current(), pages);
        self.listener.placed(server, &pages);
        entry.reserve.push(&pages);
        if !cache.shortage.is_dry.load(Relaxed) {
            cache.shortage.end();
        }
        if !crate::planted!("refill-wakes-nobody") {
            cache.platform().wake_workers();
        }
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
        self.servers[server].vacancies.take();
        if !crate::planted!("outbox-outlives-lease") {
            self.servers[server].outbox.borrow_mut().abandon();
        }
        self.servers[server].has_trimmed_reused.set(false);
    }

    fn pop(&self, server: ServerId, mut count: usize, mut receive: impl FnMut(&[u32])) {
        if count == 0 {
            return;
        }
        let (entry, mut indices) = (&self.cache.servers[server], [0; 1024]);
        let mut pages = [Reserved::default(); 1024];
        let mut vacancies = self.servers[server].vacancies.borrow_mut();
        while let Some(popped) = entry.reserve.pop(&mut pages[..count.min(1024)], || Some(())) {
            for (index, page) in indices.iter_mut().zip(&pages[..popped.count]) {
                *index = page.position();
            }
            vacancies.vacate(&entry.cells, &mut indices[..popped.count]);
            entry.trimmed.add(popped.count);
            receive(&indices[..popped.count]);
            count -= popped.count;
        }
    }
}

/// The calls of one server's driver.
impl Refiller {
    /// Hears when the server's last successful renewal was posted, which opens its validity window.
    pub fn renewed(&self, server: ServerId, posted_at: Instant) {
        let (entry, now) = (&self.cache.servers[server], self.cache.platform().now());
        let was_valid = entry.is_valid(now);
        entry.set_valid_until(posted_at + VALIDITY_WINDOW);
        self.servers[server].round_trips.update(|[last, _]| [now - posted_at, last]);
        self.expect_reply(server, now);
        if !was_valid {
            self.cache.shortage.end();
            self.cache.platform().wake_workers();
        }
    }

    /// Hears when the driver will next post verbs, at the latest. If the driver does not call again
    /// soon after that, the server is suspect, and workers prefer the other servers' pages.
    pub fn expect_reply(&self, server: ServerId, posts_at: Instant) {
        let entry = &self.cache.servers[server];
        self.servers[server].posts_at.set(posts_at);
        let due = posts_at + self.servers[server].refill_time();
        let due = due.min(self.servers[server].probe_due.get().unwrap_or(Instant::NEVER));
        let until = entry.valid_until().min(due + tuning::OVERDUE_AFTER);
        self.servers[server].answers_until.set(until);
        entry.answering.set(self.cycle_rate.cycles_at(self.cache.platform(), until));
        // `close` may have run in between, and the window must stay closed.
        if self.cache.is_closing() {
            entry.answering.set(None);
        }
    }

    /// Hears when a probe should have been answered, or that none is outstanding any more.
    pub(crate) fn expect_probe(&self, server: ServerId, due: Option<Instant>) {
        self.servers[server].probe_due.set(due);
        self.expect_reply(server, self.servers[server].posts_at.get());
    }

    /// Waits until somebody has [asked for a probe](Cache::ask_for_probe).
    pub(crate) fn probe_asked_for(&self, server: ServerId) -> impl Future<Output = ()> {
        self.servers[server].probe.notified()
    }

    /// Reviews the levels with a fresh view of the server's ring, and says what its driver should
    /// do. If `leaving` is empty, pages to give are put there, and the number of returns among them
    /// is given as well. The returns come first.
    pub fn plan(&self, server: ServerId, ring: RingView, leaving: &mut Vec<u32>) -> (Plan, usize) {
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
            polls: work.polls,
            skips_ahead: now >= source.skips_at(),
            may_sweep: (work.quota > 0 || work.polls) && planner.may_sweep(&source),
            has_spare: reserved + stock.outbox + leaving.len() > 0,
            rotates: planner.rotates(),
        };
        (plan, returns)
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
    fn room_in_pause(&self, server: ServerId) -> Option<usize> {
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

    /// Moves up to `count` pages from the server's reserve to `leaving`.
    pub fn trim(&self, server: ServerId, count: usize, leaving: &mut Vec<u32>) {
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
    pub fn refill(&self, server: ServerId, arrived: &mut Vec<u32>, leaving: &mut Vec<u32>) {
        if !arrived.is_empty() {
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

    /// Moves the pages of the server's reserve that the client's limit has no room for to `leaving`.
    /// A driver calls this before it opens a validity window that was closed, since other servers
    /// may have filled that room meanwhile.
    pub fn trim_to_limit(&self, server: ServerId, leaving: &mut Vec<u32>) {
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
    fn reserved_and_allowed(&self, server: ServerId) -> (usize, usize) {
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
        arrived: &mut Vec<u32>,
        leaving: &mut Vec<u32>,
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

    /// Hears that a worker has handed a page in for a parcel, so that its handle is spent.
    pub(crate) fn handed_in(&self, page: Handle) {
        if self.cache.holds(page.lease()) {
            let mut vacancies = self.servers[page.server()].vacancies.borrow_mut();
            vacancies.vacate(self.cache.cells(page.server()), &mut [page.position()]);
        }
    }

    /// Hears that so many pages which workers held have left the server's ledger for a parcel.
    pub(crate) fn sealed(&self, server: ServerId, pages: usize) {
        self.cache.servers[server].released.add(pages);
    }

    /// Returns pages that workers handed in for a parcel, and that will not be sealed.
    pub(crate) fn take_back(&self, lease: LeaseId, pages: &[u32]) {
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
        self.gather();
        !self.servers[server].outbox.borrow().pages.is_empty()
    }

    /// Tells workers what is known of the server's ring.
    pub fn set_availability(&self, server: ServerId, availability: Availability) {
        let entry = &self.cache.servers[server];
        if entry.availability() != availability {
            entry.set_availability(availability);
            self.cache.platform().wake_workers();
        }
    }

    /// Tells workers whether the server's ring is dry, which means that it has no batch for this
    /// client. A search says so after it has reported to [`took`](Self::took) or
    /// [`polled`](Self::polled), and its finding stands for the back-off that has then begun.
    pub(crate) fn set_dry(&self, server: ServerId, is_dry: bool) {
        let (cache, mut planner) = (&*self.cache, self.planner.borrow_mut());
        let source = planner.source(server.get()).filter(|_| is_dry);
        let until = source.map(|source| source.searches_at().max(cache.platform().now()));
        cache.servers[server].dry_until.store(until.map_or(0, |until| until.0), SeqCst);
        if is_dry {
            cache.servers[server].dry_at.store(cache.platform().now().0, SeqCst);
            if cache.shortage.is_watching_rings.swap(false, SeqCst) {
                cache.platform().wake_workers();
            }
        }
    }

    /// Hears that the server cannot be used for now. Its validity window ends at once.
    pub fn shut(&self, server: ServerId) {
        let entry = &self.cache.servers[server];
        entry.set_valid_until(Instant::default());
        self.expect_reply(server, Instant::default());
        entry.set_availability(Availability::Unknown);
        self.set_dry(server, false);
        self.planner.borrow_mut().forget(server.get());
        // The other servers take over what this one was to supply.
        self.review();
    }

    /// Hears that every page of the server is gone: held, reserved and returned pages alike.
    pub fn lose_lease(&self, server: ServerId) {
        self.forget_pages(server);
        self.cache.replace_lease(server);
        self.settle_flushes(server);
        self.cache.platform().wake_workers();
    }
}
