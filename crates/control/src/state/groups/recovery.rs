//! What becomes of groups when a server loses its memory, or the wardens may have lost theirs.
//!
//! After a cold start, the wardens' disks may be old or empty. Each server is then *unsurveyed* until the
//! leader has read its shares, and only a log that the marks have proved gives a list meanwhile.
//! The wardens take in any share that they do not know, and
//! then flag every group as partly lost. So they do when an operator has their log rebuilt. Any group may then have been
//! made or closed, so they *rebuild*: nobody joins, enters or closes a group until every server is surveyed or lost.
//! A group of theirs that has no live share may have been closed, so it ends. If it may have lost its shares
//! instead, an empty group that is partly lost takes its name. If a server was lost too, a group of any name may
//! have lain there. Each new group is then partly lost, until its name is closed or an operator accepts the loss.
//!
//! A free place still names its last group, and so proves that group's end. A rebuild keeps each such id among the remnants
//! until the last survey, so its result is the same in whatever order the servers answer.
//!
//! A server that is lost before its survey may have had a share of any group, unless the marks have proved the log current.

use std::collections::BTreeSet;
use std::time::Duration;

use keelring_verbs::Level;
use serde::{Deserialize, Serialize};

use super::exposure::come_together;
use super::{Found, GROUPS_MAX, Group, Groups, INDEXES, KEEP_MAX, Left, Survey, millis};
use keelring_protocol::layout::{Copies, GroupId, GroupState, Label};
use keelring_protocol::map::Map;
use keelring_protocol::planted;

/// For so long after a cold start keep times stand still, so that forgotten members can say who they are.
const GRACE: Duration = Duration::from_secs(3);

/// The same once the wardens know that they have forgotten something.
const LONG_GRACE: Duration = Duration::from_secs(30);

/// A serial from a server counts modulo this, so that garbage leaves room above it.
const SERIALS: u64 = 1 << 62;

/// What the marks say of the log, while a server is unsurveyed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::state) enum Trust {
    /// It may lack a share.
    #[default]
    Unproven,
    /// It lacks a decision.
    Behind,

    /// It has every share that was opened.
    Proven,
}

/// What stands for a label that no server has shown. The group's job may have asked for any keep time.
fn unknown_label() -> Label {
    Label { name: String::new(), owner: String::new(), keep: KEEP_MAX, born: 0 }
}

/// The leader writes an unknown label to the servers too, before it has found the real one.
fn is_known(label: &Label) -> bool {
    !label.name.is_empty()
}

impl Groups {
    /// Drops the shares of the formats that a command has taken out of the map. Unless that `is_orderly`,
    /// their parts are lost.
    pub(in crate::state) fn follow(&mut self, before: &Map, after: &Map, is_orderly: bool) {
        let is_gone = |&server: &usize| {
            let format = before.latest_format_id(server);
            !after.lists(server) || format.is_some() && format != after.latest_format_id(server)
        };
        let known =
            before.numbers().filter(|at| self.has_shares_on(*at) || self.unsurveyed.contains(at));
        for server in BTreeSet::from_iter(known.filter(is_gone)) {
            self.taken.forget_server(server);
            self.ended.retain(|key| key.0 != server);
            // Whatever the wardens may have forgotten about this server can no longer be found out.
            let was_unsurveyed =
                self.unsurveyed.remove(&server) && !planted!("unsurveyed-server-had-nothing");

            if was_unsurveyed && self.has_forgotten() && !is_orderly {
                self.doubt_names(server);
            }
            let was_empty = self.is_emptied(server, before)
                && (self.is_emptied(server, after) || !after.lists(server))
                && !self.has_forgotten();
            let may_hide_shares = was_unsurveyed
                && (self.now.trust != Trust::Proven || planted!("proven-log-is-doubted"));
            self.emptied.remove(&server);
            let may_have_moved = |at| {
                (self.moved.is_empty() || self.moved.contains_key(&at))
                    && !planted!("moved-server-has-no-twin-in-its-rack")
                    || planted!("one-move-doubts-every-rack")
            };
            for (id, group) in
                self.living.select(|it| may_hide_shares || it.shares.contains_key(&server))
            {
                let is_unknown = may_hide_shares && group.label.born <= self.now.started_at;
                let is_lost = !is_orderly && !was_empty || planted!("retired-is-lost");
                if is_lost
                    && (group.exposure.lose(server, before, may_have_moved) || is_unknown)
                    && !planted!("lost-share-goes-unnoted")
                {
                    group.lost_on = Some(server);
                    self.unproven.update(*id, |may_be_lost| *may_be_lost = true);
                }
                if may_hide_shares
                    && group.lost_on.is_some()
                    && !planted!("unsurveyed-server-had-no-twin")
                {
                    group.exposure.doubt();
                }
                group.shares.remove(&server);
                group.exposure.retire(server);
            }
        }
        self.settle();
        for &server in before
            .silent
            .difference(&after.silent)
            .filter(|_| !planted!("returned-server-stays-covered"))
        {
            self.uncover(server);
        }
        self.follow_racks(before, after);
    }

