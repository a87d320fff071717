//! A value for each thread, which outlives the thread and passes to a later one.
//!
//! The `thread_local` crate numbers threads under a lock, and aborts if it is used while a thread
//! exits. But that is just when a thread's own cache of pages is dropped.

use std::cell::RefCell;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use crossbeam_utils::CachePadded;
use once_cell::race::OnceBox;

/// Each thread has an `Own` part, and an `Open` part that other threads can see too.
pub(crate) struct PerThread<Own, Open>(Sparse<CachePadded<(RefCell<Own>, Open)>>);

// SAFETY: only the thread that has a number touches the `RefCell` at that place, and numbers change
// hands with release and acquire.
unsafe impl<Own: Send, Open: Send + Sync> Sync for PerThread<Own, Open> {}

impl<Own, Open> PerThread<Own, Open> {
    pub fn new() -> Self {
        PerThread(Sparse::new())
    }

    /// Calls `work` with this thread's parts, making them first if need be.
    #[inline]
    pub fn with<T>(
        &self,
        make: impl FnOnce() -> (Own, Open),
        work: impl FnOnce(&mut Own, &Open) -> T,
    ) -> T {
        thread_local!(static NUMBER: Number = Number::take());
        // A thread that has given up its number borrows one for the call.
        let mut borrowed = None;
        let number = NUMBER.try_with(|number| number.0);
        let number = number.unwrap_or_else(|_| borrowed.insert(Number::take()).0);
        let (own, open) = &**self.0.get_or(number, || {
            let (own, open) = make();
            CachePadded::new((RefCell::new(own), open))
        });
        work(&mut own.borrow_mut(), open)
    }

    /// The open parts of all threads, past and present.
    pub fn iter(&self) -> impl Iterator<Item = &Open> {
        self.0.iter().map(|parts| &parts.1)
    }
}

/// Which numbers threads have.
static TAKEN: Sparse<AtomicBool> = Sparse::new();

/// A small number that no other running thread has.
struct Number(usize);

impl Number {
    #[cold]
    fn take() -> Number {
        let take = |&number: &usize| {
            let taken = TAKEN.get_or(number, AtomicBool::default);
            !taken.load(Relaxed) && !taken.swap(true, Acquire)
        };
        Number((0..usize::MAX).find(take).expect("there are more numbers than threads"))
    }
}

impl Drop for Number {
    fn drop(&mut self) {
        TAKEN.get_or(self.0, AtomicBool::default).store(false, Release);
    }
}

/// An array that is filled in on demand, without a lock. Each row is twice as long as the last.
struct Sparse<T>([OnceBox<Vec<OnceBox<T>>>; 32]);

impl<T> Sparse<T> {
    const fn new() -> Self {
        Sparse([const { OnceBox::new() }; _])
    }

    #[inline]
    fn get_or(&self, index: usize, make: impl FnOnce() -> T) -> &T {
        let row = (index + 1).ilog2() as usize;
        let blank = || Box::new((0..1usize << row).map(|_| OnceBox::new()).collect());
        self.0[row].get_or_init(blank)[index + 1 - (1 << row)].get_or_init(|| Box::new(make()))
    }

    fn iter(&self) -> impl Iterator<Item = &T> {
        self.0.iter().filter_map(OnceBox::get).flatten().filter_map(OnceBox::get)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::sync::atomic::AtomicUsize;

    use super::*;

    #[test]
    fn running_threads_have_their_own_parts_and_later_ones_inherit_them() {
        let (parts, together) = (PerThread::new(), Barrier::new(9));
        let count = |own: &mut usize, open: &AtomicUsize| {
            together.wait();
            *own += 1;
            open.store(*own, Relaxed);
        };
        for _ in 0..100 {
            std::thread::scope(|scope| {
                let start = |_| scope.spawn(|| parts.with(Default::default, count));
                std::array::from_fn::<_, 9, _>(start).map(|thread| thread.join().unwrap())
            });
        }
        assert_eq!(parts.iter().map(|open| open.load(Relaxed)).sum::<usize>(), 900);
        assert_eq!(parts.iter().count(), 9);
    }
}
