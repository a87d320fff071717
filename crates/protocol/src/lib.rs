//! Keelring's protocol: how clients share a ring of free pages with one-sided verbs alone, and
//! lose nothing when they crash.
//!
//! There are no sockets, threads or clocks here. A [`Host`] supplies time and randomness, a
//! [`Fabric`](keelring_verbs::Fabric) the verbs, and a [`Desk`] the workers, so the simulator runs
//! exactly the code that ships.
//!
//! # The invariant
//!
//! Every page is in exactly one of:
//!
//! - a FULL slot;
//! - a seat's committed ledger;
//! - a TAKING slot whose move is not committed;
//! - a FILLING slot whose move is committed.
//!
//! [`admin::audit`] is its executable form.
//!
//! # The modules, from the bottom up
//!
//! | module    | idea |
//! |-----------|------|
//! | [`timing`] | the periods on which the promises rest |
//! | [`layout`] | what a server's memory holds, and how each word is packed |
//! | `flow`    | how fast a ring's batches are taken |
//! | `remote`  | one session with a formatted server |
//! | `ring`    | tickets, claims on slots, and the sweep for stragglers |
//! | `ledger`  | the log of what a seat holds |
//! | `seat`    | the lease, and moving batches between the ring and a ledger |
//! | `watch`   | finding and adopting the seats of dead clients |
//! | `refill`  | how many pages a client takes from which server, and when it gives |
//! | `link`    | one client's whole life on one server |
//! | [`admin`] | format, survey, audit and repair |

pub mod admin;
mod event;
mod fault;
mod flow;
mod host;
pub mod layout;
mod ledger;
mod link;
mod refill;
mod remote;
mod ring;
mod seat;
pub mod timing;
mod watch;

pub use event::{Branch, Event};
pub use fault::{Fault, Unusable};
pub use host::{Host, Instant};
pub use link::{DataError, DataPath, Desk, Link, Outlook, Supply, run_warden};
pub use refill::{Plan, Planner, Policy, RingView, Tally};
pub use remote::{Remote, Server};
