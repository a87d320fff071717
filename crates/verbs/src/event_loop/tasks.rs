//! A loop's tasks, and which of them have been woken.
//!
//! A wake-up sets a bit. There is no queue, so a thread that stalls while it wakes a task holds up nobody.

use std::cell::RefCell;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::{Context, Wake, Waker};

use rustix::event::{EventfdFlags, eventfd};
use slab::Slab;

use crate::Pending;

/// The number of the future that the loop was asked to run.
const ROOT: usize = 0;

type Task = (Pending<'static, ()>, Waker);

pub(super) struct Tasks {
    /// A task is taken out of its place while it runs. The root's place is always empty.
    places: RefCell<Slab<Option<Task>>>,
    words: RefCell<Vec<Arc<Word>>>,
    root: Waker,
    bell: Arc<Bell>,
}

/// Ends the loop's sleep.
struct Bell {
    is_asleep: AtomicBool,
    /// Each write is an edge, so the counter is never read.
    event_fd: OwnedFd,
}

/// A bit for each of 64 tasks.
struct Word {
    woken: AtomicU64,
    bell: Arc<Bell>,
}

struct Bit(Arc<Word>, usize);

impl Wake for Bit {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        // Pairs with `doze`: either the loop sees this bit, or this sees that the loop is asleep.
        self.0.woken.fetch_or(1 << self.1, SeqCst);
        self.0.bell.ring();
    }
}

impl Bell {
    fn ring(&self) {
        if self.is_asleep.load(SeqCst) {
            _ = rustix::io::write(&self.event_fd, &1u64.to_ne_bytes());
        }
    }

    fn word(self: &Arc<Self>) -> Arc<Word> {
        Arc::new(Word { woken: AtomicU64::new(0), bell: self.clone() })
    }
}

impl Tasks {
    pub fn new() -> io::Result<Tasks> {
        let event_fd = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let bell = Arc::new(Bell { is_asleep: false.into(), event_fd });
        let (word, places) = (bell.word(), Slab::from_iter([(ROOT, None)]).into());
        let root = Arc::new(Bit(word.clone(), ROOT)).into();
        Ok(Tasks { places, words: vec![word].into(), root, bell })
    }

    /// Becomes readable when the loop must wake.
    pub fn bell(&self) -> BorrowedFd<'_> {
        self.bell.event_fd.as_fd()
    }

    /// Ends the loop's sleep, if it is asleep.
    pub fn ring(&self) {
        self.bell.ring();
    }

    pub fn wake_root(&self) {
        self.root.wake_by_ref();
    }

    pub fn spawn(&self, task: Pending<'static, ()>) {
        let (mut places, mut words) = (self.places.borrow_mut(), self.words.borrow_mut());
        let number = places.vacant_key();
        if number / 64 == words.len() {
            words.push(self.bell.word());
        }
        let waker = Waker::from(Arc::new(Bit(words[number / 64].clone(), number % 64)));
        waker.wake_by_ref();
        places.insert(Some((task, waker)));
    }

    pub fn is_any_woken(&self) -> bool {
        self.words.borrow().iter().any(|word| word.woken.load(SeqCst) != 0)
    }

    /// Calls `sleep`, and tells it whether it may sleep. Any wake-up from then on rings the bell.
    pub fn doze(&self, sleep: impl FnOnce(bool)) {
        self.bell.is_asleep.store(true, SeqCst);
        sleep(!self.is_any_woken());
        self.bell.is_asleep.store(false, Relaxed);
    }

    /// Polls each task that has been woken, once.
    pub fn run_round(&self, poll_root: &mut dyn FnMut(&mut Context<'_>)) {
        let count = self.words.borrow().len();
        for word in 0..count {
            let mut woken = self.words.borrow()[word].woken.swap(0, SeqCst);
            while woken != 0 {
                match 64 * word + woken.trailing_zeros() as usize {
                    ROOT => poll_root(&mut Context::from_waker(&self.root)),
                    number => self.poll(number),
                }
                woken &= woken - 1;
            }
        }
    }

    /// A waker may have outlived its task.
    fn poll(&self, number: usize) {
        let task = self.places.borrow_mut().get_mut(number).and_then(Option::take);
        let Some((mut task, waker)) = task else { return };
        let unfinished = catch_unwind(AssertUnwindSafe(move || {
            let poll = task.as_mut().poll(&mut Context::from_waker(&waker));
            poll.is_pending().then_some((task, waker))
        }));
        match unfinished {
            Ok(task @ Some(_)) => self.places.borrow_mut()[number] = task,
            _ => drop(self.places.borrow_mut().remove(number)),
        }
    }

    /// Drops all tasks, and those that their drops start.
    pub fn clear(&self) {
        while self.places.borrow().len() > 1 {
            drop(self.places.replace(Slab::from_iter([(ROOT, None)])));
        }
    }
}
