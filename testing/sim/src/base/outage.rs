//! Stretches of time in which a link or a server is unreachable or slow.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use crate::base::executor::{Time, extend};

/// A stretch of time in which something cannot be reached. Stretches that overlap are one.
#[derive(Default)]
pub(crate) struct Outage {
    since: Cell<Time>,
    until: Cell<Time>,
}

impl Outage {
    pub fn begin(&self, now: Time, span: Duration) {
        if now >= self.until() {
            self.since.set(now);
        }
        extend(&self.until, now + span);
    }

    pub fn until(&self) -> Time {
        self.until.get()
    }

    /// For how long the outage has been going on, or zero if it is over.
    pub fn age(&self, now: Time) -> Duration {
        if now < self.until() { now - self.since.get() } else { Duration::ZERO }
    }
}

/// Stretches of time in which something takes longer than usual.
#[derive(Default)]
pub(crate) struct Slowness {
    /// When each stretch ends, and its delay.
    stretches: RefCell<Vec<(Time, Duration)>>,
    began_at: Cell<Time>,
}

impl Slowness {
    pub fn begin(&self, now: Time, delay: Duration, span: Duration) {
        self.stretches.borrow_mut().push((now + span, delay));
        self.began_at.set(now);
    }

    /// Whether no stretch has begun after `time`.
    pub fn is_steady_since(&self, time: Time) -> bool {
        self.began_at.get() <= time
    }

    /// The longest delay that has held since `time`. Since now, that is the present delay.
    pub fn delay_since(&self, time: Time) -> Duration {
        let stretches = self.stretches.borrow();
        let delays = stretches.iter().filter(|(end, _)| time < *end).map(|(_, delay)| *delay);
        delays.max().unwrap_or_default()
    }

    /// When the last thing that was delayed is over.
    pub fn until(&self) -> Time {
        self.stretches.borrow().iter().map(|(end, delay)| *end + *delay).max().unwrap_or_default()
    }
}
