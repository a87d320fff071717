//! What the wardens' leader is asked.

use serde::{Deserialize, Serialize};

use super::command::Order;
use super::groups::{Attendance, Closing};
use super::view::Map;
use crate::layout::{Copies, GroupId};

/// Each kind has its own kind of reply. Any request may arrive again, and much later.
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Asks for a `Reply` with every change that was confirmed before.
    Read,
    /// Asks for a `Reply` with this change too.
    Commit(Box<Order>),
    /// Gets an `Attended`.
    Attend(Attendance),
    /// Opens a group's share of a server for parts with so many copies, and gets an `Entered`.
    Enter(GroupId, usize, Copies),
    /// Gets the `Records` of one group, or of all.
    Describe(Option<GroupId>),
    /// Ends a group, and gets a `Closed`.
    Close(Closing),
    /// Gets the [`Troubles`].
    Troubles,
    /// Gets the servers with which the leader has no session.
    Unreached,
    /// Begins a pool with this [first](Map::first) map, unless there is one, and gets a `Reply`.
    Create(Box<Map>),
    /// Has the leader look at a server that was just formatted. The empty reply comes once it is marked, or after a while.
    Greet(usize),
    /// Rebuilds the log if that is needed, and gives up these servers. Gets the [`Troubles`] that remain, or a refusal.
    /// The addresses are those of the command's pool file, which may be newer than the leader's.
    Recover(Vec<usize>, Vec<String>),
    /// Hands over an upgraded pool, and gets an [`ImportReply`].
    Import(ImportPiece),
    /// Asks whether any leader has used a server's region.
    HasMet(usize),
    /// Asks how many pages a client of a team may have taken, for the next [`GRANT_LIFE`](super::GRANT_LIFE).
    Room(super::Wish),
    /// Gets the geometry of a server's latest format, if it has had one, or a refusal. This is of level 14.
    LastGeometry(usize),
}

/// What the wardens' leader needs an operator for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Troubles {
    /// The servers for which its decisions wait, and the way out.
    pub wait: Option<String>,
    /// A lost server that may have had all of a group which the wardens have forgotten. New groups are partly lost meanwhile.
    pub forgotten_loss: Option<usize>,
    /// The servers that know of decisions which the log lacks.
    pub ahead: Vec<usize>,
}

/// The map, or why a command was refused.
pub type Reply = Result<Map, String>;

/// A piece of an encoded `Import`, which may be longer than a request.
#[derive(Serialize, Deserialize)]
pub struct ImportPiece {
    /// The length and the checksum of the whole.
    pub whole: (u64, u32),
    /// Where in the whole this piece lies.
    pub offset: u64,
    /// The piece.
    pub bytes: Vec<u8>,
}

impl ImportPiece {
    /// A piece that belongs nowhere. Wardens of every release check its sender's key, with or without a pool, and decide nothing.
    pub const STRAY: ImportPiece =
        ImportPiece { whole: (1, 0), offset: u64::MAX, bytes: Vec::new() };
}

/// The offset of the piece that the leader wants next, or `None` once its log has the pool, or a refusal.
pub type ImportReply = Result<Option<u64>, String>;
