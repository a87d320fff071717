//! The time of a run, which all processes of one machine read alike.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// Seconds since an origin. It counts suspended time, and setting the wall clock does not move it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Clock {
    origin_ns: i64,
}

impl Clock {
    /// A clock that reads zero `delay_s` from now.
    pub(crate) fn zero_in(delay_s: f64) -> Self {
        Self { origin_ns: Self { origin_ns: 0 }.nanos() + (delay_s * 1e9) as i64 }
    }

    #[inline]
    pub(crate) fn nanos(self) -> i64 {
        let now = clock_gettime(ClockId::Boottime);
        now.tv_sec * 1_000_000_000 + now.tv_nsec - self.origin_ns
    }

    pub(crate) fn now(self) -> f64 {
        Self::seconds(self.nanos())
    }

    /// Whole microseconds, which keeps records short.
    pub(crate) fn seconds(nanos: i64) -> f64 {
        (nanos / 1000) as f64 / 1e6
    }

    pub(crate) fn until(self, moment: f64) -> Duration {
        Duration::try_from_secs_f64(moment - self.now()).unwrap_or_default()
    }

    pub(crate) fn sleep_until(self, moment: f64) {
        std::thread::sleep(self.until(moment));
    }
}
