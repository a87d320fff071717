//! Calls that a worker has the background thread make, because they need its sessions or its seats.
//!
//! The background thread never waits for a worker, which may have lost its processor. It only tries
//! the queue's lock, and a worker that held the lock wakes it afterwards.

mod interrupted;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release, SeqCst};
use std::sync::{Arc, Mutex};
use std::thread::Thread;
use std::time::Duration;

use futures_util::future::{Either, select};
use keelring_protocol::Instant;
use keelring_protocol::client::cache::{Cache, Platform, Refusal};
use keelring_protocol::client::parcels::{Failure, Member, Parcels};
use keelring_verbs::event_loop::{sleep_until, spawn};

use interrupted::Leftovers;
pub(crate) use interrupted::{Work, until_done};

use crate::ServerSet;
use crate::os::lock::lock;
use crate::os::platform::Os;
use crate::os::{clock, waits};

/// A call that ends at its own deadline knows best why it failed, so a caller waits this much longer.
/// Many steps of a call wait for a silent server whatever the deadline.
const GRACE: Duration = Duration::from_millis(50);

/// What calls may use.
pub(crate) struct Context {
    pub parcels: Rc<Parcels>,
    /// The client's memberships, by the numbers of their [`Group`](crate::Group)s.
    pub members: RefCell<BTreeMap<u64, Rc<Member>>>,
}

type Call = Box<dyn FnOnce(Rc<Context>) + Send>;

/// The calls that the background thread has yet to start.
pub(crate) struct Calls {
    cache: Arc<Cache<Os>>,
    /// Whether the background thread has ended.
    is_closed: AtomicBool,
    has_calls: AtomicBool,
    queue: Mutex<Vec<Call>>,
    leftovers: Leftovers,
}

impl Calls {
    /// For the client that has this cache.
    pub fn new(cache: Arc<Cache<Os>>) -> Calls {
        let (is_closed, has_calls, queue, leftovers) = Default::default();
        Calls { cache, is_closed, has_calls, queue, leftovers }
    }

    /// Starts a call, and does not wait for it. If the background thread has ended, it is dropped.
    pub fn post(&self, call: impl AsyncFnOnce(&Context) + Send + 'static) {
        let start = |context: Rc<Context>| spawn(async move { call(&context).await });
        lock(&self.queue).push(Box::new(start));
        self.has_calls.store(true, SeqCst);
        self.cache.platform().wake_background();
        if self.is_closed.load(SeqCst) {
            self.close();
        }
    }

    /// Makes a call, and waits for its result until a deadline. The call is dropped when its caller stops
    /// waiting, or callers that try again would pile up work without a bound.
    pub fn run_until<T: Send + 'static>(
        &self,
        until: Instant,
        call: impl AsyncFnOnce(&Context) -> T + Send + 'static,
    ) -> Result<T, Failure> {
        let outcome = self.finish_until(until, async move |context| {
            match select(sleep_until((until + GRACE).0), pin!(call(context))).await {
                Either::Left(_) => None,
                Either::Right((outcome, _)) => Some(outcome),
            }
        });
        outcome?.ok_or_else(|| self.why_late())
    }

    /// The same, for a call that has pages in hand. It runs to its end although its caller has gone.
    pub fn finish_until<T: Send + 'static>(
        &self,
        until: Instant,
        call: impl AsyncFnOnce(&Context) -> T + Send + 'static,
    ) -> Result<T, Failure> {
        let (is_over, caller) = (AtomicBool::new(false), std::thread::current());
        let reply = Arc::new(Reply { result: Mutex::new(None), is_over, caller });
        let sender = Sender(reply.clone());
        self.post(async move |context| sender.send(call(context).await));

        let until = until + GRACE;
        while !reply.is_over.load(Acquire) {
            if clock::now() >= until || waits::is_interrupted() {
                return Err(self.why_late());
            }
            std::thread::park_timeout(waits::slice(until - clock::now()));
        }
        lock(&reply.result).take().ok_or(Failure::Refused(Refusal::Closed))
    }

    /// Why a call has not ended in time, as far as its caller can tell.
    fn why_late(&self) -> Failure {
        let (cache, now) = (&self.cache, clock::now());
        let silent: ServerSet = cache.lenders().filter(|&at| !cache.is_valid(at, now)).collect();
        if silent.is_empty() {
            Failure::TimedOut
        } else {
            Failure::Refused(Refusal::Unreachable(silent))
        }
    }

    /// Starts the calls that have been posted. Only the background thread does this.
    pub fn start(&self, context: &Rc<Context>) {
        if self.has_calls.load(SeqCst) && self.has_calls.swap(false, SeqCst) {
            let calls = self.queue.try_lock().map(|mut queue| std::mem::take(&mut *queue));
            calls.into_iter().flatten().for_each(|start| start(context.clone()));
        }
    }

    /// Fails all calls that have not been started, and all later ones.
    pub fn close(&self) {
        self.is_closed.store(true, SeqCst);
        let calls = std::mem::take(&mut *lock(&self.queue));
        drop(calls);
    }
}

struct Reply<T> {
    /// The caller locks this only when the call is over.
    result: Mutex<Option<T>>,
    is_over: AtomicBool,
    caller: Thread,
}

/// Wakes the caller when it is dropped, with a result or without.
struct Sender<T>(Arc<Reply<T>>);

impl<T> Sender<T> {
    fn send(self, result: T) {
        *lock(&self.0.result) = Some(result);
    }
}

impl<T> Drop for Sender<T> {
    fn drop(&mut self) {
        self.0.is_over.store(true, Release);
        self.0.caller.unpark();
    }
}
