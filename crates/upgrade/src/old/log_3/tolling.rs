//! Keeps the map's [`Toll`] true to the groups.

use super::groups::{Groups, INDEXES};
use super::toll::Toll;
use super::view::Map;

impl Map {
    /// The toll that this map must have beside these groups.
    pub fn toll_of(&self, groups: &Groups) -> Toll {
        let is_any_lost = || {
            groups.forgotten_loss().is_some()
                || groups.living().any(|(_, it)| it.lost_on.is_some() && it.label.name != INDEXES)
        };
        if self.is_provisional() {
            self.toll
        } else if self.loss_since(&Map::default()).is_none() || is_any_lost() {
            Toll::Possible
        } else {
            Toll::Nothing
        }
    }

    /// Notes a server that a provisional map has given up since `before`.
    pub fn note_unknown_toll(&mut self, before: &Map) {
        let is_gone = |&at: &usize| {
            !self.lists(at) || self.latest_format_id(at) != before.latest_format_id(at)
        };
        if let Some(server) = before.members().find(is_gone).filter(|_| self.is_provisional()) {
            self.toll = Toll::Unknown(server);
        }
    }

    /// A server that may have taken a group along, of which wardens with the map `known` know nothing.
    pub fn forgotten_loss(&self, known: &Map) -> Option<usize> {
        match (self.toll, known.toll) {
            (Toll::Unknown(server), _) | (_, Toll::Unknown(server)) => Some(server),
            (Toll::Nothing, _) => None,
            _ => self.loss_since(known),
        }
    }
}
