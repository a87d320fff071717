//! The event loop on which sessions run: tasks, timers and sockets of one thread.
//!
//! A client's thread wakes some tens of times a second, and finds the processor's caches cold each time.
//! What a wake-up costs is therefore the amount of code that it touches. This loop makes one system call
//! to wait, whose timeout is the first timer, and goes from there straight to the task.
//!
//! Whatever is not on that path, such as dialling, uses Tokio through [`with_tokio`].
//! See `journal/471-a-small-event-loop.md`.

mod bridge;
mod sockets;
mod tasks;
#[cfg(test)]
mod tests;
mod timers;

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use bridge::Bridge;
pub use bridge::with_tokio;
use sockets::Poller;
pub use sockets::Watched;
use tasks::Tasks;
use timers::Timers;
pub use timers::{Sleep, sleep, sleep_until};

use crate::keep_alive::now;

/// Tasks that keep waking each other get so many rounds before the loop looks at sockets and timers.
const ROUNDS_MAX: usize = 32;

thread_local! {
    static CURRENT: RefCell<Option<Rc<Core>>> = const { RefCell::new(None) };
}

/// An event loop for the calling thread. Dropping it drops its tasks.
pub struct EventLoop(Rc<Core>);

struct Core {
    tasks: Tasks,
    timers: Timers,
    bridge: Bridge,
    poller: Poller,
    /// Whether a task has asked that sockets and timers get their turn.
    has_yielded: Cell<bool>,
    asleep_ns: Cell<u64>,
}

impl EventLoop {
    /// A loop without tasks.
    ///
    /// # Errors
    ///
    /// The process is out of files.
    pub fn new() -> io::Result<EventLoop> {
        let (tasks, bridge) = (Tasks::new()?, Bridge::new()?);
        let poller = Poller::new(tasks.bell())?;
        let (timers, has_yielded, asleep_ns) = Default::default();
        Ok(EventLoop(Rc::new(Core { tasks, timers, bridge, poller, has_yielded, asleep_ns })))
    }

    /// Runs `future` and the loop's tasks, until the future has ended.
    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        let (core, _entered) = (&*self.0, Entered::new(&self.0));
        let (mut future, mut outcome) = (pin!(future), Poll::Pending);
        core.tasks.wake_root();
        loop {
            for _ in 0..ROUNDS_MAX {
                core.tasks
                    .run_round(&mut |cx: &mut Context<'_>| outcome = future.as_mut().poll(cx));
                if let Poll::Ready(outcome) = outcome {
                    return outcome;
                } else if core.has_yielded.take() || !core.tasks.is_any_woken() {
                    break;
                }
            }
            core.wait();
        }
    }
}

impl Drop for EventLoop {
    fn drop(&mut self) {
        let _entered = Entered::new(&self.0);
        self.0.tasks.clear();
        self.0.bridge.clear();
    }
}

impl std::fmt::Debug for EventLoop {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.debug_struct("EventLoop").finish_non_exhaustive()
    }
}

impl Core {
    /// Sleeps unless a task has been woken, and wakes those whose sockets or timers are ready.
    fn wait(&self) {
        let began = now();
        let left = self.timers.first().saturating_sub(began);
        self.tasks.doze(|is_idle| {
            let limit = Duration::from_nanos(if is_idle { left } else { 0 });
            self.poller.collect(self.bridge.take_turn(&self.poller, limit));
        });
        let ended = now();
        self.asleep_ns.update(|asleep| asleep + (ended - began));
        self.poller.wake();
        self.timers.wake(ended);
    }
}

/// Makes a loop the thread's current one.
struct Entered(Option<Rc<Core>>);

impl Entered {
    fn new(core: &Rc<Core>) -> Entered {
        Entered(CURRENT.replace(Some(core.clone())))
    }
}

impl Drop for Entered {
    fn drop(&mut self) {
        CURRENT.set(self.0.take());
    }
}

fn try_current() -> Option<Rc<Core>> {
    CURRENT.try_with(|core| core.borrow().clone()).ok().flatten()
}

fn current() -> Rc<Core> {
    try_current().expect("this must run inside an `EventLoop`")
}

/// Starts a task on the current loop. A task that panics is dropped, and the others go on.
pub fn spawn(task: impl Future + 'static) {
    current().tasks.spawn(Box::pin(futures_util::FutureExt::map(task, drop)));
}

/// Lets the other tasks run, also those whose sockets or timers have become ready. That costs a system call.
pub async fn yield_now() {
    current().has_yielded.set(true);
    yield_to_tasks().await;
}

/// Lets the tasks run that have been woken already.
pub async fn yield_to_tasks() {
    let mut has_yielded = false;
    poll_fn(|cx| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

/// For how long the current loop has waited for work, in all.
pub fn time_asleep() -> Duration {
    Duration::from_nanos(current().asleep_ns.get())
}
