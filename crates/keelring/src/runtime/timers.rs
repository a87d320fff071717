//! The protocol's timers, on one timerfd for each event loop.
//!
//! Tokio keeps a timer of over 64 ms in a coarse wheel, and wakes the thread once more to move the
//! timer to the fine wheel. Those wake-ups would be a third of all that an idle client has.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::task::{Poll, Waker};

use keelring_protocol::Instant;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::clock;

thread_local! {
    static TIMERS: RefCell<Option<Rc<Timers>>> = const { RefCell::new(None) };
}

pub(super) struct Timers {
    fd: AsyncFd<OwnedFd>,
    /// When the timerfd fires next.
    armed_for: Cell<Instant>,
    /// The sleepers, by deadline and by a number that tells those of one deadline apart.
    sleepers: RefCell<BTreeMap<(Instant, u64), Waker>>,
    next_number: Cell<u64>,
}

impl Timers {
    /// Call this inside a Tokio runtime.
    pub fn new() -> io::Result<Rc<Timers>> {
        let fd = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?;
        // SAFETY: the descriptor is owned, so it stays open and unchanged while it is registered.
        let fd = unsafe { AsyncFd::register_with_interest(fd, Interest::READABLE) }?;
        Ok(Rc::new(Timers {
            fd,
            armed_for: Cell::new(Instant::NEVER),
            sleepers: RefCell::default(),
            next_number: Cell::new(0),
        }))
    }

    /// Makes these the calling thread's timers, or with `None`, takes the thread's timers away.
    pub fn install(timers: Option<Rc<Timers>>) {
        TIMERS.set(timers);
    }

    /// Wakes the sleepers when their deadlines pass, until the event loop ends.
    pub async fn run(self: Rc<Self>) {
        while let Ok(mut ready) = self.fd.readable().await {
            // Arming the timerfd again resets its count, so it need not be read.
            ready.clear_ready();
            let (now, mut sleepers) = (clock::now(), self.sleepers.borrow_mut());
            while let Some(due) = sleepers.first_entry().filter(|first| first.key().0 <= now) {
                due.remove().wake();
            }
            self.armed_for.set(Instant::NEVER);
            sleepers.keys().next().inspect(|(deadline, _)| self.arm(*deadline));
        }
    }

    fn arm(&self, deadline: Instant) {
        if deadline < self.armed_for.get() {
            let (tv_sec, tv_nsec) = (deadline.0 / 1_000_000_000, deadline.0 % 1_000_000_000);
            let it_value = Timespec { tv_sec: tv_sec as _, tv_nsec: tv_nsec as _ };
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.fd, TimerfdTimerFlags::ABSTIME, &once).expect("it is a timerfd");
            self.armed_for.set(deadline);
        }
    }
}

/// A place among the sleepers, which is given up when the sleep ends or is dropped.
struct Sleeper(Rc<Timers>, (Instant, u64));

impl Drop for Sleeper {
    fn drop(&mut self) {
        self.0.sleepers.borrow_mut().remove(&self.1);
    }
}

/// Waits until the lease clock shows `deadline`. Call this inside an event loop.
pub(super) async fn sleep_until(deadline: Instant) {
    let timers = TIMERS.with_borrow(Clone::clone).expect("the thread is in an event loop");
    let number = timers.next_number.replace(timers.next_number.get() + 1);
    let Sleeper(timers, place) = &Sleeper(timers, (deadline, number));
    poll_fn(|context| {
        if clock::now() >= deadline {
            return Poll::Ready(());
        }
        timers.sleepers.borrow_mut().insert(*place, context.waker().clone());
        timers.arm(deadline);
        Poll::Pending
    })
    .await;
}
