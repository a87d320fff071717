//! Keeping places for the shares that a repair would need.
//!
//! A new copy must lie outside the racks of the lost copy and of its twin. So a group whose pairs have
//! shares in just two racks needs a place in any third.

use std::collections::{BTreeMap, BTreeSet};

use super::Leader;
use crate::council::Deposed;
use crate::layout::{Copies, GroupId, ServerState};
use crate::map::Map;
use crate::map::groups::{Entered, Group, Groups, INDEXES};
use crate::planted;

/// A rack, by its first server that lends.
type Rack = usize;

#[derive(Default)]
struct Places {
    free: BTreeMap<Rack, i64>,
    /// How many groups with pairs have shares in just these two racks.
    needs: BTreeMap<[Rack; 2], i64>,
}

impl Places {
    fn count(&mut self, racks: BTreeSet<Rack>, groups: i64) {
        if let Ok(two) = Vec::from_iter(racks).try_into() {
            *self.needs.entry(two).or_default() += groups;
        }
    }

    /// How many groups would find no place, summed over the losses of each rack.
    fn shortfall(&self) -> i64 {
        let all: i64 = self.free.values().sum();
        let mut losses = BTreeMap::<Rack, (i64, i64)>::new();
        for (&[one, other], &need) in &self.needs {
            for lost in [one, other] {
                let (sum, worst) = losses.entry(lost).or_default();
                *sum += need;
                *worst = (need - (all - self.free[&one] - self.free[&other])).max(*worst);
            }
        }
        losses.iter().map(|(lost, &(sum, worst))| worst.max(sum - (all - self.free[lost]))).sum()
    }
}

impl Leader {
    /// Opens a share for a client, unless a repair may need its place. Only the leader takes such a place.
    pub(super) async fn enter_for_a_client(
        &self,
        group: GroupId,
        server: usize,
        copies: Copies,
    ) -> Result<Entered, Deposed> {
        let map = self.map();
        let is_kept = self.read_groups(|all| self.is_kept((all, &map), group, server, copies));
        if is_kept == Some(true) && !planted!("clients-take-every-place") {
            return self.leadership.confirm().await.map(|()| Entered::Full);
        }
        self.enter(group, server, copies).await
    }

    /// Clients can always have half of a server's places, so a small third rack does not limit two large ones.
    fn is_kept(
        &self,
        (all, map): (&Groups, &Map),
        group: GroupId,
        server: usize,
        copies: Copies,
    ) -> Option<bool> {
        let group = all.get(group).filter(|it| !it.exposure.has(server, copies))?;
        let taken = |at| (all.holders(at).count() - all.ended_on(at).count()) as i64;
        let places = |at| Some(i64::from(self.post(at)?.conn.layout.groups));
        (2 * taken(server) >= places(server)?).then_some(())?;

        let indexes = all.named(INDEXES).and_then(|id| all.get(id));
        let (mut firsts, mut racks) = (BTreeMap::new(), BTreeMap::new());
        let mut room = Places::default();
        for at in map.members().filter(|&at| map.server_state(at) == ServerState::Active) {
            let rack = map.rack(at).map_or(at, |name| *firsts.entry(name).or_insert(at));
            let for_indexes = i64::from(indexes.is_none_or(|it| !it.shares.contains_key(&at)));
            // An outage of one server must not close the others.
            let free = places(at).unwrap_or(u32::MAX.into()) - taken(at) - for_indexes;
            *room.free.entry(rack).or_default() += free.max(0);
            racks.insert(at, rack);
        }
        let own = *racks.get(&server).filter(|_| room.free.len() > 2)?;
        let racks_of = |it: &Group| {
            BTreeSet::from_iter(it.shares.keys().filter_map(|at| racks.get(at).copied()))
        };
        let has_pairs = |it: &Group| !it.exposure.pairs.is_empty();
        for (_, it) in all.living().filter(|(_, it)| has_pairs(it)) {
            room.count(racks_of(it), 1);
        }

        let before = room.shortfall();
        room.count(racks_of(group), -i64::from(has_pairs(group)));
        let will_have_pairs = has_pairs(group) || copies == Copies::Two;
        room.count(&racks_of(group) | &[own].into(), will_have_pairs.into());
        if !group.shares.contains_key(&server) {
            room.free.entry(own).and_modify(|free| *free = (*free - 1).max(0));
        }
        // The two shares of a first pair are asked for at once, so neither request sees the other.
        let is_first = will_have_pairs && racks_of(group).iter().all(|&it| it == own);
        let twins = Vec::from_iter(room.free.keys().copied().filter(|&it| is_first && it != own));
        for twin in twins {
            room.count([own, twin].into(), 1);
            room.free.entry(twin).and_modify(|free| *free = (*free - 1).max(0));
        }
        Some(room.shortfall() > before)
    }
}
