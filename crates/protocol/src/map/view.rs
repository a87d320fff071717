//! The map as clients and commands see it. They can read it, and replace it by a later one.

use std::collections::{BTreeMap, BTreeSet};

use keelring_verbs::Level;
use serde::{Deserialize, Serialize};

use super::guess::Guess;
use super::rules::{Evictions, Limit, Limits};
use super::servers::{ADDRESS_LEN_MAX, AddedServers, Entry, FormatRecord, Revision};
use super::teams::{Team, Teams};
use crate::layout::{ClientId, Forwardings, OutdatedGroups, ServerState};
use crate::{Connection, SERVERS_MAX, Unusable, planted};

/// So many low bits of a revision count the commands since the last cold start.
pub(super) const COMMAND_BITS: u32 = 32;

/// A pool's servers, limits and evictions. The default has no limits and no list of servers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Map {
    /// Drawn at the pool's first format, and zero if the map is of no pool yet. Revisions of different histories are
    /// never compared.
    pub history: u64,
    /// The id in the headers of the pool's servers. A format keeps it if the pool file has none.
    pub pool_id: u64,
    #[doc(hidden)]
    pub revision: Revision,
    #[doc(hidden)]
    pub servers: BTreeMap<usize, Entry>,
    /// The addresses of the nodes that are being added, by the number that each is to get.
    pub reserved: BTreeMap<usize, String>,
    #[doc(hidden)]
    pub limits: Limits,
    #[doc(hidden)]
    pub teams: Teams,
    #[doc(hidden)]
    pub evictions: Evictions,
    #[doc(hidden)]
    pub forwardings: Forwardings,
    /// The servers whose copies of pairs the wardens replace, or have replaced. They must hear of each new one.
    pub silent: BTreeSet<usize>,
    #[doc(hidden)]
    pub outdated_groups: OutdatedGroups,
    /// When clients were last asked to read their keys again. No key is ever stored here.
    pub key_reload: Revision,

    /// The regions whose place a copy has taken, newest first.
    pub superseded: Vec<super::RegionRun>,
    /// The latest cold starts without a proof, oldest first.
    #[doc(hidden)]
    pub guesses: Vec<Guess>,
    /// The [`Level`] of what may be stored.
    pub level: u8,
    #[doc(hidden)]
    pub wardens: crate::council::WardenList,
}

impl Map {
    /// The pattern of the pool's default limit.
    pub const EVERY_CLIENT: &str = "*";

    /// The pool's wardens. The list is empty until a leader has published it.
    pub fn wardens(&self) -> &crate::council::WardenList {
        &self.wardens
    }

    /// Why wardens that have no pool refuse a command.
    #[doc(hidden)]
    pub const NO_POOL: &str = "the wardens have no pool; run `keelring format` for a new one, or `keelring recover` \
 if they have lost their logs";

    /// The level of what may be stored, which only `keelring upgrade` raises.
    pub fn level(&self) -> Level {
        Level(self.level)
    }

    /// A number that each change by the wardens raises.
    pub fn revision(&self) -> Revision {
        self.revision
    }

    /// Each limit that is set, by its pattern. A pattern is a client's name, or the start of a name
    /// followed by `*`.
    pub fn limits(&self) -> impl Iterator<Item = (&str, Limit)> {
        self.limits.0.iter().map(|(pattern, limit)| (&**pattern, *limit))
    }

    /// The most pages for a client of this name. Its own name decides, or else the longest pattern
    /// that matches it.
    pub fn limit_of(&self, name: &str) -> Option<u64> {
        self.limits.of(name)
    }

    /// Each limit that binds the clients of a pattern together.
    pub fn teams(&self) -> impl Iterator<Item = (&str, Team)> {
        self.teams.0.iter().map(|(pattern, team)| (&**pattern, *team))
    }

    /// The evicted clients that the pool remembers, oldest first.
    pub fn evicted(&self) -> impl Iterator<Item = ClientId> {
        self.evictions.clients()
    }

    /// Whether an operator has evicted this client.
    pub fn is_evicted(&self, client: ClientId) -> bool {
        self.evictions.contains(client)
    }

    /// Where the parts are that have moved, by the number of the server on which they were first sealed.
    #[doc(hidden)]
    pub fn forwardings(&self) -> &Forwardings {
        &self.forwardings
    }

    /// The numbers of the pool's servers, lending or draining.
    pub fn members(&self) -> impl Iterator<Item = usize> {
        self.servers.keys().copied().filter(|&server| self.lists(server))
    }

    /// The members that joined the pool after the pool was made.
    pub fn added(&self) -> BTreeSet<usize> {
        self.members().filter(|&server| self.was_added(server)).collect()
    }

    /// Whether any server has had this number since the pool was made.
    pub fn has_heard_of(&self, server: usize) -> bool {
        self.servers.contains_key(&server)
    }

    /// Whether a server lends pages. A server that the list lacks counts as removed.
    pub fn server_state(&self, server: usize) -> ServerState {
        match self.servers.get(&server) {
            Some(entry) => entry.state,
            None if self.has_servers() && !planted!("file-makes-a-member") => ServerState::Removed,
            None => ServerState::Active,
        }
    }

