//! What a warden's disk holds, and what a new run makes of it.
//!
//! No run goes on with the log of the run before. That log is folded into a [`Legacy`], which
//! matters only to a cold start, and which is kept until the new run has caught up.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::rc::Rc;

use keelring_protocol::council::encode;
use keelring_protocol::council::roll::{Card, EraWord};
use keelring_protocol::planted;
use openraft::EntryPayload;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::disk::{Change, DOUBTED, Disk, Rows};
use crate::machine::{Machine, parse};
use crate::raft::{Entry, LogId, Membership, SnapshotMeta};

/// The rows of the log's entries, by their index.
pub const LOG: RangeInclusive<u64> = 0..=SNAPSHOT - 1;
/// A [`SnapshotMeta`] and the state.
pub const SNAPSHOT: u64 = 1 << 63;
/// The [`Era`] of the log and the snapshot.
pub const ERA: u64 = SNAPSHOT + 1;
pub const LEGACY: u64 = SNAPSHOT + 2;
/// The last [`Legacy`] that belonged to another history than the leader's.
pub const ASIDE: u64 = SNAPSHOT + 3;
/// The highest era that this warden has promised.
pub const PROMISED: u64 = SNAPSHOT + 4;
pub const CANDIDATES: u64 = SNAPSHOT + 5;
/// The id on the warden's card.
const ID: u64 = SNAPSHOT + 6;
const VERSION: u64 = SNAPSHOT + 7;

/// Raise this when the encoding of a row changes, or what a command does. Freeze the old code for [`upgrade`].
const THIS_VERSION: u32 = 3;

/// One group of Raft, from its cold start until the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Era {
    pub word: EraWord,
    /// The same for all eras that have handed their state on to each other.
    pub history: u64,
}

/// How far a log goes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tip {
    pub era: Era,
    pub last: LogId,
    /// The newest in the log, whether or not it is committed.
    pub membership: Membership,
}

/// A whole log, applied.
#[derive(Serialize, Deserialize)]
pub struct Legacy {
    pub tip: Tip,
    pub state: Vec<u8>,
}

/// The wardens to which this one has promised an era since it last caught up, each with that era.
pub type Candidates = BTreeMap<Card, u32>;

/// What a run starts with.
pub struct Record {
    pub id: u64,
    pub promised: u32,
    pub candidates: Candidates,
    pub legacy: Option<Legacy>,
    /// Whether the disk was found empty, copied or restored, and has not caught up since.
    pub is_doubted: bool,
}

fn get<T: DeserializeOwned>(rows: &Rows, key: u64) -> io::Result<Option<T>> {
    rows.get(&key).map(|row| parse(row)).transpose()
}

impl Record {
    /// Reads the rows, and leaves the disk with an empty log. An empty disk gets `first_id`.
    pub async fn inherit(
        disk: &Rc<Disk>,
        rows: Rows,
        first_id: u64,
        blank: &dyn Machine,
    ) -> io::Result<Record> {
        let is_old = get(&rows, VERSION)?.is_some_and(|it: u32| it != THIS_VERSION);
        let rows = if is_old { upgrade(rows, blank)? } else { rows };
        let id = get(&rows, ID)?.unwrap_or(first_id);
        let mut legacy: Option<Legacy> = get(&rows, LEGACY)?;
        let mut changes = vec![
            Change::Put(VERSION, encode(&THIS_VERSION)),
            Change::Put(ID, encode(&id)),
            Change::Remove(0..=ERA),
        ];
        let is_doubted = rows.is_empty() || rows.contains_key(&DOUBTED);
        changes.extend(is_doubted.then(|| Change::Put(DOUBTED, Vec::new())));
        let converted = rows.range(LEGACY..=ASIDE).filter(|_| is_old);
        changes.extend(converted.map(|(key, row)| Change::Put(*key, row.clone())));
        if let Some(last) = fold(&rows, blank)?
            && legacy.as_ref().is_none_or(|older| last.tip.supersedes(&older.tip))
        {
            changes.push(Change::Put(LEGACY, encode(legacy.insert(last))));
        }
        // A crash here leaves the rows as they were.
        disk.write(changes).await?;
        let promised = get(&rows, PROMISED)?.unwrap_or_default();
        let candidates = get(&rows, CANDIDATES)?.unwrap_or_default();
        Ok(Record { id, promised, candidates, legacy, is_doubted })
    }
}

