//! The changes to groups that the wardens commit. Each does nothing if it is repeated, or comes late.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{Attendance, Change, GROUPS_MAX, Group, Groups, INDEXES, KEEP_MAX, Left, Stay};
use keelring_protocol::layout::{GroupId, Label, NAME_LEN_MAX};
use keelring_protocol::map::Map;
use keelring_protocol::planted;

impl Groups {
    /// No keep time is shorter than `lease`.
    pub(in crate::state) fn apply(&mut self, change: Change, map: &Map, lease: Duration) {
        self.now.serial += 1;
        // After a cold start, members say who they are, and keep times begin anew.
        let is_passing = matches!(change, Change::Tick(_) | Change::Attend { .. });
        let before = (self.living.len(), self.now.relabelled);
        let has_format = |server, id| map.lists(server) && map.latest_format_id(server) == Some(id);
        match change {
            Change::Attend { attendance, random } => self.attend(attendance, random, lease),
            Change::Enter { group, server, format_id, places, copies }
                if has_format(server, format_id) =>
            {
                self.enter(group, server, places);
                let group =
                    self.living.get_mut(&group).filter(|it| it.shares.contains_key(&server));
                group.into_iter().for_each(|it| it.exposure.allow(server, copies));
            }
            Change::End(group) => self.end(group),
            Change::Close(closing) => self.close(&closing),
            Change::Damaged { group, server } => {
                self.living.update(group, |it| it.lost_on = Some(server));
            }
            Change::Collected { server, groups } => {
                for place in groups.iter().filter_map(|&group| self.ended.remove(&(server, group)))
                {
                    self.taken.remove(&(server, place));
                }
                self.forget(groups);
            }
            Change::Survey(it) if has_format(it.server, it.format_id) => self.survey(it),
            Change::Tick(tick) => self.tick(&tick),
            Change::MakeIndexes { random } => {
                let (name, owner) = (INDEXES.into(), String::new());
                self.find_or_make(
                    Label { name, owner, keep: KEEP_MAX, born: self.now.serial },
                    random,
                );
            }
            Change::Mended { groups, silent, seen }
                if seen == (map.revision(), self.now.uncoverings) =>
            {
                for group in groups {
                    self.living.update(group, |it| it.exposure.mend(&(&silent & &map.silent)));
                }
            }
            Change::AcceptLoss => *self.forgotten_loss = None,
            Change::Uncover { server } => self.uncover(server),
            Change::SharesRack(group) => {
                self.now.uncoverings += 1;
                // The sealer may have missed a change of racks from before those on record.
                self.moved.retain(|_| false);
                self.living.update(group, |it| it.exposure.may_share_racks = true);
            }
            Change::EmptiedSince { server, format_id, drained, seen }
                if has_format(server, format_id)
                    && (seen == self.now.uncoverings || planted!("old-look-empties-a-server")) =>
            {
                let latest =
                    self.emptied.get(&server).map_or(drained, |&earlier| drained.max(earlier));
                self.emptied.insert(server, latest);
            }
            Change::Refilled { server } => {
                self.now.uncoverings += 1;
                self.emptied.remove(&server);
            }
            Change::EmptiedSince { .. }
            | Change::Enter { .. }
            | Change::Survey(_)
            | Change::Mended { .. } => {}
        }
        if !is_passing || before != (self.living.len(), self.now.relabelled) {
            self.now.decided = self.now.serial;
        }
    }

    pub(super) fn uncover(&mut self, server: usize) {
        self.now.uncoverings += 1;
        let covering = self.living.select(|it| it.exposure.covered.contains(&server));
        covering.for_each(|(_, it)| _ = it.exposure.covered.remove(&server));
    }

