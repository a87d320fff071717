//! A Rust value that a Python object owns, and that any thread may use or close.
//!
//! Three rules hold for every such value, and they are enforced here and nowhere else.
//!
//! 1. A thread releases the GIL before it takes the lock, and so before it waits for the pool. A signal can end either wait.
//! 2. Closing waits for the calls in progress. Later calls raise `ClosedError`.
//! 3. A forked child never touches the value or its lock, because both may be in use by threads
//!    that the child does not have. Calls raise `ForkedError`, and the value is leaked.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, PoisonError, RwLock, TryLockError, TryLockResult, Weak};

use keelring::parts::poll;
use pyo3::prelude::*;

use crate::convert::seconds;
use crate::error::{ClosedError, ForkedError, Result};
use crate::signals::{apart, detach, is_in_handler, is_main_thread};

/// A client. Its pages and groups each hold a clone, so that the garbage collector cannot close their client.
pub type SharedClient = Arc<Handle<Arc<keelring::Client>>>;

/// The `LocalPool` that a client came from, if any. The garbage collector must not stop a pool in use.
pub type KeptPool = Option<Arc<dyn Send + Sync>>;

pub struct Handle<T: Send + Sync + 'static> {
    /// What a message calls the value.
    noun: &'static str,
    /// The process that made the value.
    process: u32,
    value: RwLock<Option<T>>,
    /// How many calls are polling for the value to themselves. Calls that share it let those go first.
    claims: AtomicUsize,
    _pool: KeptPool,
}

impl<T: Send + Sync + 'static> Handle<T> {
    pub fn new(noun: &'static str, value: T) -> Handle<T> {
        Handle::keeping(noun, value, None)
    }

    /// A handle whose value needs a pool, even while that value is being dropped.
    pub fn keeping(noun: &'static str, value: T, pool: KeptPool) -> Handle<T> {
        let (process, value) = (std::process::id(), RwLock::new(Some(value)));
        Handle { noun, process, value, claims: 0.into(), _pool: pool }
    }

    /// Runs a call that may share the value with other threads.
    pub fn call<R: Send>(
        &self,
        py: Python<'_>,
        call: impl FnOnce(&T) -> Result<R> + Send,
    ) -> PyResult<R> {
        detach(py, || self.call_detached(call))
    }

    /// The same, with `timeout` in the place of the client's.
    pub fn call_within<R: Send>(
        &self,
        py: Python<'_>,
        timeout: Option<f64>,
        call: impl FnOnce(&T) -> Result<R> + Send,
    ) -> PyResult<R> {
        let Some(timeout) = timeout else { return self.call(py, call) };
        let deadline = seconds("timeout", timeout)?;
        self.call(py, |value| keelring::with_deadline(deadline, || call(value)))
    }

    /// Does what [`call`](Self::call) does, on a thread that has released the GIL already.
    pub fn call_detached<R>(&self, call: impl FnOnce(&T) -> Result<R>) -> Result<R> {
        self.check_process()?;
        let is_unclaimed = || self.claims.load(Relaxed) == 0;
        let value = poll(|| is_unclaimed().then(|| taken(self.value.try_read()))?)?;
        call(value.as_ref().ok_or_else(|| self.closed())?)
    }

    /// Runs a call that needs the value to itself.
    pub fn call_mut<R: Send>(
        &self,
        py: Python<'_>,
        call: impl FnOnce(&mut T) -> Result<R> + Send,
    ) -> PyResult<R> {
        self.lock(py, |value| call(value.as_mut().ok_or_else(|| self.closed())?))
    }

    /// The same, for a call that the library cannot interrupt.
    pub fn call_apart<R: Send + 'static>(
        self: &Arc<Self>,
        py: Python<'_>,
        call: impl FnOnce(&mut T) -> Result<R> + Send + 'static,
    ) -> PyResult<R> {
        let this = self.clone();
        apart(py, move || {
            this.lock_detached(|value| call(value.as_mut().ok_or_else(|| this.closed())?))
        })
    }

    /// Runs a call that uses the value up.
    pub fn consume<R: Send>(
        &self,
        py: Python<'_>,
        call: impl FnOnce(T) -> Result<R> + Send,
    ) -> PyResult<R> {
        self.lock(py, |value| call(value.take().ok_or_else(|| self.closed())?))
    }

    /// Hands the value to `close`. It does nothing a second time, and nothing in a forked child,
    /// which may well leave a `with` block that its parent entered.
    ///
    /// The close goes on after a signal. A handler does not wait for it, since it waits for the call beneath the handler.
    pub fn close(
        self: &Arc<Self>,
        py: Python<'_>,
        close: impl FnOnce(T) -> Result<()> + Send + 'static,
    ) -> PyResult<()> {
        if self.is_inherited() {
            return Ok(());
        }
        let this = self.clone();
        let close = move || this.lock_detached(|value| value.take().map_or(Ok(()), close));
        match is_in_handler() {
            true => Ok(std::thread::Builder::new().spawn(close).map(drop)?),
            false => apart(py, close),
        }
    }

    /// The same for a value that is dropped without a wait.
    pub fn discard(&self, py: Python<'_>) -> PyResult<()> {
        if self.is_inherited() {
            return Ok(());
        }
        self.lock(py, |value| {
            *value = None;
            Ok(())
        })
    }

    fn lock<R: Send>(
        &self,
        py: Python<'_>,
        call: impl FnOnce(&mut Option<T>) -> Result<R> + Send,
    ) -> PyResult<R> {
        detach(py, || self.lock_detached(call))
    }

    fn lock_detached<R>(&self, call: impl FnOnce(&mut Option<T>) -> Result<R>) -> Result<R> {
        self.check_process()?;
        let mut value = match taken(self.value.try_write()) {
            Some(value) => value,
            None if is_main_thread() => {
                self.claims.fetch_add(1, Relaxed);
                let value = poll(|| taken(self.value.try_write()));
                self.claims.fetch_sub(1, Relaxed);
                value?
            }
            None => self.value.write().unwrap_or_else(PoisonError::into_inner),
        };
        call(&mut value)
    }

    fn is_inherited(&self) -> bool {
        self.process != std::process::id()
    }

    fn check_process(&self) -> PyResult<()> {
        if !self.is_inherited() {
            return Ok(());
        }
        Err(ForkedError::new_err(format!(
            "the {} belongs to the process that this one was forked from; connect a new client",
            self.noun
        )))
    }

    fn closed(&self) -> PyErr {
        ClosedError::new_err(format!("the {} has been closed; use it only while open", self.noun))
    }
}

