//! A node's records of its sessions. They say which sessions may still execute verbs, and which
//! earlier sessions a new session replaces.
//!
//! Stopping a session's verbs is up to the transport. This module only says when.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use rustix::time::{ClockId, clock_gettime};

use crate::{KEEP_ALIVE, KeepAliveToken};

/// Names a session. The sessions of one fabric sort together, oldest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SessionId {
    /// Drawn at random for each fabric.
    pub fabric: u128,
    /// Rises with each of the fabric's calls to connect.
    pub attempt: u64,
}

const KEEP_ALIVE_NS: u64 = KEEP_ALIVE.as_nanos() as u64;

/// The node's clock, in nanoseconds. It counts suspended time, and a [`KeepAliveToken`] is its
/// reading.
pub fn now() -> u64 {
    let time = clock_gettime(ClockId::Boottime);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

/// The time at which a session dies, and the time at which its channels lapse. The two differ only
/// after a guess. Once a session has been seen dead, nothing revives it.
#[derive(Debug)]
pub struct SessionDeadline {
    session: AtomicU64,
    channels: AtomicU64,
}

impl SessionDeadline {
    /// For a session whose server hello carried this token.
    pub fn new(first_token: KeepAliveToken, keep_alive: bool) -> Self {
        let deadline = if keep_alive { first_token.0 + KEEP_ALIVE_NS } else { u64::MAX };
        Self { session: deadline.into(), channels: deadline.into() }
    }

    /// The time from which nothing may execute, unless an ack or a guess comes first.
    pub fn deadline(&self) -> u64 {
        self.session.load(SeqCst)
    }

    /// The time from which no channel may execute anything, until an ack comes.
    pub fn channel_deadline(&self) -> u64 {
        self.channels.load(SeqCst).min(self.deadline())
    }

    /// Extends both deadlines after an ack. A token from the future was never issued, so its ack is
    /// ignored.
    pub fn ack(&self, token: KeepAliveToken, now: u64) {
        self.guess(token, now);
        if token.0 <= now {
            self.channels.fetch_max(token.0 + KEEP_ALIVE_NS, SeqCst);
        }
    }

    /// Extends the session, but not its channels, unless the guess is ahead.
    pub fn guess(&self, guess: KeepAliveToken, now: u64) {
        if guess.0 <= now {
            let extended = guess.0 + KEEP_ALIVE_NS;
            let _ = self.session.fetch_update(SeqCst, SeqCst, |deadline| {
                (now < deadline && deadline < extended).then_some(extended)
            });
        }
    }

    /// Whether the session is dead, for good.
    pub fn is_dead(&self, now: u64) -> bool {
        self.session.fetch_update(SeqCst, SeqCst, |deadline| (deadline <= now).then_some(0)).is_ok()
    }

    /// Kills the session.
    pub fn cut(&self) {
        self.session.store(0, SeqCst);
    }
}

/// A node's sessions by name. `S` is the transport's handle on one.
#[derive(Debug)]
pub struct SessionTable<S> {
    sessions: BTreeMap<SessionId, S>,
    keep_alive: bool,
}

impl<S> SessionTable<S> {
    /// An empty session table. Without the keep-alive, no session replaces another.
    pub fn new(keep_alive: bool) -> Self {
        Self { sessions: BTreeMap::new(), keep_alive }
    }

    /// Enters a session and hands over those that it replaces, which must have ended before the new
    /// session gets its server hello. `None` refuses a handshake that a newer one of its fabric has
    /// overtaken.
    #[must_use]
    pub fn admit(&mut self, id: SessionId, session: S) -> Option<Vec<S>> {
        if self.sessions.range(id..=SessionId { attempt: u64::MAX, ..id }).next().is_some() {
            return None;
        }
        let mut replaced = Vec::new();
        if self.keep_alive {
            let earlier = self.sessions.range(SessionId { attempt: 0, ..id }..id);
            let earlier: Vec<SessionId> = earlier.map(|(id, _)| *id).collect();
            replaced.extend(earlier.iter().filter_map(|id| self.sessions.remove(id)));
        }
        self.sessions.insert(id, session);
        Some(replaced)
    }

    /// The session of this name.
    pub fn get(&self, id: SessionId) -> Option<&S> {
        self.sessions.get(&id)
    }

    /// Every session in the table.
    pub fn iter(&self) -> impl Iterator<Item = &S> {
        self.sessions.values()
    }

    /// Forgets the sessions that `keep` rejects. None of their verbs may execute any more, since a
    /// successor will not wait for them.
    pub fn retain(&mut self, mut keep: impl FnMut(&mut S) -> bool) {
        self.sessions.retain(|_, session| keep(session));
    }
}
