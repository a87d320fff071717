//! How long a session's round trips take.

use std::time::Duration;

use crate::Instant;

/// The least round trip rises by this share of the time that passes, until a shorter one is seen.
/// So a route that has become longer is at last no longer taken for a queue.
const FORGETTING: u32 = 100;

/// The recent round trips of one session.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RoundTrips {
    last: [Duration; 4],
    /// The round trip when no queue delays it.
    pub least: Duration,
    ended_at: Option<Instant>,
}

impl RoundTrips {
    pub fn with(mut self, posted_at: Instant, now: Instant) -> RoundTrips {
        let took = now - posted_at;
        let Some(before) = self.ended_at.replace(now) else {
            return RoundTrips { last: [took; 4], least: took, ..self };
        };
        self.last = [took, self.last[0], self.last[1], self.last[2]];
        self.least = took.min(self.least + (now - before) / FORGETTING);
        self
    }

    pub fn longest(self) -> Duration {
        self.last.into_iter().max().unwrap_or_default()
    }

    /// The shortest of the recent round trips. A pause lengthens all those that are under way, but
    /// only distance lengthens every one.
    pub fn shortest(self) -> Duration {
        self.last.into_iter().min().unwrap_or_default()
    }

    /// A round trip that is typical now. One slow reply does not change it.
    pub fn usual(mut self) -> Duration {
        self.last.sort_unstable();
        self.last[2]
    }
}
