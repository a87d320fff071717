//! What an operator does to a server, using only the four verbs that clients use.

mod add;
mod audit;
mod claim;
mod evict;
mod format;
mod found;
mod operator;
mod remove;
mod repair;
mod revive;
mod snapshot;
mod speed;

pub use audit::{Audit, Holder, Whereabouts, audit};
pub use format::{Format, format_alone};
pub use operator::{ChangeError, Operator, PoolSettings};
pub use repair::repair;
pub use revive::Revival;
pub use snapshot::{GroupSnapshot, SeatSnapshot, Snapshot, snapshot};
pub use speed::{Speed, measure};

pub use crate::lease::free_stray_claims;