    /// Doubts the pairs that may have come to lie in one rack. A new server has none, and no client knows it without its rack.
    fn follow_racks(&mut self, before: &Map, after: &Map) {
        let changed =
            Vec::from_iter(after.numbers().filter(|&at| before.rack(at) != after.rack(at)));
        if changed.is_empty() {
            return;
        }
        let is_first = !self.living.values().any(|it| it.exposure.may_share_racks);
        if after.level() >= Level(14) && (is_first || !self.moved.is_empty()) {
            self.moved.retain(|_| !is_first);
            changed.iter().for_each(|&at| _ = self.moved.insert(at, ()));
        }
        // A sealer that has yet to hear of this may still open a share on either server.
        let unites_members = changed.iter().any(|&at| {
            before.lists(at) && before.members().any(|it| come_together(at, it, before, after))
                || planted!("new-server-shares-racks")
        });
        for (_, Group { exposure, .. }) in self.living.select(|it| !it.exposure.pairs.is_empty()) {
            exposure.follow_racks(&changed, before, after);
            exposure.may_share_racks |= unites_members && !planted!("new-rack-goes-unchecked");
        }
    }

    /// Whether a server was seen to be empty in the drain that this map has.
    pub fn is_emptied(&self, server: usize, map: &Map) -> bool {
        self.emptied.get(&server).is_some_and(|&drained| {
            drained == map.revised_at(server) || planted!("refilled-server-passes-for-empty")
        })
    }

    /// Hears that the wardens go on after a cold start, or rebuild their log.
    pub(in crate::state) fn start_cold(&mut self, map: &Map, trust: Trust) {
        // The marks of one cold start say nothing of the shares that it has yet to find.
        let was_in_doubt = self.now.trust == Trust::Unproven
            && !self.unsurveyed.is_empty()
            && !planted!("second-cold-start-clears-a-doubt");
        if trust != Trust::Behind && !self.has_forgotten() && !was_in_doubt {
            self.now.trust = trust;
        }
        self.outdo(map.revision().0);
        (self.now.started_at, self.now.grace) =
            (self.now.serial, self.now.grace.max(millis(GRACE)));
        // A member may have come and gone since these disks were written, and have left no trace on a server.
        if !planted!("old-countdown-goes-on") {
            self.now.restarted = Left::Lately(self.now.serial);
        }
        *self.unsurveyed =
            map.members().filter(|_| !planted!("cold-start-surveys-nothing")).collect();
        map.outdated_groups.iter().for_each(|(&id, &has_ended)| self.make_outdated(id, has_ended));
        if let Some(server) = map.members().next().filter(|_| trust == Trust::Behind) {
            (self.now.grace, self.now.trust) = (millis(LONG_GRACE), trust);
            self.doubt_all(server);
        }
        self.now.serial += 1;
    }

    /// Whether the marks have shown that the log has every share, even of the servers that are yet to be surveyed.
    pub fn is_proven(&self) -> bool {
        self.now.trust == Trust::Proven
    }

    pub(super) fn has_forgotten(&self) -> bool {
        self.now.trust == Trust::Behind
    }

    /// Whether a server that is yet to be surveyed may have any group, or show that it has ended.
    pub fn is_rebuilding(&self) -> bool {
        self.has_forgotten() && !planted!("join-beside-a-forgotten-group")
    }

    /// Hears that a server is lost, whose groups the wardens may have forgotten.
    pub(in crate::state) fn doubt_names(&mut self, server: usize) {
        if !planted!("forgotten-group-passes-for-new") {
            *self.forgotten_loss = Some((server, BTreeSet::new()));
        }
    }

    #[doc(hidden)]
    pub fn forgotten_loss(&self) -> Option<usize> {
        (*self.forgotten_loss).as_ref().map(|it| it.0)
    }

    /// Hears that the groups come from disks, which had the map from `before`.
    /// If the wardens `have_gone_on` with those disks, no forgotten close can concern a group that they have made since.
    pub(in crate::state) fn demand_proofs(
        &mut self,
        before: &Map,
        after: &Map,
        have_gone_on: bool,
    ) {
        let memory = |map: &Map, at| (map.lists(at), map.latest_format_id(at));
        let has_changed = after.servers.keys().any(|&at| memory(before, at) != memory(after, at));
        let is_new = |it: &Group| {
            have_gone_on
                && self.is_of_this_era(it.label.born)
                && !planted!("rebuild-ends-a-new-group")
        };
        let groups = self.living().filter(|it| it.1.label.name != INDEXES && !is_new(it.1));
        for (id, may_be_lost) in
            Vec::from_iter(groups.map(|(id, it)| (id, has_changed || it.lost_on.is_some())))
        {
            self.unproven.insert(id, may_be_lost);
        }
    }

