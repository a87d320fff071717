//! What only format 7 has. It had no wardens, so its servers alone kept the groups and the settings.

mod groups;
mod settings;

pub use groups::{Entry, shares};
pub use settings::Settings;
