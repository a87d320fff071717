//! The pool's map: its servers, its limits and its evictions.
//!
//! The wardens decide the [`Map`]. Each [`Command`] that they commit raises its revision, and every
//! server stores a copy. Only committed maps are ever stored, so anybody may pass one on, and of two
//! copies the higher revision wins. Clients read the copies, and never need a warden for that.
//!
//! A pool that has never had a warden has a *fixed* map, of revision zero. That has the servers and
//! the limits of the pool file, and nothing in it changes but the servers' formats.

mod codec;
mod command;
pub mod groups;
mod inherited;
mod request;
mod rules;
mod servers;
mod state;
mod store;
mod teams;
mod view;

pub use command::{Command, Order};
pub(crate) use request::Reply;
pub use request::Request;
pub use rules::{EVICTIONS_MAX, LIMITS_MAX, Limit, check_limits};
pub use servers::{ADDRESS_LEN_MAX, FormatRecord, RACK_LEN_MAX, Revision, machine_at};
pub use state::State;
pub use store::{Stored, load, publish};
pub(crate) use store::{initial, load_beside, load_news, load_testimony, mend, stamp, try_store};
pub use teams::Team;
pub use view::Map;

#[cfg(test)]
mod tests;
