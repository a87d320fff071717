//! Turns the library's errors into the exceptions of `keelring/errors.py`.

use std::io;

use keelring::{Busy, Error, Invalid, ParcelError};
use pyo3::exceptions::PyOSError;
use pyo3::{PyErr, Python, import_exception};

import_exception!(keelring.errors, KeelringError);
import_exception!(keelring.errors, BusyError);
import_exception!(keelring.errors, ClosedError);
import_exception!(keelring.errors, CorruptError);
import_exception!(keelring.errors, EvictedError);
import_exception!(keelring.errors, ForkedError);
import_exception!(keelring.errors, GroupEndedError);
import_exception!(keelring.errors, InDoubtError);
import_exception!(keelring.errors, InvalidError);
import_exception!(keelring.errors, LeaseLostError);
import_exception!(keelring.errors, LimitError);
import_exception!(keelring.errors, LostError);
import_exception!(keelring.errors, ParcelGoneError);
import_exception!(keelring.errors, PoolFullError);
import_exception!(keelring.errors, UnreachableError);
import_exception!(keelring.errors, UnusableError);

/// An exception on its way to Python. It exists so that `?` can convert the library's errors, and
/// it can be made while the thread is detached from the interpreter.
pub struct Failure(PyErr);

pub type Result<T> = std::result::Result<T, Failure>;

impl From<Failure> for PyErr {
    fn from(failure: Failure) -> PyErr {
        failure.0
    }
}

impl From<PyErr> for Failure {
    fn from(error: PyErr) -> Failure {
        Failure(error)
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Failure {
        Failure(exception(&error))
    }
}

/// `Read` and `Write` wrap the library's errors, which keep their own exception types here.
impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Failure {
        error.downcast::<Error>().map_or_else(|error| Failure(error.into()), Failure::from)
    }
}

impl From<keelring_node::Error> for Failure {
    fn from(error: keelring_node::Error) -> Failure {
        Failure(PyOSError::new_err(error.to_string()))
    }
}

/// A seal uses its bytes up even if it fails, so its exception must not say to try again.
pub fn of_seal(error: Error) -> Failure {
    match error {
        Error::Busy(_) if !error.is_full() => Failure(InDoubtError::new_err(format!(
            "the seal has not finished, and its bytes are used up; \
             unless the group lists the parcel, write them again ({error:#})"
        ))),
        Error::Invalid(Invalid::OneRack) => Failure(LostError::new_err(format!(
            "the seal was refused, and its bytes are used up; write them again ({error:#})"
        ))),
        _ => error.into(),
    }
}

/// Says in the exception of a put or a seal that its parcel may exist, unless it cannot.
pub fn with_doubt(py: Python<'_>, error: PyErr) -> PyErr {
    let is_refusal = error.is_instance_of::<PoolFullError>(py)
        || error.is_instance_of::<InvalidError>(py)
        || error.is_instance_of::<GroupEndedError>(py)
        || error.is_instance_of::<ForkedError>(py);
    if !is_refusal {
        let note = "A parcel that was being sealed may exist, and then stays until it is freed. \
                    Ask `Group.parcels` before you repeat the call.";
        _ = error.add_note(py, note);
    }
    error
}

fn exception(error: &Error) -> PyErr {
    let message = format!("{error:#}");
    match error {
        Error::Empty | Error::NoSpace { .. } => PoolFullError::new_err(message),
        Error::Busy(why) => busy(*why, message),
        Error::LeaseLost { .. } => LeaseLostError::new_err(message),
        Error::Corrupt { .. } => CorruptError::new_err(message),
        Error::Evicted => EvictedError::new_err(message),
        Error::Closed => ClosedError::new_err(message),
        Error::Forked => ForkedError::new_err(message),
        Error::Unusable { .. } => UnusableError::new_err(message),
        Error::NoAnswer { .. } => UnreachableError::new_err(message),
        Error::Invalid(_) => InvalidError::new_err(message),
        Error::Parcel(why) => match why {
            ParcelError::Gone | ParcelError::PartlyLost { .. } => ParcelGoneError::new_err(message),
            ParcelError::GroupEnded { .. } => GroupEndedError::new_err(message),
            ParcelError::TableFull { .. } => PoolFullError::new_err(message),
            ParcelError::TooManyGroups { .. } => PoolFullError::new_err(message),
            ParcelError::OverLimit => LimitError::new_err(message),
            ParcelError::Corrupt { .. } => CorruptError::new_err(message),
            _ => KeelringError::new_err(message),
        },
        // Given the number, Python picks a subclass, such as `FileNotFoundError`.
        Error::Io { source, .. } => match source.raw_os_error() {
            Some(number) => PyOSError::new_err((number, message)),
            None => PyOSError::new_err(message),
        },
        _ => KeelringError::new_err(message),
    }
}

fn busy(why: Busy, message: String) -> PyErr {
    match why {
        // The library's own message names a call that Python does not have.
        Busy::TooFew => PoolFullError::new_err("too few pages are free; free some, or add memory"),
        Busy::OverLimit => LimitError::new_err(message),
        Busy::Unreachable(_) => UnreachableError::new_err(message),
        _ => BusyError::new_err(message),
    }
}
