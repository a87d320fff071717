//! The readers of formats 7, 11 and 12, and of versions 2 and 3 of the wardens' log.
//!
//! This module is *frozen*. It has its own copy of each type that was ever stored, so no change to another crate
//! alters how an old pool is read. A log means what the code that wrote it made of it, so fix no bug in [`log_2`] or
//! [`log_3`]. The result of all reading is a [`Description`](description::Description).

pub mod bytes;
pub mod description;
pub mod format_7;
pub mod header;
pub mod log;
mod log_2;
pub mod log_3;
pub mod moved_parts;
pub mod part;
pub mod parts;
pub mod region;
pub mod roll;
pub mod table;
pub mod types;
