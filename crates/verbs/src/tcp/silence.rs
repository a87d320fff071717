//! Decides when a node has been silent for too long, at next to no cost while it is not.

use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep_until};

use crate::SILENCE_MAX;

/// How far ahead the timer is set. A pause of this process shows as a timer that fires late, so no
/// more of a pause than this can be mistaken for the node's silence.
const STEP: Duration = Duration::from_millis(500);

pub(super) struct Silence {
    since: Instant,
    timer: Pin<Box<Sleep>>,
}

impl Silence {
    pub(super) fn new() -> Self {
        let since = Instant::now();
        Self { since, timer: Box::pin(sleep_until(since + STEP)) }
    }

    /// Starts the count afresh. The timer is not replaced for each work list, but only a few times
    /// a second. It is replaced before it is due, so on a healthy link it never wakes the thread.
    pub(super) fn broken(&mut self) {
        self.since = Instant::now();
        if self.timer.deadline() < self.since + STEP / 2 {
            self.timer.set(sleep_until(self.since + STEP));
        }
    }

    /// Whether the silence has reached [`SILENCE_MAX`]. If not, the task is woken to ask again.
    pub(super) fn is_too_long(&mut self, cx: &mut Context<'_>) -> bool {
        while self.timer.as_mut().poll(cx).is_ready() {
            let (due, now) = (self.timer.deadline(), Instant::now());
            let silent = due.saturating_duration_since(self.since);
            if silent >= SILENCE_MAX {
                return true;
            }
            self.since = now - silent;
            self.timer.set(sleep_until(now + STEP.min(SILENCE_MAX - silent)));
        }
        false
    }
}
