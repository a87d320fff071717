//! Loom's atomics behind the names that the shipped files use, with a way to weaken any one
//! ordering in those files.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::panic::{Location, catch_unwind};
use std::sync::atomic::Ordering::{self, Acquire, Relaxed, Release, SeqCst};

use loom::sync::{Condvar, Mutex, atomic};

/// The most times that a schedule interrupts a thread, unless `LOOM_MAX_PREEMPTIONS` says otherwise.
const PREEMPTIONS: usize = 3;

/// The shipped sizes are large. With these, a few pages make a structure lap and grow.
pub const RESERVE_LEN_MIN: usize = 2;
pub const CHUNK_LEN: usize = 2;
pub const WORD_CHUNKS: usize = 2;
pub const FIRST_WORDS: usize = 1;
pub const CURSORS: usize = 1;

pub fn zeroed<T: Default>(len: usize) -> Box<[T]> {
    std::iter::repeat_with(T::default).take(len).collect()
}

/// A call in a shipped file, and which of its orderings is meant.
type Site = (Location<'static>, usize);

// Loom runs all the threads of a model on the test's own.
thread_local! {
    static SEEN: RefCell<BTreeSet<Site>> = const { RefCell::new(BTreeSet::new()) };
    static WEAKENED: Cell<Option<Site>> = const { Cell::new(None) };
}

/// Checks that the models pass, that they reach every ordering in `source` that is not `Relaxed`,
/// and that some model fails when any one of those is relaxed.
pub fn prove(file: &str, source: &str, models: &[fn()]) {
    let run = || {
        let mut loom = loom::model::Builder::new();
        loom.preemption_bound.get_or_insert(PREEMPTIONS);
        models.iter().for_each(|&model| loom.check(model));
    };
    run();

    let mut sites = SEEN.take();
    let name = file.rsplit('/').next().unwrap();
    sites.retain(|(call, _)| call.file().ends_with(name));
    let code = source.lines().filter(|line| !line.starts_with("use ") && !line.contains("// "));
    let words = code.flat_map(|line| line.split(|c: char| !c.is_alphabetic()));
    let strong = words.filter(|word| ["Acquire", "Release", "AcqRel", "SeqCst"].contains(word));
    assert_eq!(sites.len(), strong.count(), "the models reach only {sites:#?}");

    sites.retain(|&site| {
        WEAKENED.set(Some(site));
        catch_unwind(run).is_ok()
    });
    assert!(sites.is_empty(), "no model needs these orderings: {sites:#?}");
}

#[track_caller]
fn weigh(ordering: Ordering, argument: usize) -> Ordering {
    let site = (*Location::caller(), argument);
    if ordering != Relaxed {
        SEEN.with_borrow_mut(|seen| seen.insert(site));
    }
    if WEAKENED.get() == Some(site) { Relaxed } else { ordering }
}

loom::thread_local! {
    /// Whether this thread of the model has made a sequentially consistent write since its last fence.
    static HAS_WRITTEN: Cell<bool> = Cell::new(false);
}

/// Loom takes a sequentially consistent access for one that only acquires and releases. What it
/// lacks is the order between such a write and such a read after it, so we put a fence between them.
fn order(ordering: Ordering, is_write: bool) -> Ordering {
    if ordering == SeqCst && HAS_WRITTEN.with(|flag| flag.replace(is_write)) {
        atomic::fence(SeqCst);
    }
    ordering
}

#[track_caller]
pub fn fence(ordering: Ordering) {
    if weigh(ordering, 0) != Relaxed {
        atomic::fence(ordering);
    }
}

pub type AtomicU32 = Atomic<u32>;
pub type AtomicU64 = Atomic<u64>;
pub type AtomicUsize = Atomic<usize>;

/// An atomic, and the kernel's queue of threads that sleep on it.
#[derive(Debug, Default)]
pub struct Atomic<T> {
    value: atomic::AtomicU64,
    touches: atomic::AtomicU64,
    queue: (Mutex<()>, Condvar),
    width: std::marker::PhantomData<T>,
}

fn wide(value: impl TryInto<u64>) -> u64 {
    value.try_into().ok().unwrap()
}

fn narrow<T: TryFrom<u64>>(value: u64) -> T {
    value.try_into().ok().unwrap()
}

impl<T: Default + TryInto<u64> + TryFrom<u64>> Atomic<T> {
    pub fn new(value: T) -> Self {
        Atomic { value: wide(value).into(), ..Atomic::default() }
    }

    /// Loom remembers only an atomic's last access, so if two threads load it and the second then
    /// stores, it never tries that store before the first load. This makes all accesses conflict.
    fn value(&self) -> &atomic::AtomicU64 {
        self.touches.fetch_add(1, Relaxed);
        &self.value
    }

    #[track_caller]
    pub fn load(&self, ordering: Ordering) -> T {
        narrow(self.value().load(order(weigh(ordering, 0), false)))
    }

    #[track_caller]
    pub fn store(&self, value: T, ordering: Ordering) {
        self.value().store(wide(value), order(weigh(ordering, 0), true));
    }

    #[track_caller]
    pub fn swap(&self, value: T, ordering: Ordering) -> T {
        narrow(self.value().swap(wide(value), order(weigh(ordering, 0), true)))
    }

    #[track_caller]
    pub fn fetch_add(&self, value: T, ordering: Ordering) -> T {
        narrow(self.value().fetch_add(wide(value), order(weigh(ordering, 0), true)))
    }

    #[track_caller]
    pub fn fetch_or(&self, value: T, ordering: Ordering) -> T {
        narrow(self.value().fetch_or(wide(value), order(weigh(ordering, 0), true)))
    }

    #[track_caller]
    pub fn fetch_max(&self, value: T, ordering: Ordering) -> T {
        narrow(self.value().fetch_max(wide(value), order(weigh(ordering, 0), true)))
    }

    #[track_caller]
    pub fn fetch_sub(&self, value: T, ordering: Ordering) -> T {
        narrow(self.value().fetch_sub(wide(value), order(weigh(ordering, 0), true)))
    }

    #[track_caller]
    pub fn compare_exchange(&self, old: T, new: T, won: Ordering, lost: Ordering) -> Result<T, T> {
        let (won, lost) = (weigh(won, 0), weigh(lost, 1));
        let outcome = self.value().compare_exchange(wide(old), wide(new), order(won, true), lost);
        outcome.map(narrow).map_err(narrow)
    }

    #[track_caller]
    pub fn fetch_update(
        &self,
        set: Ordering,
        get: Ordering,
        mut change: impl FnMut(T) -> Option<T>,
    ) -> Result<T, T> {
        let change = |value| change(narrow(value)).map(wide);
        self.value().fetch_update(weigh(set, 0), weigh(get, 1), change).map(narrow).map_err(narrow)
    }
}

/// Sleeps that never time out, so that a lost wake-up is a deadlock.
pub mod futex {
    pub use rustix::thread::futex::{Flags, Timespec};

    use super::{AtomicU32, Relaxed};

    pub fn wait(word: &AtomicU32, _: Flags, seen: u32, _: Option<&Timespec>) -> bool {
        let queue = word.queue.0.lock().unwrap();
        word.load(Relaxed) == seen && word.queue.1.wait(queue).is_ok()
    }

    pub fn wake(word: &AtomicU32, _: Flags, count: u32) -> u32 {
        let _queue = word.queue.0.lock().unwrap();
        word.queue.1.notify_all();
        count
    }
}

/// The standard one, with a flag by which loom sees when it is set. Only one thread sets it.
pub struct OnceLock<T>(std::sync::OnceLock<T>, atomic::AtomicBool);

impl<T> Default for OnceLock<T> {
    fn default() -> Self {
        OnceLock(std::sync::OnceLock::new(), false.into())
    }
}

impl<T> OnceLock<T> {
    pub fn get(&self) -> Option<&T> {
        self.1.load(Acquire).then(|| self.0.get()).flatten()
    }

    pub fn get_or_init(&self, make: impl FnOnce() -> T) -> &T {
        if self.0.get().is_none() {
            _ = self.0.set(make());
            self.1.store(true, Release);
        }
        self.0.get().unwrap()
    }
}
