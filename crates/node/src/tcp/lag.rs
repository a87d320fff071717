//! Notices when one of the threads that sessions depend on has fallen behind.
//!
//! A node has several threads, and on a full machine each is starved on its own. One thread can
//! then answer a failure detector at once, while another thread keeps a healthy client waiting for
//! seconds, or while the listener lets nobody in. The detector would take that client for dead. So
//! every reply says whether any such thread is behind.
//!
//! Each of those threads sets a timer, and checks in when its event loop reaches that timer. The
//! timer queues behind the requests that were there first, so it is as late as they are.
//!
//! A detector counts no time against a client while the node is behind. A client whose worker is stuck
//! connects again, and soon gets another worker. But if the listener is stuck, that client stays out
//! for as long as that lasts. So the workers then end their sessions, and the node is simply down.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use keelring_verbs::{SHORTAGE_MAX, SILENCE_MAX};

/// The time from one check-in until the next is due.
const PERIOD_NS: u64 = 100_000_000;

/// A thread that is later than this is behind. With less lag, a client has time for a handshake.
const LAG_NS_MAX: u64 = 150_000_000;

/// The node still counts as behind for up to this long after a late check-in, so that every failure
/// detector gets a reply that says so.
const REMEMBERED_NS: u64 = 500_000_000;

/// A listener that is later than this lets nobody in, because clients give up sooner.
const STUCK_NS: u64 = SILENCE_MAX.as_nanos() as u64;

/// All times are readings of the node's clock.
pub(crate) struct LagMonitor {
    /// When each thread must next check in.
    due: Vec<AtomicU64>,
    behind_until: AtomicU64,
    /// When the listener last came back after it was stuck.
    unstuck_at: AtomicU64,
    /// When the listener was last seen to have run for long enough to let a client in.
    open_at: AtomicU64,
}

impl LagMonitor {
    /// For so many threads, whose first check-in is due now. The last of them is the listener.
    pub(crate) fn new(threads: usize, now: u64) -> Self {
        let due = (0..threads).map(|_| AtomicU64::new(now)).collect();
        let (behind_until, unstuck_at) = Default::default();
        Self { due, behind_until, unstuck_at, open_at: AtomicU64::new(now) }
    }

    /// Notes that a thread has reached its timer, and says when that timer should fire next.
    pub(crate) fn check_in(&self, thread: usize, now: u64) -> u64 {
        let lag = now.saturating_sub(self.due[thread].load(Relaxed));
        if lag > LAG_NS_MAX {
            // Short stalls must leave some time that counts, or a dead client would keep its pages for ever.
            self.behind_until.fetch_max(now + lag.min(REMEMBERED_NS), Relaxed);
            log::info!(
                "thread {} was {} ms late, so dead clients' pages wait; see \"Sizing\" in the operations guide",
                std::thread::current().name().unwrap_or_default(),
                lag / 1_000_000
            );
        }
        if thread == self.due.len() - 1 {
            if lag > STUCK_NS {
                self.unstuck_at.store(now, Relaxed);
            } else if now > self.unstuck_at.load(Relaxed) + STUCK_NS {
                self.open_at.store(now, Relaxed);
            }
        }
        self.due[thread].store(now + PERIOD_NS, Relaxed);
        now + PERIOD_NS
    }

    /// Notes that the node has just kept a client waiting.
    pub(crate) fn fall_behind(&self, now: u64) {
        self.behind_until.fetch_max(now + REMEMBERED_NS, Relaxed);
    }

    /// Whether the listener is stuck now, and has kept clients out for so long that all sessions
    /// must end.
    pub(crate) fn is_shut(&self, now: u64) -> bool {
        now > self.open_at.load(Relaxed) + SHORTAGE_MAX.as_nanos() as u64
            && self.due.last().is_some_and(|due| now > due.load(Relaxed) + STUCK_NS)
    }

    /// Whether some thread is behind now, or was a moment ago.
    pub(crate) fn is_behind(&self, now: u64) -> bool {
        now < self.behind_until.load(Relaxed)
            || self.due.iter().any(|due| now > due.load(Relaxed) + LAG_NS_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_stutters_is_not_always_behind() {
        let monitor = LagMonitor::new(1, 0);
        let is_behind_at = |period: &u64| {
            monitor.check_in(0, period * PERIOD_NS);
            monitor.is_behind(period * PERIOD_NS)
        };
        let running = (0..14).filter(|period| period % 7 > 2);
        assert_eq!(Vec::from_iter(running.filter(is_behind_at)), [3, 4, 5, 10, 11, 12]);
    }

    #[test]
    fn one_late_thread_puts_the_node_behind_until_shortly_after_it_catches_up() {
        let monitor = LagMonitor::new(2, 0);
        let is_behind_at = |period: u64| {
            let now = period * PERIOD_NS;
            monitor.check_in(0, now);
            if !(3..10).contains(&period) {
                monitor.check_in(1, now);
            }
            monitor.is_behind(now)
        };
        let behind: Vec<u64> = (0..20).filter(|&period| is_behind_at(period)).collect();
        assert_eq!(behind, Vec::from_iter(5..15));
    }

    #[test]
    fn only_a_listener_that_is_stuck_for_long_or_again_and_again_shuts_the_node() {
        let first_shut = |thread: usize, checks_in: fn(u64) -> bool| {
            let monitor = LagMonitor::new(2, 0);
            (0..1_000).find(|&period| {
                monitor.check_in(1 - thread, period * PERIOD_NS);
                checks_in(period).then(|| monitor.check_in(thread, period * PERIOD_NS));
                monitor.is_shut(period * PERIOD_NS)
            })
        };
        assert_eq!(first_shut(1, |_| false), Some(101));
        assert_eq!(first_shut(1, |period| period % 40 == 0), Some(101));
        assert_eq!(first_shut(1, |period| period % 5 == 0), None);
        assert_eq!(first_shut(1, |period| period % 100 > 80), None);
        assert_eq!(first_shut(0, |_| false), None);
    }
}
