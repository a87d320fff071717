//! What an operator does to a server, using only the four verbs that clients use.

mod add;
mod audit;
mod census;
mod claim;
mod error;
mod evict;
mod format;
mod found;
mod garbled;
mod groups;
mod guests;
mod leader;
mod member;
mod operator;
mod remove;
mod repair;
mod revive;
mod snapshot;
mod speed;
mod steadiness;
#[cfg(feature = "upgrade")]
mod upgrade;

pub use audit::{Audit, Holder, Whereabouts, audit};
pub use census::Census;
pub use error::ChangeError;
pub use format::{Format, format_alone};
pub use leader::{Leader, Surroundings};
pub use operator::Operator;
pub use repair::repair;
pub use snapshot::{GroupSnapshot, SeatSnapshot, Snapshot, refresh, snapshot};
pub use speed::{Speed, measure};
pub use steadiness::is_steady;
#[cfg(feature = "upgrade")]
pub use upgrade::Upgraded;

pub use crate::council::Wardens;
pub use crate::lease::free_stray_claims;
