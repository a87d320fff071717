//! Virtual time: tasks run until none can, and then the clock jumps to the next timer.

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, RawWaker, RawWakerVTable, Waker};
use std::time::Duration;

use keelring_verbs::Pending;

/// True time since the run began. No simulated process can read it.
pub type Time = Duration;

/// So many milliseconds.
#[inline]
pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// So many microseconds.
#[inline]
pub const fn us(count: u64) -> Duration {
    Duration::from_micros(count)
}

/// The clock stands still during a poll. A task that reads it this often is waiting for it to move.
const READINGS_MAX: u32 = 20_000_000;

/// Moves `until` to `time`, if that is later.
pub fn extend(until: &Cell<Time>, time: Time) {
    until.set(until.get().max(time));
}

/// Whether the tasks of one process may run.
#[derive(Default)]
pub struct Life {
    /// No task is polled before this time.
    pub frozen_until: Cell<Time>,
    dead: Cell<bool>,
}

impl Life {
    /// Whether the process has been killed.
    #[inline]
    pub fn is_dead(&self) -> bool {
        self.dead.get()
    }
}

struct Task {
    /// The future is absent while it is being polled.
    future: Option<Pending<'static, ()>>,
    life: Rc<Life>,
    waker: Waker,
}

thread_local! {
    /// The tasks that have been woken. A thread runs one executor at a time.
    static READY: RefCell<VecDeque<usize>> = const { RefCell::new(VecDeque::new()) };
}

/// A waker is only its task's number. With an `Arc`, atomic instructions took an eighth of a run.
fn raw_waker(task: *const ()) -> RawWaker {
    fn wake(task: *const ()) {
        READY.with_borrow_mut(|ready| ready.push_back(task.addr()));
    }
    static TABLE: RawWakerVTable = RawWakerVTable::new(raw_waker, wake, wake, |_| {});
    RawWaker::new(task, &TABLE)
}

/// Things in numbered places, which are reused.
struct Slab<T> {
    places: Vec<Option<T>>,
    free: Vec<usize>,
}

impl<T> Default for Slab<T> {
    fn default() -> Self {
        Slab { places: Vec::new(), free: Vec::new() }
    }
}

impl<T> Slab<T> {
    fn insert(&mut self, make: impl FnOnce(usize) -> T) -> usize {
        let index = self.free.pop().unwrap_or_else(|| {
            self.places.push(None);
            self.places.len() - 1
        });
        self.places[index] = Some(make(index));
        index
    }

    fn remove(&mut self, index: usize) -> Option<T> {
        self.free.push(index);
        self.places[index].take()
    }
}

/// The tasks and the timers of all simulated processes.
#[derive(Default)]
pub struct Executor {
    now: Cell<Time>,
    /// How often the clock has been read since the last step began.
    readings: Cell<u32>,
    tasks: RefCell<Slab<Task>>,
    /// Nanoseconds, and a place in `sleepers`.
    timers: RefCell<BinaryHeap<Reverse<(u64, usize)>>>,
    sleepers: RefCell<Slab<Waker>>,
    /// The task that has been preempted in the middle of a poll, if it was woken since.
    woken_in_poll: Cell<Option<Waker>>,
    is_preempting: Cell<bool>,
}

impl Executor {
    /// The true time.
    #[inline]
    pub fn now(&self) -> Time {
        self.readings.update(|count| count + 1);
        assert!(self.readings.get() != READINGS_MAX, "a task spins without ever waiting");
        self.now.get()
    }

    /// Starts a task of a process.
    pub fn spawn(&self, life: &Rc<Life>, future: impl Future<Output = ()> + 'static) {
        self.spawn_boxed(life, Box::pin(future));
    }

    fn spawn_boxed(&self, life: &Rc<Life>, future: Pin<Box<dyn Future<Output = ()>>>) {
        if self.tasks.borrow().places.is_empty() {
            // This is the first task, so these belonged to an earlier executor.
            READY.take();
        }
        self.tasks.borrow_mut().insert(|index| {
            // SAFETY: The waker's functions never follow its pointer, and share nothing between threads.
            let waker = unsafe { Waker::from_raw(raw_waker(std::ptr::without_provenance(index))) };
            waker.wake_by_ref();
            Task { future: Some(future), life: life.clone(), waker }
        });
    }

