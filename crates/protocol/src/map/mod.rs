//! The pool's map: its servers, its limits and its evictions.
//!
//! The wardens decide the [`Map`]. Each [`Command`] that they commit raises its revision, and every
//! server stores a copy. Only committed maps are ever stored, so anybody may pass one on, and of two
//! copies the higher revision wins. Clients read the copies, and never need a warden for that.
//!
//! The first format begins a pool's *history*, whose random id is in the map and in every region's header. Maps of two
//! histories are never compared.

mod changes;
#[doc(hidden)]
pub mod codec;
mod command;
pub mod groups;
mod guess;
mod guesses;
#[doc(hidden)]
pub mod import;
mod packed;
mod region_run;
mod request;
mod room;
mod rules;
#[doc(hidden)]
pub mod servers;
mod store;
mod superseded;
mod teams;

mod view;

pub use command::{Command, Order};
pub use region_run::RegionRun;
pub use request::Request;
pub use request::Troubles;
#[doc(hidden)]
pub use request::{ImportPiece, ImportReply, Reply};
pub use rules::{EVICTIONS_MAX, LIMITS_MAX, Limit, check_limits};
pub(crate) use servers::check_rack;
pub use servers::{
    ADDRESS_LEN_MAX, AddedServer, AddedServers, FormatRecord, RACK_LEN_MAX, Revision, machine_at,
};
pub use store::{Stored, load, publish};
#[doc(hidden)]
pub use store::{initial, load_beside, load_news, load_testimony, mend, stamp, try_store};
pub use teams::{GRANT_LIFE, Team, Wish};
pub use view::Map;
