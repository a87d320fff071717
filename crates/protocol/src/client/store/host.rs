//! What a store needs from the thread that calls it. The library and the simulator each provide it.

use std::time::Duration;

use crate::client::cache::{Cache, Grab, Handle, Platform, Refusal};
use crate::client::parcels::{Failure, ParcelError};
use crate::council::Unanswered;
use crate::{Instant, ServerId};

/// Why an attempt, or a whole call, has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreError<E> {
    /// The reason is one that a grab could have had.
    Refused(Refusal),
    /// The deadline has passed, although the servers answer.
    TimedOut,
    /// The wardens have not answered by the deadline.
    Wardens(Unanswered),
    /// Waiting cannot help.
    Final(E),
}

impl<E: From<ParcelError>> From<ParcelError> for StoreError<E> {
    fn from(error: ParcelError) -> Self {
        StoreError::Final(error.into())
    }
}

impl<E: From<ParcelError>> From<Failure> for StoreError<E> {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Parcel(error) => error.into(),
            Failure::Refused(refusal) => StoreError::Refused(refusal),
            Failure::TimedOut => StoreError::TimedOut,
            Failure::Wardens(why) => StoreError::Wardens(why),
        }
    }
}

/// A worker thread's means of grabbing, writing and waiting.
pub trait StoreHost {
    /// The platform of the client's cache.
    type Platform: Platform + ?Sized;
    /// A failure that waiting cannot mend.
    type Error;

    /// The client's cache.
    fn cache(&self) -> &Cache<Self::Platform>;

    /// Whether the caller has stopped waiting. Every deadline has then passed.
    fn is_interrupted(&self) -> bool {
        false
    }

    /// The server that had no memory behind its free pages, if that is why a write has failed.
    fn server_without_memory(_error: &Self::Error) -> Option<ServerId> {
        None
    }

    /// A random number below `bound`, which is not zero.
    fn random(&self, bound: usize) -> usize;

    /// Waits until this time.
    fn sleep_until(&self, until: Instant) -> impl Future<Output = ()>;

    /// Runs a grab to its end.
    fn grab(
        &self,
        grab: Grab<'_, Self::Platform>,
    ) -> impl Future<Output = Result<Vec<Handle>, Refusal>>;

    /// Returns pages.
    fn give_back(&self, pages: Vec<Handle>);

    /// Writes consecutive parts of `bytes` to the pages, and again if pages are left. After a failure no part can still land.
    /// A silent server or a stuck channel fails the write, unless `waits` is set. A lost lease
    /// counts as an unreachable server, and its notice is left for a grab to find.
    fn write(
        &self,
        pages: &[Handle],
        bytes: &[u8],
        deadline: Duration,
        waits: bool,
    ) -> impl Future<Output = Result<(), StoreError<Self::Error>>>;
}