    /// The number of the last server at this address, even if that server was removed.
    pub(crate) fn last_number_at(&self, address: &str) -> Option<usize> {
        let here = self.servers.iter().filter(|(_, entry)| entry.address == address);
        here.max_by_key(|(_, entry)| entry.added).map(|(&server, _)| server)
    }

    /// The rack that an operator has declared for a server.
    pub fn rack(&self, server: usize) -> Option<&str> {
        Some(&*self.servers.get(&server)?.rack).filter(|rack| !rack.is_empty())
    }

    /// Whether two servers may hold the two copies of a part.
    pub fn are_apart(&self, one: usize, other: usize) -> bool {
        crate::base::racks::are_apart(one, other, |server| self.rack(server))
    }

    /// How many pages a server's latest format has.
    pub fn pages(&self, server: usize) -> Option<u32> {
        Some(self.latest_format(server)?.pages)
    }

    /// The members' addresses, by server number. A number that no member has gets an empty address.
    /// The pool file gives the route to each of the first servers, and all addresses until there is a list.
    #[doc(hidden)]
    pub fn addresses(&self, file: &[String]) -> Vec<String> {
        self.routes(file, &AddedServers::new())
    }

    /// The same, with the file's route to each `added` server that is still a member.
    #[doc(hidden)]
    pub fn routes(&self, file: &[String], added: &AddedServers) -> Vec<String> {
        let last = match self.has_servers() && !planted!("file-makes-a-member") {
            true => self.members().last(),
            false => file.iter().rposition(|address| !address.is_empty()),
        };
        let address = |server| match self.server_state(server) {
            ServerState::Removed => "",
            _ => self.route(server, file, added).unwrap_or_default(),
        };
        (0..last.map_or(0, |last| last + 1)).map(|server| address(server).into()).collect()
    }

    /// Whether a pool file's server has never been in this history. An `added` one is known by its machine too.
    #[doc(hidden)]
    pub fn is_stranger(&self, server: usize, added: Option<u32>) -> bool {
        !self.has_heard_of(server) || added.is_some_and(|machine| !self.has_had(server, machine))
    }

    /// Rises each time that clients are asked to read the keys in their pool files again.
    #[doc(hidden)]
    pub fn key_reload(&self) -> Revision {
        self.key_reload
    }

    /// Names the machine and the path of a server's latest format.
    #[doc(hidden)]
    pub fn place(&self, server: usize) -> Option<u64> {
        Some(self.latest_format(server)?.place)
    }

    /// The id of a server's latest format.
    #[doc(hidden)]
    pub fn latest_format_id(&self, server: usize) -> Option<u64> {
        self.servers.get(&server)?.format_id()
    }
}

/// Which of two maps is the pool's.
impl Map {
    /// An empty map of this history.
    #[doc(hidden)]
    pub fn of_history(history: u64) -> Map {
        Map { history, ..Map::default() }
    }

    /// Whether the two belong to different histories, and so know nothing of each other.
    #[doc(hidden)]
    pub fn is_foreign_to(&self, other: &Map) -> bool {
        let is_of_a_pool = |map: &Map| map.history != 0 || map.has_servers();
        self.history != other.history && is_of_a_pool(self) && is_of_a_pool(other)
    }

    /// Takes in what another copy knows better, and says whether there was any such thing.
    #[doc(hidden)]
    pub fn advance(&mut self, other: &Map) -> bool {
        let is_later = other.revision > self.revision
            || other.revision != self.revision && planted!("older-map-wins");
        let is_news =
            is_later && (!self.is_foreign_to(other) || planted!("maps-of-two-histories-compared"));
        if is_news {
            self.clone_from(other);
        }
        is_news
    }

    /// Fails unless a session is with the very region that is this server. Another region says nothing
    /// of what the server holds.
    pub fn admit(&self, conn: &Connection) -> Result<(), Unusable> {
        self.admit_run(super::RegionRun::of(conn))?;
        self.admit_format(conn.server, conn.standing.history, &FormatRecord::of(conn))
    }

    /// The same, for a format whose header names this history.
    pub fn admit_format(
        &self,
        server: usize,
        history: u64,
        format: &FormatRecord,
    ) -> Result<(), Unusable> {
        match self.latest_format(server) {
            Some(latest) if latest.id == format.id => Ok(()),
            _ if history != self.history && !planted!("history-is-not-compared") => {
                Err(Unusable::OtherHistory)
            }
            Some(latest) if latest.may_follow(format) => {
                planted!("replaced-region-lends").then_some(()).ok_or(Unusable::Replaced)
            }
            // Each format is recorded before it is published, so this map is older, or one of the two was forgotten.
            _ if self.has_servers() && !planted!("unrecorded-format-admitted") => {
                Err(Unusable::Forgotten)
            }
            _ => Ok(()),
        }
    }
}

