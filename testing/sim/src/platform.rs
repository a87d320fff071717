//! Virtual time and wake-ups, as the platform of the shipped cache.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;

use futures_util::future::select;
use keelring_protocol::cache::{Handle, Platform, Refusal, Step};
use keelring_protocol::{Instant, Runtime};

use crate::executor::Signal;
use crate::process::Process;

/// What another thread does in the middle of a worker's call.
pub(crate) type Rival = Rc<dyn Fn()>;

pub(crate) struct Simulated {
    process: Rc<Process>,
    /// The leases that the client has had, on all servers.
    leases: Cell<u32>,
    /// The worker that is making a call.
    pub thread: Cell<usize>,
    /// Runs when a worker next reads the cycle counter. A grab does that after it has seen enough
    /// pages in the reserves, and before it pops them.
    pub rival: RefCell<Option<Rival>>,
    is_background_woken: Cell<bool>,
    background: Signal,
    workers: Signal,
}

impl Simulated {
    pub fn new(process: Rc<Process>) -> Simulated {
        let (leases, thread, rival, is_background_woken, background, workers) = Default::default();
        Simulated { process, leases, thread, rival, is_background_woken, background, workers }
    }

    /// Waits until a worker has woken the background thread.
    pub async fn background_woken(&self) {
        while !self.is_background_woken.take() {
            self.background.wait().await;
        }
    }

    /// Polls a grab or a flush until it ends, and sleeps in between. Only a deadline may end it
    /// without a wake-up.
    pub async fn block_on<T>(&self, mut poll: impl FnMut() -> Step<T>) -> Result<T, Refusal> {
        let mut slept_at = None;
        loop {
            let wake_ups = self.workers.raised();
            let is_unwoken = slept_at.replace(wake_ups) == Some(wake_ups);
            match poll() {
                Step::Done(result) => {
                    let is_news =
                        matches!(result, Ok(_) | Err(Refusal::LeaseLost(_) | Refusal::Closed));
                    if is_news && is_unwoken {
                        self.process.env.fail("hung", format!("{} was not woken", self.process));
                    }
                    return result;
                }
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

    fn cycles(&self) -> u64 {
        self.rival.take().inspect(|rival| rival());
        self.now().0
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
