//! The groups of a pool that has just been upgraded. Their jobs have been stopped, so none has members.
//!
//! The wardens get the groups before the upgrade has ended, and an operator may need hours to finish one that was
//! interrupted. So no keep time of theirs begins until the leader has met every server that is still in the pool, and has
//! heard from a client. The command's last request counts as one. A group that a job joins waits no longer.

#![expect(missing_docs, reason = "`Group` and `Groups` document the fields")]

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Exposure, Group, Groups, Left, PLACEHOLDERS, Time, millis};
use crate::state::State;
use keelring_protocol::layout::{GroupId, Label, OutdatedGroups};
use keelring_protocol::planted;

/// For so long keep times stand still, so that the jobs can return.
fn grace() -> Time {
    if planted!("upgrade-gives-no-grace") { 0 } else { millis(Duration::from_secs(30)) }
}

/// No tick has seen this change, so none begins such a group's keep time. Nor does a cold start.
const IN_THE_UPGRADE: Left = Left::Lately(u64::MAX);

#[derive(Serialize, Deserialize)]
pub struct ImportedGroups {
    pub living: BTreeMap<GroupId, ImportedGroup>,
    /// The server and the place of each share that an ended group still has.
    pub ended: Vec<(usize, u16, GroupId)>,
    pub outdated_groups: OutdatedGroups,
    pub forgotten_loss: Option<(usize, BTreeSet<String>)>,
    /// No group was born later.
    pub serial: u64,
}

/// The fields of a [`Group`].
#[derive(Serialize, Deserialize)]
pub struct ImportedGroup {
    pub label: Label,
    /// Whether a join of its name leads to it.
    pub has_name: bool,
    pub shares: BTreeMap<usize, u16>,
    pub lost_on: Option<usize>,
    pub exposure: Exposure,
}

impl State {
    /// Whether the jobs can have been started again.
    pub(super) fn has_finished_the_upgrade(&self) -> bool {
        let has_clients = self.groups.clients.range(..PLACEHOLDERS.start).next().is_some();
        self.has_met_every_server() && (has_clients || planted!("keep-times-run-before-the-report"))
    }

    fn has_met_every_server(&self) -> bool {
        let is_awaited = |at| self.map.latest_format_id(at).is_some() && self.run(at).is_none();
        !self.map.members().any(is_awaited) || planted!("keep-times-run-in-an-upgrade")
    }
}

impl Group {
    pub(super) fn awaits_the_upgrade(&self) -> bool {
        self.left == IN_THE_UPGRADE
    }
}

impl Groups {
    /// Hears that a client has joined a group by its name. That group's job is back.
    pub(super) fn note_a_join(&mut self, id: GroupId) {
        if self.get(id).is_some_and(Group::awaits_the_upgrade)
            && !planted!("joined-group-awaits-the-upgrade")
        {
            self.living.update(id, |it| it.left = Left::Lately(self.now.serial));
        }
    }

    /// Has the keep times of some imported groups begin after a whole grace. Call this right after a tick.
    pub(super) fn end_the_upgrade(&mut self) {
        let left = Left::At(self.now.clock + (grace() - self.now.grace).max(0));
        let waiting = self.living.select(Group::awaits_the_upgrade).take(State::ROWS_AT_ONCE);
        waiting.for_each(|(_, group)| group.left = left);
    }

    pub(in crate::state) fn import(&mut self, all: ImportedGroups) {
        (self.now.serial, self.now.decided) = (all.serial + 1, all.serial + 1);
        self.now.grace = grace();
        (*self.outdated_groups, *self.forgotten_loss) = (all.outdated_groups, all.forgotten_loss);
        for (id, ImportedGroup { label, has_name, shares, lost_on, exposure }) in all.living {
            match has_name {
                true => _ = self.names.insert(label.name.clone(), id),
                false => _ = self.shadowed.insert(id),
            }
            shares.iter().for_each(|(&server, &place)| _ = self.taken.insert((server, place), id));
            let (members, left) = (BTreeSet::new(), IN_THE_UPGRADE);
            let first_keep = Default::default();
            let group = Group { label, members, shares, lost_on, exposure, left, first_keep };
            self.living.insert(id, group);
        }
        for (server, place, id) in all.ended {
            self.taken.insert((server, place), id);
            self.ended.insert((server, id), place);
        }
        self.forget(Vec::from_iter(self.outdated_groups.keys().copied()));
    }
}
