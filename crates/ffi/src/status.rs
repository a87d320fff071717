//! How a call ends: a code, a message, and never a panic.

use std::any::Any;
use std::ffi::c_int;
use std::fmt::Display;
use std::panic::{AssertUnwindSafe, catch_unwind};

use keelring::{Busy, Error, Invalid, ParcelError};

use crate::message;

/// How a call ended. Later versions may add codes.
#[repr(C)]
#[must_use]
#[allow(non_camel_case_types)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    /// It succeeded.
    KEELRING_OK = 0,
    /// Every server answered, and none has a free page.
    KEELRING_EMPTY = 1,
    /// The call could not finish in time, or the wardens had no majority. Trying again may work.
    KEELRING_BUSY = 2,
    /// A server that matters is unreachable. Trying again may work.
    KEELRING_UNREACHABLE = 3,
    /// Some pages are free, but fewer than keelring_grab_exact() asked for.
    KEELRING_TOO_FEW = 4,
    /// A lease was lost, and its pages with it. Forget their handles. The client rejoins by itself.
    KEELRING_LEASE_LOST = 5,
    /// The page's client has closed, and gave the page back.
    KEELRING_CLOSED = 6,
    /// A server answers but cannot be used: for example, the key is wrong or it is not formatted.
    KEELRING_UNUSABLE = 7,
    /// The handle was already returned, is made up, or belongs to another client.
    KEELRING_BAD_HANDLE = 8,
    /// Another thread is in a call on this page, and one of the two calls is a return.
    KEELRING_IN_USE = 9,
    /// A pointer is null, a number is out of range, or the pool file is wrong.
    KEELRING_INVALID = 10,
    /// This machine refused something, such as a file, a thread or memory.
    KEELRING_SYSTEM = 11,
    /// A bug in the library. Close the client, and please report the message.
    KEELRING_INTERNAL = 12,
    /// The client, or the page's client, was opened by the process that this one was forked from.
    /// It stays that process's. Connect a new one.
    KEELRING_FORKED = 13,
    /// A write found no memory behind its page, because the server's file system is full.
    KEELRING_NO_SPACE = 14,
    /// The call would take the client, or the group, beyond the limit that an operator has set.
    KEELRING_OVER_LIMIT = 15,
    /// An operator has evicted the client. Its pages are gone, and it will not rejoin.
    KEELRING_EVICTED = 16,
    /// The parcel was freed, or its group has ended, or every server that had it has lost its memory.
    /// For a list, the group may have lost parcels.
    KEELRING_GONE = 17,
    /// The group was closed, or had no member for its keep time. Leave it, and join it anew.
    KEELRING_GROUP_ENDED = 18,
    /// A server has no room for another parcel, or for another group.
    KEELRING_TABLE_FULL = 19,
    /// Stored bytes, or a parcel's list of pages, fail their checksum.
    KEELRING_CORRUPT = 20,
    /// keelring_grab_exact() asked for more pages than the whole pool has.
    KEELRING_TOO_LARGE = 21,
}

pub(crate) type Result<T = ()> = std::result::Result<T, Failure>;

/// A code whose message has been left for `keelring_last_error`.
#[derive(Debug)]
pub(crate) struct Failure(pub Status);

impl Status {
    #[cold]
    pub(crate) fn because(self, why: impl Display) -> Failure {
        message::set(why);
        Failure(self)
    }
}

impl From<Error> for Failure {
    #[cold]
    fn from(error: Error) -> Failure {
        let status = match &error {
            Error::Empty => Status::KEELRING_EMPTY,
            Error::Busy(
                Busy::Contention
                | Busy::Stalled(_)
                | Busy::TimedOut
                | Busy::Undecided
                | Busy::NoWarden,
            ) => Status::KEELRING_BUSY,
            Error::Busy(Busy::Unreachable(_)) | Error::NoAnswer { .. } => {
                Status::KEELRING_UNREACHABLE
            }
            Error::Busy(Busy::TooFew) => Status::KEELRING_TOO_FEW,
            Error::Busy(Busy::OverLimit) => Status::KEELRING_OVER_LIMIT,
            Error::Parcel(ParcelError::OverLimit) => Status::KEELRING_OVER_LIMIT,
            Error::Parcel(ParcelError::Gone | ParcelError::PartlyLost { .. }) => {
                Status::KEELRING_GONE
            }
            Error::Parcel(ParcelError::GroupEnded { .. }) => Status::KEELRING_GROUP_ENDED,
            Error::Parcel(ParcelError::TableFull { .. } | ParcelError::TooManyGroups { .. }) => {
                Status::KEELRING_TABLE_FULL
            }
            Error::Parcel(ParcelError::Corrupt { .. }) | Error::Corrupt { .. } => {
                Status::KEELRING_CORRUPT
            }
            Error::Evicted => Status::KEELRING_EVICTED,
            Error::LeaseLost { .. } => Status::KEELRING_LEASE_LOST,
            Error::Closed => Status::KEELRING_CLOSED,
            Error::Forked => Status::KEELRING_FORKED,
            Error::NoSpace { .. } => Status::KEELRING_NO_SPACE,
            Error::Unusable { .. } => Status::KEELRING_UNUSABLE,
            Error::Invalid(Invalid::LargerThanPool { .. }) => Status::KEELRING_TOO_LARGE,
            Error::Invalid(_) => Status::KEELRING_INVALID,
            Error::Io { .. } => Status::KEELRING_SYSTEM,
            _ => Status::KEELRING_INTERNAL,
        };
        message::set_error(&error);
        Failure(status)
    }
}

/// Runs the body of an exported function. A `pthread_cancel` waits until it has ended, since Rust's frames
/// cannot be cancelled.
#[inline(always)]
pub(crate) fn call(body: impl FnOnce() -> Result) -> Status {
    const PTHREAD_CANCEL_DISABLE: c_int = 1;
    unsafe extern "C" {
        safe fn pthread_setcancelstate(state: c_int, before: &mut c_int) -> c_int;
    }
    let mut before = 0;
    pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &mut before);
    let status = call_briefly(body);
    pthread_setcancelstate(before, &mut 0);
    status
}

/// The same for a body that has no cancellation point, such as a fast grab or a return.
#[inline(always)]
pub(crate) fn call_briefly(body: impl FnOnce() -> Result) -> Status {
    match catch_unwind(AssertUnwindSafe(body)).unwrap_or_else(|panic| Err(bug(panic))) {
        Ok(()) => Status::KEELRING_OK,
        Err(Failure(status)) => status,
    }
}

#[cold]
fn bug(panic: Box<dyn Any + Send>) -> Failure {
    let text = panic.downcast_ref::<String>().map(String::as_str);
    let text = text.or(panic.downcast_ref().copied()).unwrap_or("a panic");
    Status::KEELRING_INTERNAL.because(format_args!("a bug in libkeelring: {text}"))
}

#[cfg(panic = "abort")]
compile_error!("libkeelring turns panics into error codes; build it with panic = \"unwind\"");

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_becomes_a_code_and_a_long_message_is_cut() {
        assert_eq!(call(|| panic!("{}", "x".repeat(5000))), Status::KEELRING_INTERNAL);
        // SAFETY: the message ends in a zero, and this thread makes no other call meanwhile.
        let message = unsafe { std::ffi::CStr::from_ptr(crate::keelring_last_error()) }.to_bytes();
        assert!(message.starts_with(b"a bug in libkeelring: xx") && message.len() < 5000);
    }
}
