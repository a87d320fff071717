//! Counts how long a peer has been silent, without blaming it for this process's own pauses.

use std::ops::Sub;
use std::time::Duration;

/// The silence that a waiter has witnessed, on a clock whose instants are `T`.
///
/// The waiter looks at least once in each *step*. If more time passes between two looks, the waiter
/// itself was not running, and could not have heard the peer. So no look adds more than one step.
#[derive(Clone, Copy, Debug)]
pub struct Silence<T> {
    step: Duration,
    looked_at: T,
    counted: Duration,
}

impl<T: Copy + Sub<Output = Duration>> Silence<T> {
    /// A silence that begins now.
    pub fn new(now: T, step: Duration) -> Self {
        Silence { step, looked_at: now, counted: Duration::ZERO }
    }

    /// Starts again from zero, because the peer was heard.
    pub fn reset(&mut self, now: T) {
        *self = Silence::new(now, self.step);
    }

    /// Notes that the peer is still silent, and says for how long it has been.
    pub fn look(&mut self, now: T) -> Duration {
        self.counted += (now - std::mem::replace(&mut self.looked_at, now)).min(self.step);
        self.counted
    }

    /// Leaves out the time since the last look, in which the peer could not have been heard.
    pub fn skip(&mut self, now: T) {
        self.looked_at = now;
    }

    /// The silence as of the last look.
    pub fn counted(&self) -> Duration {
        self.counted
    }

    /// How long the waiter may sleep after a look, if it gives up at `limit`.
    pub fn nap(&self, limit: Duration) -> Duration {
        self.step.min(limit.saturating_sub(self.counted))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_of_our_own_counts_as_one_step() {
        let ms = Duration::from_millis;
        let mut silence = Silence::new(ms(0), ms(100));
        assert_eq!([30, 5_000, 5_100].map(|now| silence.look(ms(now))), [30, 130, 230].map(ms));
        assert_eq!([200, 250, 1_000].map(|limit| silence.nap(ms(limit))), [0, 20, 100].map(ms));
        silence.reset(ms(5_150));
        assert_eq!(silence.look(ms(5_160)), ms(10));
    }
}
