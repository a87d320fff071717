//! The loop's bridge to Tokio. While some future needs Tokio, the thread sleeps in Tokio's runtime, which
//! watches the loop's epoll as one more descriptor. At all other times, none of Tokio's code runs.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::rc::Rc;
use std::time::Duration;

use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::{Builder, Runtime};
use tokio::task::{LocalSet, yield_now};
use tokio::time::timeout;

use super::sockets::Poller;
use super::try_current;

/// The fields drop in an order that leaves the runtime for last.
pub(super) struct Bridge {
    /// The loop's epoll, while Tokio watches it.
    watched: RefCell<Option<AsyncFd<RawFd>>>,
    tasks: RefCell<LocalSet>,
    runtime: Runtime,
    /// Each future that needs Tokio has a clone.
    users: Rc<()>,
}

impl Bridge {
    pub fn new() -> io::Result<Bridge> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (watched, tasks, users) = Default::default();
        Ok(Bridge { watched, tasks, runtime, users })
    }

    /// Runs Tokio if it is needed, until the poller has events. Says how much of `limit` is left to wait.
    pub fn take_turn(&self, poller: &Poller, limit: Duration) -> Duration {
        if Rc::strong_count(&self.users) == 1 {
            self.watched.take();
            return limit;
        }
        self.run(poller, limit);
        Duration::ZERO
    }

    #[cold]
    fn run(&self, poller: &Poller, limit: Duration) {
        self.tasks.borrow().block_on(&self.runtime, async {
            // SAFETY: the loop drops its bridge before its poller, which keeps the descriptor open.
            let watch = || unsafe {
                AsyncFd::register_with_interest(poller.epoll.as_raw_fd(), Interest::READABLE)
            };
            match self.watched.take().map_or_else(watch, Ok) {
                Ok(epoll) => {
                    if limit.is_zero() {
                        yield_now().await;
                    } else if let Ok(Ok(mut ready)) = timeout(limit, epoll.readable()).await {
                        ready.clear_ready();
                    }
                    self.watched.replace(Some(epoll));
                }
                // The kernel is short of memory, so the two take turns by the clock.
                Err(_) => tokio::time::sleep(Duration::from_millis(1)).await,
            }
        });
    }

    /// Drops Tokio's tasks, which may hold on to the loop.
    pub fn clear(&self) {
        let _inside = self.runtime.enter();
        drop(self.tasks.take());
    }
}

/// Lets a future use Tokio's sockets, timers and local tasks. These make progress only while such a future
/// is under way. Outside an [`EventLoop`](super::EventLoop), it does nothing.
pub fn with_tokio<T>(future: impl Future<Output = T>) -> impl Future<Output = T> {
    let mut future = Box::pin(future);
    async move {
        let Some(core) = try_current() else { return future.await };
        let _user = core.bridge.users.clone();
        poll_fn(|cx| {
            let _inside = (core.bridge.runtime.enter(), core.bridge.tasks.borrow().enter());
            future.as_mut().poll(cx)
        })
        .await
    }
}
