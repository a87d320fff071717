//! What the end of its keep time takes from a group.
//!
//! A member that is absent may be running behind a cut, and renewing on the servers that are silent. So each
//! share has its own keep time, which stands still while its server is silent. The group ends with its last
//! share. An earlier one *lapses*, and the group is then partly lost, as if that server had lost its memory.
//! A share with pairs never does, because a client takes a missing root for a free of both copies.
//!
//! 1. A tick finds the share *overdue*.
//! 2. The leader *shuts* its word, and then reads the seats. Only the wardens can confirm a seal into a shut share.
//! 3. If it is still overdue at the next tick, it passes to the group's [ghost](GroupId::ghost), and is freed like
//!    the share of any ended group. That raises the map's revision, so wardens with older disks know that they have forgotten.

use std::collections::BTreeSet;

use super::{Group, Groups, Tick, Time};
use crate::old::log_2::view::Map;
use crate::old::types::{Copies, ServerState};

impl Groups {
    /// Ends what is due. The tick's servers have been silent for the time `elapsed`.
    pub fn expire(&mut self, Tick { silent, absent, shut, .. }: &Tick, elapsed: Time) {
        let vanished = BTreeSet::from_iter(absent.iter().map(|(id, _)| *id));
        let unattended =
            self.living().filter_map(|(id, it)| Some((id, self.unattended_since(it)?)));
        let unattended = Vec::from_iter(unattended);
        self.overdue.clear();
        for (id, since) in unattended {
            let (clock, group) = (self.clock, self.living.get_mut(&id).expect("it lives"));
            let is_hidden = |server: &&usize| {
                let may_be_renewed = !group.members.is_empty();
                // All its parts were replaced while a member was still in sight.
                let is_spent = group.exposure.covered.contains(server)
                    && !group.exposure.has(**server, Copies::One)
                    && (group.spared.get(server) < Some(&since));
                may_be_renewed && group.shares.contains_key(server) && !is_spent
            };
            let hidden = Vec::from_iter(silent.iter().filter(is_hidden).copied());
            for &server in &hidden {
                let start = group.spared.entry(server).or_insert(since);
                *start = match group.members.is_disjoint(&vanished) {
                    true => since.max(*start).saturating_add(elapsed).min(clock),
                    false => clock,
                };
            }
            let keep = super::millis(group.label.keep);
            if clock < since.saturating_add(keep) {
                continue;
            }
            let is_due = |server: &usize| {
                !hidden.contains(server)
                    && group.spared.get(server).is_none_or(|at| clock >= at + keep)
            };
            if group.shares.keys().all(is_due) {
                self.end(id);
                continue;
            }
            for server in Vec::from_iter(group.shares.keys().copied().filter(is_due)) {
                let places = self.servers.entry(server).or_default();
                // An earlier share that has lapsed there must be freed first.
                if places.ended.contains_key(&id.ghost()) || group.exposure.has(server, Copies::Two)
                {
                    continue;
                } else if !shut.contains(&(server, id)) {
                    self.overdue.insert((server, id));
                    continue;
                }
                let place = group.shares.remove(&server).expect("it was just listed");
                places.taken.insert(place, id.ghost());
                places.ended.insert(id.ghost(), place);
                group.exposure.retire(server);
                group.lapsed.insert((server, place));
                group.lost_on = Some(server);
                self.lapses += 1;
            }
        }
    }

    /// Parts that leave a draining server keep the time that they have left, in whichever share they arrive.
    pub fn carry_keep_times(&mut self, map: &Map) {
        if !map.forwardings().values().any(|it| it.is_moving) {
            return;
        }
        for Group { shares, spared, .. } in self.living.values_mut() {
            let drains = |(at, _): &(&usize, _)| map.server_state(**at) == ServerState::Draining;
            let Some(latest) = spared.iter().filter(drains).map(|it| *it.1).max() else { continue };
            for &server in shares.keys() {
                spared.entry(server).and_modify(|it| *it = latest.max(*it)).or_insert(latest);
            }
        }
    }

    /// Counts the shares that have lapsed.
    pub fn lapses(&self) -> u64 {
        self.lapses
    }
}
