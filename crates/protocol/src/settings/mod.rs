//! What an operator can change while a pool runs: limits, the list of servers, and evictions.
//!
//! Every server stores a whole copy of the [`Settings`]. Each entry carries the [`Revision`] at
//! which it was last changed, and two copies [merge](Settings::merge) by keeping the later of each
//! entry. Merging is commutative, associative and idempotent, so nothing depends on the order in
//! which copies are written or read. A command that dies after writing to one server has taken
//! effect, and a server that missed a change cannot undo it.

mod codec;
mod store;

use std::collections::{BTreeMap, BTreeSet};

pub use store::{Stored, load, publish, update};
pub(crate) use store::{catch_up, initial, try_store};

use crate::layout::{ClientId, NAME_LEN_MAX, ServerState};

/// The most servers in a pool. They are numbered from zero.
pub const SERVERS_MAX: usize = 32;

/// The longest `host:port` of a server that is added to a running pool, in bytes.
pub const ADDRESS_LEN_MAX: usize = 255;

/// The most limits that may be set at once, the default included.
pub const LIMITS_MAX: usize = 192;

/// The most limits that are stored, counting those that were unset and wait to be forgotten.
const LIMIT_ENTRIES_MAX: usize = 256;

/// The most evictions that are remembered.
const EVICTIONS_MAX: usize = 128;

/// Orders the changes to one entry. See [`Settings::next_revision`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Revision(pub u64);

/// The most pages that a client may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Limit {
    /// So many, on all servers together.
    Pages(u64),
    /// A client may hold as many pages as it can get.
    Unlimited,
}

/// A pool's settings. The default has no limits, and leaves the servers to the pool file.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Settings {
    servers: BTreeMap<u8, ServerEntry>,
    /// By pattern. `None` records that a limit was unset, so that no older copy brings it back.
    limits: BTreeMap<String, (Revision, Option<Limit>)>,
    evictions: BTreeSet<(Revision, ClientId)>,
    /// When clients were last asked to read their keys again. No key is ever stored here.
    key_reload: Revision,
}

/// The greater of two entries wins a merge, so the order of the fields matters: a removal beats
/// every drain and undrain of the same server, and only a later addition beats a removal.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct ServerEntry {
    /// Zero for a server that only the pool file lists.
    added: Revision,
    is_removed: bool,
    revised: Revision,
    is_draining: bool,
    /// Empty for a server that only the pool file lists.
    address: String,
}

impl Settings {
    /// The pattern of the pool's default limit.
    pub const EVERY_CLIENT: &str = "*";

    /// Takes in another copy, and says whether that changed anything.
    pub fn merge(&mut self, other: &Settings) -> bool {
        let before = self.clone();
        keep_greater(&mut self.servers, &other.servers);
        keep_greater(&mut self.limits, &other.limits);
        self.evictions.extend(&other.evictions);
        self.key_reload = self.key_reload.max(other.key_reload);
        self.forget_oldest();
        *self != before
    }

    /// A revision for a change to these settings. It is later than all of theirs, so a change beats
    /// every change that its author could see. It is at least `clock`, which should be the time of
    /// day, so that it also beats an earlier change that is only on a server which is down.
    pub fn next_revision(&self, clock: u64) -> Revision {
        let servers = self.servers.values().map(|entry| entry.revised);
        let limits = self.limits.values().map(|(revised, _)| *revised);
        let evictions = self.evictions.iter().map(|(revised, _)| *revised);
        let latest = servers.chain(limits).chain(evictions).fold(self.key_reload, Ord::max);
        Revision(latest.0.saturating_add(1).max(clock))
    }

    /// Whether a server lends pages. One that the settings do not mention does.
    pub fn server_state(&self, server: usize) -> ServerState {
        match self.servers.get(&(server as u8)) {
            Some(ServerEntry { is_removed: true, .. }) => ServerState::Removed,
            Some(ServerEntry { is_draining: true, .. }) => ServerState::Draining,
            _ => ServerState::Active,
        }
    }

    /// A pool file's addresses, by server number, with the servers that were added and removed
    /// since it was written. A number that no server has gets an empty address.
    pub fn addresses(&self, from_file: &[String]) -> Vec<String> {
        let mut addresses = from_file.to_vec();
        addresses.resize(SERVERS_MAX, String::new());
        for (&server, entry) in &self.servers {
            if entry.is_removed {
                addresses[usize::from(server)].clear();
            } else if !entry.address.is_empty() {
                addresses[usize::from(server)].clone_from(&entry.address);
            }
        }
        let len = addresses.iter().rposition(|address| !address.is_empty()).map_or(0, |at| at + 1);
        addresses.truncate(len);
        addresses
    }

