//! What an operator does to a server, using only the four verbs that clients use.

mod add;
mod audit;
#[doc(hidden)]
pub mod census;
#[doc(hidden)]
pub mod claim;
mod error;
#[doc(hidden)]
pub mod evict;
#[doc(hidden)]
pub mod format;

mod garbled;
mod groups;
mod member;
mod operator;
mod remove;
mod repair;
mod snapshot;
mod speed;
mod steadiness;
mod surroundings;

pub use audit::{Audit, Holder, Whereabouts, audit};
pub use census::Census;
pub use error::ChangeError;
pub use format::Format;
pub use operator::{Operator, Recollection};
pub use repair::repair;
pub use snapshot::{GroupSnapshot, SeatSnapshot, Snapshot, refresh, snapshot};
pub use speed::{Speed, measure};
pub use steadiness::is_steady;
pub use surroundings::Surroundings;

pub use crate::council::Wardens;
pub use crate::lease::free_stray_claims;
