//! What can go wrong with a stream, and what to do about it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

/// The result of a call to a stream.
pub type Result<T> = std::result::Result<T, Error>;

/// Why a stream cannot be written or read.
#[derive(Clone, Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The pool had too few free pages, for longer than a return takes.
    #[error("the Keelring pool is full; see who holds it with `keelring status`, or add memory")]
    Full,
    /// Pages of this stream were held under a lease that has ended.
    #[error(
        "the lease on Keelring server {server} was lost, and this stream's pages with it, because \
         this process was silent too long or the server lost its memory; run the job again"
    )]
    LeaseLost {
        /// The server's place in the pool file.
        server: usize,
    },
    /// The pool was busy for longer than the stream's patience.
    #[error("the Keelring pool was still busy after {waited:.1?}: {why}")]
    Stalled {
        /// How long the stream waited.
        waited: Duration,
        /// The last refusal.
        why: crate::Busy,
    },
    /// Pages hold something other than what was written to them.
    #[error(
        "the Keelring pages at byte {offset} of this stream fail their checksum; run the job \
         again, and check the servers' memory and that their keep-alive is on"
    )]
    Corrupt {
        /// Where the corrupt chunk starts.
        offset: u64,
    },
    /// The client refused for another reason.
    #[error(transparent)]
    Pool(Arc<crate::Error>),
}

impl From<Error> for io::Error {
    fn from(error: Error) -> io::Error {
        let kind = match error {
            Error::Full => io::ErrorKind::StorageFull,
            Error::Stalled { .. } => io::ErrorKind::TimedOut,
            Error::Corrupt { .. } => io::ErrorKind::InvalidData,
            Error::LeaseLost { .. } | Error::Pool(_) => io::ErrorKind::Other,
        };
        io::Error::new(kind, error)
    }
}