    /// Drops a process's tasks wherever they stand.
    pub fn kill(&self, life: &Rc<Life>) {
        life.dead.set(true);
        let tasks = self.tasks.borrow();
        let doomed = tasks.places.iter().flatten().filter(|task| Rc::ptr_eq(&task.life, life));
        doomed.for_each(|task| task.waker.wake_by_ref());
    }

    /// Sets a timer.
    pub fn wake_at(&self, time: Time, waker: Waker) {
        let place = self.sleepers.borrow_mut().insert(|_| waker);
        self.timers.borrow_mut().push(Reverse((time.as_nanos() as u64, place)));
    }

    /// Waits for a timer.
    pub async fn sleep_until(&self, time: Time) {
        let mut armed = false;
        poll_fn(|context| {
            if self.now() >= time {
                return Poll::Ready(());
            }
            if !std::mem::replace(&mut armed, true) {
                self.wake_at(time, context.waker().clone());
            }
            Poll::Pending
        })
        .await;
    }

    /// Polls one task, or moves the clock. Says whether there was anything to do.
    pub fn step(&self) -> bool {
        self.readings.set(0);
        if let Some(index) = READY.with_borrow_mut(VecDeque::pop_front) {
            self.poll(index);
            return true;
        }
        let Some(Reverse((time, place))) = self.timers.borrow_mut().pop() else { return false };
        extend(&self.now, Duration::from_nanos(time));
        self.sleepers.borrow_mut().remove(place).expect("each timer has a sleeper").wake();
        true
    }

    /// Lets `others` step the executor in the middle of the present poll. Only one task can be
    /// preempted at a time, and the result says whether this one was.
    pub fn preempt(&self, others: impl FnOnce()) -> bool {
        if self.is_preempting.replace(true) {
            return false;
        }
        others();
        self.woken_in_poll.take().into_iter().for_each(Waker::wake);
        self.is_preempting.replace(false)
    }

    fn poll(&self, index: usize) {
        let mut tasks = self.tasks.borrow_mut();
        let Some(task) = &mut tasks.places[index] else { return };
        let (waker, dead) = (task.waker.clone(), task.life.is_dead());
        if !dead && self.now() < task.life.frozen_until.get() {
            return self.wake_at(task.life.frozen_until.get(), waker);
        }
        let Some(mut future) = task.future.take() else {
            return self.woken_in_poll.set(Some(waker));
        };
        drop(tasks);
        if dead || future.as_mut().poll(&mut Context::from_waker(&waker)).is_ready() {
            self.tasks.borrow_mut().remove(index);
        } else if let Some(task) = &mut self.tasks.borrow_mut().places[index] {
            task.future = Some(future);
        }
    }

    /// Drops every task. They refer to the world that owns this executor.
    pub fn clear(&self) {
        drop(self.tasks.take());
    }
}

/// Wakes the tasks that wait for it.
#[derive(Default)]
pub struct Signal {
    raised: Cell<u64>,
    waiters: RefCell<Vec<Waker>>,
}

impl Signal {
    /// Wakes every task that is waiting.
    pub fn raise(&self) {
        self.raised.update(|count| count + 1);
        self.waiters.borrow_mut().drain(..).for_each(Waker::wake);
    }

    /// How often it has been raised.
    pub fn raised(&self) -> u64 {
        self.raised.get()
    }

    /// Waits until it is next raised.
    pub async fn wait(&self) {
        let seen = self.raised.get();
        poll_fn(|context| {
            if self.raised.get() != seen {
                return Poll::Ready(());
            }
            let mut waiters = self.waiters.borrow_mut();
            if !waiters.iter().any(|waiter| waiter.will_wake(context.waker())) {
                waiters.push(context.waker().clone());
            }
            Poll::Pending
        })
        .await;
    }
}
