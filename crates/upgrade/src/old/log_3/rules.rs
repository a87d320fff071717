//! What the map says about clients: their limits, and who was evicted.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::old::types::{ClientId, NAME_LEN_MAX};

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

/// The limits, by pattern.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits(pub BTreeMap<String, Limit>);

impl Limits {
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

    pub fn add(&mut self, client: ClientId) {
        if !self.contains(client) {
            self.clients.push_back(client.0.to_le_bytes());
        }
        if self.clients.len() > EVICTIONS_MAX {
            self.clients.pop_front();
            self.forgotten += 1;
        }
    }
}
