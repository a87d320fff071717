//! The pool's map: its servers, its limits and its evictions.
//!
//! The wardens decide the [`Map`]. Each [`Command`] that they commit raises its revision, and every
//! server stores a copy. Only committed maps are ever stored, so anybody may pass one on, and of two
//! copies the higher revision wins. Clients read the copies, and never need a warden for that.
//!
//! A pool that has never had a warden has a *fixed* map, of revision zero. That has the servers and
//! the limits of the pool file, and nothing in it changes but the servers' formats.
//!
//! # Adoption
//!
//! The first leader *adopts* the newest map that the servers have. It asks them again after each cold start, since
//! the wardens' disks may have gone back, and answers no command until it has. Half of the servers must answer, or
//! all if any has a newer map than the wardens. A server for which the warden's pool file has `""` is not awaited.
//! The revision then jumps past all that earlier wardens can have given out.
//!
//! If every server is blank, nobody can find the wardens, and a format founds a pool with a fixed map. The wardens
//! *take over* each new region that lies in the same file as the server's last. They add the servers that they
//! lack, and publish their own map. Clients keep their leases. A region on another path may be a mistake. It is
//! taken over only if its format is provably the later one, and its node has a stamp. Otherwise it
//! needs `keelring format --force`. If other wardens have adopted the new pool, wardens that start on the old disks
//! adopt it too.

mod adoption;
mod codec;
mod command;
pub mod groups;
mod inherited;
mod region_run;
mod request;
mod rules;
mod servers;
mod state;
mod store;
mod superseded;
mod teams;
mod toll;
mod tolling;
mod view;

pub use command::{Command, Order, Proof};
pub use region_run::RegionRun;
#[doc(hidden)]
pub use request::Reply;
pub use request::Request;
pub use request::Troubles;
pub use rules::{EVICTIONS_MAX, LIMITS_MAX, Limit, check_limits};
pub(crate) use servers::check_rack;
pub use servers::{
    ADDRESS_LEN_MAX, AddedServer, AddedServers, FormatRecord, RACK_LEN_MAX, Revision, machine_at,
};
pub use state::State;
pub use store::{Stored, load, publish};
#[doc(hidden)]
pub use store::{initial, load_beside, load_news, load_testimony, mend, stamp, try_store};
pub use teams::Team;
pub use view::Map;

#[cfg(test)]
mod tests;
