//! Lets Python's signal handlers run while the main thread is in a call. A handler that raises ends the call.

use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};

use keelring::parts::poll;
use pyo3::prelude::*;
use pyo3::types::PyList;

use crate::error::{BusyError, LostError, Result};

/// A handler's own calls wait at most this long, because they may need what the call beneath them has locked.
const HANDLER_WAIT_MAX: Duration = Duration::from_secs(1);

thread_local! {
    /// What a handler has raised during the present call.
    static RAISED: RefCell<Option<PyErr>> = const { RefCell::new(None) };
    static IS_IN_HANDLER: Cell<bool> = const { Cell::new(false) };
    /// When the handler's present call began.
    static BEGAN: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Python runs handlers on no other thread.
pub fn is_main_thread() -> bool {
    rustix::thread::gettid() == rustix::process::getpid()
}

/// Whether this thread is running a handler in the middle of a call.
pub fn is_in_handler() -> bool {
    IS_IN_HANDLER.get()
}

/// Releases the GIL for a call that a signal can end.
pub fn detach<T: Send>(py: Python<'_>, call: impl FnOnce() -> Result<T> + Send) -> PyResult<T> {
    if !is_main_thread() {
        return Ok(py.detach(call)?);
    }
    BEGAN.set(is_in_handler().then(Instant::now));
    let outcome = py.detach(|| keelring::interruptible(should_end, call)).map_err(PyErr::from);
    let Some(raised) = RAISED.take() else { return outcome };
    // A loss is reported only once.
    if let Some(loss) = outcome.err().filter(|error| error.is_instance_of::<LostError>(py)) {
        raised.set_cause(py, Some(loss));
    }
    Err(raised)
}

/// Runs the handlers of signals that a call was too short to see, so that their exception can say what it has done.
/// Otherwise the interpreter would raise it just after the call, and drop the result.
pub fn unless_signalled<T>(py: Python<'_>, result: T) -> PyResult<T> {
    py.check_signals().map(|()| result)
}

/// Runs a call that sets how far it has moved a file's position, and then puts that in `moved[0]`. The
/// call's result cannot say so, because a handler's exception may replace it, even after the call has returned.
pub fn noting<T>(
    moved: &Bound<'_, PyList>,
    call: impl FnOnce(&mut usize) -> PyResult<T>,
) -> PyResult<T> {
    let mut len = 0;
    let outcome = call(&mut len);
    moved.set_item(0, len).and(outcome)
}

fn should_end() -> bool {
    let is_nested = IS_IN_HANDLER.replace(true);
    let why =
        "a call from a signal handler has waited for 1 s; make it after the handler has ended";
    let raised = match is_nested && BEGAN.get().is_some_and(|at| at.elapsed() > HANDLER_WAIT_MAX) {
        true => Some(BusyError::new_err(why)),
        false => Python::try_attach(|py| py.check_signals().err()).flatten(),
    };
    IS_IN_HANDLER.set(is_nested);
    raised.map(|error| RAISED.set(Some(error))).is_some()
}

/// The same as [`detach`], for a call that the library cannot interrupt. It borrows nothing, so it can
/// have a thread of its own, and go on after a signal.
pub fn apart<T: Send + 'static>(
    py: Python<'_>,
    call: impl FnOnce() -> Result<T> + Send + 'static,
) -> PyResult<T> {
    if !is_main_thread() {
        return detach(py, call);
    }
    let (sender, receiver) = std::sync::mpsc::channel::<Box<dyn FnOnce() -> Result<T> + Send>>();
    let builder = std::thread::Builder::new().name("keelring-call".into());
    // A process that is out of threads must still be able to close.
    let Ok(thread) = builder.spawn(move || receiver.recv().expect("the call follows")()) else {
        return Ok(py.detach(call)?);
    };
    sender.send(Box::new(call)).expect("the thread waits");
    detach(py, || {
        poll(|| thread.is_finished().then_some(()))?;
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}
