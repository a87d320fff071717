//! Waiting between attempts that fail, and the ticks that such waits end on.

use std::time::Duration;

use crate::Instant;
use crate::timing::RENEWAL;
use crate::tuning::{BACKOFF_MAX, VISIT_GAP};

/// The periods that a client's timers use, longest first: the renewal period, and its half, quarter
/// and so on down to a few milliseconds. Timers with such periods share their wake-ups.
pub(super) fn periods() -> impl Iterator<Item = Duration> {
    (0..10).map_while(|halvings| {
        let period = RENEWAL / (1 << halvings);
        (period * (1 << halvings) == RENEWAL).then_some(period)
    })
}

/// The time in which each of so many clients may visit a server once.
pub(super) fn visit_period(clients: usize) -> Duration {
    let least = VISIT_GAP * u32::try_from(clients).unwrap_or(u32::MAX);
    periods().take_while(|&period| period >= least).last().unwrap_or(RENEWAL)
}

/// The first back-off at a dry ring. It is at most half of the renewal period, so that a finding
/// of "empty" is renewed before it expires.
pub(super) fn first_backoff(clients: usize) -> Duration {
    visit_period(clients).min(RENEWAL / 2)
}

/// An exponential back-off. Clients differ in their phase, so they do not come back together.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Backoff {
    period: Duration,
    until: Instant,
}

impl Backoff {
    /// Hears that an attempt has failed, at a server that has so many clients.
    pub fn fail(&mut self, now: Instant, phase: u64, clients: usize) {
        self.period = (2 * self.period).min(BACKOFF_MAX).max(first_backoff(clients));
        self.until = now.next_tick(self.period, phase);
    }

    /// Hears that an attempt has succeeded.
    pub fn reset(&mut self) {
        *self = Backoff::default();
    }

    /// The time before which no attempt should be made.
    pub fn until(&self) -> Instant {
        self.until
    }
}
