//! What a node does when it has no file or queue pair for a client that is waiting.
//!
//! That client cannot renew its lease, and a failure detector with an old session cannot tell it from
//! a dead client. At first the node says that it is behind, so that detectors count time slowly. If
//! the shortage lasts, the node ends every session. The detectors then count nothing until they have
//! queued behind the waiting client. So all clients take turns, and a dead client is still found.

use std::cell::Cell;
use std::time::Instant;

use keelring_verbs::{SHORTAGE_MAX, SILENCE_MAX};
use tokio::sync::Notify;

/// The node's recent failures to let a waiting client in.
#[derive(Debug, Default)]
pub struct Shortage {
    /// The first and the latest of the failures, which come several times a second while it lasts.
    failures: Cell<Option<(Instant, Instant)>>,
    is_news: Cell<bool>,
    has_lasted: Notify,
}

impl Shortage {
    /// Notes one more failure.
    pub fn note(&self, now: Instant) {
        let ongoing = self.failures.get().filter(|&(_, latest)| now - latest < SILENCE_MAX);
        let began = ongoing.map_or(now, |(first, _)| first);
        let has_lasted = now - began >= SHORTAGE_MAX;
        self.failures.set((!has_lasted).then_some((began, now)));
        self.is_news.set(true);
        if has_lasted {
            self.has_lasted.notify_one();
        }
    }

    /// Notes that clients may be waiting, although none is known to. That never ends a session.
    pub fn note_delay(&self) {
        self.is_news.set(true);
    }

    /// Whether there has been a failure since the last call.
    pub fn take_news(&self) -> bool {
        self.is_news.take()
    }

    /// Waits until the node must end its sessions.
    pub async fn has_lasted(&self) {
        self.has_lasted.notified().await;
        log::error!(
            "clients have been kept out for {SHORTAGE_MAX:?}, so all sessions are ended to let them \
             in; give the node more files or queue pairs, or run fewer clients"
        );
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn only_failures_without_a_break_add_up() {
        for (gap_ms, rounds) in [(100, 5), (1_000, 0)] {
            let (shortage, start) = (Shortage::default(), Instant::now());
            let ends_sessions = |&ms: &u64| {
                shortage.note(start + Duration::from_millis(ms));
                shortage.has_lasted().now_or_never().is_some()
            };
            assert_eq!((0..60_000).step_by(gap_ms).filter(ends_sessions).count(), rounds);
        }
    }
}
