//! Where threads sleep until one of a pool's channels is free.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use keelring_protocol::client::transfer::WaitQueue;
use rustix::thread::futex;

/// A count of wake-ups. The kernel queues the sleepers on it, in order of arrival.
#[derive(Default)]
pub(super) struct FutexQueue(AtomicU32);

impl FutexQueue {
    /// Sleeps for at most `limit` if `join` says so, and then says whether it was woken.
    pub fn sleep_if(&self, join: impl FnOnce() -> bool, limit: Duration) -> Option<bool> {
        let (turn, limit) = (self.0.load(SeqCst), limit.try_into().ok());
        join().then(|| futex::wait(&self.0, futex::Flags::PRIVATE, turn, limit.as_ref()).is_ok())
    }
}

impl WaitQueue for FutexQueue {
    fn wake(&self, count: u32) -> u32 {
        self.0.fetch_add(1, SeqCst);
        futex::wake(&self.0, futex::Flags::PRIVATE, count).unwrap_or(0) as u32
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use keelring_protocol::client::transfer::{Choice, Slots};

    use super::*;

    /// The waits have no practical limit, so a lost wake-up would hang this test.
    #[test]
    fn many_threads_share_the_slots_that_a_stalled_one_leaves() {
        let (slots, queue, inside) = (Slots::new(3), FutexQueue::default(), AtomicUsize::new(0));
        let _stalled = slots.take(Choice::default()).unwrap();
        let borrow = || {
            let mut slot = None;
            let join = || slots.join(Choice::default()).map(|taken| slot = Some(taken)).is_none();
            let slept = queue.sleep_if(join, Duration::from_secs(3_600));
            slept.map_or(slot, |was_woken| slots.leave(was_woken, Choice::default()))
        };
        let work = || {
            for _ in 0..2_000 {
                let slot = std::iter::repeat_with(borrow).flatten().next().unwrap();
                assert!(inside.fetch_add(1, SeqCst) < 2);
                inside.fetch_sub(1, SeqCst);
                slots.give_back(slot, &queue);
            }
        };
        std::thread::scope(|scope| (0..16).for_each(|_| drop(scope.spawn(work))));
        assert_eq!(std::iter::from_fn(|| slots.take(Choice::default())).count(), 2);
    }
}
