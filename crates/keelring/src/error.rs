//! What can go wrong, and what to do about it.

use std::path::PathBuf;
use std::{fmt, io};

use keelring_protocol::Unusable;

use crate::{BadReference, LeaseId, PAGE_SIZE, ParcelError, ServerSet};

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
    /// This client was silent for a whole lease, or the server lost its memory. The pages of that
    /// lease can be neither used nor returned. The client rejoins by itself.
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
    /// The page's client has closed, and gave the page back.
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
}

/// What is wrong with an argument or a file.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Invalid {
    /// A pool file cannot be understood.
    #[error("bad pool file {}: {detail}", path.display())]
    PoolFile {
        /// Where the file is.
        path: PathBuf,
        /// What is wrong in the file. The text never quotes the key.
        detail: String,
    },
    /// A [`Pool`](crate::Pool) has a bad name, or a bad list of servers.
    #[error("{0}")]
    Pool(String),
    /// A [`Policy`](crate::Policy) has a value that is out of range.
    #[error("{0}")]
    Policy(String),
    /// A [`Geometry`](crate::admin::Geometry) has a value that is out of range.
    #[error("{0}")]
    Geometry(String),
    /// The pool has no server with this number.
    #[error("there is no server {server}; choose from {servers:?}")]
    NoSuchServer {
        /// The number that was asked for.
        server: usize,
        /// The numbers of the pool's servers.
        servers: ServerSet,
    },
    /// A change to the pool's settings would be wrong.
    #[error("{0}")]
    Change(String),
    /// A server cannot be removed yet.
    #[error(
        "{clients} clients still use the server; wait for them to return its pages, or evict \
         them, and keep a warden running for those that have died"
    )]
    ServerInUse {
        /// How many clients have a seat there.
        clients: usize,
    },
    /// The process has as many clients open as it can have.
    #[error("{limit} clients are open; share one between threads")]
    TooManyClients {
        /// How many clients a process can have open.
        limit: usize,
    },
    /// The page was grabbed by another client of this process.
    #[error("a page of another client; use the one that grabbed it")]
    ForeignPage,
    /// A range of bytes runs past the end of a page.
    #[error("{len} bytes at offset {offset} overrun a page; stay within {PAGE_SIZE}")]
    PageOverrun {
        /// Where the range starts.
        offset: usize,
        /// How many bytes the range has.
        len: usize,
    },
    /// A buffer is not as long as the pages that it is to be copied to or from.
    #[error("the buffer has {actual} bytes; give {expected}")]
    BufferLength {
        /// How many bytes the pages have.
        expected: usize,
        /// How many bytes the buffer has.
        actual: usize,
    },
    /// A range of bytes is backwards, or runs past the end of a list of pages.
    #[error("bytes {start}..{end} are not inside {pages} pages; give a range that is")]
    OutsidePages {
        /// Where the range starts.
        start: usize,
        /// Where the range ends.
        end: usize,
        /// How many pages there are.
        pages: usize,
    },
    /// A group's name is empty or too long, or has a control character.
    #[error("a group's name is 1 to 64 bytes of printable text; choose such a name")]
    GroupName,
    /// A group's keep time is too long.
    #[error("a group is kept for at most 7 days after its last member; choose a shorter time")]
    KeepTime,
    /// A parcel's key is too long.
    #[error("the key has {len} bytes; give at most {}", crate::Group::KEY_LEN_MAX)]
    ParcelKey {
        /// How many bytes it has.
        len: usize,
    },
    /// A parcel's bytes do not end in its last page.
    #[error(
        "{len} bytes do not end in the last of {pages} pages; seal just the pages that they fill"
    )]
    ParcelLength {
        /// The parcel's length.
        len: u64,
        /// How many pages were given.
        pages: usize,
    },
    /// A range of bytes runs past the end of a parcel.
    #[error("{len} bytes at offset {offset} overrun the parcel; stay within {parcel_len}")]
    OutsideParcel {
        /// Where the range starts.
        offset: u64,
        /// How many bytes the range has.
        len: usize,
        /// How many bytes the parcel has.
        parcel_len: u64,
    },
    /// Bytes or text are not a [`ParcelRef`](crate::ParcelRef).
    #[error(transparent)]
    Reference(BadReference),
    /// A server that is to be removed still has pages of parcels.
    #[error(
        "the server still has {parts} parts of parcels; wait for their groups to end, which \
         `keelring status` lists"
    )]
    ServerHasParcels {
        /// How many slots of its parcel table are in use.
        parts: usize,
    },
    /// Memory cannot be registered.
    #[error("the memory is empty, or a part of it is registered already; register each byte once")]
    Registration,
    /// [`Options::channels`](crate::Options::channels) is out of range.
    #[error("the number of channels is out of range; choose 1 to {limit}")]
    Channels {
        /// The most channels of each class that a client can have to one server.
        limit: usize,
    },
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
            Error::Parcel(ParcelError::Gone | ParcelError::GroupEnded { .. }) => Kind::NotFound,
            Error::Parcel(ParcelError::Corrupt { .. }) => Kind::InvalidData,
            Error::Parcel(_) => Kind::OutOfMemory,
            Error::Invalid(_) => Kind::InvalidInput,
            Error::Io { source, .. } => source.kind(),
            _ => Kind::Other,
        };
        io::Error::new(kind, error)
    }
}

impl Error {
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
