//! The changes to groups that the wardens commit. Each does nothing if it is repeated, or comes late.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{
    Attendance, Closing, GROUPS_MAX, Group, Groups, INDEXES, KEEP_MAX, Left, Stay, Survey, Tick,
};
use crate::old::log_3::servers::Revision;
use crate::old::log_3::view::Map;
use crate::old::types::{Copies, GroupId, Label, NAME_LEN_MAX};

/// A change to the groups. These lie on disks, so variants are only appended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// A client joins and leaves groups. New groups get ids from `random` on.
    Attend { attendance: Attendance, random: u64 },
    /// Gives a group the first free one of the so many `places` that a server's format has, for parts with so many `copies`.
    Enter { group: GroupId, server: usize, format_id: u64, places: u32, copies: Copies },
    /// Ends a group, which frees its name.
    End(GroupId),
    /// Notes that a repair has discarded a part of a group.
    Damaged { group: GroupId, server: usize },
    /// Notes that some ended shares have no part, and that no late CAS can open them.
    Collected { server: usize, groups: Vec<GroupId> },
    /// Takes in what a server's shares say against the wardens' own record.
    Survey(Survey),
    /// Lets time pass.
    Tick(Tick),
    /// Makes the group of the indexes, unless there is one.
    MakeIndexes { random: u64 },
    /// Notes that the pairs of some groups are whole without the `silent` servers, unless the map or
    /// the count of uncoverings has changed since it was `seen`.
    Mended { groups: Vec<GroupId>, silent: BTreeSet<usize>, seen: (Revision, u64) },
    /// Notes that a server may have copies again that nothing replaces.
    Uncover { server: usize },
    /// Ends a group, and takes its name from all earlier ones.
    Close(Closing),
    /// An operator states that no job waits for a group which was both forgotten and lost.
    AcceptLoss,
    /// Notes that a group has a new pair with both copies in one rack.
    SharesRack(GroupId),
    /// Notes that a server has no part, and can get none in the drain that began at `drained`. Only older logs have this.
    Emptied { server: usize, format_id: u64, drained: Revision },
    /// The same for a server that can get a part only if its sealer says so, unless the count of uncoverings has
    /// changed since it was `seen`.
    EmptiedSince { server: usize, format_id: u64, drained: Revision, seen: u64 },
    /// Notes that a draining server may have got a part.
    Refilled { server: usize },
}

