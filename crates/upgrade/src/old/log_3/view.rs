//! The map as clients and commands see it. They can read it, and replace it by a later one.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::rules::{EVICTIONS_MAX, Evictions, Limit, Limits};
use super::servers::{ADDRESS_LEN_MAX, Entry, FormatRecord, Revision, SERVERS_WITH_HISTORY};
use super::teams::Teams;
use crate::old::types::SERVERS_MAX;
use crate::old::types::{Forwardings, MAP_LEN_MAX, OutdatedGroups, ServerState};

/// The bytes of a copy that servers and limits may take. The rest is kept for the index, the
/// evictions, and the servers' earlier formats.
const ROOM: usize =
    MAP_LEN_MAX - 1024 - 8 * EVICTIONS_MAX - 3 * (32 * SERVERS_WITH_HISTORY + SERVERS_MAX);

/// The most bytes that a forwarding takes in a copy, apart from its doubts.
const FORWARDING_LEN: usize = 104;

/// So many low bits of a revision count the commands since the last adoption.
pub const COMMAND_BITS: u32 = 32;

/// A pool's servers, limits and evictions. The default has no limits and no list of servers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Map {
    /// Drawn when a blank pool is formatted, and zero if the map is of no pool yet. Revisions of
    /// different foundings are never compared.
    pub founding: u64,
    /// The id in the headers of the pool's servers. A format keeps it if the pool file has none.
    pub pool_id: u64,
    pub revision: Revision,
    pub servers: BTreeMap<usize, Entry>,
    /// The addresses of the nodes that are being added, by the number that each is to get.
    pub reserved: BTreeMap<usize, String>,
    pub limits: Limits,
    pub teams: Teams,
    pub evictions: Evictions,
    pub forwardings: Forwardings,
    /// The servers whose copies of pairs the wardens replace, or have replaced. They must hear of each new one.
    pub silent: BTreeSet<usize>,
    pub outdated_groups: OutdatedGroups,
    /// When clients were last asked to read their keys again. No key is ever stored here.
    pub key_reload: Revision,
    /// If the map is [provisional](super::adoption), the last revision that was not.
    pub base: Option<Revision>,
    /// The regions whose place a copy has taken, newest first.
    pub superseded: Vec<super::RegionRun>,
    pub toll: super::toll::Toll,
}

impl Map {
    /// A number that each change by the wardens raises.
    pub fn revision(&self) -> Revision {
        self.revision
    }

    /// Whether this is the map of a pool that has not had a warden yet.
    pub fn is_fixed(&self) -> bool {
        self.revision == Revision::default()
    }

    /// The numbers of the pool's servers, lending or draining.
    pub fn members(&self) -> impl Iterator<Item = usize> {
        self.servers.keys().copied().filter(|&server| self.lists(server))
    }

    /// Whether any server has had this number since the pool was founded.
    pub fn has_heard_of(&self, server: usize) -> bool {
        self.servers.contains_key(&server)
    }

    /// The rack that an operator has declared for a server.
    pub fn rack(&self, server: usize) -> Option<&str> {
        Some(&*self.servers.get(&server)?.rack).filter(|rack| !rack.is_empty())
    }

    /// Whether two servers may hold the two copies of a part.
    pub fn are_apart(&self, one: usize, other: usize) -> bool {
        crate::old::types::are_apart(one, other, |server| self.rack(server))
    }

    /// The id of a server's latest format.
    pub fn latest_format_id(&self, server: usize) -> Option<u64> {
        self.servers.get(&server)?.format_id()
    }
}

/// Which of two maps is the pool's.
impl Map {
    /// An empty map of this founding.
    pub fn of_founding(founding: u64) -> Map {
        Map { founding, ..Map::default() }
    }

    /// Whether the two belong to different foundings, and so know nothing of each other.
    pub fn is_foreign_to(&self, other: &Map) -> bool {
        let is_of_a_pool = |map: &Map| map.founding != 0 || map.is_founded();
        self.founding != other.founding && is_of_a_pool(self) && is_of_a_pool(other)
    }

    /// Wardens that come back to a pool which was founded without them take its regions over, one by one. Other
    /// wardens may adopt it meanwhile. From the first such region on, the maps are of one pool, and the later wins.
    pub fn shares_a_region(&self, other: &Map) -> bool {
        let is_shared = |(server, entry): (&usize, &Entry)| {
            entry.format.is_some() && entry.format_id() == other.latest_format_id(*server)
        };
        self.servers.iter().any(is_shared)
    }

