//! Why a change to a pool fails.

use crate::Fault;
use crate::council::Unanswered;

/// Why a change was not made, or not finished.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ChangeError {
    /// The change would be wrong. The text says why, and what to do.
    Refused(String),
    /// The server that is to be removed has so many clients.
    InUse(usize),
    /// The server that is to be removed has so many parts of parcels.
    HasParcels(usize),
    /// The wardens have not answered. The change may have been made or not.
    Wardens(Unanswered),
    /// A server that the change needs cannot be used. The change may have been made or not.
    Server {
        /// The server's number.
        server: usize,
        /// The server's address.
        address: String,
        /// What went wrong.
        fault: Fault,
    },
}

impl From<Unanswered> for ChangeError {
    fn from(why: Unanswered) -> ChangeError {
        ChangeError::Wardens(why)
    }
}
