//! What the end of its keep time takes from a group.
//!
//! A member that is absent may be running behind a cut, and renewing on the servers that are silent. So each
//! share has its own keep time, which stands still while its server is silent. The group ends with its last
//! share. An earlier one *lapses*, and the group is then partly lost, as if that server had lost its memory.
//!
//! A share that lapses passes to the group's [ghost](GroupId::ghost), and is freed like that of any ended group.

use std::collections::BTreeSet;

use super::{Groups, Time};
use crate::layout::Copies;
use crate::map::view::Map;
use crate::planted;

impl Groups {
    /// Ends what is due. The `silent` servers have been so for the time `elapsed`, in which the clients
    /// that have `vanished` became absent.
    pub(super) fn expire(
        &mut self,
        silent: &[usize],
        elapsed: Time,
        vanished: &BTreeSet<u64>,
        map: &Map,
    ) {
        let unattended =
            self.living().filter_map(|(id, it)| Some((id, self.unattended_since(it)?)));
        for (id, since) in Vec::from_iter(unattended) {
            let (clock, group) = (self.clock, self.living.get_mut(&id).expect("it lives"));
            let is_hidden = |server: &&usize| {
                let may_be_renewed = !group.members.is_empty() && !planted!("silent-share-expires");
                may_be_renewed
                    && group.shares.contains_key(server)
                    && group.exposure.has(**server, Copies::One)
            };
            let mut hidden = BTreeSet::from_iter(silent.iter().filter(is_hidden).copied());
            // A client takes a missing root for a free of both copies, so no share with pairs outlasts another.
            if !hidden.is_disjoint(&group.exposure.pairs) && !planted!("one-twin-expires") {
                hidden.extend(&group.exposure.pairs);
            }
            for &server in &hidden {
                let start = group.spared.entry(server).or_insert(since);
                *start = match group.members.is_disjoint(vanished) {
                    true => since.max(*start).saturating_add(elapsed).min(clock),
                    false => clock,
                };
            }
            let keep = super::millis(group.label.keep);
            if clock < since.saturating_add(keep) {
                continue;
            }
            let is_due = |server: &usize| {
                !hidden.contains(server)
                    && group.spared.get(server).is_none_or(|at| clock >= at + keep)
            };
            if group.shares.keys().all(is_due) {
                self.end(id);
                continue;
            }
            for server in Vec::from_iter(group.shares.keys().copied().filter(is_due)) {
                let places = self.servers.entry(server).or_default();
                // An earlier share that has lapsed there must be freed first.
                if !places.ended.contains_key(&id.ghost()) && !planted!("no-share-lapses") {
                    let place = group.shares.remove(&server).expect("it was just listed");
                    places.taken.insert(place, id.ghost());
                    places.ended.insert(id.ghost(), place);
                    group.exposure.lose(server, map);
                    group.exposure.retire(server);
                    group.lapsed.insert((server, place));
                    group.lost_on = Some(server).filter(|_| !planted!("lapse-goes-unnoted"));
                }
            }
        }
    }
}