    fn attend(
        &mut self,
        Attendance { client: id, name, ticket, stay, joins, lease: chosen, .. }: Attendance,
        random: u64,
        lease: Duration,
    ) {
        let mut client = self.clients.remove(&id).unwrap_or_default();
        if ticket <= client.ticket && !planted!("late-attendance-counts") {
            return drop(self.clients.insert(id, client));
        }
        (client.ticket, client.heard_at, client.absent_since) = (ticket, self.now.serial, None);
        (client.absent_for, client.lease) = (None, chosen);
        let (leaves, stays) = match stay {
            Stay::Except(leaves) => (leaves, Vec::new()),
            Stay::Only(stays) => {
                let (stays, own) = (BTreeSet::from_iter(stays), &*client.groups);
                (Vec::from_iter(own - &stays), Vec::from_iter(&stays - own))
            }
        };
        self.clients.insert(id, client);
        for left in leaves {
            if self.set_member((id, left), false) {
                self.note_a_leave(left);
            }
        }
        let owner = &name[..name.floor_char_boundary(NAME_LEN_MAX)];
        let joins = joins.into_iter().filter(|(name, _)| name != INDEXES);
        let joins = (0..).zip(joins).filter_map(|(count, (name, keep))| {
            let keep = keep.max(lease).min(KEEP_MAX);
            let label = Label { name, owner: owner.into(), keep, born: self.now.serial };
            self.find_or_make(label, random.wrapping_add(count).wrapping_mul(random | 1))
        });
        let joins = Vec::from_iter(joins);
        joins.iter().for_each(|&id| self.note_a_join(id));
        for joined in joins.into_iter().chain(stays) {
            if self.living.contains_key(&joined) {
                self.set_member((id, joined), true);
            }
        }
    }

    pub(super) fn find_or_make(&mut self, label: Label, random: u64) -> Option<GroupId> {
        if let Some(id) = self.named(&label.name) {
            let group = self.living.get_mut(&id)?;
            if label.keep > group.label.keep && !planted!("longer-keep-time-ignored") {
                group.label.keep = label.keep;
                self.now.relabelled += 1;
            }
            return Some(id);
        } else if self.living.len() >= GROUPS_MAX || !(1..=NAME_LEN_MAX).contains(&label.name.len())
        {
            return None;
        }
        let mut ids = (random & GroupId::MASK..=GroupId::MASK).chain(0..).map(GroupId);
        let id = ids.find(|id| id.0 != 0 && !self.living.contains_key(id))?;
        self.make(id, label, Left::Never);
        self.living.update(id, |it| it.first_keep = it.label.keep);
        self.name(id);
        Some(id)
    }

    /// The group has no name until [`name`](Self::name) is called.
    pub(super) fn make(&mut self, id: GroupId, label: Label, left: Left) {
        // A group whose label was spoiled may be this one's namesake.
        let nameless = self.named("").filter(|_| !planted!("nameless-group-is-no-namesake"));
        let lost_on = nameless.and_then(|it| self.living[&it].lost_on);
        // The joiner may be looking for the parcels of an outdated group.
        let outdated =
            self.shadowed_as(&label.name).filter(|_| !planted!("outdated-group-is-no-loss"));
        let lost_on =
            lost_on.or(outdated.flat_map(|it| self.living[&it].shares.keys()).next().copied());
        let forgotten = (*self.forgotten_loss).as_ref().filter(|it| !it.1.contains(&label.name));
        let lost_on = lost_on.or(forgotten.map(|it| it.0));
        let (members, shares, exposure, first_keep) = Default::default();
        let group = Group { label, members, shares, lost_on, exposure, left, first_keep };
        self.living.insert(id, group);
    }

    fn enter(&mut self, id: GroupId, server: usize, places: u32) {
        let Some(group) = self.living.get_mut(&id) else { return };
        // A server that is unsurveyed may have a share in any place.
        if group.shares.contains_key(&server) || self.unsurveyed.contains(&server) {
            return;
        }
        let free = Some(self.taken.first_free(server)).filter(|&at| at < places);
        if let Some(place) = free.and_then(|at| u16::try_from(at).ok()) {
            self.taken.insert((server, place), id);
            group.shares.insert(server, place);
        }
    }

    pub(super) fn end(&mut self, id: GroupId) {
        let Some(group) = self.living.remove(&id) else { return };
        self.unname(id, &group.label.name);
        for member in group.members {
            self.set_member((member, id), false);
        }
        for (server, place) in group.shares {
            self.ended.insert((server, id), place);
        }
        if self.outdated_groups.contains_key(&id) {
            self.outdated_groups.insert(id, true);
        }
        if self.remnants.get(&id).is_none_or(|it| it.name.is_empty()) {
            self.remnants.insert(id, group.label);
        }
        self.forget([id]);
    }
}
