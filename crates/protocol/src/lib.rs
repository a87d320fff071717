//! Keelring's protocol: how clients share a ring of free pages with one-sided verbs alone, and
//! lose nothing when they crash.
//!
//! This crate has no sockets, threads or clocks. A [`Runtime`] supplies time and randomness. A
//! [`Fabric`](keelring_verbs::Fabric) supplies the verbs, and a [`Platform`](client::cache::Platform) wakes
//! the workers. The simulator has its own versions of all three, and so runs the code that ships.
//!
//! # The invariant
//!
//! Free page ids lie in the *slots* of a ring. Each client has a *seat*, whose *ledger* lists the
//! client's pages. A *move* passes a batch of ids between a slot and a ledger. The client first
//! claims the slot, as TAKING or FILLING, and then *commits* the move with one CAS on its seat.
//!
//! At every moment, each page is in exactly one of these places:
//!
//! - a FULL slot, of the ring or of the parcel table;
//! - a seat's committed ledger;
//! - a TAKING slot whose move is not committed;
//! - a FILLING slot whose move is committed.
//!
//! [`admin::audit`] checks the invariant. `docs/protocol.md` in the repository explains why it
//! holds, and `docs/architecture.md` has a glossary.
//!
//! # The modules, from the bottom up
//!
//! | module    | idea |
//! |-----------|------|
//! | [`base`] | time, errors, events, and the numbers on which promises and performance rest |
//! | [`layout`] | what a server's memory holds, and how each word is packed |
//! | `connection`  | one session with a formatted server |
//! | [`council`] | how the wardens are found and called |
//! | [`map`] | the servers, limits and evictions, as the wardens decide them |
//! | `ring`    | tickets, claims on slots, and the sweep for skipped batches |
//! | `ledger`  | the log of what a seat holds |
//! | `lease`    | the lease, moving batches between the ring and a ledger, and reclaiming dead clients |
//! | [`client`] | a client's cache, policy, drivers, transfers and parcels |
//! | [`admin`] | format, snapshot, audit and repair |

#![forbid(unsafe_code)]

pub mod admin;
pub mod base;
pub mod client;
#[doc(hidden)]
pub mod connection;
pub mod council;
pub mod layout;
#[doc(hidden)]
pub mod lease;
mod ledger;
pub mod map;
#[doc(hidden)]
pub mod ring;

pub use base::event::{Branch, Event, Grounds};
pub use base::fault::{Fault, Unusable};
pub use base::held_page::HeldPage;
pub use base::ids::{LeaseId, SERVERS_MAX, ServerId};
pub use base::runtime::{Instant, Runtime};
pub use base::server_set::ServerSet;
pub use base::server_table::ServerTable;
pub use client::driver::{AddressListener, DialQueue, DialReason, SessionListener, run_warden};
pub use client::policy::{Policy, RingView};
pub use client::{Background, ClientConfig, Survey, UndrivenServer};
pub use connection::{Connection, Server};
#[doc(hidden)]
pub use keelring_verbs::planted;
pub use lease::Verdicts;
pub use ledger::Positions;
pub use ring::Waiting;
