//! What becomes of groups when a server loses its memory, or the wardens may have lost theirs.
//!
//! After a cold start, the wardens' disks may be old or empty. Each server is then *unsurveyed* until the
//! leader has read its shares, and no list is given meanwhile. A share that the wardens do not know proves
//! that they have forgotten something. They take it in, and flag every group as partly lost. So they do if
//! a server has a later map or close word. A group of theirs that has no live share may then have been closed, so it ends.
//! If it may have lost its shares instead, an empty group that is partly lost takes its name.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Group, Groups, INDEXES, Left, millis};
use crate::old::log_2::view::Map;
use crate::old::types::{Copies, GroupId, GroupState, Label, ShareWord};

/// For so long after a cold start keep times stand still, so that forgotten members can say who they are.
const GRACE: Duration = Duration::from_secs(3);

/// The same once the wardens know that they have forgotten something.
const LONG_GRACE: Duration = Duration::from_secs(30);

/// The keep time of a group whose label is damaged too.
const UNKNOWN_KEEP: Duration = Duration::from_secs(3600);

/// A place whose word is not what the wardens have on record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Found {
    /// The place.
    pub place: u16,
    /// Its word.
    pub word: ShareWord,
    /// Its label, if that is whole.
    pub label: Option<Label>,
}

/// What the leader has read on one server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    pub server: usize,
    pub format_id: u64,
    pub found: Vec<Found>,
    /// The groups that have live shares there.
    pub proven: Vec<GroupId>,
    pub close_word: u64,
}

impl Groups {
    /// Drops the shares of the formats that a command has taken out of the map. Unless that `is_orderly`,
    /// their parts are lost.
    pub fn follow(&mut self, before: &Map, after: &Map, is_orderly: bool) {
        let is_gone = |&server: &usize| {
            let format = before.latest_format_id(server);
            !after.lists(server) || format.is_some() && format != after.latest_format_id(server)
        };
        let known = self.servers.keys().chain(&self.unsurveyed).copied();
        for server in BTreeSet::from_iter(known.filter(is_gone)) {
            self.servers.remove(&server);
            // Whatever the wardens may have forgotten about this server can no longer be found out.
            let was_unsurveyed = self.unsurveyed.remove(&server);
            if was_unsurveyed && self.inherited.is_some() {
                self.doubt_all(server);
            }
            for (id, group) in &mut self.living {
                let is_unknown = was_unsurveyed && group.label.born <= self.started_at;
                let is_lost = !is_orderly;
                if is_lost && (group.exposure.lose(server, before) || is_unknown) {
                    group.lost_on = Some(server);
                    self.unproven.entry(*id).and_modify(|may_be_lost| *may_be_lost = true);
                }
                group.shares.remove(&server);
                group.exposure.retire(server);
            }
        }
        self.settle();
        for &server in before.silent.difference(&after.silent) {
            self.uncover(server);
        }
        self.carry_keep_times(after);
        let has_joined_a_rack = |at| after.rack(at).is_some_and(|it| Some(it) != before.rack(at));
        // A lost server's rack is known only by its number, which a server of another rack may get.
        if after.members().any(has_joined_a_rack) {
            for Group { exposure, .. } in self.living.values_mut() {
                exposure.may_share_racks |= !exposure.pairs.is_empty();
            }
        }
    }

    /// Hears that the wardens have adopted a pool that has had wardens before.
    pub fn start_cold(&mut self, map: &Map, has_forgotten: bool) {
        // No close word is written until every server has been surveyed.
        if self.unsurveyed.is_empty() {
            self.remembered = self.serial;
        }
        self.outdo(map.revision().0);
        (self.started_at, self.grace) = (self.serial, self.grace.max(millis(GRACE)));
        // A member may have come and gone since these disks were written, and have left no trace on a server.
        for group in self.living.values_mut() {
            group.left = Left::Lately(self.serial);
        }
        self.unsurveyed = map.members().collect();
        map.outdated_groups.iter().for_each(|(&id, &has_ended)| self.make_outdated(id, has_ended));
        if let Some(server) = map.members().next().filter(|_| has_forgotten) {
            (self.grace, self.has_forgotten) = (millis(LONG_GRACE), true);
            self.doubt_all(server);
        }
    }

    /// Hears that the groups come from disks, which had the map from `before`.
    pub fn demand_proofs(&mut self, before: &Map, after: &Map) {
        let memory = |map: &Map, at| (map.lists(at), map.latest_format_id(at));
        let has_changed = after.servers.keys().any(|&at| memory(before, at) != memory(after, at));
        let groups = self.living().filter(|it| it.1.label.name != INDEXES);
        self.unproven = groups.map(|(id, it)| (id, has_changed || it.lost_on.is_some())).collect();
    }

    /// Makes all later serials higher than one that a server has. Garbage must leave room above it.
    fn outdo(&mut self, serial: u64) {
        self.serial = self.serial.max(serial % (1 << 62));
    }

    /// Whether a group is known only from disks that may be old.
    pub fn is_unproven(&self, id: GroupId) -> bool {
        self.unproven.contains_key(&id)
    }

