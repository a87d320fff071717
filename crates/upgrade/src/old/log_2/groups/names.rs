//! Which group a name leads to, and what a close does to that.
//!
//! Only wardens that have forgotten something find two living groups of one name. The later-born has the name.
//! A close makes every earlier namesake *outdated*, whether that lives or has ended and left a share. No join
//! leads to an outdated group again. The map lists those, so that the servers remind wardens which forget.

use serde::{Deserialize, Serialize};

use super::{Groups, INDEXES};
use crate::old::types::{GroupId, Label, OutdatedGroups};

/// A close. It describes its group, because the wardens may have forgotten that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closing {
    /// The group.
    pub group: GroupId,
    /// Its name, which is empty if the closer knows only the id.
    pub name: String,
    /// Its [`Label::born`].
    pub born: u64,
    /// The pool's founding at that time. Births begin again in a pool that is founded anew.
    pub founding: u64,
}

impl Groups {
    /// The living group of this name.
    pub fn named(&self, name: &str) -> Option<GroupId> {
        self.names.get(name).copied()
    }

    /// Gives a group its name, unless a later one has that.
    pub fn name(&mut self, id: GroupId) {
        let Label { name, born, .. } = &self.living[&id].label;
        let is_latest = self.named(name).is_none_or(|rival| self.living[&rival].label.born < *born);
        if is_latest && !self.outdated_groups.contains_key(&id) {
            self.shadowed.remove(&id);
            self.shadowed.extend(self.names.insert(name.clone(), id));
        } else {
            self.shadowed.insert(id);
        }
    }

    /// Takes its name from a group, and gives that to a namesake, if there is one.
    pub fn unname(&mut self, id: GroupId, name: &str) {
        if !self.shadowed.remove(&id) {
            self.names.remove(name);
            Vec::from_iter(self.shadowed_as(name)).into_iter().for_each(|heir| self.name(heir));
        }
    }

    /// The living groups of a name to which no join leads.
    pub fn shadowed_as(&self, name: &str) -> impl Iterator<Item = GroupId> {
        self.shadowed.iter().copied().filter(move |it| self.living[it].label.name == name)
    }

    /// The other groups that a close must make outdated.
    pub fn outdated_by(&self, Closing { group, name, born, .. }: &Closing) -> Vec<GroupId> {
        if ["", INDEXES].contains(&name.as_str()) {
            return Vec::new();
        }
        let living = self.shadowed_as(name).chain(self.named(name));
        let ended = self.remnants.iter();
        let all = living.map(|id| (id, &self.living[&id].label));
        all.chain(ended.map(|(id, label)| (*id, label)))
            .filter(|(id, label)| id != group && label.born <= *born && label.name == *name)
            .map(|(id, _)| id)
            .collect()
    }

    pub fn close(&mut self, closing: &Closing) {
        for id in self.outdated_by(closing) {
            self.make_outdated(id, self.get(id).is_none());
        }
        self.end(closing.group);
    }

    /// Unless it has ended, the group keeps its members and its parcels.
    pub fn make_outdated(&mut self, id: GroupId, has_ended: bool) {
        *self.outdated_groups.entry(id).or_default() |= has_ended;
        if has_ended {
            self.end(id);
        } else if let Some(name) = self.get(id).map(|it| it.label.name.clone()) {
            self.unname(id, &name);
            self.shadowed.insert(id);
        }
    }

    pub fn outdated_groups(&self) -> &OutdatedGroups {
        &self.outdated_groups
    }

    /// Drops what is kept about these groups, if they have ended and no server can have a share of them.
    pub fn forget(&mut self, ids: impl IntoIterator<Item = GroupId>) {
        for id in ids {
            if self.get(id).is_none() && self.remains_of(id).next().is_none() {
                self.remnants.remove(&id);
                if self.unsurveyed.is_empty() {
                    self.outdated_groups.remove(&id);
                }
            }
        }
    }
}
