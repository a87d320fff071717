//! What an operator does to a server, with the same four verbs as everyone else.

mod audit;
mod format;
mod repair;
mod speed;
mod survey;

pub use audit::{Audit, Holder, Whereabouts, audit};
pub use format::{Format, check_format, format};
pub use repair::repair;
pub use speed::{Speed, measure};
pub use survey::{SeatSurvey, Survey, survey};
