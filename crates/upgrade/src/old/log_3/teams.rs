//! Limits that bind all the clients of a pattern together, with the parcels of the groups that they have made.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::rules::{Limit, Limits};

/// The most teams that may have a limit at once.
const TEAMS_MAX: usize = 64;

/// One team's limit, and how much of that it uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Team {
    /// The most pages that it may have.
    pub limit: u64,
    /// About how many it had when the wardens' leader last counted. The fuller the team, the closer this is.
    pub used: u64,
}

/// The teams, by pattern.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Teams(pub BTreeMap<String, Team>);

impl Teams {
    pub fn set(&mut self, pattern: &str, limit: Option<u64>) -> Result<(), String> {
        Limits::default().set(pattern, Some(Limit::Unlimited))?;
        match limit {
            None => _ = self.0.remove(pattern),
            Some(_) if self.0.len() >= TEAMS_MAX && !self.0.contains_key(pattern) => {
                return Err(format!("{TEAMS_MAX} teams have a limit; unset some"));
            }
            Some(limit) => {
                self.0.entry(pattern.into()).or_insert(Team { limit, used: 0 }).limit = limit
            }
        }
        Ok(())
    }
}
