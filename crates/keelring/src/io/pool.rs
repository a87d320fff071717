//! A few channels to one server, which threads borrow in turn.
//!
//! A thread that is stalled holds up only the one channel that it has borrowed, because no lock
//! covers more than one slot. Threads that find every slot taken are served in order of arrival.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use keelring_protocol::{DataPath, Instant};
use keelring_verbs::channel::{Channel, Class};
use rustix::thread::futex;

use super::slots::{Slots, WaitQueue};
use crate::lock::lock;

/// How long a slot is left out after its channel could not be opened.
const SUSPENSION: Duration = Duration::from_secs(1);

/// A channel, and the path whose session it belongs to.
pub(super) struct Open {
    pub channel: Box<dyn Channel>,
    pub path: Arc<DataPath>,
    /// Whether it has ever completed a list.
    pub has_worked: bool,
}

/// Each mask has one bit for each slot.
pub(super) struct ChannelPool {
    pub class: Class,
    slots: Box<[Mutex<Option<Open>>]>,
    free: Slots,
    suspended: AtomicU32,
    suspended_until: AtomicU64,
    /// Slots whose channel has worked, whether or not they are borrowed.
    working: AtomicU32,
    /// Rises when a slot is given back. The kernel queues the waiters on it.
    turns: AtomicU32,
}

impl ChannelPool {
    pub fn new(class: Class, slots: usize) -> ChannelPool {
        ChannelPool {
            class,
            slots: (0..slots).map(|_| Mutex::new(None)).collect(),
            free: Slots::new(slots),
            suspended: AtomicU32::new(0),
            suspended_until: AtomicU64::new(0),
            working: AtomicU32::new(0),
            turns: AtomicU32::new(0),
        }
    }

    /// Borrows a slot, preferably one with a channel. So a channel is opened only when all the
    /// others are busy.
    pub fn try_borrow(&self, now: Instant) -> Option<Borrowed<'_>> {
        if self.suspended.load(Relaxed) != 0 && now.0 >= self.suspended_until.load(Relaxed) {
            let suspended = self.suspended.swap(0, SeqCst);
            let slots = (0..u32::BITS).filter(|slot| suspended >> slot & 1 == 1);
            slots.for_each(|slot| self.free.give_back(slot, self));
        }
        self.free.take(&[self.working.load(Relaxed)]).map(|slot| self.lend(slot))
    }

    /// Waits for a slot. It may give up before `limit` has passed.
    pub fn borrow(&self, limit: Duration) -> Option<Borrowed<'_>> {
        let turn = self.turns.load(SeqCst);
        let slot = self.free.join(&[self.working.load(Relaxed)]).or_else(|| {
            let limit = limit.try_into().ok();
            let slept = futex::wait(&self.turns, futex::Flags::PRIVATE, turn, limit.as_ref());
            self.free.leave(slept.is_ok(), &[self.working.load(Relaxed)])
        });
        slot.map(|slot| self.lend(slot))
    }

    pub fn has_waiters(&self) -> bool {
        self.free.has_waiters()
    }

    /// Closes the channels that nobody has borrowed.
    pub fn close_idle(&self) {
        let mut idle: Vec<_> = std::iter::from_fn(|| self.try_borrow(Instant::NEVER)).collect();
        idle.iter_mut().for_each(|borrowed| borrowed.open = None);
    }

    fn lend(&self, slot: u32) -> Borrowed<'_> {
        Borrowed { pool: self, slot, open: self.contents(slot).take(), is_suspended: false }
    }

    fn contents(&self, slot: u32) -> MutexGuard<'_, Option<Open>> {
        lock(&self.slots[slot as usize])
    }
}

impl WaitQueue for ChannelPool {
    fn wake(&self, count: u32) -> u32 {
        self.turns.fetch_add(1, SeqCst);
        futex::wake(&self.turns, futex::Flags::PRIVATE, count).unwrap_or(0) as u32
    }
}

/// One slot, and its channel if it has one. Dropping this gives both back.
pub(super) struct Borrowed<'a> {
    pool: &'a ChannelPool,
    slot: u32,
    pub open: Option<Open>,
    is_suspended: bool,
}

impl Borrowed<'_> {
    /// Gives back a slot whose channel could not be opened. If another slot has a working channel,
    /// this one is left out for a while, so that the threads share what they have. It says whether
    /// that is so.
    pub fn suspend(mut self, now: Instant) -> bool {
        let others = !(1 << self.slot);
        self.is_suspended = self.pool.working.fetch_and(others, SeqCst) & others != 0;
        self.pool.suspended_until.store((now + SUSPENSION).0, Relaxed);
        self.is_suspended
    }
}

impl Drop for Borrowed<'_> {
    fn drop(&mut self) {
        let (pool, mask) = (self.pool, 1 << self.slot);
        let open = self.open.take().filter(|open| !open.path.has_ended());
        let is_working = open.as_ref().is_some_and(|open| open.has_worked);
        if is_working != (pool.working.load(Relaxed) & mask != 0) {
            pool.working.fetch_xor(mask, SeqCst);
        }
        *pool.contents(self.slot) = open;
        if self.is_suspended {
            pool.suspended.fetch_or(mask, SeqCst);
        } else {
            pool.free.give_back(self.slot, pool);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use super::*;

    /// The waits have no practical limit, so a lost wake-up would hang this test.
    #[test]
    fn many_threads_share_the_slots_that_a_stalled_one_leaves() {
        let (pool, inside) = (ChannelPool::new(Class::Small, 3), AtomicUsize::new(0));
        let _stalled = pool.try_borrow(Instant(0)).unwrap();
        let work = || {
            for _ in 0..2_000 {
                let waits = std::iter::repeat_with(|| pool.borrow(Duration::from_secs(3_600)));
                let _borrowed = waits.flatten().next();
                assert!(inside.fetch_add(1, SeqCst) < 2);
                inside.fetch_sub(1, SeqCst);
            }
        };
        std::thread::scope(|scope| (0..16).for_each(|_| drop(scope.spawn(work))));
        let left: Vec<_> = std::iter::from_fn(|| pool.try_borrow(Instant(0))).collect();
        assert_eq!(left.len(), 2);
    }
}
