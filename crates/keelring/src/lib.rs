//! Borrow 4 KiB pages from a pool of remote memory whose servers run no allocator logic.
//!
//! ```no_run
//! # fn main() -> keelring::Result<()> {
//! let client = keelring::Client::open("pool.toml")?;
//! let mut page = client.grab()?;
//! page.write(0, b"spilled rows")?;
//!
//! let mut rows = [0; 12];
//! page.read(0, &mut rows)?;
//! drop(page); // It goes back to the pool, as it would if this process were killed.
//! client.close()
//! # }
//! ```
//!
//! One [`Client`] serves all the threads of a process. Grabs and returns touch only local memory;
//! one background thread talks to the servers.

pub mod admin;
mod background;
mod client;
mod clock;
mod error;
mod fork;
mod handoff;
mod headroom;
#[cfg(feature = "prometheus")]
pub mod metrics;
mod options;
mod page;
mod pool;
mod server_set;
mod shared;
mod stats;
mod warden;
mod worker;

pub use client::Client;
pub use error::{Busy, Error, Invalid, Result};
pub use keelring_protocol::layout::PAGE_SIZE;
pub use keelring_protocol::{Policy, Unusable};
pub use keelring_rdma::Device as RdmaDevice;
pub use keelring_verbs::{ConnectError, Key};
pub use options::{Intercept, Options};
pub use page::{LeaseId, Page};
pub use pool::{Pool, Transport};
pub use server_set::ServerSet;
pub use stats::{ServerStats, Stats};
pub use warden::Warden;

/// Not for users: the benchmark puts these in front of Redis, so that the comparison is fair.
#[doc(hidden)]
pub mod parts {
    pub use crate::clock::now;
    pub use crate::handoff::{Reserve, Signal};
    pub use crate::shared::RESERVE_LEN;
}
