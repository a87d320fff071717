//! What workers are told of each server: whether it is in the pool, answers, and has pages.

use std::sync::atomic::Ordering::{Relaxed, Release, SeqCst};

use super::Refiller;
use crate::base::timing::{PAUSE, VALIDITY_WINDOW};
use crate::base::tuning;
use crate::client::cache::server_cache::Availability;
use crate::{Instant, ServerId};

impl Refiller {
    /// Begins to use a server. It lends pages once its driver has a session.
    pub fn add_server(&self, server: ServerId) {
        let entry = &self.cache.servers[server];
        assert!(self.cache.lease(server).is_none(), "server {server} is in the pool already");
        if !self.servers[server].has_lease.replace(true) {
            entry.lease.begin(self.cache.platform().next_lease(server));
        }
        entry.lends.store(true, Relaxed);
        self.reach.departed.update(|pages| pages - entry.handed_out());
        self.cache.members.insert(server);
    }

    /// Undoes that, for a server on which the client has no seat. Fails until a caller has heard of a lost lease.
    pub(crate) fn remove_server(&self, server: ServerId) -> bool {
        let entry = &self.cache.servers[server];
        if self.cache.members.contains(server) && entry.lease.settled().is_some() {
            self.reach.departed.update(|pages| pages + entry.handed_out());
            self.cache.members.remove(server);
            // That ends the flushes which wait for this server.
            self.cache.platform().wake_workers();
        }
        !self.cache.members.contains(server)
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

    /// Hears that the driver posts verbs before it looks at its plan. The last review may have given it
    /// takes while it slept, so the next must come by the time that the server is suspect.
    pub(crate) fn expect_detour(&self, server: ServerId) {
        let until = self.servers[server].answers_until.get();
        let mut planner = self.planner.borrow_mut();
        if planner.source(server.get()).is_some_and(|source| source.is_fetching())
            && until < self.review_at.get()
            && !crate::planted!("detour-hides-a-silent-server")
        {
            self.review_at.set(until);
            self.timer.notify();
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
        if entry.valid_until() != Instant::default() {
            // The session may have ended because the client itself has paused.
            let until = entry.valid_until().max(self.cache.platform().now()) + PAUSE;
            let had_room = entry.dry_until.load(SeqCst) == 0
                && !crate::planted!("restarting-server-counts-as-full");
            entry.awaited_until.store(if had_room { until.0 } else { 0 }, SeqCst);
        }
        entry.set_valid_until(Instant::default());
        self.expect_reply(server, Instant::default());
        entry.set_availability(Availability::Unknown);
        self.set_dry(server, false);
        self.planner.borrow_mut().forget(server.get());
        // The other servers take over what this one was to supply.
        self.review();
    }
}

#[cfg(test)]
mod tests {
    use crate::RingView;
    use crate::base::timing::RENEWAL;
    use crate::client::cache::tests::{NOW, SERVER, at_an_empty_ring};
    use crate::layout::Geometry;

    #[test]
    fn a_driver_with_takes_is_missed_in_time_if_it_hangs_on_a_detour() {
        let refiller = at_an_empty_ring();
        refiller.expect_reply(SERVER, NOW + RENEWAL);
        let ring = RingView::new(Geometry::new(1 << 20), 1);
        assert_eq!(refiller.plan(SERVER, ring, &mut Vec::new()).0.takes, 1);
        refiller.expect_reply(SERVER, NOW);
        refiller.expect_detour(SERVER);
        assert!(refiller.review_at.get() <= refiller.servers[SERVER].answers_until.get());
    }
}
