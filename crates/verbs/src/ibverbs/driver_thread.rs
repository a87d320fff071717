//! Runs a client's calls into the driver, one after another and away from the lease's thread.

use std::ops::{Deref, DerefMut};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, PoisonError, mpsc};
use std::time::Duration;

use tokio::sync::oneshot;

/// How long the thread waits for another call before it exits. The calls for one connection follow
/// each other more closely than this, and an idle fleet should hold no threads.
const LINGER: Duration = Duration::from_millis(10);

type Call = Box<dyn FnOnce() + Send>;

/// A queue of calls, which has at most one thread. Adding a call takes no lock.
#[derive(Clone)]
pub(super) struct DriverThread {
    calls: mpsc::Sender<Call>,
    consumer: Arc<Consumer>,
}

struct Consumer {
    calls: Mutex<mpsc::Receiver<Call>>,
    is_running: AtomicBool,
}

impl DriverThread {
    pub fn new() -> Self {
        let (calls, receiver) = mpsc::channel();
        let consumer = Consumer { calls: Mutex::new(receiver), is_running: false.into() };
        Self { calls, consumer: Arc::new(consumer) }
    }

    /// Runs `call`, and waits for its result without blocking this thread. The call is skipped if
    /// the future has been dropped by its turn.
    pub async fn run<T: Send + 'static>(&self, call: impl FnOnce() -> T + Send + 'static) -> T {
        let (sender, result) = oneshot::channel();
        self.submit(Box::new(move || {
            if !sender.is_closed() {
                _ = sender.send(call());
            }
        }));
        result.await.expect("a call into the driver does not panic")
    }

    /// Wraps a value whose drop calls the driver.
    pub fn own<T: Send>(&self, value: T) -> DriverOwned<T> {
        DriverOwned { value: Some(value), thread: self.clone() }
    }

    /// If the system has no thread to spare, the calling thread does the work. A renewal that is a
    /// few milliseconds late is better than a session or a channel that cannot be opened.
    fn submit(&self, call: Call) {
        _ = self.calls.send(call);
        if !self.consumer.is_running.swap(true, SeqCst) {
            let (consumer, builder) = (self.consumer.clone(), crate::threads::builder());
            if builder.name("keelring-driver".into()).spawn(move || consumer.run(LINGER)).is_err() {
                self.consumer.run(Duration::ZERO);
            }
        }
    }
}

impl Consumer {
    fn run(&self, linger: Duration) {
        let next = |wait| {
            self.calls.lock().unwrap_or_else(PoisonError::into_inner).recv_timeout(wait).ok()
        };
        loop {
            while let Some(call) = next(linger) {
                call();
            }
            // A call that was added before this swap has started no thread, so we look once more.
            self.is_running.swap(false, SeqCst);
            let Some(call) = next(Duration::ZERO) else { return };
            let has_successor = self.is_running.swap(true, SeqCst);
            call();
            if has_successor {
                return;
            }
        }
    }
}

/// A value that is dropped on its [`DriverThread`], whichever thread lets go of the value.
pub(super) struct DriverOwned<T: Send + 'static> {
    /// This is `None` only once the value has been moved out.
    value: Option<T>,
    thread: DriverThread,
}

impl<T: Send> DriverOwned<T> {
    pub fn into_inner(mut self) -> T {
        self.value.take().expect("the value is moved out only at the end")
    }
}

impl<T: Send> Deref for DriverOwned<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.value.as_ref().expect("the value is moved out only at the end")
    }
}

impl<T: Send> DerefMut for DriverOwned<T> {
    fn deref_mut(&mut self) -> &mut T {
        self.value.as_mut().expect("the value is moved out only at the end")
    }
}

impl<T: Send> Drop for DriverOwned<T> {
    fn drop(&mut self) {
        if let Some(value) = self.value.take() {
            self.thread.submit(Box::new(move || drop(value)));
        }
    }
}
