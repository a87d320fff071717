//! The changes to the map that the wardens commit. They are sent between releases, so variants are only appended.

use std::collections::BTreeSet;

use keelring_verbs::Lifetime;
use serde::{Deserialize, Serialize};

use super::groups::Change;
use super::rules::Limit;
use super::servers::{FormatRecord, Revision};

use crate::layout::{Forwarding, Geometry};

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
#[allow(missing_docs, reason = "the fields are explained with their commands")]
pub enum Command {
    /// Sets or unsets a limit.
    Limit { pattern: String, limit: Option<Limit> },
    /// Forbids a client to take a seat.
    Evict { client: u64 },
    /// Asks clients to read the keys in their pool files again.
    ReloadKeys,
    /// Keeps a free number for the node at an address.
    Reserve { server: usize, address: String },
    /// Makes the node for which a number is reserved a member.
    Add {
        server: usize,
        address: String,
        rack: String,
        format: FormatRecord,
        geometry: Geometry,
        lifetime: Lifetime,
    },
    /// Makes a server lend nothing more, or lend again.
    Drain { server: usize, added: Revision, is_draining: bool },
    /// Takes a draining server out of the pool. If it `is_lost`, so is whatever it held, or else its reservation.
    Remove { server: usize, drained: Revision, is_lost: bool },
    /// Gives a server's format up as lost, and records the one that takes its place.
    Formatted {
        server: usize,
        replaces: Option<u64>,
        format: FormatRecord,
        geometry: Geometry,
        lifetime: Lifetime,
    },
    /// Declares a server's rack. An empty name means none.
    Rack { server: usize, added: Revision, rack: String },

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

    /// Shuts out a region whose place a copy has taken.
    Supersede { original: super::RegionRun },
    /// Changes the groups, and not the map. This needs no nonce.
    Groups(Change),
    /// Publishes the list of wardens.
    Wardens(crate::council::WardenList),
    /// Raises the pool's level. Its author has seen that every warden, node and seat has that.
    Level(u8),
}
