//! The reader of format 7. Only slot words and parts are read by today's code, because an upgrade keeps those.

mod groups;
mod region;
mod settings;
mod table;

pub(super) use groups::{Entry, Share, shares};
pub(super) use region::{Region, decode_header, read};
pub(super) use settings::Settings;
pub(super) use table::{Kept, settled_table};
