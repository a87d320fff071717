//! Which group a name leads to, and what a close does to that.
//!
//! Only wardens that have forgotten something find two living groups of one name. The later-born has the name.
//! A close makes every earlier namesake *outdated*, whether that lives or has ended and left a share. No join
//! leads to an outdated group again. The map lists those, so that the servers remind wardens which forget.

use std::time::Duration;

use super::{Closing, GROUPS_MAX, Group, Groups, INDEXES};
use keelring_protocol::layout::{GroupId, Label, OutdatedGroups};
use keelring_protocol::planted;

impl Groups {
    /// The living group of this name.
    pub fn named(&self, name: &str) -> Option<GroupId> {
        self.names.get(name).copied()
    }

    /// Whether a group of this birth was made since the last cold start, by a log that is not known to lack anything.
    pub fn is_of_this_era(&self, born: u64) -> bool {
        born > self.now.started_at && !self.is_rebuilding()
    }

    /// Whether the servers' marks are known to cover all that such a join would be told, whoever has left them.
    /// A group gets its first share only after a confirmed join, and that has waited for the marks of its birth.
    pub fn is_settled(&self, name: &str, keep: Duration) -> bool {
        self.named(name).and_then(|id| self.get(id)).is_some_and(|group| {
            self.is_of_this_era(group.label.born)
                && (!group.shares.is_empty() || planted!("new-group-passes-for-settled"))
                && (keep <= group.first_keep || planted!("longer-keep-time-passes-for-settled"))
        })
    }

    /// The group of this name, if it has shares whose labels may have been written with a shorter keep time.
    pub fn may_lack_keep_time(&self, name: &str, keep: Duration) -> Option<GroupId> {
        let may_lack = |it: &Group| !it.shares.is_empty() && keep > it.first_keep;
        self.named(name).filter(|&id| self.get(id).is_some_and(may_lack))
    }

    /// Gives a group its name, unless a later one has that.
    pub(super) fn name(&mut self, id: GroupId) {
        let Label { name, born, .. } = &self.living[&id].label;
        let is_latest = self.named(name).is_none_or(|rival| {
            self.living[&rival].label.born < *born && !planted!("first-found-has-the-name")
        });
        if is_latest && !self.outdated_groups.contains_key(&id) {
            let rival = self.names.insert(name.clone(), id);
            if rival.is_some() || self.shadowed.contains(&id) {
                self.shadowed.remove(&id);
                self.shadowed.extend(rival);
            }
        } else {
            self.shadowed.insert(id);
        }
    }

    /// Takes its name from a group, and gives that to a namesake, if there is one.
    pub(super) fn unname(&mut self, id: GroupId, name: &str) {
        if self.shadowed.contains(&id) {
            self.shadowed.remove(&id);
        } else {
            self.names.remove(&name.to_owned());
            Vec::from_iter(self.shadowed_as(name)).into_iter().for_each(|heir| self.name(heir));
        }
    }

    /// The living groups of a name to which no join leads.
    pub(super) fn shadowed_as(&self, name: &str) -> impl Iterator<Item = GroupId> {
        self.shadowed.iter().copied().filter(move |it| self.living[it].label.name == name)
    }

    /// Fills in what an operator's close lacks.
    pub fn describe(&self, closing: Closing) -> Closing {
        let Closing { group, .. } = closing;
        match self.get(group).map(|it| &it.label).or(self.remnants.get(&group)) {
            Some(Label { name, born, .. }) if closing.name.is_empty() => {
                Closing { name: name.clone(), born: *born, ..closing }
            }
            _ => closing,
        }
    }

    /// The other groups that a close must make outdated.
    pub fn outdated_by(&self, Closing { group, name, born, .. }: &Closing) -> Vec<GroupId> {
        if ["", INDEXES].contains(&name.as_str()) {
            return Vec::new();
        }
        let living = self.shadowed_as(name).chain(self.named(name));
        let living = living.filter(|_| !planted!("name-goes-back"));
        let ended = self.remnants.iter().filter(|_| !planted!("remnant-gets-its-name-back"));
        let all = living.map(|id| (id, &self.living[&id].label));
        all.chain(ended.map(|(id, label)| (*id, label)))
            .filter(|(id, label)| id != group && label.born <= *born && label.name == *name)
            .map(|(id, _)| id)
            .collect()
    }

    /// Whether a close would change anything.
    pub fn is_open(&self, closing: &Closing) -> bool {
        match self.get(closing.group) {
            Some(group) => group.label.name != INDEXES,
            None => {
                self.outdated_by(closing).iter().any(|id| !self.outdated_groups.contains_key(id))
            }
        }
    }

    pub(super) fn close(&mut self, closing: &Closing) {
        for id in self.outdated_by(closing) {
            self.make_outdated(id, self.get(id).is_none());
        }
        if let Some((_, closed)) = self.forgotten_loss.as_mut().filter(|it| it.1.len() < GROUPS_MAX)
        {
            closed.insert(closing.name.clone());
        }
        self.end(closing.group);
    }

    /// Unless it has ended, the group keeps its members and its parcels.
    pub(super) fn make_outdated(&mut self, id: GroupId, has_ended: bool) {
        *self.outdated_groups.entry(id).or_default() |= has_ended;
        if has_ended {
            self.end(id);
        } else if let Some(name) = self.get(id).map(|it| it.label.name.clone()) {
            self.unname(id, &name);
            self.shadowed.insert(id);
        }
    }

    pub(in crate::state) fn outdated_groups(&self) -> &OutdatedGroups {
        &self.outdated_groups
    }

    /// Drops what is kept about these groups, if they have ended and no server can have a share of them.
    /// A rebuild drops nothing, since any server that is yet to be surveyed may have one.
    pub(super) fn forget(&mut self, ids: impl IntoIterator<Item = GroupId>) {
        if self.has_forgotten() {
            return;
        }
        for id in ids {
            if self.get(id).is_none() && self.remains_of(id).next().is_none() {
                self.remnants.remove(&id);
                if self.unsurveyed.is_empty() && self.outdated_groups.contains_key(&id) {
                    self.outdated_groups.remove(&id);
                }
            }
        }
    }
}
