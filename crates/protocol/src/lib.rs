//! Keelring's protocol: how clients share a ring of free pages with one-sided verbs alone, and
//! lose nothing when they crash.
//!
//! This crate has no sockets, threads or clocks. A [`Runtime`] supplies time and randomness. A
//! [`Fabric`](keelring_verbs::Fabric) supplies the verbs, and a [`Platform`](cache::Platform) wakes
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
//! | [`timing`] | the periods on which the promises rest |
//! | [`layout`] | what a server's memory holds, and how each word is packed |
//! | [`tuning`] | every number that shapes performance, with its reason |
//! | `connection`  | one session with a formatted server |
//! | [`settings`] | what an operator can change while the pool runs |
//! | `ring`    | tickets, claims on slots, and the sweep for skipped batches |
//! | `ledger`  | the log of what a seat holds |
//! | `lease`    | the lease, and moving batches between the ring and a ledger |
//! | `lease::detector`   | finding and reclaiming the seats of dead clients |
//! | `policy` | how many pages a client takes from which server, and when it gives |
//! | [`cache`] | the reserves and outboxes between the workers and the background thread |
//! | [`parcels`] | groups, and the pages that are sealed into them |
//! | [`store`] | how parcels and streams get pages, and wait for their servers |
//! | [`transfer`] | reading and writing the contents of pages |
//! | `driver`    | one client's whole life on one server |
//! | `background` | the one constructor of a client, [`Background::new`] |
//! | [`admin`] | format, snapshot, audit and repair |

#![forbid(unsafe_code)]

pub mod admin;
mod background;
pub mod cache;
mod connection;
mod driver;
mod event;
mod fault;
pub mod layout;
mod lease;
mod ledger;
pub mod notify;
pub mod parcels;
mod policy;
mod ring;
mod round_trips;
mod runtime;
pub mod settings;
pub mod store;
pub mod timing;
pub mod transfer;
pub mod tuning;

pub use background::{Background, ClientConfig, UndrivenServer};
pub use connection::{Connection, Server};
pub use driver::{AddressListener, SessionListener, run_warden};
pub use event::{Branch, Event, Grounds};
pub use fault::{Fault, Unusable};
pub use policy::{Policy, RingView};
pub use ring::Waiting;
pub use runtime::{Instant, Runtime};
