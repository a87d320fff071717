//! What the protocol needs from the machine that it runs on.

use std::ops::{Add, Sub};
use std::time::Duration;

use keelring_verbs::Pending;

use crate::Event;

/// Time, randomness and a place to report to.
pub trait Runtime {
    /// The time on a clock that never goes back and counts while the machine is suspended.
    fn now(&self) -> Instant;

    /// Waits until `now() >= deadline`.
    fn sleep_until(&self, deadline: Instant) -> Pending<'_, ()>;

    /// Lets the thread's other tasks run.
    fn yield_now(&self) -> Pending<'_, ()>;

    /// A random number below `bound`, which is not zero.
    fn random(&self, bound: u64) -> u64;

    /// A number of nanoseconds that is fixed for this client and differs between clients.
    fn phase(&self) -> u64;

    /// The first tick after `after` of a timer with this period. One client's timers tick
    /// together, so that they share their wake-ups; different clients' do not.
    fn next_tick(&self, after: Instant, period: Duration) -> Instant {
        after.next_tick(period, self.phase())
    }

    /// Receives an event, for statistics and traces.
    fn report(&self, event: Event);
}

/// Nanoseconds on one runtime's clock. Instants of different runtimes are never compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Instant(pub u64);

impl Instant {
    /// Later than every time that a clock shows.
    pub const NEVER: Instant = Instant(u64::MAX);

    /// The first tick after this, of a timer that runs `phase` nanoseconds ahead of the clock.
    pub fn next_tick(self, period: Duration, phase: u64) -> Instant {
        let into_period = self.0.wrapping_add(phase) % period.as_nanos() as u64;
        self + (period - Duration::from_nanos(into_period))
    }
}

impl Add<Duration> for Instant {
    type Output = Instant;

    fn add(self, span: Duration) -> Instant {
        Instant(self.0.saturating_add(u64::try_from(span.as_nanos()).unwrap_or(u64::MAX)))
    }
}

impl Sub for Instant {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Instant) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}
