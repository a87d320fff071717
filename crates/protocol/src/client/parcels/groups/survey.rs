//! What the servers have under one name, and which of those entries belong to which group.

use std::rc::Rc;

use futures_util::future::join_all;

use super::directory::Namesake;
use crate::layout::{Facts, GroupRecord, Token};
use crate::{Connection, Fault};

/// A live or ending entry or a tombstone, and the session in which it was found.
#[derive(Clone)]
pub(super) struct Found {
    pub conn: Rc<Connection>,
    pub namesake: Namesake,
}

impl Found {
    pub fn token(&self) -> Token {
        self.conn.layout.token(self.namesake.entry.id())
    }

    /// The entry's record, with the entry itself if the record has no earlier one for its server.
    pub fn identity(&self) -> GroupRecord {
        let mut record = self.namesake.record;
        record.0[self.conn.server].get_or_insert(self.token());
        record
    }

    pub fn belongs_to(&self, record: &GroupRecord) -> bool {
        let is_named = record.0[self.conn.server] == Some(self.token());
        is_named || self.namesake.record.is_linked_to(record)
    }
}

/// Takes a step on each entry, and says whether any step gave `true`. An error names a server whose
/// session has failed.
pub(super) async fn on_each(
    entries: &[&Found],
    step: impl AsyncFn(&Connection, &Namesake) -> Result<bool, Fault>,
) -> Result<bool, usize> {
    let steps = entries
        .iter()
        .map(async |at| step(&at.conn, &at.namesake).await.map_err(|_| at.conn.server));
    join_all(steps).await.into_iter().try_fold(false, |any, outcome| Ok(outcome? | any))
}

/// What has become of an entry that a record names. The better fates come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Fate {
    Live,
    /// Its server has not answered.
    Unknown,
    /// It is gone, for whatever reason. That says nothing about the group's other entries.
    Lost,
}

/// The lookups of one name on the servers that answered. It is not a snapshot.
#[derive(Default)]
pub(super) struct Survey {
    pub answered: Vec<Rc<Connection>>,
    pub found: Vec<Found>,
    /// The servers of the pool that have not answered, and those that have been removed from it.
    pub silent: Vec<usize>,
    pub removed: Vec<usize>,
    /// The servers on which the group has no entry, and could get none.
    pub full: Vec<usize>,
    /// The member's record. It may grow later, but only this one can be judged by this survey.
    pub record: GroupRecord,
    /// Whether the member has only retired tokens, and those lead to none of these entries.
    pub has_no_token: bool,
    /// Whether such a member cannot tell that its group has ended, since one of its name may live.
    pub is_in_doubt: bool,
}

impl Survey {
    pub fn fate(&self, (server, token): (usize, Token)) -> Fate {
        let is_it = |at: &Found| (at.conn.server, at.token()) == (server, token);
        if self.found.iter().any(|at| is_it(at) && at.namesake.is_live()) {
            Fate::Live
        } else if self.removed.contains(&server)
            || self.answered.iter().any(|at| at.server == server)
        {
            Fate::Lost
        } else {
            Fate::Unknown
        }
    }

    /// A server on which an entry of the member's group has met this fate.
    pub fn server_with(&self, fate: Fate) -> Option<usize> {
        let entries = self.entries_of(&self.record);
        let records = entries.iter().map(|at| &at.namesake.record).chain([&self.record]);
        records.flat_map(GroupRecord::tokens).find(|at| self.fate(*at) == fate).map(|at| at.0)
    }

    /// Whether the member's group may have an entry on a silent server. A lost entry may have been the only
    /// one to name that.
    pub fn may_miss_an_entry(&self) -> bool {
        let has_lost = || self.server_with(Fate::Lost).or(self.facts().lost_on).is_some();
        self.server_with(Fate::Unknown).is_some() || !self.silent.is_empty() && has_lost()
    }

    /// All that the entries of the member's group know.
    pub fn facts(&self) -> Facts {
        let facts = self.entries_of(&self.record).into_iter().map(|at| at.namesake.facts());
        facts.fold(Facts::default(), Facts::and)
    }

    /// A server on which the group with this record is seen to have been closed.
    pub fn closed_on(&self, record: &GroupRecord) -> Option<usize> {
        let entries = self.certain_entries_of(record);
        entries.iter().find(|at| at.namesake.entry.word.is_closed).map(|at| at.conn.server)
    }

    /// The entries that a close concerns. A link that lands after the close can make a record name an entry
    /// of the next group of that name, so the entry's own record must agree.
    pub fn certain_entries_of(&self, record: &GroupRecord) -> Vec<&Found> {
        self.found.iter().filter(|at| at.namesake.record.is_linked_to(record)).collect()
    }

