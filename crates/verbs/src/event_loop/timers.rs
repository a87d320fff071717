//! Timers that cost no system call, and wake the thread only when one of them is due.
//!
//! All times are on the clock of [`now`]. The loop's wait does not count time in which the machine is
//! suspended, so a sleep may then end late, but by no more than its own length.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use super::{current, try_current};
use crate::keep_alive::now;

#[derive(Default)]
pub(super) struct Timers {
    /// By each sleep's deadline, and a number that tells it from the others.
    pub sleepers: RefCell<BTreeMap<(u64, u64), Waker>>,
    begun: Cell<u64>,
}

impl Timers {
    pub fn first(&self) -> u64 {
        self.sleepers.borrow().first_key_value().map_or(u64::MAX, |(key, _)| key.0)
    }

    pub fn wake(&self, now: u64) {
        let next_due = || {
            let mut sleepers = self.sleepers.borrow_mut();
            sleepers.first_entry().filter(|at| at.key().0 <= now).map(|at| at.remove())
        };
        std::iter::from_fn(next_due).for_each(Waker::wake);
    }
}

/// Waits until `deadline`, and up to about a millisecond longer.
pub fn sleep_until(deadline: u64) -> Sleep {
    Sleep { deadline, number: None }
}

/// Waits for so long.
pub fn sleep(span: Duration) -> Sleep {
    sleep_until(now().saturating_add(span.as_nanos().try_into().unwrap_or(u64::MAX)))
}

/// The future of [`sleep_until`].
#[derive(Debug)]
pub struct Sleep {
    deadline: u64,
    /// Its number among the sleepers, while it has to wait.
    number: Option<u64>,
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        let (core, deadline) = (current(), self.deadline);
        let mut sleepers = core.timers.sleepers.borrow_mut();
        if let Some(waker) = self.number.and_then(|at| sleepers.get_mut(&(deadline, at))) {
            waker.clone_from(cx.waker());
        } else if self.number.take().is_some() || now() >= deadline {
            return Poll::Ready(());
        } else {
            let number = core.timers.begun.replace(core.timers.begun.get() + 1);
            sleepers.insert((deadline, *self.number.insert(number)), cx.waker().clone());
            // Tokio's tasks run while the loop counts as asleep.
            core.tasks.ring();
        }
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        if let Some(number) = self.number
            && let Some(core) = try_current()
        {
            core.timers.sleepers.borrow_mut().remove(&(self.deadline, number));
        }
    }
}
