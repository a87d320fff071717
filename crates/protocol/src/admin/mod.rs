//! What an operator does to a server, with the same four verbs as everyone else.

mod audit;
mod format;
mod probe;
mod repair;
mod survey;

pub use audit::{Audit, Holder, Whereabouts, audit};
pub use format::{Format, check_format, format};
pub use probe::{Speed, measure};
pub use repair::repair;
pub use survey::{SeatSurvey, Survey, survey};
