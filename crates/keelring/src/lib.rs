//! Borrow 4 KiB pages from a pool of remote memory whose servers run no allocator logic.
//!
//! ```
//! # let (_running, pool, pool_file) = include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/doc/pool.rs"));
//! let client = keelring::Client::open(pool_file)?;
//! let mut page = client.grab_within(std::time::Duration::from_secs(30))?;
//! page.write(0, b"spilled rows")?;
//!
//! let mut rows = [0; 12];
//! page.read(0, &mut rows)?;
//! drop(page); // Returns the page. So would the death of this process.
//! client.close()?;
//! # Ok::<(), keelring::Error>(())
//! ```
//!
//! One [`Client`] serves all the threads of a process. A thread *grabs* a [`Page`] from the client's
//! local cache, and *returns* the page by dropping it. One background thread refills the cache, and
//! renews the client's *lease* on each server that it uses. If the process dies, its leases expire, and the
//! wardens or other clients recover its pages.
//!
//! # Where to look
//!
//! | To do this | Use |
//! |---|---|
//! | Find a pool's servers | [`Pool`], which reads the file that `keelring up` or `keelring init` wrote |
//! | Grab many pages at once | [`Client::grab_exact`], [`Client::grab_up_to`] |
//! | Read or write many pages | [`Client::read_ranges`], or [`Client::submit_read`] for a future |
//! | Keep a temporary file in the pool | [`stream::Stream`] |
//! | Hand data to other processes | [`Group`], whose *parcels* outlive their writer |
//! | Decide what to do after a failure | [`Error`] |
//! | Administer a pool | [`admin`] |
//!
//! Calls may block, but none of them starts an event loop on the calling thread. The calls can
//! therefore be made from inside an asynchronous runtime.
//!
//! # Features
//!
//! - `rdma` adds the transport on libibverbs. Without it, verbs are emulated over TCP.
//! - `prometheus` adds the module `metrics`, which formats a client's statistics for Prometheus.
//! - `testing` adds the hooks that Keelring's own tests use. Those hooks may change in any release.

#![warn(missing_debug_implementations, clippy::missing_errors_doc)]

pub mod admin;
mod calls;
mod client;
mod data;
mod error;
mod io;
mod keeper;
mod options;
mod os;
mod page;
mod pool;
mod runtime;
mod shared;
mod sinks;
mod space;
mod stats;

pub use client::Client;
pub use data::parcels::{Group, Parcel, ParcelRead, ParcelWriter, PutManyError};
pub use data::run::Run;
pub use data::stream;
pub use data::transfer::{Buffer, ReadRange, RegisteredMemory, Transfer, WriteRange};
pub use error::invalid::Invalid;
pub use error::{Busy, Error, Result};
pub use io::TransferStats;
pub use keelring_protocol::client::parcels::{BadReference, ListedParcel, ParcelError, ParcelRef};
pub use keelring_protocol::client::store::StoreOptions;
pub use keelring_protocol::layout::PAGE_SIZE;
pub use keelring_protocol::{LeaseId, Policy, ServerSet, Unusable};
pub use keelring_verbs::RdmaDevice;
pub use keelring_verbs::{ConnectError, Key, Level};
pub use options::Options;
#[cfg(feature = "testing")]
pub use options::{Intercept, PleaIntercept};
pub use os::waits::{interruptible, with_deadline};
pub use page::Page;
pub use pool::{Pool, Transport};
pub use space::Space;
#[cfg(feature = "prometheus")]
pub use stats::metrics;
pub use stats::{ServerStats, Stats};

/// Parts of the client that Keelring's other crates reuse. They are not for users.
///
/// The benchmark puts the same cache in front of Redis, so that the comparison is fair.
#[doc(hidden)]
pub mod parts {
    pub use crate::admin::warden::Warden;
    pub use crate::os::log_queue::LogQueue;
    pub use crate::os::waits::poll;
    pub use crate::runtime::council::{PoolReach, run_event_loop};
    pub use crate::{
        os::ahead::looking_ahead,
        os::clock::now,
        os::platform::Reserves,
        os::platform::{prefetch, thread_hint},
        page::check_lease,
        page::check_renewed,
        page::return_if,
        runtime::outrank_workers,
    };
    #[cfg(feature = "testing")]
    pub use crate::{
        os::clock::CycleCounter, os::platform::block_on, os::registry::spend_lease_ids,
        os::sync::EventCount,
    };
    pub use keelring_protocol::client::cache::Handle as PageName;
    pub use keelring_verbs::is_own_address;
}
