//! How fast a ring's batches are taken, and by whom. Like the counters, it is only a hint.

use std::time::Duration;

use crate::Instant;
use crate::layout::MOVES_MAX;
use crate::timing::TICK;

/// The round trips of a give, from its ticket to its batch being there.
const GIVE_TRIPS: u32 = 4;

/// What one session has seen of the heads' movement.
#[derive(Clone, Copy, Default)]
pub(crate) struct Flow {
    /// The sum of the heads at some time.
    sample: Option<(Instant, u64)>,
    /// The tickets that we have drawn from them since.
    own: u64,
    /// Batches a second that all takers took before that, and that the others did.
    rates: Option<(f64, f64)>,
    /// How long our round trips have taken lately.
    round_trip: Duration,
}

impl Flow {
    /// Hears the sum of the heads.
    pub fn saw(mut self, now: Instant, heads: u64) -> Flow {
        if let Some((at, before)) = self.sample {
            if now - at < TICK / 2 {
                return self;
            }
            let (taken, seconds) = (heads.wrapping_sub(before), (now - at).as_secs_f64());
            // Our last draw may show in the heads before we have counted it.
            let by_others = taken.saturating_sub(self.own + MOVES_MAX as u64);
            self.rates = Some((taken as f64 / seconds, by_others as f64 / seconds));
        }
        Flow { sample: Some((now, heads)), own: 0, ..self }
    }

    /// Hears that we have drawn tickets from a head.
    pub fn drew(self, tickets: u64) -> Flow {
        Flow { own: self.own + tickets, ..self }
    }

    /// Hears how long a round trip took.
    pub fn timed(self, round_trip: Duration) -> Flow {
        Flow { round_trip: (7 * self.round_trip + round_trip.min(TICK / 4)) / 8, ..self }
    }

    /// About how many of the batches that the counters show are still being given.
    pub fn unfinished(self) -> u64 {
        self.taken_by_others_in(GIVE_TRIPS * self.round_trip)
    }

    /// About how many batches are taken in `span`, once that is known.
    pub fn taken_in(self, span: Duration) -> Option<u64> {
        self.rates.map(|(all, _)| (all * span.as_secs_f64()) as u64)
    }

    /// About how many others take in `span`.
    pub fn taken_by_others_in(self, span: Duration) -> u64 {
        self.rates.map_or(0, |(_, others)| (others * span.as_secs_f64()) as u64)
    }
}