/// What only the protocol asks.
impl Map {
    /// Whether the map has a list of servers. Only that of a blank pool has none.
    pub fn has_servers(&self) -> bool {
        !self.servers.is_empty()
    }

    /// The numbers that any server has had.
    pub fn numbers(&self) -> impl Iterator<Item = usize> {
        self.servers.keys().copied()
    }

    /// Fails unless the node at this address can get this number.
    pub(super) fn expect_vacant(&self, server: usize, address: &str) -> Result<(), String> {
        let is_taken = self.lists(server)
            || self.members().any(|other| self.first_address(other) == Some(address))
            || self.reserved_for(server).is_some_and(|other| other != address)
                && !planted!("reserved-number-is-taken");
        if !(1..=ADDRESS_LEN_MAX).contains(&address.len()) || address.contains(char::is_control) {
            Err(format!("an address is 1 to {ADDRESS_LEN_MAX} bytes of printable text"))
        } else if server >= SERVERS_MAX || is_taken {
            Err(format!("{address} or the number {server} is taken; see `keelring status`"))
        } else {
            Ok(())
        }
    }

    /// Whether a later format has taken the place of the server's format with this revision.
    pub(crate) fn is_replaced(&self, server: usize, revision: Revision) -> bool {
        self.latest_format(server).is_some_and(|latest| latest.revision > revision)
    }

    /// Whether the list has this server, lending or draining.
    pub fn lists(&self, server: usize) -> bool {
        self.servers.get(&server).is_some_and(|entry| entry.state != ServerState::Removed)
    }

    /// Whether this machine is known to have had this number since the pool was made.
    pub fn has_had(&self, server: usize, machine: u32) -> bool {
        self.servers.get(&server).is_some_and(|it| it.machines().any(|it| it == machine))
    }

    /// Whether any server that has left may have had a rack.
    pub(crate) fn may_have_lost_a_racked_server(&self) -> bool {
        let has_left = |it: &Entry| it.state == ServerState::Removed && !it.rack.is_empty();
        // A successor at the very same address has only the earlier formats to show for that.
        let may_follow = |it: &Entry| {
            it.added > Revision::default() && it.format.iter().any(|it| !it.earlier.is_empty())
        };
        self.servers
            .values()
            .any(|it| has_left(it) || may_follow(it) || !it.earlier_machines.is_empty())
    }

    /// Whether the server joined the pool after the pool was made.
    pub fn was_added(&self, server: usize) -> bool {
        self.added_at(server) > Revision::default()
    }

    /// Tells the machines apart that have had this number.
    #[doc(hidden)]
    pub fn added_at(&self, server: usize) -> Revision {
        self.servers.get(&server).map(|entry| entry.added).unwrap_or_default()
    }

    /// Tells a server's drains apart.
    pub fn revised_at(&self, server: usize) -> Revision {
        self.servers.get(&server).map(|entry| entry.revised).unwrap_or_default()
    }

    /// The address under which a server has joined the pool, whatever a pool file says now.
    pub(crate) fn first_address(&self, server: usize) -> Option<&str> {
        self.servers.get(&server).map(|entry| &*entry.address)
    }

    /// Where the machine is that has this number, or that had it last. A pool file that means that machine has the say.
    pub fn route<'a>(
        &'a self,
        server: usize,
        file: &'a [String],
        added: &AddedServers,
    ) -> Option<&'a str> {
        let is_meant =
            self.servers.get(&server).is_none_or(|it| it.is_meant_by(added.get(&server)));
        let in_file = file.get(server).filter(|at| !at.is_empty() && is_meant);
        in_file.map(String::as_str).or(self.first_address(server))
    }

    #[doc(hidden)]
    pub fn latest_format(&self, server: usize) -> Option<&FormatRecord> {
        self.servers.get(&server)?.format.as_ref()
    }

    /// A number that rises with each cold start of the wardens.
    pub fn cold_starts(&self) -> u64 {
        self.revision.0 >> COMMAND_BITS
    }

    /// The address of the node for which an unfinished addition has reserved this number.
    pub fn reserved_for(&self, server: usize) -> Option<&str> {
        self.reserved.get(&server).map(String::as_str)
    }

    /// The reserved numbers, with their nodes' addresses.
    pub fn reserved(&self) -> impl Iterator<Item = (usize, &str)> {
        self.reserved.iter().map(|(server, address)| (*server, &**address))
    }

    /// How many numbers are reserved. Each may have become a member, and have stored a removal, unknown
    /// to this copy. So a majority of the servers must be one of that larger pool too.
    pub fn reservations(&self) -> usize {
        if planted!("majority-of-a-smaller-pool") { 0 } else { self.reserved.len() }
    }

    /// How many clients were ever evicted.
    pub(crate) fn evictions(&self) -> u64 {
        self.evictions.count()
    }

    /// Whether an eviction after the first `known` ones has been dropped to make room. A client that
    /// knew only those then cannot tell whether it was meant.
    pub fn may_have_forgotten(&self, known: u64) -> bool {
        self.evictions.forgotten > known
    }
}
