//! What the servers have under one name, and which of those entries belong to which group.

use std::rc::Rc;

use futures_util::future::join_all;

use super::directory::Namesake;
use crate::layout::{GroupRecord, Token};
use crate::{Connection, Fault};

/// A live or ending entry, and the session in which it was found.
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
    /// Its server has lost its memory or was removed by force, or the entry has ended while another is
    /// ahead. The group goes on without it.
    Lost,
    /// It was closed, or its time ran out. The group gets no new member and no new entry.
    Ended,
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
}

impl Survey {
    pub fn fate(&self, (server, token): (usize, Token)) -> Fate {
        let is_it = |at: &Found| (at.conn.server, at.token()) == (server, token);
        match self.answered.iter().find(|conn| conn.server == server) {
            _ if self.found.iter().any(|at| is_it(at) && at.namesake.is_live()) => Fate::Live,
            Some(_) if self.is_behind((server, token)) => Fate::Lost,
            Some(conn) if token.is_of_format(conn.layout.format_id) => Fate::Ended,
            None if !self.removed.contains(&server) => Fate::Unknown,
            _ => Fate::Lost,
        }
    }

    /// Whether the lookups met this entry.
    pub fn has_found(&self, entry: &Found) -> bool {
        let place = |at: &Found| (at.conn.server, at.token());
        self.found.iter().any(|at| place(at) == place(entry))
    }

    /// Whether this entry's group has an entry that is ahead.
    pub fn is_behind(&self, (server, token): (usize, Token)) -> bool {
        let mut ahead = self.found.iter().filter(|at| at.namesake.entry.word.is_ahead);
        ahead.any(|at| self.complete(at.identity()).0[server] == Some(token))
    }

    /// The worst fate among a record's entries, and a server on which that has come about.
    pub fn worst(&self, record: &GroupRecord) -> Option<(Fate, usize)> {
        record.tokens().map(|at| (self.fate(at), at.0)).max()
    }

    /// The entries of the group that has this record.
    pub fn entries_of(&self, record: &GroupRecord) -> Vec<&Found> {
        self.found.iter().filter(|at| at.belongs_to(record)).collect()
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

    /// Whether this survey has shown that the group with this record has ended. The record may have
    /// been read later, and may then name entries that the survey is too old to have found.
    pub fn has_ended(&self, record: &GroupRecord) -> bool {
        let linked = self.found.iter().filter(|at| at.namesake.record.is_linked_to(record));
        let mut fates = linked.filter_map(|at| self.worst(&self.complete(at.identity())));
        fates.any(|(fate, _)| fate == Fate::Ended)
    }

    /// The group that a joiner of this name gets. Without one, the record is empty.
    pub fn current(&self) -> GroupRecord {
        let linked = self.found.iter().filter(|at| !at.namesake.record.is_empty());
        let records = linked.map(|at| self.complete(at.identity()));
        let rated = records.filter_map(|record| Some((self.worst(&record)?.0, record)));
        let best = rated.filter(|(fate, _)| *fate != Fate::Ended).min_by_key(|(fate, _)| *fate);
        best.map(|(_, record)| record).unwrap_or_default()
    }
}