    /// Makes all later serials higher than one that a server has.
    fn outdo(&mut self, serial: u64) {
        self.now.serial = self.now.serial.max(serial % SERIALS);
    }

    /// Draws the conclusions, once no server is left to be surveyed.
    fn settle(&mut self) {
        if self.unsurveyed.is_empty() {
            let unproven = (*self.unproven).clone();
            self.unproven.retain(|_| false);
            if std::mem::take(&mut self.now.trust) == Trust::Behind
                && !planted!("closed-group-lives-again")
            {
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
        if may_be_lost && had_the_name && !planted!("lost-group-passes-for-closed") {
            let random =
                (id.0 ^ self.now.serial).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32);
            let heir = self.find_or_make(Label { born: self.now.serial, ..label }, random);
            if let Some(heir) = heir.and_then(|it| self.living.get_mut(&it)) {
                (heir.lost_on, heir.left) =
                    (heir.lost_on.or(lost_on), Left::Lately(self.now.serial));
            }
        }
    }

    /// Whether a place says something that the wardens do not know.
    pub fn is_news(&self, server: usize, Found { place, word, label }: &Found) -> bool {
        if word.is_garbled() && self.knows_shares_on(server) {
            return false;
        }
        let is_behind = |group: &Group| {
            let says_more = |it: &Label| it.keep > group.label.keep || group.label.name < it.name;
            let takes_more = |copies| word.takes(copies) && !group.exposure.has(server, copies);
            word.state != GroupState::Live
                || label.as_ref().filter(|it| is_known(it)).is_some_and(says_more)
                || [Copies::One, Copies::Two].into_iter().any(takes_more)
        };
        word.state != GroupState::Free && self.holder(server, *place) != Some(word.group)
            || self.get(word.group).is_some_and(is_behind)
            || word.state == GroupState::Free && self.lacks_the_end_of(word.group)
    }

    /// Whether the log has every share of this server, and so outweighs a garbled word there.
    pub fn knows_shares_on(&self, server: usize) -> bool {
        !self.unsurveyed.contains(&server) || self.is_proven()
    }

    /// Whether a rebuild has yet to note that this group has ended, and has room for that.
    fn lacks_the_end_of(&self, id: GroupId) -> bool {
        self.has_forgotten()
            && id != GroupId::default()
            && !self.remnants.contains_key(&id)
            && self.remnants.len() < GROUPS_MAX
            && !planted!("rebuild-ignores-a-free-place")
    }

    pub(super) fn survey(&mut self, Survey { server, mut found, proven, .. }: Survey) {
        proven.iter().for_each(|id| _ = self.unproven.remove(id));
        found.retain(|it| self.is_news(server, it));
        let is_cold = self.unsurveyed.remove(&server);
        for Found { place, word, label } in found.iter().cloned() {
            let id = word.group;
            let has_ended = word.state != GroupState::Live
                || self.remnants.contains_key(&id)
                || self.remains_of(id).next().is_some()
                || self.outdated_groups.get(&id) == Some(&true);
            if word.state != GroupState::Free {
                if let Some(former) = self.taken.insert((server, place), id).filter(|&it| it != id)
                {
                    self.ended.remove(&(server, former));
                    self.living.update(former, |it| {
                        it.shares.remove(&server);
                        it.exposure.retire(server);
                    });
                }
                self.take_in(id, label);
                self.living.update(id, |it| {
                    it.shares.insert(server, place);
                    let kinds = [Copies::One, Copies::Two].into_iter().filter(|&it| word.takes(it));
                    kinds.for_each(|copies| it.exposure.allow(server, copies));
                });
            }
            // Only a committed end takes a share out of the live state.
            if has_ended {
                self.end(id);
                if self.lacks_the_end_of(id) {
                    self.remnants.insert(id, unknown_label());
                }
            }
        }
        if !found.is_empty() {
            // Later on it is the server that has gone back in time, and no member is forgotten.
            if is_cold {
                self.now.grace = millis(LONG_GRACE);
            }
            self.doubt_all(server);
        }
        self.settle();
    }

    /// Makes sure that a group is on record, with all that its label says.
    fn take_in(&mut self, id: GroupId, label: Option<Label>) {
        match (self.living.get_mut(&id), label.filter(is_known)) {
            (None, label) => {
                let label = label.unwrap_or_else(unknown_label);
                self.outdo(label.born);
                self.make(id, label, Left::Lately(self.now.serial));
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
        self.now.uncoverings += 1;
        for (_, group) in self.living.select(|_| !planted!("forgetting-flags-no-loss")) {
            group.lost_on.get_or_insert(server);
            group.exposure.doubt();
        }
    }
}
