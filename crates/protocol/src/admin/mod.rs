//! What an operator does to a server, using only the four verbs that clients use.

mod audit;
mod evict;
mod format;
mod operator;
mod remove;
mod repair;
mod snapshot;
mod speed;

pub use audit::{Audit, Holder, Whereabouts, audit};
pub use format::{Format, check_format, format, format_with_settings};
pub use operator::{ChangeError, Operator, PoolSettings};
pub use repair::repair;
pub use snapshot::{GroupSnapshot, SeatSnapshot, Snapshot, snapshot};
pub use speed::{Speed, measure};

pub use crate::lease::free_stray_claims;
