//! The one count of the pairs that would not outlive a rack, for lack of a copy or of an index in a second one.
//!
//! It comes from the parts themselves. The mover surveys the pairs often while any group is in it, and
//! `status`, `doctor` and the metrics show it.

use std::collections::{BTreeMap, BTreeSet};

use keelring_protocol::layout::GroupId;
use keelring_protocol::map::groups::GroupRecord;
use keelring_protocol::planted;

/// Parcels, by their groups and nonces.
pub(super) type Parcels = BTreeSet<(GroupId, u64)>;

#[derive(Default)]
pub(in crate::leader) struct Count {
    /// Whether this leader has surveyed the pairs.
    is_taken: bool,
    /// The groups that were not found whole, with the number of parcels that are known to lack something.
    groups: BTreeMap<GroupId, u64>,
}

impl Count {
    /// The result of a survey, which could not judge all parts of the `unjudged` groups.
    pub(super) fn new(lacking: Parcels, unjudged: BTreeSet<GroupId>) -> Count {
        let groups = unjudged.into_iter().map(|id| (id, 0)).collect();
        let mut count = Count { is_taken: true, groups };
        count.update(lacking);
        count
    }

    /// Hears what is left after a round. That may have dropped jobs, so only the next survey finds a group whole.
    pub(super) fn update(&mut self, lacking: Parcels) {
        self.groups.values_mut().for_each(|it| *it = 0);
        lacking.into_iter().for_each(|(id, _)| *self.groups.entry(id).or_default() += 1);
    }

    /// How many of a group's parcels are known to lack something, if any are.
    pub fn get(&self, id: &GroupId) -> Option<&u64> {
        self.groups.get(id).filter(|it| **it > 0)
    }

    /// A log that shows no trouble is no proof. A zero also needs a survey that has found nothing.
    pub fn withhold_zeros(&self, records: &mut [GroupRecord]) {
        for record in records.iter_mut().filter(|_| !planted!("uncounted-pairs-are-whole")) {
            let is_counted = self.is_taken && !self.groups.contains_key(&record.id)
                || record.shares.iter().all(|(share, _)| !share.has_pairs)
                || planted!("log-alone-proves-a-zero");
            record.lacking.take_if(|it| *it == 0 && !is_counted);
        }
    }
}
