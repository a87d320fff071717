//! What can go wrong, and what to do about it.

pub mod invalid;

use std::{fmt, io};

use keelring_protocol::Unusable;

use crate::{BadReference, Invalid, LeaseId, ParcelError, ServerSet};

/// The result of a call to Keelring.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed.
///
/// The message names the remedy. An error that the operating system caused has a
/// [`source`](std::error::Error::source), and the alternate form, `{:#}`, prints that source too.
///
/// The `?` operator turns an `Error` into an [`io::Error`] of a fitting kind, from which
/// [`io::Error::downcast`] recovers the original.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// Every server answered, and none has a free page.
    #[error("the pool is empty; return some pages, or add memory")]
    Empty,
    /// The call could not finish in time. Trying again may work.
    #[error("busy: {0}")]
    Busy(Busy),
    /// For a whole lease, this client reached neither the server nor most wardens. Or the server lost
    /// its memory. The pages of that lease can be neither used nor returned. The client rejoins by itself.
    #[error("the lease on server {server} was lost, and its pages with it; grab new ones")]
    LeaseLost {
        /// The server's place in the pool file.
        server: usize,
        /// Which pages are gone; see [`Page::lease`](crate::Page::lease).
        lease: LeaseId,
    },
    /// An operator has evicted this client with `keelring evict`. Its pages are gone, and it will
    /// not rejoin.
    #[error("an operator has evicted this client; find out why before you connect a new one")]
    Evicted,
    /// The page's client has closed, and gave the page back. A client also closes itself if one of
    /// its background tasks panics, and logs that.
    #[error("the client has closed and given its pages back; keep it open while you use them")]
    Closed,
    /// This process is a child, made by `fork`, of the process that opened the client. The client
    /// and its pages stay the parent's.
    #[error("the client belongs to the process that this one was forked from; connect a new one")]
    Forked,
    /// A server answers, but cannot be used.
    #[error("server {server} ({address}) cannot be used: {reason}")]
    Unusable {
        /// The server's place in the pool file.
        server: usize,
        /// The server's address in the pool file.
        address: String,
        /// Why not, and the remedy.
        reason: Unusable,
    },
    /// A write found no memory behind its page, because the server's region is a sparse file.
    #[error("the file system that holds server {server}'s region is full; enlarge it")]
    NoSpace {
        /// The server's place in the pool file.
        server: usize,
    },
    /// The pages of a stream hold something other than what was written to them.
    #[error(
        "the pages at byte {offset} of this stream fail their checksum; run the job again, and \
         check the servers' memory and that their keep-alive is on"
    )]
    Corrupt {
        /// Where in the stream the corrupt chunk starts.
        offset: u64,
    },
    /// A call on a group or a parcel has failed for a reason of its own.
    #[error(transparent)]
    Parcel(#[from] ParcelError),
    /// An operator's command got no answer from its server.
    #[error("server {server} ({address}) does not answer: {detail}")]
    NoAnswer {
        /// The server's place in the pool file.
        server: usize,
        /// The server's address in the pool file.
        address: String,
        /// What the transport said.
        detail: String,
    },
    /// An argument or a file is wrong. Nothing was changed.
    #[error(transparent)]
    Invalid(#[from] Invalid),
    /// This machine's operating system refused something.
    #[error(fmt = describe_io)]
    Io {
        /// What was being done.
        action: String,
        /// What the system said.
        source: io::Error,
    },
}

/// Why a call could not finish in time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
#[non_exhaustive]
pub enum Busy {
    /// Pages may be free, but are on their way or in other clients' reserves.
    #[error("pages did not arrive in time; try again, or allow a longer deadline")]
    Contention,
    /// These servers have not answered lately.
    #[error("servers {0:?} are unreachable; try again, or run `keelring doctor`")]
    Unreachable(ServerSet),
    /// Some pages are free, but fewer than an all-or-nothing grab asked for.
    #[error("fewer pages are free than were asked for; ask for fewer, or use `grab_up_to`")]
    TooFew,
    /// The grab would take this client beyond the most pages that the operator lets it hold.
    #[error("this client is at its limit; return some pages, or raise it with `keelring limit`")]
    OverLimit,
    /// These servers answer, but a closing client has long been unable to give them any page.
    #[error("servers {0:?} answer, but took no pages back for 30 s; run `keelring doctor`")]
    Stalled(ServerSet),
    /// A read or a write reached its deadline, although its servers have answered lately.
    #[error("the transfer did not finish in time; try again, or allow a longer deadline")]
    TimedOut,
    /// The wardens have no majority, or are still starting. A change may have been made or not.
    #[error("{}", keelring_protocol::council::Unanswered::Busy)]
    Undecided,
    /// A call on a group needs a warden, and none answers.
    #[error("{}", keelring_protocol::council::Unanswered::NoWarden)]
    NoWarden,
    /// The caller has [interrupted](crate::interruptible) the call. A seal or a free that it has begun goes on.
    #[error("the call was interrupted; try again, but a parcel that it was sealing may exist")]
    Interrupted,
    /// The client has closed before it could finish a free, or a group's close, that was interrupted.
    #[error("the client has closed before an interrupted free was done; repeat it with another")]
    Unfreed,
}

fn describe_io(action: &str, source: &io::Error, out: &mut fmt::Formatter<'_>) -> fmt::Result {
    write!(out, "cannot {action}")?;
    if out.alternate() { write!(out, ": {source}") } else { Ok(()) }
}

impl From<Busy> for Error {
    fn from(why: Busy) -> Error {
        Error::Busy(why)
    }
}

impl From<BadReference> for Error {
    fn from(why: BadReference) -> Error {
        Invalid::Reference(why).into()
    }
}

impl From<Error> for io::Error {
    fn from(error: Error) -> io::Error {
        use io::ErrorKind as Kind;
        let kind = match &error {
            Error::Empty | Error::Busy(Busy::TooFew | Busy::OverLimit) => Kind::OutOfMemory,
            Error::Busy(Busy::Unreachable(_)) | Error::NoAnswer { .. } => Kind::HostUnreachable,
            Error::Busy(_) => Kind::TimedOut,
            Error::LeaseLost { .. } => Kind::StaleNetworkFileHandle,
            Error::Closed | Error::Forked | Error::Evicted => Kind::NotConnected,
            Error::NoSpace { .. } => Kind::StorageFull,
            Error::Parcel(
                ParcelError::Gone | ParcelError::GroupEnded { .. } | ParcelError::PartlyLost { .. },
            ) => Kind::NotFound,
            Error::Parcel(ParcelError::Corrupt { .. }) | Error::Corrupt { .. } => Kind::InvalidData,
            Error::Parcel(_) => Kind::OutOfMemory,
            Error::Invalid(_) => Kind::InvalidInput,
            Error::Io { source, .. } => source.kind(),
            _ => Kind::Other,
        };
        io::Error::new(kind, error)
    }
}

impl Error {
    /// The same error again, for a call that has many results. An [`io::Error`] cannot be cloned.
    pub(crate) fn repeat(&self) -> Error {
        match self {
            Error::Empty => Error::Empty,
            Error::Evicted => Error::Evicted,
            Error::Closed => Error::Closed,
            Error::Forked => Error::Forked,
            &Error::Busy(why) => Error::Busy(why),
            &Error::Parcel(why) => Error::Parcel(why),
            &Error::Corrupt { offset } => Error::Corrupt { offset },
            &Error::NoSpace { server } => Error::NoSpace { server },
            &Error::LeaseLost { server, lease } => Error::LeaseLost { server, lease },
            Error::Invalid(why) => Error::Invalid(why.clone()),
            Error::Unusable { server, address, reason } => Error::Unusable {
                server: *server,
                address: address.clone(),
                reason: reason.clone(),
            },
            Error::NoAnswer { server, address, detail } => Error::NoAnswer {
                server: *server,
                address: address.clone(),
                detail: detail.clone(),
            },
            Error::Io { action, source } => {
                let source = io::Error::new(source.kind(), source.to_string());
                Error::Io { action: action.clone(), source }
            }
        }
    }

    /// Whether the pool had no room, or a limit allowed no more. The data can then go elsewhere.
    pub fn is_full(&self) -> bool {
        use ParcelError::{OverLimit, TableFull, TooManyGroups};
        matches!(
            self,
            Error::Empty
                | Error::Busy(Busy::TooFew | Busy::OverLimit)
                | Error::NoSpace { .. }
                | Error::Parcel(OverLimit | TableFull { .. } | TooManyGroups { .. })
        )
    }

    pub(crate) fn io<E: Into<io::Error>>(action: impl Into<String>) -> impl FnOnce(E) -> Error {
        |error| Error::Io { action: action.into(), source: error.into() }
    }
}

#[cfg(test)]
mod tests {
    use std::error::Error as _;

    use super::*;

    #[test]
    fn a_system_error_has_a_source_that_only_the_alternate_form_prints() {
        let error = Error::io("start a thread")(io::Error::other("too many threads"));
        assert_eq!(error.source().unwrap().to_string(), "too many threads");
        assert_eq!(format!("{error}"), "cannot start a thread");
        assert_eq!(format!("{error:#}"), "cannot start a thread: too many threads");
    }

    #[test]
    fn an_error_survives_the_conversion_to_an_io_error() {
        let why = Busy::Unreachable([31, 2].into_iter().collect());
        let converted = io::Error::from(Error::Busy(why));
        assert_eq!(converted.kind(), io::ErrorKind::HostUnreachable);
        assert!(converted.to_string().contains("servers [2, 31] are unreachable"));
        assert!(matches!(converted.downcast(), Ok(Error::Busy(found)) if found == why));
    }
}
