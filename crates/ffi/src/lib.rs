//! libkeelring: the [`keelring`] crate for C and C++. `include/keelring.h` is generated from the
//! comments here, and begins with the rules for pointers that every call relies on.
//!
//! All that this crate adds is distrust. Rust's types make a second return of a page impossible;
//! C copies handles freely, so `table` records which ones are good.

// The header states the one contract, for pointers, that all these functions share.
#![allow(clippy::missing_safety_doc)]

mod args;
mod client;
mod grab;
mod handle;
mod message;
mod parcels;
mod queue;
mod ranges;
mod returns;
mod stats;
mod status;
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
pub use stats::*;
pub use status::Status;
pub use transfer::*;

/// The size of a page in bytes.
pub const KEELRING_PAGE_SIZE: usize = 4096;
const _: () = assert!(KEELRING_PAGE_SIZE == keelring::PAGE_SIZE);

/// The library's version, such as "0.1.0".
#[unsafe(no_mangle)]
pub extern "C" fn keelring_version() -> *const std::ffi::c_char {
    concat!(env!("CARGO_PKG_VERSION"), "\0").as_ptr().cast()
}