    /// Whether an entry's group is seen to have been closed.
    pub fn is_closed(&self, at: &Found) -> bool {
        !at.namesake.record.is_empty() && self.closed_on(&self.complete(at.identity())).is_some()
    }

    /// Whether an entry that has no record yet was made for a group that has been closed since. Its maker
    /// may still link it to that group, so no other group may count on it.
    /// A dead creator's entry has no label, but that group's record names it before the link.
    pub fn is_meant_for_closed_group(&self, conn: &Connection, at: &Namesake) -> bool {
        let mut closed = self.found.iter().filter(|it| it.namesake.entry.word.is_closed);
        let names_it =
            |it: &GroupRecord| it.0[conn.server] == Some(conn.layout.token(at.entry.id()));
        let is_wanted = closed.clone().any(|it| names_it(&it.namesake.record));
        if is_wanted && at.record.is_empty() && !names_it(&self.record) {
            return true;
        }
        let label = at.label.filter(|label| at.record.is_empty() && !self.record.has_label(*label));
        label.is_some_and(|label| closed.any(|it| it.namesake.record.has_label(label)))
    }

    /// The live entries of the groups that nobody is seen to have closed.
    pub fn open(&self) -> impl Iterator<Item = &Found> {
        let linked = self.found.iter().filter(|at| !at.namesake.record.is_empty());
        linked.filter(|at| at.namesake.is_live() && !self.is_closed(at))
    }

    /// A server on which another group of the member's name has parcels or has lost some, although those
    /// may be this job's. Either that group lives, or it has expired where ours has never been.
    pub fn rival(&self) -> Option<usize> {
        let is_rival = |at: &&Found| {
            let Namesake { entry, record, .. } = &at.namesake;
            let is_in_the_way = match at.namesake.is_live() {
                true => record.contradicts(&self.record),
                false => !entry.word.is_closed && self.record.0[at.conn.server].is_none(),
            };
            is_in_the_way
                && !record.is_empty()
                && !at.belongs_to(&self.record)
                && !self.is_closed(at)
        };
        self.found.iter().find(is_rival).map(|at| at.conn.server)
    }

    /// A server on which another group that still lives has lost its entry, and the member's has had one.
    /// The member's group was made only because of such a loss.
    pub fn earlier_group(&self) -> Option<usize> {
        let others = self.open().filter(|at| !at.belongs_to(&self.record));
        let mut tokens = others.flat_map(|at| at.namesake.record.tokens());
        tokens
            .find(|at| self.record.0[at.0].is_some() && self.fate(*at) == Fate::Lost)
            .map(|at| at.0)
    }

    /// Whether so many servers may start a group. They must be more than half of the pool. Nor may the silent
    /// servers be more than half together with those that may have lost a group which others never had.
    pub fn is_majority(&self, count: usize) -> bool {
        let is_over_half = |count| 2 * count > self.answered.len() + self.silent.len();
        let forgetful = self.answered.iter().filter(|conn| conn.standing.may_hide_groups).count();
        let may_hide_a_group =
            !self.silent.is_empty() && is_over_half(self.silent.len() + forgetful);
        is_over_half(count) && !may_hide_a_group
    }

    /// Whether the lookups met this entry.
    pub fn has_found(&self, entry: &Found) -> bool {
        let place = |at: &Found| (at.conn.server, at.token());
        self.found.iter().any(|at| place(at) == place(entry))
    }

    /// The entries of the group that has this record.
    pub fn entries_of(&self, record: &GroupRecord) -> Vec<&Found> {
        self.found.iter().filter(|at| at.belongs_to(record)).collect()
    }

    /// The live entries of the member's group.
    pub fn live(&self) -> Vec<&Found> {
        self.entries_of(&self.record).into_iter().filter(|at| at.namesake.is_live()).collect()
    }

    /// A record with all that the group's entries can add to it.
    pub fn complete(&self, mut record: GroupRecord) -> GroupRecord {
        loop {
            let before = record;
            self.entries_of(&before).iter().for_each(|at| record.absorb(&at.identity()));
            if record == before {
                return record;
            }
        }
    }

    /// The group that a joiner of this name gets. Without one, the record is empty.
    pub fn current(&self) -> GroupRecord {
        let size = |record: &GroupRecord| self.open().filter(|at| at.belongs_to(record)).count();
        self.open().map(|at| self.complete(at.identity())).max_by_key(size).unwrap_or_default()
    }
}
