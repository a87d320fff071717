//! Which group has each place of each server, with a bit for each place by which a free one is found at once.

use std::collections::BTreeMap;
use std::ops::Deref;

use crate::state::State;
use crate::state::rows::{RowChange, Rows, Table};
use keelring_protocol::council::decode;
use keelring_protocol::layout::GroupId;

/// A server, and one of its places.
type Place = (usize, u16);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Places {
    holders: Table<Place, GroupId>,
    /// For each server and each 128 of its places, which are taken. No entry is zero.
    bits: BTreeMap<Place, u128>,
}

impl Deref for Places {
    type Target = BTreeMap<Place, GroupId>;

    fn deref(&self) -> &Self::Target {
        &self.holders
    }
}

impl Places {
    pub fn insert(&mut self, place: Place, group: GroupId) -> Option<GroupId> {
        self.note(place, true);
        self.holders.insert(place, group)
    }

    pub fn remove(&mut self, place: &Place) {
        self.note(*place, false);
        self.holders.remove(place);
    }

    pub fn forget_server(&mut self, server: usize) {
        self.holders.retain(|key| key.0 != server);
        self.bits.retain(|key, _| key.0 != server);
    }

    pub fn count(&self, server: usize) -> usize {
        self.bits_of(server).map(|(_, bits)| bits.count_ones() as usize).sum()
    }

    pub fn first_free(&self, server: usize) -> u32 {
        let mut free = 0;
        for (first, bits) in self.bits_of(server) {
            if u32::from(first) == free {
                free += bits.trailing_ones();
            }
        }
        free
    }

    fn bits_of(&self, server: usize) -> impl Iterator<Item = (u16, u128)> {
        self.bits.range((server, 0)..(server + 1, 0)).map(|(key, bits)| (key.1, *bits))
    }

    fn note(&mut self, (server, place): Place, is_taken: bool) {
        let (key, bit) = ((server, place / 128 * 128), place % 128);
        let others = self.bits.remove(&key).unwrap_or_default() & !(1 << bit);
        let bits = others | u128::from(is_taken) << bit;
        self.bits.extend((bits != 0).then_some((key, bits)));
    }
}

impl State {
    /// Takes some places of a server's format from the living groups that have them. None of those has a part, or can get one.
    pub fn strike_off(
        &mut self,
        (server, format_id): (usize, u64),
        places: impl Iterator<Item = u16>,
    ) {
        let groups = &mut self.groups;
        groups.now.serial += 1;
        for place in places.filter(|_| self.map.latest_format_id(server) == Some(format_id)) {
            let holder = groups.holder(server, place);
            let Some(group) = holder.and_then(|id| groups.living.get_mut(&id)) else { continue };
            if group.shares.get(&server) == Some(&place) {
                group.shares.remove(&server);
                group.exposure.retire(server);
            }
            groups.taken.remove(&(server, place));
        }
    }
}

impl Rows for Places {
    fn list(&self, table: u8, rows: &mut Vec<RowChange>) {
        self.holders.list(table, rows);
    }

    fn take_changes(&mut self, table: u8, changes: &mut Vec<RowChange>) {
        self.holders.take_changes(table, changes);
    }

    fn apply(&mut self, change: &RowChange) -> Option<()> {
        self.note(decode(&change.key)?, change.value.is_some());
        self.holders.apply(change)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bits_follow_the_rows_on_a_leader_and_on_a_follower() {
        let (mut leader, mut follower) = (Places::default(), Places::default());
        let mut chance = fastrand::Rng::with_seed(1);
        for step in 0..3_000 {
            let server = chance.usize(..2);
            match chance.u8(..8) {
                _ if step == 2_000 => leader.forget_server(server),
                0 => leader.remove(&(server, chance.u16(..600))),
                1 => _ = leader.insert((server, chance.u16(..1_000)), GroupId(step)),
                _ => _ = leader.insert((server, leader.first_free(server) as u16), GroupId(step)),
            }
            let free = (0..).find(|&at| !leader.contains_key(&(server, at))).unwrap();
            assert_eq!(leader.first_free(server), u32::from(free));
            assert_eq!(leader.count(server), leader.keys().filter(|it| it.0 == server).count());
            let mut changes = Vec::new();
            leader.take_changes(0, &mut changes);
            changes.iter().for_each(|it| follower.apply(it).unwrap());
        }
        assert_eq!(leader, follower);
    }
}
