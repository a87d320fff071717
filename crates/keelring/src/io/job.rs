//! The part of a transfer that concerns one server.

use keelring_protocol::Instant;
use keelring_verbs::channel::{Direction, Extent};

use crate::{Busy, Error, Invalid, LeaseId, ServerSet};

/// The bytes that one transfer moves to or from one server.
pub(crate) struct Job {
    /// The job runs only while the client holds this lease. The pages need not be the client's own.
    pub lease: LeaseId,
    pub direction: Direction,
    /// The extents to move. Their addresses count from the start of page zero.
    pub extents: Vec<Extent>,
    /// The extent, if any, that runs only after all those before it. It begins a list.
    pub fence: Option<usize>,
    pub deadline: Instant,
    /// Whether the job waits for a silent server until its deadline.
    pub is_patient: bool,
}

/// Why a job failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Failure {
    /// The server is silent or its channels break, or the lease is no longer held.
    Unreachable,
    TimedOut,
    NoSpace,
    /// A page's number is beyond the server's last page.
    NoSuchPage,
    /// This machine refused a channel or a thread, with this `errno`.
    Resources(i32),
}

impl Failure {
    pub fn resources(error: &std::io::Error) -> Failure {
        Failure::Resources(error.raw_os_error().unwrap_or(rustix::io::Errno::NOMEM.raw_os_error()))
    }

    pub fn into_error(self, server: usize) -> Error {
        match self {
            Failure::Unreachable => Busy::Unreachable(ServerSet::only(server)).into(),
            Failure::TimedOut => Busy::TimedOut.into(),
            Failure::NoSpace => Error::NoSpace { server },
            Failure::NoSuchPage => Invalid::ForeignPage.into(),
            Failure::Resources(errno) => Error::io(format!("transfer pages of server {server}"))(
                std::io::Error::from_raw_os_error(errno),
            ),
        }
    }
}
