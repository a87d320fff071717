//! Taking in the groups of a pool that has just been upgraded.
//!
//! No warden has known of those groups, so their shares prove no forgetting. Until every server has been
//! surveyed, keep times stand still and no group is made, since a silent server may have one of that name.

use std::collections::BTreeSet;

use super::{Found, Groups};
use crate::old::types::{GroupId, GroupState};

impl Groups {
    pub fn begin_to_inherit(&mut self) {
        self.inherited = Some(BTreeSet::new());
    }

    /// Whether a group was inherited, and has been closed since.
    pub fn is_spent(&self, id: GroupId) -> bool {
        self.inherited.as_ref().is_some_and(|all| all.contains(&id)) && self.get(id).is_none()
    }

    /// Hears what a survey has taken in, and says whether the upgrade explains all of that.
    pub fn inherit(&mut self, found: &[Found], is_cold: bool) -> bool {
        let Some(inherited) = &mut self.inherited else { return false };
        inherited.extend(found.iter().map(|it| it.word.group));
        let is_explained = found.iter().all(|it| is_cold && it.word.state == GroupState::Live);
        if self.unsurveyed.is_empty() {
            self.inherited = None;
        }
        is_explained
    }
}
