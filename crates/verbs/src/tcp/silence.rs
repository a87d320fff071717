//! Decides when a node has been silent for too long, at next to no cost while it is not.

use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use crate::event_loop::{Sleep, sleep_until};
use crate::keep_alive::now;
use crate::{SILENCE_MAX, Silence};

/// How far ahead the timer is set. A pause of this process shows as a timer that fires late, so no
/// more of a pause than this can be mistaken for the node's silence.
const STEP: Duration = Duration::from_millis(500);

/// Runs only while a reply is awaited, so on a healthy link it never wakes the thread.
#[derive(Default)]
pub(super) struct SilenceTimer(Option<(Silence<Duration>, Sleep)>);

impl SilenceTimer {
    /// Starts the count afresh, at the next call of [`is_too_long`](Self::is_too_long).
    pub(super) fn reset(&mut self) {
        self.0 = None;
    }

    /// Whether the silence has reached [`SILENCE_MAX`]. If not, the task is woken to ask again.
    pub(super) fn is_too_long(&mut self, cx: &mut Context<'_>) -> bool {
        let nap = |silence: Silence<Duration>, now: Duration| {
            (silence, sleep_until((now + silence.nap(SILENCE_MAX)).as_nanos() as u64))
        };
        let running = self.0.get_or_insert_with(|| {
            let now = Duration::from_nanos(now());
            nap(Silence::new(now, STEP), now)
        });
        while Pin::new(&mut running.1).poll(cx).is_ready() {
            let now = Duration::from_nanos(now());
            if running.0.look(now) >= SILENCE_MAX {
                return true;
            }
            *running = nap(running.0, now);
        }
        false
    }
}