impl Tip {
    /// Whether this log has every committed entry that the other has.
    pub fn supersedes(&self, other: &Tip) -> bool {
        self.era.history == other.era.history && (self.era, self.last) >= (other.era, other.last)
            || planted!("half-copied-log-replaces-the-legacy")
    }
}

/// Converts the legacies of an earlier version. Its log is left to [`fold`].
fn upgrade(mut rows: Rows, machine: &dyn Machine) -> io::Result<Rows> {
    if let Some(version) = get(&rows, VERSION)?.filter(|it: &u32| *it != 2) {
        return Err(io::Error::other(format!("it has version {version}, not {THIS_VERSION}")));
    }
    for (_, row) in rows.range_mut(LEGACY..=ASIDE) {
        let Legacy { tip, state } = parse(row)?;
        *row = encode(&Legacy { tip, state: machine.fold_log_2(Some(&state), &[])? });
    }
    Ok(rows)
}

/// Applies the whole log. A cold start may commit entries that were in doubt, as a new leader may.
fn fold(rows: &Rows, machine: &dyn Machine) -> io::Result<Option<Legacy>> {
    let Some(era) = get(rows, ERA)? else { return Ok(None) };
    let (mut last, mut membership) = (None, Membership::default());
    let (mut saved, mut commands) = (None, Vec::new());
    if let Some((meta, state)) = get::<(SnapshotMeta, Vec<u8>)>(rows, SNAPSHOT)? {
        saved = Some(state);
        (last, membership) = (meta.last_log_id, meta.last_membership.membership().clone());
    }
    while let Some(entry) = get::<Entry>(rows, last.map_or(0, |id| id.index + 1))? {
        last = Some(entry.log_id);
        match entry.payload {
            EntryPayload::Blank => {}
            EntryPayload::Normal(command) => commands.push(command.0),
            EntryPayload::Membership(newer) => membership = newer,
        }
    }
    let state = if get(rows, VERSION)? == Some(2u32) {
        machine.fold_log_2(saved.as_deref(), &commands)?
    } else {
        saved.iter().try_for_each(|state| machine.load(state))?;
        commands.iter().try_for_each(|command| machine.apply(command).map(drop))?;
        machine.save()
    };
    Ok(last.map(|last| Legacy { tip: Tip { era, last, membership }, state }))
}

#[cfg(test)]
mod tests {
    use keelring_protocol::map::State;
    use redb::{Database, ReadableTable};

    use super::*;
    use crate::disk::ROWS;
    use crate::machine::Typed;

    /// A warden of commit e47feb22 was killed after a restart, a close, an expiry and a drain of pairs.
    const FILLED: &[u8] = include_bytes!("../tests/log_2/filled.redb");
    /// What the next start of that build made of the file.
    const FOLDED: &[u8] = include_bytes!("../tests/log_2/folded.redb");

    fn rows(bytes: &[u8]) -> Rows {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, bytes).unwrap();
        let database = Database::open(&file).unwrap();
        let transaction = database.begin_write().unwrap();
        let table = transaction.open_table(ROWS).unwrap();
        let rows = table.iter().unwrap().map(Result::unwrap);
        rows.map(|(key, row)| (key.value(), row.value().into())).collect()
    }

    #[test]
    fn a_log_of_version_2_is_folded_as_its_own_build_did() {
        let machine = Typed::<State>::new(Rc::new(|_| unreachable!("nobody leads")));
        let [filled, folded] = [FILLED, FOLDED].map(|it| upgrade(rows(it), &*machine).unwrap());
        assert!(filled.contains_key(&SNAPSHOT) && filled.range(LOG).count() > 5);
        let ours = fold(&filled, &*machine).unwrap().unwrap();
        assert_eq!(encode(&ours), folded[&LEGACY]);
        let state: State = parse(&ours.state).unwrap();
        let mut names = Vec::from_iter(state.groups().living().map(|it| &*it.1.label.name));
        names.sort_unstable();
        assert_eq!(names, ["job", "keelring:indexes", "pairs"]);
        assert!(state.map().shelves().contains_key(&0));
    }
}
