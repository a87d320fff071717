//! The few groups at which the leader must look twice a second, so that it need not look at all.
//!
//! These lists follow from the rows, and are brought up to date with each batch.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{Group, Groups, INDEXES, Left};
use crate::state::rows::RowChange;
use keelring_protocol::council::decode;
use keelring_protocol::layout::GroupId;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Shortlists {
    /// Those whose keep time may run although no client is absent.
    left: BTreeSet<GroupId>,
    /// Those that may have pairs, and the one that has the indexes.
    with_copies: BTreeSet<GroupId>,
}

impl Group {
    fn may_have_copies(&self) -> bool {
        !self.exposure.pairs.is_empty() || self.exposure.is_exposed() || self.label.name == INDEXES
    }
}

impl Groups {
    /// Hears that a row has changed.
    pub(in crate::state) fn shortlist(&mut self, table: usize, row: &RowChange) {
        let id = match table {
            Self::LIVING => decode(&row.key),
            Self::MEMBERSHIPS => decode::<(u64, GroupId)>(&row.key).map(|(_, group)| group),
            _ => None,
        };
        let Some(id) = id else { return };
        let (group, lists) = (self.living.get(&id), &mut self.shortlists);
        let is_left = |it: &Group| it.members.is_empty() || matches!(it.left, Left::Lately(_));
        for (list, is_listed) in [
            (&mut lists.left, group.is_some_and(is_left)),
            (&mut lists.with_copies, group.is_some_and(Group::may_have_copies)),
        ] {
            _ = if is_listed { list.insert(id) } else { list.remove(&id) };
        }
    }

    /// The living groups that may have pairs, and the one that has the indexes.
    pub fn with_copies(&self) -> impl Iterator<Item = (GroupId, &Group)> {
        let listed = &self.shortlists.with_copies;
        debug_assert!(self.living().all(|(id, it)| it.may_have_copies() == listed.contains(&id)));
        listed.iter().filter_map(|&id| Some((id, self.get(id)?)))
    }

    /// Whether a tick would begin a keep time, or end a group after a time that `is_soon`. The search stops at the first.
    pub fn has_due(&self, is_soon: impl Fn(Duration) -> bool) -> bool {
        let is_due = |group: &Group| {
            matches!(self.left(group), Left::Lately(_))
                || self.time_left(group).is_some_and(&is_soon)
        };
        let of_all = || self.living.values().any(is_due);
        if matches!(self.now.restarted, Left::Lately(_)) {
            return of_all();
        }
        let absent = self.clients.values().filter(|it| it.is_absent());
        let mut ids = absent.flat_map(|it| it.groups.iter()).chain(&self.shortlists.left);
        let has_due = ids.any(|&id| self.get(id).is_some_and(is_due));
        debug_assert_eq!(has_due, of_all());
        has_due
    }
}
