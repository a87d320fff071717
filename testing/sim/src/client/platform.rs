//! Virtual time and wake-ups, as the platform of the shipped cache.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;

use futures_util::future::select;
use keelring_protocol::cache::{Handle, Platform, Refusal, Step};
use keelring_protocol::{Instant, Runtime};

use crate::executor::Signal;
use crate::process::Process;

pub(crate) struct Simulated {
    process: Rc<Process>,
    /// The leases that the client has had, on all servers.
    leases: Cell<u32>,
    /// The worker that is making a call.
    pub thread: Cell<usize>,
    is_background_woken: Cell<bool>,
    background: Signal,
    workers: Signal,
}

impl Simulated {
    pub fn new(process: Rc<Process>) -> Simulated {
        let (leases, thread, is_background_woken, background, workers) = Default::default();
        Simulated { process, leases, thread, is_background_woken, background, workers }
    }

    /// Waits until a worker has woken the background thread.
    pub async fn background_woken(&self) {
        while !self.is_background_woken.take() {
            self.background.wait().await;
        }
    }

    /// Polls a grab or a flush until it ends, and sleeps in between.
    pub async fn block_on<T>(&self, mut poll: impl FnMut() -> Step<T>) -> Result<T, Refusal> {
        loop {
            match poll() {
                Step::Done(result) => return result,
                Step::Wait(Instant::NEVER) => self.workers.wait().await,
                Step::Wait(until) => {
                    select(pin!(self.workers.wait()), self.process.sleep_until(until)).await;
                }
            }
        }
    }
}

impl Platform for Simulated {
    fn now(&self) -> Instant {
        self.process.now()
    }

    fn thread_hint(&self) -> usize {
        self.thread.get()
    }

    fn wake_background(&self) {
        self.is_background_woken.set(true);
        self.background.raise();
    }

    fn wake_workers(&self) {
        self.workers.raise();
    }

    fn next_lease(&self, server: usize) -> u32 {
        self.leases.update(|count| count + 1);
        (server as u32) << Handle::SERVER_SHIFT | self.leases.get()
    }
}
