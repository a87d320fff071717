//! Virtual time and wake-ups, as the platform of the shipped cache.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::task::Waker;
use std::time::Duration;

use futures_util::future::select;
use keelring_protocol::client::cache::{Platform, Refusal, Step};
use keelring_protocol::{Instant, LeaseId, Runtime, ServerId};

use crate::base::executor::Signal;
use crate::base::trace::trace;
use crate::machines::process::Process;

/// What another thread does in the middle of a worker's call.
pub(crate) type Rival = Rc<dyn Fn()>;

pub(crate) type Preemption = Box<dyn FnMut() -> bool>;

pub(crate) struct Simulated {
    process: Rc<Process>,
    /// The leases that the client has had, on all servers.
    leases: Cell<u32>,
    /// The worker that is making a call.
    pub thread: Cell<usize>,
    /// Runs when a worker next reads the cycle counter. A grab does that after it has seen enough
    /// pages in the reserves, and before it pops them.
    pub rival: RefCell<Option<Rival>>,
    /// Runs between any two shared reads of a worker's grab, until it says that it is done.
    pub preemption: Cell<Option<Preemption>>,
    /// For how long the worker was preempted since it last began to look for pages.
    pub preempted_for: Cell<Duration>,
    is_background_woken: Cell<bool>,
    background: Signal,
    workers: Signal,
}

impl Simulated {
    pub fn new(process: Rc<Process>) -> Simulated {
        let (leases, thread, rival, is_background_woken, background, workers) = Default::default();
        let (preemption, preempted_for) = Default::default();
        Simulated {
            process,
            leases,
            thread,
            rival,
            preemption,
            preempted_for,
            is_background_woken,
            background,
            workers,
        }
    }

    /// Takes the calling worker's processor away for a while. Everything else goes on.
    pub fn preempt(&self, span: Duration) {
        let (env, thread) = (&self.process.env, self.thread.get());
        let (began, frozen_until) = (env.now(), &self.process.life.frozen_until);
        let others = || {
            trace!(env, self.process, "*** has a worker preempted for {span:.3?}");
            let mut until = began + span;
            while env.now() < until && !env.is_over.get() {
                env.executor.wake_at(until, Waker::noop().clone());
                env.turn_while(|| env.now() < until);
                until = frozen_until.get();
            }
        };
        if env.executor.preempt(others) {
            env.count_fault("worker_preempted");
            self.thread.set(thread);
            self.preempted_for.set(env.now() - began);
        }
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
            let step = poll();
            let is_unwoken = slept_at.replace(wake_ups) == Some(self.workers.raised());
            match step {
                Step::Done(result) => {
                    let is_news =
                        matches!(result, Ok(_) | Err(Refusal::LeaseLost(_) | Refusal::Closed));
                    if is_news && is_unwoken {
                        self.process.env.fail("hung", format!("{} was not woken", self.process));
                    }
                    return result;
                }
                Step::Wait(_) if self.workers.raised() != wake_ups => {}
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
        let now = self.process.now();
        self.preemption_point();
        now
    }

    /// A counter of 2.7 GHz.
    fn cycles(&self) -> u64 {
        self.rival.take().inspect(|rival| rival());
        self.now().0 * 27 / 10
    }

    fn preemption_point(&self) {
        if let Some(mut preemption) = self.preemption.take()
            && !preemption()
        {
            self.preemption.set(Some(preemption));
        }
    }

    fn thread_hint(&self) -> usize {
        self.preemption_point();
        self.thread.get()
    }

    fn wake_background(&self) {
        self.is_background_woken.set(true);
        self.background.raise();
    }

    fn wake_workers(&self) {
        self.workers.raise();
    }

    fn next_lease(&self, server: ServerId) -> LeaseId {
        self.leases.update(|count| count + 1);
        LeaseId::new(0, server, self.leases.get())
    }
}
