//! Keelring's control plane: what the wardens' leader decides and does.
//!
//! This crate is a part of the `keelring` command, and its interface may change in any release. No client links it.
//! Like the protocol, it has no sockets, threads or clocks, so the simulator runs the code that ships.

#![forbid(unsafe_code)]

mod leader;
#[doc(hidden)]
pub mod moved_parts;
mod revive;
pub mod state;

pub use leader::Leader;
