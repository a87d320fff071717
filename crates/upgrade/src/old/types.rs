//! The small types that both regions and logs store. A log has their fields in this order.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub const SERVERS_MAX: usize = 1 << 10;
pub const NAME_LEN_MAX: usize = 64;

/// The size of each buffer for a copy of the map.
pub const MAP_LEN_MAX: usize = 116 << 10;

/// The shortest lease, which was also the usual one before format 12.
pub const LEASE: Duration = Duration::from_secs(4);

/// The shape of one server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Geometry {
    pub pages: u32,
    pub batch: u32,
    pub lanes: u32,
    /// This counts the wardens' seat, if there is one.
    pub seats: u32,
    pub has_wardens_seat: bool,
    /// Whether the number of places for shares follows from the grown table.
    pub has_grown_groups: bool,
    pub segment_len: u32,
    pub parcel_slots: u32,
    pub extensions: u32,
    pub lease: Duration,
    pub quarantine: Duration,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ServerState {
    #[default]
    Active,
    Draining,
    Removed,
}

/// Digests of the boot and the pod that a region's memory cannot outlive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lifetime(u64, u64);

/// The boot in which a node started, and when.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStart(u64, Duration);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClientId(pub u64);

/// Names one group among all that ever have its name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GroupId(pub u64);

impl GroupId {
    pub const MASK: u64 = (1 << 48) - 1;

    /// The id under which version 2 of the log freed single shares of a living group. The ghost's ghost is the group.
    pub fn ghost(self) -> GroupId {
        GroupId(self.0 ^ Self::MASK)
    }
}

/// The groups to which their names never lead again, and whether each has ended.
pub type OutdatedGroups = BTreeMap<GroupId, bool>;

/// Where a group's share of a server is in its life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupState {
    Free,
    Live,
    Ending,
}

/// How many copies a part has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Copies {
    One,
    Two,
}

/// The word of a place for a share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShareWord {
    pub state: GroupState,
    /// Whether a repair has discarded one of its parts.
    pub is_damaged: bool,
    refuses_singles: bool,
    takes_pairs: bool,
    is_shut: bool,
    life: u8,
    /// The group that has the place, or that had it last.
    pub group: GroupId,
}

impl ShareWord {
    pub fn from_word(word: u64) -> ShareWord {
        use GroupState::*;
        ShareWord {
            state: [Free, Live, Ending, Live][(word >> 62) as usize],
            is_damaged: word >> 61 & 1 == 1,
            refuses_singles: word >> 60 & 1 == 1,
            takes_pairs: word >> 59 & 1 == 1,
            is_shut: word >> 58 & 1 == 1,
            life: (word >> 48) as u8,
            group: GroupId(word & GroupId::MASK),
        }
    }

    /// The word of a live share that may have singles, pairs or both.
    pub fn live(
        group: GroupId,
        [takes_singles, takes_pairs]: [bool; 2],
        is_damaged: bool,
    ) -> ShareWord {
        let (state, refuses_singles) = (GroupState::Live, !takes_singles);
        ShareWord {
            state,
            is_damaged,
            refuses_singles,
            takes_pairs,
            is_shut: false,
            life: 0,
            group,
        }
    }

    /// Whether the share may have parts with so many copies.
    pub fn takes(self, copies: Copies) -> bool {
        match copies {
            Copies::One => !self.refuses_singles,
            Copies::Two => self.takes_pairs,
        }
    }
}

/// What a server knows of a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub name: String,
    pub owner: String,
    pub keep: Duration,
    /// The serial of the change that made the group.
    pub born: u64,
}

/// Where a part was sealed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Link {
    pub server: u16,
    pub slot: u32,
    pub stamp: u32,
}

/// A link, with a hash of the format under which it is valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Spot {
    pub link: Link,
    pub format: u16,
}

impl Spot {
    pub fn server(self) -> usize {
        self.link.server.into()
    }
}

/// What the map says of the moved parts, by the number of the server on which they were first sealed.
pub type Forwardings = BTreeMap<usize, Forwarding>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forwarding {
    /// The parcels that have the bytes of its index. Format 12 may list older indexes behind the latest.
    pub index: Vec<IndexCopy>,
    pub buckets: u32,
    pub is_moving: bool,
    /// Whether the server may still have parts that the index has elsewhere.
    pub has_strays: bool,
    pub stray_kinds: BTreeSet<Copies>,
    /// The kinds of roots that were on the server when format 11 lost an index of such parts.
    pub doubted: BTreeSet<(GroupId, Copies)>,
}

impl Forwarding {
    /// The copies of the present index.
    pub fn latest(&self) -> &[IndexCopy] {
        self.index.chunk_by(|one, other| one.nonce == other.nonce).next().unwrap_or_default()
    }
}

/// A parcel that has an index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexCopy {
    pub root: Spot,
    pub nonce: u64,
}

/// Whether the loss of one server, or of one declared rack, spares one of the two.
pub fn are_apart<R: Eq>(one: usize, other: usize, rack: impl Fn(usize) -> Option<R>) -> bool {
    one != other && rack(one).is_none_or(|it| Some(it) != rack(other))
}
