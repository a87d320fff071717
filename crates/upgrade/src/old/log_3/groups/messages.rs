//! What a client told the leader about its groups. Both versions of the log store that.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::old::types::GroupId;

/// A client's change to its memberships. It has one of these under way at a time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attendance {
    /// The client's id, as far as a seat shows it.
    pub client: u64,
    /// The client's name.
    pub name: String,
    /// Rises with each change, so that one which arrives late or again does nothing. A client that only
    /// shows that it is running repeats its last ticket.
    pub ticket: u64,
    /// Rises with each request.
    pub call: u64,
    /// What becomes of its earlier memberships.
    pub stay: Stay,
    /// The name and the keep time of each group that it joins, or makes.
    pub joins: Vec<(String, Duration)>,
    /// The servers on which it has seats. Only version 2 of the log reads this.
    pub homes: Vec<usize>,
    /// Those of them on which it has just renewed.
    pub renews: Vec<usize>,
}

/// In which groups a client stays.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stay {
    /// In all but these.
    Except(Vec<GroupId>),
    /// In just these, whatever the wardens have heard before.
    Only(Vec<GroupId>),
}
