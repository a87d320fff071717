//! A lock whose holder may wait for the pool, so that its waiters need deadlines and turns.

use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, TryLockError, Weak};
use std::time::Duration;

use keelring_protocol::Instant;

use crate::os::lock::lock;
use crate::os::{clock, waits};
use crate::{Busy, Result};

/// A caller may be overtaken for this long, which keeps short calls from queueing behind sleepers.
const OVERTAKEN_MAX: Duration = Duration::from_millis(10);

pub(super) struct Turns<T> {
    value: Mutex<T>,
    /// The callers that may no longer be overtaken. Each has the strong reference while it waits.
    line: Mutex<VecDeque<Weak<()>>>,
    has_line: AtomicBool,
}

impl<T> Turns<T> {
    pub fn new(value: T) -> Turns<T> {
        Turns { value: value.into(), line: Mutex::default(), has_line: false.into() }
    }

    /// Takes the lock, unless somebody has it or is in line.
    pub fn try_take(&self) -> Option<MutexGuard<'_, T>> {
        self.try_as(None)
    }

    /// Waits for the lock until a deadline.
    pub fn take(&self, until: Instant) -> Result<MutexGuard<'_, T>> {
        let (began, mut ticket) = (clock::now(), None);
        waits::poll(|| {
            let now = clock::now();
            if ticket.is_none() && now >= began + OVERTAKEN_MAX {
                let mut line = lock(&self.line);
                line.push_back(Arc::downgrade(ticket.insert(Arc::new(()))));
                self.has_line.store(true, Relaxed);
            }
            let taken = self.try_as(ticket.as_ref()).map(Ok);
            taken.or_else(|| (now >= until).then(|| Err(Busy::TimedOut.into())))
        })?
    }

    fn try_as(&self, ticket: Option<&Arc<()>>) -> Option<MutexGuard<'_, T>> {
        if self.has_line.load(Relaxed) {
            let mut line = lock(&self.line);
            line.retain(|waiter| waiter.strong_count() > 0);
            self.has_line.store(!line.is_empty(), Relaxed);
            if line.front().is_some_and(|first| Some(first.as_ptr()) != ticket.map(Arc::as_ptr)) {
                return None;
            }
        }
        match self.value.try_lock() {
            Ok(value) => Some(value),
            Err(TryLockError::Poisoned(value)) => Some(value.into_inner()),
            Err(TryLockError::WouldBlock) => None,
        }
    }
}
