//! Timers that wake a thread only when one of them is due, and cost nothing if they are dropped first.
//!
//! Tokio's timer wheel wakes a thread twice for each sleep of over 64 ms, and a thread that has
//! slept finds the processor's caches cold. So an event loop keeps its sleeps in order, and sets one
//! timerfd to the first of them. All times are on the clock of [`now`].

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::os::fd::OwnedFd;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::keep_alive::now;

/// Deadlines are rounded up to a multiple of this, so that close ones share a wake-up.
const RESOLUTION_NS: u64 = 1_000_000;

/// A sleep's deadline, and a number that tells it from the thread's other sleeps.
type Key = (u64, u64);

thread_local! {
    static SLEEPERS: RefCell<BTreeMap<Key, Waker>> = const { RefCell::new(BTreeMap::new()) };
    static SLEEPS_BEGUN: Cell<u64> = const { Cell::new(0) };
    static IS_DRIVEN: Cell<bool> = const { Cell::new(false) };
}

/// Waits until `deadline`. Outside [`Timer::drive`], it falls back on Tokio's timers.
pub fn sleep_until(deadline: u64) -> Sleep {
    Sleep { deadline, number: None, fallback: None }
}

/// The future of [`sleep_until`].
#[derive(Debug)]
pub struct Sleep {
    deadline: u64,
    /// Its number among the sleepers, once it has had to wait.
    number: Option<u64>,
    fallback: Option<Pin<Box<tokio::time::Sleep>>>,
}

impl Sleep {
    #[cold]
    fn poll_fallback(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        let left = Duration::from_nanos(self.deadline.saturating_sub(now()));
        self.fallback.get_or_insert_with(|| Box::pin(tokio::time::sleep(left))).as_mut().poll(cx)
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        if !IS_DRIVEN.get() {
            return self.poll_fallback(cx);
        }
        let deadline = self.deadline;
        SLEEPERS.with_borrow_mut(|sleepers| {
            if let Some(waker) = self.number.and_then(|at| sleepers.get_mut(&(deadline, at))) {
                waker.clone_from(cx.waker());
            } else if self.number.is_some() || now() >= deadline {
                return Poll::Ready(());
            } else {
                let number = SLEEPS_BEGUN.replace(SLEEPS_BEGUN.get() + 1);
                sleepers.insert((deadline, *self.number.insert(number)), cx.waker().clone());
            }
            Poll::Pending
        })
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        if let Some(number) = self.number {
            // This fails only while the thread is ending.
            _ = SLEEPERS.try_with(|all| all.borrow_mut().remove(&(self.deadline, number)));
        }
    }
}

/// Wakes the sleepers of one thread.
#[derive(Debug)]
pub struct Timer {
    timerfd: AsyncFd<OwnedFd>,
    /// When the timerfd fires, if it is set.
    fires_at: Cell<Option<u64>>,
}

impl Timer {
    /// Call this inside a Tokio runtime.
    ///
    /// # Errors
    ///
    /// The process is out of files.
    pub fn new() -> io::Result<Timer> {
        let timerfd = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?;
        // SAFETY: an `OwnedFd` keeps the same descriptor open for as long as it lives.
        let timerfd = unsafe { AsyncFd::register_with_interest(timerfd, Interest::READABLE) }?;
        Ok(Timer { timerfd, fires_at: Cell::new(None) })
    }

    /// Wakes the sleepers that are due, calls `poll`, and sets the timerfd for those that then sleep.
    pub fn drive<T>(&self, cx: &mut Context<'_>, poll: impl FnOnce(&mut Context<'_>) -> T) -> T {
        while let Poll::Ready(Ok(mut fired)) = self.timerfd.poll_read_ready(cx) {
            fired.clear_ready();
            self.fires_at.set(None);
            let now = now();
            let next_due = |sleepers: &mut BTreeMap<Key, Waker>| {
                sleepers.first_entry().filter(|at| at.key().0 <= now).map(|at| at.remove())
            };
            while let Some(waker) = SLEEPERS.with_borrow_mut(next_due) {
                waker.wake();
            }
        }
        IS_DRIVEN.set(true);
        let outcome = poll(cx);
        IS_DRIVEN.set(false);
        let first = SLEEPERS.with_borrow(|sleepers| sleepers.keys().next().map(|key| key.0));
        let first = first.and_then(|at| at.checked_next_multiple_of(RESOLUTION_NS));
        if self.fires_at.replace(first) != first {
            // A time of zero stops the timer.
            let at = Duration::from_nanos(first.unwrap_or(0));
            let it_value = at.try_into().expect("584 years fit in a timespec");
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.timerfd, TimerfdTimerFlags::ABSTIME, &once)
                .expect("a timerfd accepts any time");
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::{join, select};

    use super::*;

    const MS: u64 = 1_000_000;

    fn block_on<T>(future: impl Future<Output = T>) -> T {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap();
        let (_inside, mut future) = (runtime.enter(), std::pin::pin!(future));
        let timer = Timer::new().unwrap();
        runtime.block_on(std::future::poll_fn(|cx| timer.drive(cx, |cx| future.as_mut().poll(cx))))
    }

    fn times_asleep() -> u64 {
        let status = std::fs::read_to_string("/proc/thread-self/status").unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"));
        line.unwrap().trim().parse().unwrap()
    }

    #[test]
    fn sleeps_end_at_their_deadlines_and_one_that_was_dropped_is_forgotten() {
        let began = now();
        let sleep = async |millis| {
            let deadline = began + millis * MS;
            select(sleep_until(u64::MAX), sleep_until(deadline)).await;
            assert!(now() >= deadline);
        };
        block_on(join(sleep(20), join(sleep(0), sleep(20))));
        assert!(SLEEPERS.with_borrow(BTreeMap::is_empty));
    }

    /// Other threads can add to the count, by holding a lock of the kernel's. So the least counts.
    #[test]
    fn a_long_sleep_wakes_the_thread_once() {
        let wake_ups = (0..4).map(|_| {
            block_on(async {
                let (now, before) = (now(), times_asleep());
                select(sleep_until(now + 50 * MS), std::future::ready(())).await;
                sleep_until(now + 150 * MS).await;
                times_asleep() - before
            })
        });
        assert!(wake_ups.min() <= Some(1));
    }
}
