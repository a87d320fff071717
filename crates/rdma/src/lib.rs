//! The four verbs on an RDMA device, through libibverbs.
//!
//! A session is two reliable connections and one TCP stream. The stream carries the handshake and
//! the keep-alive, and never a verb. [`RdmaFabric`] is the client's end. [`start_node`] starts the
//! other, which registers its region and connects queue pairs, but posts no work and polls no
//! completions.
//!
//! Without the cargo feature `ibverbs` both are there, and answer [`Error::NotBuilt`]. With
//! it, the library is loaded at run time, so the same binary still runs where there is none.

#[cfg(not(feature = "ibverbs"))]
mod absent;
mod error;
#[cfg(feature = "ibverbs")]
mod ibverbs;

#[cfg(not(feature = "ibverbs"))]
pub use absent::{RdmaFabric, start_node};
pub use error::Error;
#[cfg(feature = "ibverbs")]
pub use ibverbs::{RdmaFabric, start_node};
use serde::{Deserialize, Serialize};

/// Which device to use: perftest's `-d`, `-i` and `-x`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Device {
    /// Such as `mlx5_0`. By default it is the device that has the IP address of the session's TCP
    /// stream, or else the first whose port is up.
    #[serde(rename = "device")]
    pub name: Option<String>,
    /// Counted from 1.
    pub port: u8,
    /// By default it is the RoCE v2 entry for that IP address.
    pub gid_index: Option<u8>,
}

impl Default for Device {
    fn default() -> Self {
        Self { name: None, port: 1, gid_index: None }
    }
}
