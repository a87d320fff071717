//! The four verbs on an RDMA device, through libibverbs.
//!
//! A session is one TCP stream, one reliable connection for the allocator's verbs, and one more
//! for each [channel](crate::channel). The stream carries the handshake, the queue pairs' addresses
//! and a few pings, and never a verb. [`RdmaFabric`] is the client's end. A memory node builds
//! its end from the other public types here.
//!
//! libibverbs is loaded at run time, so the same program still runs where there is none.
//!
//! # Calls that block
//!
//! Posting and polling stay in user space. Every other call goes to the driver, and most go on to
//! the device's firmware, where they take about half a millisecond. Connecting to an address that
//! does not resolve takes a second. So no thread that keeps a lease or answers a ping makes such a
//! call, and that includes dropping any of the types here.

// From the device upwards.
mod address;
mod completion;
mod error;
mod memory_region;
mod nic;
mod queue_pair;
pub mod wire;

// The client's end.
mod channel;
mod clock_map;
mod domain;
mod driver_thread;
mod fabric;
mod gate;
mod node_stream;
mod opener;
mod preflight;
mod requester;
mod send_queue;
mod session;
mod transfers;
mod work_channel;
mod work_lists;

pub use completion::CompletionQueue;
pub use error::Error;
pub use fabric::RdmaFabric;
pub use memory_region::{Access, MemoryRegion};
pub use nic::Nic;
pub use preflight::Preflight;
pub use queue_pair::QueuePair;