fn taken<G>(attempt: TryLockResult<G>) -> Option<G> {
    match attempt {
        Ok(guard) => Some(guard),
        Err(TryLockError::Poisoned(guard)) => Some(guard.into_inner()),
        Err(TryLockError::WouldBlock) => None,
    }
}

impl<T: Send + Sync + 'static> Drop for Handle<T> {
    fn drop(&mut self) {
        let mut value = self.value.get_mut().unwrap_or_else(PoisonError::into_inner).take();
        if self.is_inherited() {
            std::mem::forget(value);
        } else if value.is_some() {
            // Dropping a client waits for the servers, so it must not hold up other threads.
            Python::try_attach(|py| py.detach(|| drop(value.take())));
        }
    }
}

/// Handles whose values keep a client open, and which must therefore be closed before it.
#[derive(Clone)]
pub struct Dependents {
    list: Arc<Mutex<Vec<Weak<dyn Dependent>>>>,
    pool: KeptPool,
}

trait Dependent: Send + Sync {
    fn drop_value(&self);
}

impl<T: Send + Sync + 'static> Dependent for Handle<T> {
    fn drop_value(&self) {
        *self.value.write().unwrap_or_else(PoisonError::into_inner) = None;
    }
}

impl Dependents {
    pub fn new(pool: KeptPool) -> Dependents {
        Dependents { list: Arc::default(), pool }
    }

    /// Makes a handle that [`close_all`](Self::close_all) will close. Call this within a call on
    /// the client or on another dependent, so that closing cannot miss the new handle.
    pub fn add<T: Send + Sync + 'static>(&self, noun: &'static str, value: T) -> Arc<Handle<T>> {
        let handle = Arc::new(Handle::keeping(noun, value, self.pool.clone()));
        let mut list = self.list.lock().unwrap_or_else(PoisonError::into_inner);
        if list.len() == list.capacity() {
            list.retain(|dependent| dependent.strong_count() > 0);
        }
        list.push(Arc::downgrade(&handle) as _);
        handle
    }

    /// Closes them all, including any that a call in progress adds meanwhile.
    pub fn close_all(&self) {
        let next = || self.list.lock().unwrap_or_else(PoisonError::into_inner).pop();
        std::iter::from_fn(next).filter_map(|weak| weak.upgrade()).for_each(|it| it.drop_value());
    }
}
