//! Keeps a dead session's verbs from ever landing after anyone else's.
//!
//! Checking the clock is not enough, because a thread can be stopped between the check and the
//! store for as long as it takes another client to be given that page. So each worker thread
//! announces the deadline of the session whose work list it is executing. If that deadline passes
//! meanwhile, no other work list starts until the late work list has ended. To every observer, the
//! late work list therefore ran before its session died.

use std::sync::RwLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use keelring_verbs::channel::CHANNELS_MAX;
use keelring_verbs::keep_alive::{SessionDeadline, now};
use keelring_verbs::tcp::channel_wire::ChannelId;

const IDLE: u64 = u64::MAX;

/// A session, as its connection, its channels and the listener share it.
pub(crate) struct AdmittedSession {
    pub(crate) session_deadline: SessionDeadline,
    executing: RwLock<()>,
    /// For each slot of the client's, the id up to which its channels are revoked.
    revoked: [AtomicU64; CHANNELS_MAX],
}

impl AdmittedSession {
    pub(crate) fn new(session_deadline: SessionDeadline) -> Self {
        Self {
            session_deadline,
            executing: RwLock::new(()),
            revoked: [const { AtomicU64::new(0) }; _],
        }
    }

    /// On return, each byte that the channel was writing has landed or never will.
    pub(crate) fn revoke(&self, channel: ChannelId) {
        self.revoked[channel.slot()].fetch_max(channel.0, SeqCst);
        drop(self.executing.write());
    }

    /// The answer holds for as long as the caller is inside [`ExecutionBarrier::pass`].
    pub(crate) fn is_revoked(&self, channel: ChannelId) -> bool {
        channel.0 <= self.revoked[channel.slot()].load(SeqCst)
    }

    /// On return, each of the session's verbs has run or never will.
    pub(crate) fn end(&self) {
        self.session_deadline.cut();
        drop(self.executing.write());
    }
}

/// A worker's announcement, on a cache line of its own.
#[repr(align(128))]
struct Deadline(AtomicU64);

pub(crate) struct ExecutionBarrier(Vec<Deadline>);

impl ExecutionBarrier {
    pub(crate) fn new(workers: usize) -> Self {
        Self((0..workers).map(|_| Deadline(AtomicU64::new(IDLE))).collect())
    }

    /// Runs a work list on this worker, unless its session is dead.
    pub(crate) fn pass<T>(
        &self,
        worker: usize,
        session: &AdmittedSession,
        work: impl FnOnce() -> T,
    ) -> Option<T> {
        self.pass_until(worker, session, SessionDeadline::deadline, work)
    }

    /// The same for a channel's work, which also stops when the session's channels have lapsed.
    pub(crate) fn pass_channel<T>(
        &self,
        worker: usize,
        session: &AdmittedSession,
        work: impl FnOnce() -> T,
    ) -> Option<T> {
        self.pass_until(worker, session, SessionDeadline::channel_deadline, work)
    }

    fn pass_until<T>(
        &self,
        worker: usize,
        session: &AdmittedSession,
        deadline_of: impl Fn(&SessionDeadline) -> u64,
        work: impl FnOnce() -> T,
    ) -> Option<T> {
        let _executing = session.executing.read();
        let announced = &self.0[worker].0;
        let start = loop {
            // Announcing comes first: whoever misses it has read the clock before we do.
            let deadline = deadline_of(&session.session_deadline);
            announced.store(deadline, SeqCst);
            let start = now();
            if start < deadline {
                break Some(start);
            }
            // An ack may have come meanwhile.
            if session.session_deadline.is_dead(start)
                || deadline_of(&session.session_deadline) <= start
            {
                break None;
            }
        };
        let result = start.map(|start| {
            // Our deadline is later than any that we wait for, so waits form no cycle.
            while self.0.iter().any(|other| other.0.load(SeqCst) <= start) {
                std::thread::sleep(Duration::from_micros(100));
            }
            work()
        });
        announced.store(IDLE, SeqCst);
        result
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;
    use std::sync::mpsc;
    use std::thread;

    use keelring_verbs::{KEEP_ALIVE, KeepAliveToken};

    use super::*;

    fn session() -> AdmittedSession {
        AdmittedSession::new(SessionDeadline::new(KeepAliveToken(now()), true))
    }

    /// Stalls a work list in mid-flight, and checks that `wait` does not return before the work
    /// list does.
    fn outlasts_a_stalled_work_list(
        stall: Duration,
        wait: impl FnOnce(&ExecutionBarrier, &AdmittedSession),
    ) {
        let (barrier, stalled, landed) =
            (ExecutionBarrier::new(2), session(), AtomicBool::new(false));
        let (entered, has_entered) = mpsc::channel();
        thread::scope(|scope| {
            scope.spawn(|| {
                barrier.pass(0, &stalled, || {
                    entered.send(()).unwrap();
                    thread::sleep(stall);
                    landed.store(true, SeqCst);
                })
            });
            has_entered.recv().unwrap();
            wait(&barrier, &stalled);
            assert!(landed.load(SeqCst));
        });
        assert_eq!(barrier.pass(0, &stalled, || ()), None);
    }

    #[test]
    fn no_work_list_overtakes_one_that_stalled_past_its_deadline() {
        outlasts_a_stalled_work_list(KEEP_ALIVE + Duration::from_millis(500), |barrier, _| {
            thread::sleep(KEEP_ALIVE);
            assert_eq!(barrier.pass(1, &session(), || ()), Some(()));
        });
    }

    #[test]
    fn ending_a_session_waits_for_its_running_work_list() {
        outlasts_a_stalled_work_list(Duration::from_millis(300), |_, stalled| stalled.end());
    }
}
