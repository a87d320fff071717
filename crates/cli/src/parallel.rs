//! Asks all of a pool's servers at the same time.

use std::sync::{Condvar, Mutex};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Lets this process open as many files as it may. A large pool needs more than the usual 1,024.
pub fn allow_all_files() {
    let limit = getrlimit(Resource::Nofile).maximum;
    _ = setrlimit(Resource::Nofile, Rlimit { current: limit, maximum: limit });
}

/// Lets only so many threads do something at a time.
pub struct Gate {
    free: Mutex<usize>,
    opened: Condvar,
}

impl Gate {
    pub const fn new(width: usize) -> Gate {
        Gate { free: Mutex::new(width), opened: Condvar::new() }
    }

    pub fn pass<T>(&self, task: impl FnOnce() -> T) -> T {
        let lock = || self.free.lock().expect("no holder panics");
        *self.opened.wait_while(lock(), |free| *free == 0).expect("no holder panics") -= 1;
        let outcome = task();
        *lock() += 1;
        self.opened.notify_one();
        outcome
    }
}

/// Does something for all items at once, so that a silent server delays no other.
pub fn at_once<I: Send, T: Send>(
    items: impl IntoIterator<Item = I>,
    task: impl Fn(I) -> T + Sync,
) -> Vec<T> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(|| task(item))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a task panicked")).collect()
    })
}
