//! Decides when a node has been silent for too long, at next to no cost while it is not.

use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep};

use crate::{SILENCE_MAX, Silence};

/// How far ahead the timer is set. A pause of this process shows as a timer that fires late, so no
/// more of a pause than this can be mistaken for the node's silence.
const STEP: Duration = Duration::from_millis(500);

pub(super) struct SilenceTimer {
    silence: Silence<Instant>,
    /// Runs only while a reply is awaited, so on a healthy link it never wakes the thread.
    timer: Pin<Box<Option<Sleep>>>,
}

impl SilenceTimer {
    pub(super) fn new() -> Self {
        Self { silence: Silence::new(Instant::now(), STEP), timer: Box::pin(None) }
    }

    /// Starts the count afresh. In a stream of replies, the timer is replaced only a few times a
    /// second.
    pub(super) fn reset(&mut self) {
        let now = Instant::now();
        self.silence.reset(now);
        if self.timer.iter().any(|timer| timer.deadline() < now + STEP / 2) {
            self.stop();
        }
    }

    /// Stops the timer until the next call of [`is_too_long`](Self::is_too_long).
    pub(super) fn stop(&mut self) {
        self.timer.set(None);
    }

    /// Whether the silence has reached [`SILENCE_MAX`]. If not, the task is woken to ask again.
    pub(super) fn is_too_long(&mut self, cx: &mut Context<'_>) -> bool {
        loop {
            if let Some(timer) = self.timer.as_mut().as_pin_mut() {
                if timer.poll(cx).is_pending() {
                    return false;
                } else if self.silence.look(Instant::now()) >= SILENCE_MAX {
                    return true;
                }
            }
            self.timer.set(Some(sleep(self.silence.nap(SILENCE_MAX))));
        }
    }
}
