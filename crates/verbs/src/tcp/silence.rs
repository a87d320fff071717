//! Decides when a node has been silent for too long, at next to no cost while it is not.
//!
//! A new session needs six round trips before it renews a lease. If replies are only late, as on an overloaded
//! machine, it comes too late where the old one would have done. So a session gets longer if its replies have lately
//! been slow, or if all other nodes are silent too, unless a new connection turns out to be quick.
//! See `journal/650-overload-costs-no-lease.md`.

use std::cell::Cell;
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::Context;
use std::time::{Duration, Instant};

use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::event_loop::{Sleep, sleep_until, with_tokio};
use crate::keep_alive::now;
use crate::{KEEP_ALIVE, Pending, SILENCE_MAX, Silence};

/// How far ahead the timer is set. A pause of this process shows as a timer that fires late, so no
/// more of a pause than this can be mistaken for the node's silence.
const STEP: Duration = Duration::from_millis(500);

/// A session gets so many times its longest recent wait beyond [`SILENCE_MAX`].
const WAITS: u32 = 16;

/// That wait shrinks by this part of the time that passes.
const FORGETTING: u32 = 100;

/// A link on which a connection takes less than this brings a new session in time.
const QUICK: Duration = Duration::from_millis(250);

thread_local! {
    /// When the latest wait began that any node has ended.
    static ANSWERED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Runs only while a reply is awaited, so on a healthy link it never wakes the thread.
pub(super) struct SilenceTimer {
    node: SocketAddr,
    wait: Option<Wait>,
    /// The longest recent wait, and when the last wait ended.
    longest: (Duration, Duration),
}

struct Wait {
    began: Duration,
    silence: Silence<Duration>,
    nap: Sleep,
    /// Ends when a new connection would do better.
    rival: Option<Pending<'static, ()>>,
}

impl SilenceTimer {
    /// For a session whose handshake took so long.
    pub(super) fn new(node: SocketAddr, handshake: Duration) -> Self {
        SilenceTimer { node, wait: None, longest: (handshake / 3, clock()) }
    }

    /// Starts the count afresh, at the next call of [`is_too_long`](Self::is_too_long).
    pub(super) fn reset(&mut self) {
        self.wait = None;
    }

    /// The same, because the node has sent something.
    pub(super) fn hear(&mut self) {
        if let Some(Wait { began, .. }) = self.wait.take() {
            ANSWERED.set(ANSWERED.get().max(began));
            let (now, (longest, at)) = (clock(), self.longest);
            let remembered = longest.min(QUICK).saturating_sub((now - at) / FORGETTING);
            self.longest = (remembered.max(now - began), now);
        }
    }

    /// Gives the silence, once that should end the session. Until then, the task is woken to ask again.
    pub(super) fn is_too_long(&mut self, cx: &mut Context<'_>) -> Option<Duration> {
        let nap = |until: Duration| sleep_until(until.as_nanos() as u64);
        let wait = self.wait.get_or_insert_with(|| {
            let began = clock();
            Wait { began, silence: Silence::new(began, STEP), nap: nap(began + STEP), rival: None }
        });
        while Pin::new(&mut wait.nap).poll(cx).is_ready() {
            let now = clock();
            let silence = wait.silence.look(now);
            let is_alone = ANSWERED.get() > wait.began + QUICK;
            let most = KEEP_ALIVE.min(if is_alone {
                SILENCE_MAX + WAITS * self.longest.0
            } else {
                KEEP_ALIVE
            });
            if silence >= most || silence >= SILENCE_MAX && most < SILENCE_MAX + QUICK {
                return Some(silence);
            } else if silence >= SILENCE_MAX {
                wait.rival.get_or_insert_with(|| Box::pin(with_tokio(quick_answer(self.node))));
            }
            let limit = if wait.rival.is_some() { most } else { SILENCE_MAX };
            wait.nap = nap(now + wait.silence.nap(limit));
        }
        wait.rival
            .take_if(|rival| rival.as_mut().poll(cx).is_ready())
            .map(|_| wait.silence.counted())
    }
}

fn clock() -> Duration {
    Duration::from_nanos(now())
}

/// Ends when the node's machine accepts or refuses a connection quickly.
async fn quick_answer(node: SocketAddr) {
    loop {
        let began = Instant::now();
        if timeout(QUICK, TcpStream::connect(node)).await.is_ok() && began.elapsed() < QUICK {
            return;
        }
    }
}
