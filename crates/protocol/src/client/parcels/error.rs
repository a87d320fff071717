//! Why a call on a group or a parcel fails.

use crate::ServerSet;
use crate::client::cache::Refusal;
use crate::council::Unanswered;

/// What is wrong with a group or a parcel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
#[non_exhaustive]
pub enum ParcelError {
    /// The pool has no such parcel. Somebody has freed it, or has begun to, or its group has ended,
    /// or a server has lost its memory, or the reference is of another pool and names a server that
    /// this pool has had.
    #[error(
        "the parcel is gone: it was freed, its group ended, or a server lost its memory; \
         make it again"
    )]
    Gone,
    /// The group was closed, or it has expired.
    #[error("the group has ended, and its parcels with it; join it anew")]
    GroupEnded {
        /// The server's place in the pool file.
        server: usize,
    },
    /// The group lives, but a list could lack parcels. A server on which it had sealed has lost its memory,
    /// was removed by force or was repaired. Or the wardens have lost their disks. A read or a seal gives this
    /// if so many servers were lost that nothing says which of the group's parcels there were freed.
    #[error(
        "the group's parcels on server {server} are lost or in doubt; list the surviving ones, or \
         close the group and start again"
    )]
    PartlyLost {
        /// The server's place in the pool file.
        server: usize,
    },
    /// Every slot of a server's parcel table is in use, and the table cannot grow.
    #[error(
        "server {server} has no room for another parcel; free some, make larger ones, or see whether its \
         file system is full"
    )]
    TableFull {
        /// The server's place in the pool file.
        server: usize,
    },
    /// A server has no room for the share of another group, which a group's first seal there needs.
    #[error(
        "server {server} has no room for another group; close some, or format with more --parcel-slots"
    )]
    TooManyGroups {
        /// The server's place in the pool file.
        server: usize,
    },
    /// The parcel would take its group beyond the most pages that the operator lets it hold.
    #[error("the group is at its limit; free some parcels, or raise it with `keelring limit`")]
    OverLimit,
    /// Some of a parcel's bytes fail their checksum, or the record of its pages does, and no other copy has them.
    #[error(
        "a parcel on server {server} is damaged; free it and make it again, and run `keelring audit \
         --repair` if it cannot be freed"
    )]
    Corrupt {
        /// The server's place in the pool file.
        server: usize,
    },
}

/// Why a call of [`Parcels`](super::Parcels) failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// The reason is the group's or the parcel's.
    Parcel(ParcelError),
    /// The reason is one that a grab could have had too.
    Refused(Refusal),
    /// The deadline has passed, although the servers answer.
    TimedOut,
    /// The wardens have not answered by the deadline.
    Wardens(Unanswered),
}

impl Failure {
    /// The wardens are moving parts, or have moved them since we looked. The call may soon succeed.
    pub const MOVING: Failure = Failure::Refused(Refusal::Contention);

    pub(super) fn unreachable(server: usize) -> Failure {
        Failure::Refused(Refusal::Unreachable(ServerSet::only(server)))
    }
}

impl From<ParcelError> for Failure {
    fn from(error: ParcelError) -> Failure {
        Failure::Parcel(error)
    }
}
