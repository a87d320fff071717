//! The mistakes that a caller can make in an argument or a file.

use std::path::PathBuf;

use keelring_protocol::layout::Part;

use crate::{BadReference, PAGE_SIZE, ServerSet};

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
    /// The call needs a warden, and none answers.
    #[error("{}", keelring_protocol::council::Unanswered::NoWarden)]
    NoWarden,
    /// A server cannot be removed yet.
    #[error(
        "{clients} clients still use the server; they leave it once its parcels have moved and they \
         have returned its pages. Keep a warden running for those that have died"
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
    /// An all-or-nothing grab can never succeed, because the whole pool has fewer pages.
    #[error("the whole pool has only {pool} pages; ask for fewer, or add a server")]
    LargerThanPool {
        /// The pages of all servers together.
        pool: u64,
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
    #[error(
        "a group's name is 1 to 64 bytes of printable text, other than keelring:indexes; choose such a name"
    )]
    GroupName,
    /// A group's keep time is too long.
    #[error("a group is kept for at most 7 days after its last member; choose a shorter time")]
    KeepTime,
    /// A parcel's key is too long.
    #[error("the key has {len} bytes; give at most {}", Part::KEY_LEN_MAX)]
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
        "the server still has {parts} parts of parcels; wait while the wardens move them, which \
         needs room on other servers, or end their groups with `keelring group end NAME`"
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
    /// [`Options::lease`](crate::Options::lease) is too long.
    #[error("the lease is too long; choose at most {limit:?}")]
    Lease {
        /// The longest lease that a client can choose.
        limit: std::time::Duration,
    },
    /// [`StoreOptions::copies`](crate::StoreOptions::copies) is neither 1 nor 2.
    #[error("the number of copies is out of range; choose 1 or 2")]
    Copies,
    /// Two copies were asked for, but the pool has only one server or rack that lends pages.
    #[error("two copies need two lending servers in different racks; add one, or store one copy")]
    OneRack,
}
