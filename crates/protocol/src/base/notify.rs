//! Waking one task from another on the same thread.

use std::cell::Cell;
use std::future::poll_fn;
use std::task::{Poll, Waker};

/// A flag that one task waits for. A notification that comes before the wait is kept.
#[derive(Default)]
pub struct Notify {
    is_set: Cell<bool>,
    waker: Cell<Option<Waker>>,
}

impl Notify {
    #[doc(hidden)]
    pub fn notify(&self) {
        self.is_set.set(true);
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }

    /// Forgets a notification that the task has acted on already.
    pub fn clear(&self) {
        self.is_set.set(false);
    }

    #[doc(hidden)]
    pub fn notified(&self) -> impl Future<Output = ()> + Unpin {
        poll_fn(|context| {
            if self.is_set.take() {
                return Poll::Ready(());
            }
            self.waker.set(Some(context.waker().clone()));
            Poll::Pending
        })
    }
}
