//! Decides when a node has been silent for too long, at next to no cost while it is not.

use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep_until};

use crate::{SILENCE_MAX, Silence};

/// How far ahead the timer is set. A pause of this process shows as a timer that fires late, so no
/// more of a pause than this can be mistaken for the node's silence.
const STEP: Duration = Duration::from_millis(500);

pub(super) struct SilenceTimer {
    silence: Silence<Instant>,
    timer: Pin<Box<Sleep>>,
}

impl SilenceTimer {
    pub(super) fn new() -> Self {
        let now = Instant::now();
        Self { silence: Silence::new(now, STEP), timer: Box::pin(sleep_until(now + STEP)) }
    }

    /// Starts the count afresh. The timer is not replaced for each work list, but only a few times
    /// a second. It is replaced before it is due, so on a healthy link it never wakes the thread.
    pub(super) fn reset(&mut self) {
        let now = Instant::now();
        self.silence.reset(now);
        if self.timer.deadline() < now + STEP / 2 {
            self.timer.set(sleep_until(now + STEP));
        }
    }

    /// Whether the silence has reached [`SILENCE_MAX`]. If not, the task is woken to ask again.
    pub(super) fn is_too_long(&mut self, cx: &mut Context<'_>) -> bool {
        while self.timer.as_mut().poll(cx).is_ready() {
            let now = Instant::now();
            if self.silence.look(now) >= SILENCE_MAX {
                return true;
            }
            self.timer.set(sleep_until(now + self.silence.nap(SILENCE_MAX)));
        }
        false
    }
}
