//! A warden's file, which is a `redb` database with numbered rows. The structures of Raft are those of `openraft` 0.10.2.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};

use redb::backends::InMemoryBackend;
use redb::{Database, ReadableTable, StorageBackend, TableDefinition};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::bytes::decode;
use super::log_3::State;
use super::roll::Card;
use super::{log_2, log_3};

/// The rows below this one are the log's entries.
const SNAPSHOT: u64 = 1 << 63;
const ERA: u64 = SNAPSHOT + 1;
/// The log of the warden's earlier runs, applied.
const LEGACY: u64 = SNAPSHOT + 2;
const ID: u64 = SNAPSHOT + 6;
const VERSION: u64 = SNAPSHOT + 7;
const DOUBTED: u64 = u64::MAX - 1;

type Rows = BTreeMap<u64, Vec<u8>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct LogId {
    term: u64,
    leader: u64,
    index: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
struct Membership {
    voters: Vec<BTreeSet<u64>>,
    cards: BTreeMap<u64, Card>,
}

#[derive(Deserialize)]
enum Payload {
    Blank,
    Command(Vec<u8>),
    Membership(Membership),
}

/// The last entry in a snapshot, the entry of its membership, that membership, an unused id, and the state.
type Snapshot = (Option<LogId>, Option<LogId>, Membership, String, Vec<u8>);

/// One group of Raft, from its cold start until the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Era {
    word: u64,
    /// The same for all eras that have handed their state on to each other.
    pub history: u64,
}

/// How far a log goes.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Tip {
    pub era: Era,
    pub last: LogId,
    membership: Membership,
}

impl Tip {
    /// The cards of the voters in the log's newest membership.
    pub fn voters(&self) -> impl Iterator<Item = &Card> {
        self.membership.voters.iter().flatten().filter_map(|run| self.membership.cards.get(run))
    }
}

/// The log of a warden of an earlier release.
#[derive(Clone, Debug)]
pub struct Log {
    /// The id on that warden's card.
    pub(crate) id: u64,
    /// Whether that warden had found its file empty, copied or restored, and had not caught up since.
    pub(crate) is_doubted: bool,
    /// What the whole log comes to, unless the warden never had an entry.
    pub(crate) applied: Option<(Tip, State)>,
}

impl Log {
    /// Reads the bytes of a warden's file, and applies every entry, as that warden's next start would have.
    ///
    /// # Errors
    ///
    /// Says why these bytes are no log of version 2 or 3.
    pub fn read(file: &[u8]) -> Result<Log, String> {
        // `redb` panics on some damaged files.
        let rows = catch_unwind(AssertUnwindSafe(|| rows(file))).map_err(|_| "it is damaged")?;
        let rows = rows.map_err(|why| format!("it is damaged: {why}"))?;
        Log::of(&rows).ok_or_else(|| "it is no log of version 2 or 3".into())
    }

    fn of(rows: &Rows) -> Option<Log> {
        let fold = match get::<u32>(rows, VERSION)?? {
            2 => log_2::fold,
            3 => log_3::fold,
            _ => return None,
        };
        let mut applied = match get::<(Tip, Vec<u8>)>(rows, LEGACY)? {
            Some((tip, state)) => Some((tip, fold(Some(&state), &[])?)),
            None => None,
        };
        let (mut last, _, mut membership, _, saved) =
            get::<Snapshot>(rows, SNAPSHOT)?.unwrap_or_default();
        let mut commands = Vec::new();
        while let Some((id, payload)) = get(rows, last.map_or(0, |id| id.index + 1))? {
            last = Some(id);
            match payload {
                Payload::Blank => {}
                Payload::Command(command) => commands.push(command),
                Payload::Membership(newer) => membership = newer,
            }
        }
        // A run that had not caught up has less than the runs before it.
        if let Some((era, last)) = get::<Era>(rows, ERA)?.zip(last)
            && applied.as_ref().is_none_or(|(older, _)| {
                era.history == older.era.history && (era, last) >= (older.era, older.last)
            })
        {
            let state = fold(Some(&saved[..]).filter(|it| !it.is_empty()), &commands)?;
            applied = Some((Tip { era, last, membership }, state));
        }
        Some(Log { id: get(rows, ID)??, is_doubted: rows.contains_key(&DOUBTED), applied })
    }
}

/// The row, if there is one. The outer `None` says that it cannot be decoded.
fn get<T: DeserializeOwned>(rows: &Rows, key: u64) -> Option<Option<T>> {
    rows.get(&key).map_or(Some(None), |row| decode(row).map(Some))
}

/// The database lies in memory, because opening the file of a killed warden would change it.
fn rows(file: &[u8]) -> Result<Rows, redb::Error> {
    let memory = InMemoryBackend::new();
    memory.set_len(file.len() as u64)?;
    memory.write(0, file)?;
    let (mut database, mut rows) = (Database::builder().create_with_backend(memory)?, Rows::new());
    database.check_integrity()?;
    for row in
        database.begin_write()?.open_table(TableDefinition::<u64, &[u8]>::new("rows"))?.iter()?
    {
        let (key, value) = row?;
        rows.insert(key.value(), value.value().into());
    }
    Ok(rows)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A warden of commit e47feb22 was killed after a restart, a close, an expiry and a drain of pairs.
    const FILLED: &[u8] = include_bytes!("../../tests/log_2/filled.redb");
    /// What the next start of that build made of the file.
    const FOLDED: &[u8] = include_bytes!("../../tests/log_2/folded.redb");

    #[test]
    fn a_log_of_version_2_is_applied_as_its_own_build_did() {
        let (filled, mut folded) = (rows(FILLED).unwrap(), rows(FOLDED).unwrap());
        assert!(filled.contains_key(&SNAPSHOT) && filled.range(..SNAPSHOT).count() > 5);
        folded.retain(|&key, _| key >= LEGACY);
        let [ours, theirs] = [filled, folded].map(|it| Log::of(&it).unwrap().applied.unwrap());
        assert_eq!(ours, theirs);
        let mut names = Vec::from_iter(ours.1.groups.living().map(|it| &*it.1.label.name));
        names.sort_unstable();
        assert_eq!(names, ["job", "keelring:indexes", "pairs"]);
        assert!(ours.1.map.forwardings.contains_key(&0));
    }

    #[test]
    fn a_file_that_is_empty_cut_or_garbled_gives_an_error() {
        let garbled = Vec::from_iter(
            FILLED.iter().enumerate().map(|(at, it)| if at % 512 == 500 { !it } else { *it }),
        );
        for file in [&[][..], &FILLED[..5000], &garbled] {
            assert!(Log::read(file).is_err());
        }
    }
}
