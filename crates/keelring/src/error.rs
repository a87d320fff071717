//! What can go wrong, and what to do about it.

use keelring_protocol::Unusable;

use crate::LeaseId;

/// The result of a call to Keelring.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed.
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
        /// Its place in the pool file.
        server: usize,
        /// Its address there.
        address: String,
        /// Why not, and the remedy.
        reason: Unusable,
    },
    /// An operator's command got no answer from its server.
    #[error("server {server} ({address}) does not answer: {detail}")]
    NoAnswer {
        /// Its place in the pool file.
        server: usize,
        /// Its address there.
        address: String,
        /// What the transport said.
        detail: String,
    },
    /// An argument or a file is wrong. The text says how to mend it.
    #[error("{0}")]
    Invalid(String),
    /// This machine refused something.
    #[error("cannot {action}: {error}")]
    Io {
        /// What was being done.
        action: String,
        /// What the system said.
        error: std::io::Error,
    },
}

/// Why a call could not finish in time.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Busy {
    /// Pages may be free, but are on their way or in other clients' reserves.
    #[error("pages did not arrive in time; try again, or allow a longer deadline")]
    Contention,
    /// These servers have not answered lately.
    #[error("servers {0:?} are unreachable; try again, or run `keelring doctor`")]
    Unreachable(Vec<usize>),
    /// Some pages are free, but fewer than an all-or-nothing grab asked for.
    #[error("fewer pages are free than were asked for; ask for fewer, or use `grab_up_to`")]
    TooFew,
    /// These servers answer, but a closing client has long been unable to give them any page.
    #[error("servers {0:?} answer, but took no pages back for 30 s; run `keelring doctor`")]
    Stalled(Vec<usize>),
}

impl Error {
    pub(crate) fn io<E: Into<std::io::Error>>(
        action: impl Into<String>,
    ) -> impl FnOnce(E) -> Error {
        |error| Error::Io { action: action.into(), error: error.into() }
    }
}