impl Groups {
    /// No keep time is shorter than `lease`.
    pub fn apply(&mut self, change: Change, map: &Map, lease: Duration) {
        self.serial += 1;
        // After a cold start, members say who they are, and keep times begin anew.
        let is_passing = matches!(change, Change::Tick(_) | Change::Attend { .. });
        let before = (self.living.len(), self.relabelled);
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
                self.living.entry(group).and_modify(|it| it.lost_on = Some(server));
            }
            Change::Collected { server, groups } => {
                let Some(places) = self.servers.get_mut(&server) else { return };
                for place in groups.iter().filter_map(|group| places.ended.remove(group)) {
                    places.taken.remove(&place);
                }
                self.forget(groups);
            }
            Change::Survey(it) if has_format(it.server, it.format_id) => self.survey(it),
            Change::Tick(tick) => self.tick(&tick, lease),
            Change::MakeIndexes { random } => {
                let (name, owner) = (INDEXES.into(), String::new());
                self.find_or_make(Label { name, owner, keep: KEEP_MAX, born: self.serial }, random);
            }
            Change::Mended { groups, silent, seen }
                if seen == (map.revision(), self.uncoverings) =>
            {
                for group in groups {
                    self.living
                        .entry(group)
                        .and_modify(|it| it.exposure.mend(&(&silent & &map.silent)));
                }
            }
            Change::AcceptLoss => self.forgotten_loss = None,
            Change::Uncover { server } => self.uncover(server),
            Change::SharesRack(group) => {
                self.uncoverings += 1;
                self.living.entry(group).and_modify(|it| it.exposure.may_share_racks = true);
            }
            Change::Emptied { server, format_id, drained } if has_format(server, format_id) => {
                let latest = self.emptied.entry(server).or_default();
                *latest = drained.max(*latest);
            }
            Change::EmptiedSince { server, format_id, drained, seen }
                if has_format(server, format_id) && (seen == self.uncoverings) =>
            {
                let latest = self.emptied.entry(server).or_default();
                *latest = drained.max(*latest);
            }
            Change::Refilled { server } => {
                self.uncoverings += 1;
                self.emptied.remove(&server);
            }
            Change::Emptied { .. }
            | Change::EmptiedSince { .. }
            | Change::Enter { .. }
            | Change::Survey(_)
            | Change::Mended { .. } => {}
        }
        if !is_passing || before != (self.living.len(), self.relabelled) {
            self.decided = self.serial;
        }
    }

    pub fn uncover(&mut self, server: usize) {
        self.uncoverings += 1;
        self.living.values_mut().for_each(|it| _ = it.exposure.covered.remove(&server));
    }

    fn attend(
        &mut self,
        Attendance { client: id, name, ticket, stay, joins, .. }: Attendance,
        random: u64,
        lease: Duration,
    ) {
        let mut client = self.clients.remove(&id).unwrap_or_default();
        if ticket > client.ticket {
            (client.ticket, client.heard_at, client.absent_since) = (ticket, self.serial, None);
            client.absent_for = None;
            let (leaves, stays) = match stay {
                Stay::Except(leaves) => (leaves, BTreeSet::new()),
                Stay::Only(stays) => {
                    let stays = BTreeSet::from_iter(stays);
                    (client.groups.difference(&stays).copied().collect(), stays)
                }
            };
            for left in leaves.iter().filter(|group| client.groups.remove(group)) {
                let group = self.living.get_mut(left).expect("a client is in living groups only");
                group.members.remove(&id);
                group.left = Left::Lately(self.serial);
            }
            let owner = &name[..name.floor_char_boundary(NAME_LEN_MAX)];
            let joins = joins.into_iter().filter(|(name, _)| name != INDEXES);
            let joins = (0..).zip(joins).filter_map(|(count, (name, keep))| {
                let keep = keep.max(lease).min(KEEP_MAX);
                let label = Label { name, owner: owner.into(), keep, born: self.serial };
                self.find_or_make(label, random.wrapping_add(count).wrapping_mul(random | 1))
            });
            for joined in Vec::from_iter(joins).into_iter().chain(stays) {
                if let Some(group) = self.living.get_mut(&joined) {
                    group.members.insert(id);
                    client.groups.insert(joined);
                }
            }
        }
        self.clients.insert(id, client);
    }

    pub fn find_or_make(&mut self, label: Label, random: u64) -> Option<GroupId> {
        if let Some(id) = self.named(&label.name) {
            let group = self.living.get_mut(&id)?;
            if label.keep > group.label.keep {
                group.label.keep = label.keep;
                self.relabelled += 1;
            }
            return Some(id);
        } else if self.living.len() >= GROUPS_MAX || !(1..=NAME_LEN_MAX).contains(&label.name.len())
        {
            return None;
        }
        let mut ids = (random & GroupId::MASK..=GroupId::MASK).chain(0..).map(GroupId);
        let id = ids.find(|id| id.0 != 0 && !self.living.contains_key(id))?;
        self.make(id, label, Left::Never);
        self.name(id);
        Some(id)
    }

    /// The group has no name until [`name`](Self::name) is called.
    pub fn make(&mut self, id: GroupId, label: Label, left: Left) {
        // A group whose label was spoiled may be this one's namesake.
        let nameless = self.named("");
        let lost_on = nameless.and_then(|it| self.living[&it].lost_on);
        // The joiner may be looking for the parcels of an outdated group.
        let outdated = self.shadowed_as(&label.name);
        let lost_on =
            lost_on.or(outdated.flat_map(|it| self.living[&it].shares.keys()).next().copied());
        let forgotten = self.forgotten_loss.as_ref().filter(|it| !it.1.contains(&label.name));
        let lost_on = lost_on.or(forgotten.map(|it| it.0));
        let (members, shares, exposure) = Default::default();
        let group = Group { label, members, shares, lost_on, exposure, left };
        self.living.insert(id, group);
    }

    fn enter(&mut self, id: GroupId, server: usize, places: u32) {
        let Some(group) = self.living.get_mut(&id) else { return };
        // A server that is unsurveyed may have a share in any place.
        if group.shares.contains_key(&server) || self.unsurveyed.contains(&server) {
            return;
        }
        let taken = &mut self.servers.entry(server).or_default().taken;
        let mut used = taken.keys().copied().peekable();
        let mut free =
            (0..=u16::MAX).take(places as usize).filter(|at| used.next_if_eq(at).is_none());
        if let Some(place) = free.next() {
            taken.insert(place, id);
            group.shares.insert(server, place);
        }
    }

    pub fn end(&mut self, id: GroupId) {
        let Some(group) = self.living.remove(&id) else { return };
        self.unname(id, &group.label.name);
        for member in &group.members {
            self.clients.entry(*member).and_modify(|client| _ = client.groups.remove(&id));
        }
        for (server, place) in group.shares {
            self.servers.entry(server).or_default().ended.insert(id, place);
        }
        self.outdated_groups.entry(id).and_modify(|has_ended| *has_ended = true);
        self.remnants.entry(id).or_insert(group.label);
        self.forget([id]);
    }
}
