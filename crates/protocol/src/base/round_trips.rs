//! How long a session's round trips take.

use std::time::Duration;

use crate::Instant;

/// The least round trip rises by this share of the time that passes, until a shorter one is seen.
/// So a route that has become longer is at last no longer taken for a queue.
const FORGETTING: u32 = 100;

/// The recent round trips of one session.
#[derive(Clone, Copy, Debug, Default)]
pub struct RoundTrips {
    last: [Duration; 4],
    /// The round trip when no queue delays it.
    pub least: Duration,
    ended_at: Option<Instant>,
    /// Recent round trips that did not overlap, and when the last of those ended.
    apart: ([Duration; 3], Instant),
}

impl RoundTrips {
    pub fn with(mut self, posted_at: Instant, now: Instant) -> RoundTrips {
        let took = now - posted_at;
        let Some(before) = self.ended_at.replace(now) else {
            return RoundTrips { last: [took; 4], least: took, apart: ([took; 3], now), ..self };
        };
        self.last = [took, self.last[0], self.last[1], self.last[2]];
        self.least = took.min(self.least + (now - before) / FORGETTING);
        if let ([newest, older, _], until) = self.apart
            && posted_at >= until
        {
            self.apart = ([took, newest, older], now);
        }
        self
    }

    pub fn longest(self) -> Duration {
        self.last.into_iter().max().unwrap_or_default()
    }

    /// The shortest of a few recent round trips that did not overlap. A pause lengthens all those
    /// that are under way, but only distance lengthens one after another.
    pub fn shortest(self) -> Duration {
        self.apart.0.into_iter().min().unwrap_or_default()
    }

    /// A round trip that is typical now. One slow reply does not change it.
    pub fn usual(mut self) -> Duration {
        self.last.sort_unstable();
        self.last[2]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_is_no_distance_however_many_round_trips_it_lengthens() {
        let (at, ms) = (|ms: u64| Instant(ms * 1_000_000), Duration::from_millis);
        let near = RoundTrips::default().with(at(0), at(1));
        let paused = (0..8).fold(near, |trips, _| trips.with(at(10), at(1_500)));
        let far = (1..=3).fold(near, |trips, n| trips.with(at(100 * n), at(100 * n + 40)));
        assert_eq!((paused.shortest(), far.shortest()), (ms(1), ms(40)));
    }
}
