//! What a warden knows of the list of wardens.
//!
//! Each era has one list, so the wardens change theirs by a cold start. Raft never changes it.

use std::collections::BTreeSet;

use keelring_protocol::council::WardenList;
use serde::{Deserialize, Serialize};

/// Wardens send each other this with every question and answer about their state.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lists {
    /// The latest list with which an era has begun, as a log or a map shows. Every era with an earlier one is over.
    pub decided: WardenList,
    /// The list for the next cold start. It is the decided one, unless an operator has given a later one.
    pub wanted: WardenList,
}

impl Lists {
    /// A list that an operator has given.
    pub fn wanted(wanted: WardenList) -> Lists {
        Lists { wanted, ..Lists::default() }
    }

    /// A list with which an era has begun.
    pub fn decided(decided: WardenList) -> Lists {
        Lists { decided, ..Lists::default() }
    }

    /// Takes in what another knows, and says whether that changes the wanted list. Within one epoch a decided list
    /// beats a wanted one, so that an edited pool file changes nothing.
    pub fn hear(&mut self, other: &Lists) -> bool {
        let before = self.wanted.clone();
        self.decided.advance(&other.decided);
        self.wanted = WardenList::latest([&self.decided, &before, &other.wanted]);
        self.wanted != before
    }

    /// Whether an operator's change has yet to take effect.
    pub fn is_changing(&self) -> bool {
        self.wanted != self.decided
    }

    /// The wardens of both lists.
    pub fn addresses(&self) -> BTreeSet<String> {
        &self.decided.addresses | &self.wanted.addresses
    }
}
