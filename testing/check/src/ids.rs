//! The names of clients and pages.

use serde::{Deserialize, Serialize};

/// One process. A restarted client has a new id.
pub type ClientId = u32;

/// A page of the pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PageId {
    /// The page's server.
    pub server: u32,
    /// The page's number on that server.
    pub index: u32,
}
