//! libkeelring, which offers the [`keelring`] crate to C and C++.
//!
//! The header `include/keelring.h` is generated from the comments in this crate. The header begins
//! with the rules for pointers that every call relies on.
//!
//! This crate adds one thing to the Rust library: it checks every page handle. In Rust, the types
//! make a second return of a page impossible. A C program can copy handles freely, so the module
//! `table` records which handles are still valid.

// The header states the one contract, for pointers, that all these functions share.
#![allow(clippy::missing_safety_doc)]

mod args;
mod client;
mod copies;
mod grab;
mod handle;
mod message;
mod parcels;
mod queue;
mod ranges;
mod returns;
mod run;
mod space;
mod stats;
mod status;
mod stream;
mod table;
mod transfer;

pub use client::*;
pub use grab::*;
pub use handle::Handle;
pub use message::keelring_last_error;
pub use parcels::*;
pub use queue::*;
pub use ranges::*;
pub use returns::*;
pub use run::*;
pub use space::*;
pub use stats::*;
pub use status::Status;
pub use stream::*;
pub use transfer::*;

/// The size of a page in bytes.
pub const KEELRING_PAGE_SIZE: usize = 4096;
const _: () = assert!(KEELRING_PAGE_SIZE == keelring::PAGE_SIZE);

/// The library's version, such as "0.1.0".
#[unsafe(no_mangle)]
pub extern "C" fn keelring_version() -> *const std::ffi::c_char {
    concat!(env!("CARGO_PKG_VERSION"), "\0").as_ptr().cast()
}