    /// Whether those disks are old. The group gets no parcel then, since a later job may have joined it.
    pub fn may_be_closed(&self, id: GroupId) -> bool {
        self.has_forgotten && self.is_unproven(id)
    }

    /// Draws the conclusions, once no server is left to be surveyed.
    fn settle(&mut self) {
        if self.unsurveyed.is_empty() {
            let unproven = std::mem::take(&mut self.unproven);
            if std::mem::take(&mut self.has_forgotten) {
                unproven.into_iter().for_each(|(id, may_be_lost)| self.give_up(id, may_be_lost));
            }
        }
        self.forget(Vec::from_iter(
            self.remnants.keys().chain(self.outdated_groups.keys()).copied(),
        ));
    }

    /// Ends a group that has no live share. A job that comes back for its parcels must hear if they `may_be_lost`.
    fn give_up(&mut self, id: GroupId, may_be_lost: bool) {
        let Some(Group { label, lost_on, .. }) = self.get(id).cloned() else { return };
        let had_the_name = self.named(&label.name) == Some(id);
        self.end(id);
        if may_be_lost && had_the_name {
            let random = (id.0 ^ self.serial).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32);
            let heir = self.find_or_make(Label { born: self.serial, ..label }, random);
            if let Some(heir) = heir.and_then(|it| self.living.get_mut(&it)) {
                (heir.lost_on, heir.left) = (heir.lost_on.or(lost_on), Left::Lately(self.serial));
            }
        }
    }

    /// Whether a place says something that the wardens do not know.
    pub fn is_news(&self, server: usize, Found { place, word, label }: &Found) -> bool {
        let is_behind = |group: &Group| {
            let says_more = |it: &Label| it.keep > group.label.keep || group.label.name < it.name;
            let takes_more = |copies| word.takes(copies) && !group.exposure.has(server, copies);
            word.state != GroupState::Live
                || label.as_ref().is_some_and(says_more)
                || [Copies::One, Copies::Two].into_iter().any(takes_more)
        };
        let (holder, ghost) = (self.holder(server, *place), word.group.ghost());
        if holder == Some(ghost) {
            // The share is about to be marked as lapsed, or else the wardens have forgotten that it has.
            return self.get(ghost).is_some();
        }
        word.state != GroupState::Free && holder != Some(word.group)
            || self.get(word.group).is_some_and(is_behind)
    }

    pub fn survey(&mut self, Survey { server, mut found, proven, close_word, .. }: Survey) {
        proven.iter().for_each(|id| _ = self.unproven.remove(id));
        found.retain(|it| self.is_news(server, it));
        let is_cold = self.unsurveyed.remove(&server);
        for Found { place, word, label } in found.iter().cloned() {
            let id = word.group;
            let has_ended = word.state != GroupState::Live
                || self.remains_of(id).next().is_some()
                || self.outdated_groups.get(&id) == Some(&true)
                || self.is_spent(id);
            if word.state != GroupState::Free || self.holder(server, place) == Some(id.ghost()) {
                let places = self.servers.entry(server).or_default();
                if let Some(former) = places.taken.insert(place, id).filter(|&it| it != id) {
                    places.ended.remove(&former);
                    self.living.entry(former).and_modify(|it| {
                        it.shares.remove(&server);
                        it.exposure.retire(server);
                    });
                }
                self.take_in(id, label);
                self.living.entry(id).and_modify(|it| {
                    it.shares.insert(server, place);
                    let kinds = [Copies::One, Copies::Two].into_iter().filter(|&it| word.takes(it));
                    kinds.for_each(|copies| it.exposure.allow(server, copies));
                });
            }
            // Only a committed end takes a share out of the live state.
            if has_ended {
                self.end(id);
            }
        }
        let missed_a_close = is_cold && close_word > self.remembered;
        self.outdo(close_word);
        if !self.inherit(&found, is_cold) && !found.is_empty() || missed_a_close {
            // Later on it is the server that has gone back in time, and no member is forgotten.
            if is_cold {
                (self.grace, self.has_forgotten) = (millis(LONG_GRACE), true);
            }
            self.doubt_all(server);
        }
        self.settle();
    }

    /// Makes sure that a group is on record, with all that its label says.
    fn take_in(&mut self, id: GroupId, label: Option<Label>) {
        match (self.living.get_mut(&id), label) {
            (None, label) => {
                let (name, owner) = Default::default();
                let label = label.unwrap_or(Label { name, owner, keep: UNKNOWN_KEEP, born: 0 });
                self.outdo(label.born);
                self.make(id, label, Left::Lately(self.serial));
            }
            (Some(group), Some(label)) if group.label.name != label.name => {
                let before = std::mem::replace(&mut group.label, label);
                self.unname(id, &before.name);
            }
            (Some(group), Some(label)) => {
                return group.label.keep = group.label.keep.max(label.keep);
            }
            (Some(_), None) => return,
        }
        self.name(id);
    }

    fn doubt_all(&mut self, server: usize) {
        self.inherited = None;
        for group in self.living.values_mut() {
            group.lost_on.get_or_insert(server);
        }
    }
}
