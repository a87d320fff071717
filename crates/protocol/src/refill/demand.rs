//! Estimating how many pages a client's workers will grab next.

use std::time::Duration;

use crate::Instant;
use crate::timing::TICK;

/// Grabs are remembered for these multiples of the horizon.
const RECENT: f64 = 0.5;
const LASTING: f64 = 4.0;

/// Pages handed out, fading quickly and slowly: one sum follows a burst up, the other is steady.
pub(super) struct Demand {
    horizon: Duration,
    recent: f64,
    lasting: f64,
    handed_out: u64,
    seen_at: Instant,
    /// When the workers were last seen to have grabbed.
    pub grabbed_at: Instant,
}

impl Demand {
    pub fn new(horizon: Duration) -> Demand {
        let never = Instant(0);
        Demand {
            horizon,
            recent: 0.0,
            lasting: 0.0,
            handed_out: 0,
            seen_at: never,
            grabbed_at: never,
        }
    }

    /// Hears how many pages have ever been handed out.
    pub fn follow(&mut self, now: Instant, handed_out: u64) {
        let grabbed = (handed_out - self.handed_out) as f64;
        // We look at every tick. In a much longer gap, workers were paused and not idle.
        let gap = (now - self.seen_at).min(2 * TICK);
        let elapsed = gap.div_duration_f64(self.horizon);
        (self.handed_out, self.seen_at) = (handed_out, now);
        if grabbed > 0.0 {
            self.grabbed_at = now;
        }
        if !self.horizon.is_zero() {
            let fade = |sum: f64, by: f64| sum * (1.0 - by).max(0.0) + grabbed / by.max(1.0);
            self.recent = fade(self.recent, elapsed / RECENT);
            self.lasting = fade(self.lasting, elapsed / LASTING);
        }
    }

    /// About how many pages workers grab in one horizon.
    pub fn expected(&self) -> usize {
        self.recent.max(self.lasting / LASTING) as usize
    }

    /// About how many they grab in `span`.
    pub fn expected_in(&self, span: Duration) -> usize {
        (self.expected() as f64 * self.horizons(span)) as usize
    }

    /// The same, going only by the last half of a horizon.
    pub fn recent_in(&self, span: Duration) -> usize {
        (self.recent / RECENT * self.horizons(span)) as usize
    }

    fn horizons(&self, span: Duration) -> f64 {
        if self.horizon.is_zero() { 0.0 } else { span.div_duration_f64(self.horizon) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_finds_a_steady_rate_however_often_it_looks_and_then_forgets_it() {
        for step_ms in [1, 20, 150] {
            let at = |ms: u64| Instant(ms * 1_000_000);
            let mut demand = Demand::new(Duration::from_millis(200));
            (0..=6000).step_by(step_ms).for_each(|ms| demand.follow(at(ms), 10 * ms));
            assert!((1950..=2050).contains(&demand.expected()), "{}", demand.expected());
            (6000..15_000).step_by(step_ms).for_each(|ms| demand.follow(at(ms), 60_000));
            assert_eq!(demand.expected(), 0);
        }
    }
}
