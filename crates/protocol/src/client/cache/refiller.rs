//! The background thread's side of the cache. It gathers returns, has the planner review the
//! levels, and tells each server's driver what to take and give.

mod bodies;
mod errands;
mod limit_watch;
mod pages;
mod plans;
mod reach;
mod standing;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use futures_util::future::select;

pub(crate) use self::limit_watch::Limits;
pub use self::pages::PageListener;
pub use self::plans::Plan;
use self::reach::Reach;
use super::cycles::CycleRate;
use super::outbox::Outbox;
use super::platform::Platform;
use super::reused::Reused;
use super::state::Cache;
use crate::base::notify::Notify;
use crate::base::tuning;
use crate::client::policy::{Demand, Planner, Policy, Source, Stock, Work};
use crate::{Instant, LeaseId, Runtime, ServerId, ServerTable};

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
    reach: Reach,
    pub(crate) limit_watch: limit_watch::LimitWatch,
}

/// What the background thread alone keeps for one server.
#[derive(Default)]
struct ServerSide {
    outbox: RefCell<Outbox>,
    reused: RefCell<Reused>,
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
            reach: Reach::default(),
            limit_watch: Default::default(),
            cache,
            listener,
        }
    }

    /// The cache that this refiller fills.
    pub fn cache(&self) -> &Cache<dyn Platform> {
        &self.cache
    }

    /// Sets how many pages the client's team has left, if it is in one.
    pub(crate) fn share_room(&self, pages: Option<u64>) {
        self.planner.borrow_mut().team_room = pages;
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
        self.watch_errands();
        // From here on a worker that begins to wait wakes us, so none is overlooked.
        cache.shortage.waiters.listen();
        let (now, has_all) = self.gather();
        let mut planner = self.planner.borrow_mut();
        for (server, _) in cache.members() {
            if let Some(source) = planner.source(server.get()) {
                self.servers[server].before_review.set((source.work, source.stock.is_flushing));
                source.stock = self.stock(server, now);
            }
        }
        let handed_out = self.handed_out();
        let demand = Demand {
            asked: handed_out + cache.shortage.refused.get(),
            served: handed_out,
            returned: handed_out.saturating_sub(cache.members().map(|(_, it)| it.held()).sum()),
            waiting: cache.shortage.waiters.wanted(),
            refused: cache.shortage.waiters.take_refused(),
            refusals: cache.shortage.refusals(),
            largest: cache.shortage.waiters.take_largest(),
            takes_from: Instant(cache.takes_from.load(Relaxed)),
            allowance: cache.allowance().saturating_add(cache.overdraft.lacking()),
        };
        self.watch_limit(demand.allowance, demand.waiting.max(demand.refused));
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
        if let Some(server) = outlook.next_reserve {
            cache.choose_for_all(ServerId::new(server));
        }
        self.note_strain(&outlook, now);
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
        let review_at = if has_missed_a_return || !has_all { now } else { outlook.review_at };
        if review_at != self.review_at.replace(review_at) {
            self.timer.notify();
        }
        review_at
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
            is_passed_over: entry.is_passed_over.load(Relaxed),
        }
    }
}