    /// Takes in what another copy knows better, and says whether there was any such thing.
    pub fn advance(&mut self, other: &Map) -> bool {
        if self.is_foreign_to(other) && (other.is_fixed() || !self.shares_a_region(other)) {
            false
        } else if self.is_fixed() && other.is_fixed() {
            self.take_later_formats(other)
        } else {
            let is_later = other.rank() > self.rank();
            if is_later {
                self.clone_from(other);
            }
            is_later
        }
    }

    fn take_later_formats(&mut self, other: &Map) -> bool {
        if !self.is_founded() {
            let founding = self.founding.max(other.founding);
            let before = std::mem::replace(self, Map { founding, ..other.clone() });
            return before != *self;
        }
        self.pool_id = self.pool_id.max(other.pool_id);
        let mut is_news = false;
        for (&server, theirs) in &other.servers {
            if self.servers.get(&server).is_none_or(|ours| ours.format < theirs.format) {
                self.servers.insert(server, theirs.clone());
                is_news = true;
            }
        }
        is_news
    }
}

/// What only the protocol asks.
impl Map {
    /// Whether the map has a list of servers. Only that of a blank pool has none.
    pub fn is_founded(&self) -> bool {
        !self.servers.is_empty()
    }

    /// Fails unless the node at this address can get this number.
    pub fn expect_vacant(&self, server: usize, address: &str) -> Result<(), String> {
        let is_taken = self.lists(server)
            || self.members().any(|other| self.first_address(other) == Some(address))
            || self.reserved_for(server).is_some_and(|other| other != address);
        if !(1..=ADDRESS_LEN_MAX).contains(&address.len()) || address.contains(char::is_control) {
            Err(format!("an address is 1 to {ADDRESS_LEN_MAX} bytes of printable text"))
        } else if server >= SERVERS_MAX || is_taken {
            Err(format!("{address} or the number {server} is taken; see `keelring status`"))
        } else {
            Ok(())
        }
    }

    /// Whether the list has this server, lending or draining.
    pub fn lists(&self, server: usize) -> bool {
        self.servers.get(&server).is_some_and(|entry| entry.state != ServerState::Removed)
    }

    /// Tells a server's drains apart.
    pub fn revised_at(&self, server: usize) -> Revision {
        self.servers.get(&server).map(|entry| entry.revised).unwrap_or_default()
    }

    /// The address under which a server has joined the pool, whatever a pool file says now.
    pub fn first_address(&self, server: usize) -> Option<&str> {
        self.servers.get(&server).map(|entry| &*entry.address)
    }

    pub fn latest_format(&self, server: usize) -> Option<&FormatRecord> {
        self.servers.get(&server)?.format.as_ref()
    }

    /// A number that rises whenever the wardens adopt the pool, as they do after each cold start.
    pub fn adoptions(&self) -> u64 {
        self.revision.0 >> COMMAND_BITS
    }

    /// The address of the node for which an unfinished addition has reserved this number.
    pub fn reserved_for(&self, server: usize) -> Option<&str> {
        self.reserved.get(&server).map(String::as_str)
    }

    /// Fails unless the map will fit its buffer, whatever is evicted, formatted or removed.
    pub fn expect_room(&self) -> Result<(), String> {
        let servers = self.servers.values().map(Entry::room);
        let reserved = self.reserved.values().map(|address| Entry::FIXED_LEN + address.len());
        let limits = self.limits.0.keys().map(|pattern| 12 + pattern.len());
        let limits = limits.chain(self.teams.0.keys().map(|pattern| 21 + pattern.len()));
        let why = "the pool's map is full; unset some limits, or use shorter addresses and racks";
        (servers.chain(reserved).chain(limits).sum::<usize>()
            + self
                .forwardings
                .values()
                .map(|it| FORWARDING_LEN + 8 * it.doubted.len())
                .sum::<usize>()
            + 8 * self.outdated_groups.len()
            + 2 * self.silent.len()
            + super::RegionRun::LEN * self.superseded.len()
            <= ROOM)
            .then_some(())
            .ok_or(why.into())
    }
}

/// The making of a fixed map.
impl Map {
    /// Gives a new pool the limits of its file.
    pub fn found_limits(&mut self, limits: &BTreeMap<String, Limit>) -> Result<(), String> {
        limits.iter().try_for_each(|(pattern, &limit)| self.limits.set(pattern, Some(limit)))?;
        self.expect_room()
    }

    /// Notes a server's format, if no warden had to.
    pub fn record_fixed_format(&mut self, server: usize, format: FormatRecord) {
        if self.is_fixed()
            && let Some(entry) = self.servers.get_mut(&server)
        {
            entry.format = entry.format.take().max(Some(format));
        }
    }
}
