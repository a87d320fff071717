//! The list of a pool's wardens.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// The wardens' addresses. The pool file has the first list, and the map has the one that the wardens have committed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WardenList {
    /// Rises with each change of the addresses.
    pub epoch: u64,
    /// Each warden's `host:port`.
    pub addresses: BTreeSet<String>,
}
