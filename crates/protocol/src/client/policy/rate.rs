//! Estimating how fast a count rises.

use std::time::Duration;

use crate::Instant;
use crate::base::tuning::RATE_MEMORY;

/// An exponentially weighted rate. Its value does not depend on how often the count is read.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Rate {
    /// The last reading of the count.
    last: Option<(Instant, u64)>,
    per_second: f64,
}

impl Rate {
    /// Hears the count. A count that has fallen counts as unchanged.
    pub fn observe(&mut self, now: Instant, count: u64) {
        self.observe_over(RATE_MEMORY, now, count);
    }

    /// The same, with another time constant.
    pub fn observe_over(&mut self, memory: Duration, now: Instant, count: u64) {
        let Some((at, before)) = self.last.replace((now, count)) else { return };
        let risen = (count.wrapping_sub(before) as i64).max(0) as f64;
        let elapsed = (now - at).div_duration_f64(memory).max(f64::EPSILON);
        let forgotten = -(-elapsed).exp_m1();
        let latest = risen / elapsed / memory.as_secs_f64();
        self.per_second += (latest - self.per_second) * forgotten;
    }

    /// The time since the count was last heard.
    pub fn age(&self, now: Instant) -> Duration {
        self.last.map_or(Duration::MAX, |(at, _)| now - at)
    }

    pub fn per_second(&self) -> f64 {
        self.per_second
    }
}

/// The rate at which two counts both rise. A job that grabs for a while, and then returns all at once, has none.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Turnover {
    counts: [u64; 2],
    both: u64,
    rate: Rate,
}

impl Turnover {
    pub fn observe(&mut self, now: Instant, counts: [u64; 2]) {
        let before = std::mem::replace(&mut self.counts, counts);
        self.both += counts[0].saturating_sub(before[0]).min(counts[1].saturating_sub(before[1]));
        self.rate.observe(now, self.both);
    }

    pub fn per_second(&self) -> f64 {
        self.rate.per_second()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_steady_rate_is_found_however_often_it_is_read_and_is_then_forgotten() {
        for step_ms in [1, 20, 450] {
            let (mut rate, at) = (Rate::default(), |ms: u64| Instant(ms * 1_000_000));
            (0..=4500).step_by(step_ms).for_each(|ms| rate.observe(at(ms), 10 * ms));
            assert!((rate.per_second() - 10_000.0).abs() < 1.0, "{rate:?}");
            (4500..9000).step_by(step_ms).for_each(|ms| rate.observe(at(ms), 45_000));
            assert!(rate.per_second() < 1.0, "{rate:?}");
        }
    }
}