    /// Gives a number to a new server.
    ///
    /// # Panics
    ///
    /// If the number is not below [`SERVERS_MAX`], or the address is over [`ADDRESS_LEN_MAX`].
    pub fn add_server(&mut self, server: usize, address: &str, revision: Revision) {
        assert!(address.len() <= ADDRESS_LEN_MAX);
        let (added, revised, address) = (revision, revision, address.into());
        *self.server_entry(server) = ServerEntry { added, revised, address, ..Default::default() };
    }

    /// Drains a server, removes it, or makes it lend again. A removal is final.
    ///
    /// # Panics
    ///
    /// If the number is not below [`SERVERS_MAX`].
    pub fn set_server_state(&mut self, server: usize, state: ServerState, revision: Revision) {
        let entry = self.server_entry(server);
        if !entry.is_removed {
            entry.revised = revision;
            entry.is_draining = state == ServerState::Draining;
            entry.is_removed = state == ServerState::Removed;
        }
    }

    fn server_entry(&mut self, server: usize) -> &mut ServerEntry {
        assert!(server < SERVERS_MAX);
        self.servers.entry(server as u8).or_default()
    }

    /// Each limit that is set, by its pattern. A pattern is a client's name, or the start of a name
    /// followed by `*`.
    pub fn limits(&self) -> impl Iterator<Item = (&str, Limit)> {
        self.limits.iter().filter_map(|(pattern, (_, limit))| Some((&**pattern, (*limit)?)))
    }

    /// The most pages for a client of this name. Its own name decides, or else the longest pattern
    /// that matches it.
    pub fn limit_of(&self, name: &str) -> Option<u64> {
        // Operators see no more of a name than this.
        let name = &name[..name.floor_char_boundary(NAME_LEN_MAX)];
        let closeness = |pattern: &str| match pattern.strip_suffix('*') {
            _ if pattern == name => Some(usize::MAX),
            Some(start) if name.starts_with(start) => Some(start.len()),
            _ => None,
        };
        let matches =
            self.limits().filter_map(|(pattern, limit)| Some((closeness(pattern)?, limit)));
        match matches.max()? {
            (_, Limit::Pages(pages)) => Some(pages),
            (_, Limit::Unlimited) => None,
        }
    }

    /// Sets the limit of the clients that match a pattern, or with `None`, unsets it.
    ///
    /// # Errors
    ///
    /// Says what is wrong with the pattern, or that there are [`LIMITS_MAX`] limits already.
    pub fn set_limit(
        &mut self,
        pattern: &str,
        limit: Option<Limit>,
        revision: Revision,
    ) -> Result<(), String> {
        if !(1..=NAME_LEN_MAX).contains(&pattern.len()) || pattern.contains(char::is_control) {
            return Err(format!("a client's name is 1 to {NAME_LEN_MAX} bytes of printable text"));
        }
        if pattern.strip_suffix('*').unwrap_or(pattern).contains('*') {
            return Err("`*` can only end a name, as in `sorter-*`".into());
        }
        let others = self.limits().filter(|(other, _)| *other != pattern).count();
        if limit.is_some() && others >= LIMITS_MAX {
            return Err(format!(
                "{LIMITS_MAX} limits are set; unset some, or cover many names with one `name*`"
            ));
        }
        self.limits.insert(pattern.into(), (revision, limit));
        self.forget_oldest();
        Ok(())
    }

    /// Whether an operator has evicted this client.
    pub fn is_evicted(&self, client: ClientId) -> bool {
        self.evictions.iter().any(|(_, evicted)| *evicted == client)
    }

    /// Forbids a client to take a seat.
    pub fn evict(&mut self, client: ClientId, revision: Revision) {
        if !self.is_evicted(client) {
            self.evictions.insert((revision, client));
            self.forget_oldest();
        }
    }

    /// Rises each time that clients are asked to read the keys in their pool files again.
    pub fn key_reload(&self) -> Revision {
        self.key_reload
    }

    /// Asks clients to read the keys in their pool files again.
    pub fn request_key_reload(&mut self, revision: Revision) {
        self.key_reload = revision;
    }

    /// Keeps the settings within their buffer. Every copy forgets the same entries.
    fn forget_oldest(&mut self) {
        while self.evictions.len() > EVICTIONS_MAX {
            self.evictions.pop_first();
        }
        while self.limits.len() > LIMIT_ENTRIES_MAX {
            let ranked = self.limits.iter().map(|(name, (at, limit))| (limit.is_some(), *at, name));
            let (.., oldest) = ranked.min().expect("there are many");
            self.limits.remove(&oldest.clone());
        }
    }
}

fn keep_greater<K: Ord + Clone, V: Ord + Clone>(
    ours: &mut BTreeMap<K, V>,
    theirs: &BTreeMap<K, V>,
) {
    for (key, value) in theirs {
        if ours.get(key).is_none_or(|known| known < value) {
            ours.insert(key.clone(), value.clone());
        }
    }
}

#[cfg(test)]
mod tests;
