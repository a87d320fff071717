//! What the map says about clients: their limits, and who was evicted.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::layout::{ClientId, NAME_LEN_MAX};

/// The most limits that may be set at once, the default included.
pub const LIMITS_MAX: usize = 192;

/// The most evictions that are remembered.
pub const EVICTIONS_MAX: usize = 1024;

/// The most pages that a client may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Limit {
    /// So many, on all servers together.
    Pages(u64),
    /// A client may hold as many pages as it can get.
    Unlimited,
}

/// How well a pattern describes a client's name, if it does.
pub(super) fn closeness(pattern: &str, name: &str) -> Option<usize> {
    // Operators see no more of a name than this.
    let name = &name[..name.floor_char_boundary(NAME_LEN_MAX)];
    match pattern.strip_suffix('*') {
        _ if pattern == name => Some(usize::MAX),
        Some(start) if name.starts_with(start) => Some(start.len()),
        _ => None,
    }
}

/// The limits, by pattern.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits(pub BTreeMap<String, Limit>);

impl Limits {
    pub fn of(&self, name: &str) -> Option<u64> {
        let matches =
            self.0.iter().filter_map(|(pattern, it)| Some((closeness(pattern, name)?, *it)));
        match matches.max()? {
            (_, Limit::Pages(pages)) => Some(pages),
            (_, Limit::Unlimited) => None,
        }
    }

    pub fn set(&mut self, pattern: &str, limit: Option<Limit>) -> Result<(), String> {
        if !(1..=NAME_LEN_MAX).contains(&pattern.len()) || pattern.contains(char::is_control) {
            return Err(format!("a client's name is 1 to {NAME_LEN_MAX} bytes of printable text"));
        }
        if pattern.strip_suffix('*').unwrap_or(pattern).contains('*') {
            return Err("`*` can only end a name, as in `sorter-*`".into());
        }
        if limit.is_some() && self.0.len() >= LIMITS_MAX && !self.0.contains_key(pattern) {
            return Err(format!(
                "{LIMITS_MAX} limits are set; unset some, or cover many names with one `name*`"
            ));
        }
        match limit {
            Some(limit) => self.0.insert(pattern.into(), limit),
            None => self.0.remove(pattern),
        };
        Ok(())
    }
}

/// Checks the limits of a pool file.
///
/// # Errors
///
/// Says what is wrong with a pattern, or that there are too many.
pub fn check_limits(limits: &BTreeMap<String, Limit>) -> Result<(), String> {
    let mut checked = Limits::default();
    limits.iter().try_for_each(|(pattern, &limit)| checked.set(pattern, Some(limit)))
}

/// The last clients that were evicted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evictions {
    /// Oldest first. A random id is shorter as bytes than as a number.
    clients: VecDeque<[u8; 8]>,
    /// How many earlier evictions were dropped to make room.
    pub forgotten: u64,
}

impl Evictions {
    pub fn contains(&self, client: ClientId) -> bool {
        self.clients.contains(&client.0.to_le_bytes())
    }

    pub fn clients(&self) -> impl Iterator<Item = ClientId> {
        self.clients.iter().map(|bytes| ClientId(u64::from_le_bytes(*bytes)))
    }

    /// How many there have ever been.
    pub fn count(&self) -> u64 {
        self.forgotten.saturating_add(self.clients.len() as u64)
    }

    pub fn add(&mut self, client: ClientId) {
        if !self.contains(client) {
            self.clients.push_back(client.0.to_le_bytes());
        }
        if self.clients.len() > EVICTIONS_MAX {
            self.clients.pop_front();
            self.forgotten += u64::from(!crate::planted!("forgotten-eviction-ends"));
        }
    }
}
