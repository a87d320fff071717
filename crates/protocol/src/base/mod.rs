//! What every other module may use: time, the numbers, errors, events and wake-ups.

pub(crate) mod event;
pub(crate) mod fault;
pub(crate) mod held_page;
pub(crate) mod ids;
pub(crate) mod jobs;
pub mod notify;
pub(crate) mod racks;
pub(crate) mod round_trips;
pub(crate) mod runtime;
pub(crate) mod server_set;
pub(crate) mod server_table;
pub mod timing;
pub mod tuning;
#[doc(hidden)]
pub mod turns;
