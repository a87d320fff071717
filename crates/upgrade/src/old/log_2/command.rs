//! The changes to the map that the wardens commit. They lie on disks, so variants are only appended.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::Geometry;
use super::groups::Change;
use super::view::Map;
use crate::old::log_3::rules::Limit;
use crate::old::log_3::servers::{FormatRecord, Revision};
use crate::old::types::Forwarding;

/// A command, with a random number by which a repeat of it is known.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    /// Differs for each command, and stays the same when that command is sent again.
    pub nonce: u64,
    /// The change.
    pub command: Command,
}

/// A change to the map. One that concerns a server names the machine (`added`), the drain (`drained`)
/// or the format (`replaces`) that its author saw, and is refused if that has changed since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Makes the newest map that the servers have the wardens' own, unless they have a later one of that founding. The
    /// revision jumps past all that wardens before this `era` can have given out.
    Adopt { found: Map, era: u32 },
    /// Adds the servers of a pool that was founded while the wardens were away.
    Extension { founded: Map },
    /// Sets or unsets a limit.
    Limit { pattern: String, limit: Option<Limit> },
    /// Forbids a client to take a seat.
    Evict { client: u64 },
    /// Asks clients to read the keys in their pool files again.
    ReloadKeys,
    /// Keeps a free number for the node at an address.
    Reserve { server: usize, address: String },
    /// Makes the node for which a number is reserved a member.
    Add { server: usize, address: String, rack: String, format: FormatRecord, geometry: Geometry },
    /// Makes a server lend nothing more, or lend again.
    Drain { server: usize, added: Revision, is_draining: bool },
    /// Takes a draining server out of the pool. If it `is_lost`, so is whatever it held, or else its reservation.
    Remove { server: usize, drained: Revision, is_lost: bool },
    /// Gives a server's format up as lost, and records the one that takes its place.
    Formatted { server: usize, replaces: Option<u64>, format: FormatRecord, geometry: Geometry },
    /// Declares a server's rack. An empty name means none.
    Rack { server: usize, added: Revision, rack: String },
    /// Changes the groups, and not the map. This needs no nonce.
    Groups(Change),
    /// Sets or unsets the limit of a team.
    TeamLimit { pattern: String, pages: Option<u64> },
    /// Records how many pages some teams have.
    TeamUse { counts: Vec<(String, u64)> },
    /// Replaces or drops the forwardings of some servers' numbers.
    Forward { changes: Vec<(usize, Option<Forwarding>)> },
    /// Notes which run of a node serves a server's region, unless the last was another than `after`. The map stays as it is.
    Ran { server: usize, run: u64, after: Option<u64> },
    /// Names the servers whose copies of pairs are replaced. No other stays covered.
    Silent { servers: BTreeSet<usize> },
}
