//! Reading and changing the words of one server's group entries.

use std::ops::Range;

use keelring_verbs::{WORK_LIST_VERBS_MAX, WorkList};

use crate::connection::steps;
use crate::layout::{EntryId, GROUP_NAME_LEN, GroupState, GroupWord};
use crate::{Connection, Fault};

/// A group entry, as it was read.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Entry {
    pub number: u16,
    pub word: GroupWord,
    /// The count of its pages. Crashes can leave that too low, even below zero.
    pub count: i64,
}

impl Entry {
    /// The entries in consecutive pairs of words, of which the first belongs to entry `first`.
    pub fn from_words(first: u16, words: &[u64]) -> impl Iterator<Item = Entry> {
        (first..).zip(words.as_chunks().0).map(|(number, &[word, count])| Entry {
            number,
            word: GroupWord::from_word(word),
            count: count as i64,
        })
    }

    pub fn id(&self) -> EntryId {
        EntryId { entry: self.number, generation: self.word.generation }
    }

    /// About how many pages its parts have.
    pub fn pages(&self) -> u64 {
        self.count.max(0) as u64
    }
}

/// Reads the entries that were open when the counters were last read.
pub(crate) async fn read_entries(conn: &Connection) -> Result<Vec<Entry>, Fault> {
    read_range(conn, 0..conn.groups_used()).await
}

pub(crate) async fn read_range(conn: &Connection, range: Range<u32>) -> Result<Vec<Entry>, Fault> {
    let (first, count) = (range.start as u16, range.len() as u32);
    let words =
        conn.read_words(steps::GROUP_READ, conn.layout.group_word(first), 2 * count).await?;
    Ok(Entry::from_words(first, &words).collect())
}

/// Reads scattered entries. Each may be in a later life than its id names.
pub(crate) async fn read_each(conn: &Connection, ids: &[EntryId]) -> Result<Vec<Entry>, Fault> {
    let mut entries = Vec::new();
    for ids in ids.chunks(WORK_LIST_VERBS_MAX - 1) {
        let mut work = WorkList::labelled(steps::GROUP_READ);
        let reads: Vec<_> =
            ids.iter().map(|id| work.read(conn.layout.group_word(id.entry), 16)).collect();
        let replies = conn.post_at_once_and_read_counters(work).await?;
        for (id, read) in ids.iter().zip(reads) {
            entries.extend(Entry::from_words(id.entry, &Vec::from_iter(replies.words(read))));
        }
    }
    Ok(entries)
}

/// Reads those of the entries that are in this state, in the lives that their ids name.
pub(super) async fn still_in(
    conn: &Connection,
    state: GroupState,
    ids: &[EntryId],
) -> Result<Vec<Entry>, Fault> {
    let found = read_each(conn, ids).await?.into_iter().zip(ids);
    Ok(found.filter(|(at, id)| at.word.is(**id, state)).map(|(at, _)| at).collect())
}

/// Reads the name of each entry. One that is still being written, or was never written, is `None`.
pub(crate) async fn read_names(
    conn: &Connection,
    entries: &[Entry],
) -> Result<Vec<Option<String>>, Fault> {
    let (layout, mut names) = (&conn.layout, Vec::new());
    for entries in entries.chunks(WORK_LIST_VERBS_MAX) {
        let mut work = WorkList::labelled(steps::GROUP_READ);
        let read = |at: &Entry| work.read(layout.group_name(at.number), GROUP_NAME_LEN);
        let reads: Vec<_> = entries.iter().map(read).collect();
        let replies = conn.post(work).await?;
        let name = |(at, read): (&Entry, _)| {
            layout.decode_group_name(at.id(), replies.bytes(read)).map(|(name, _)| name)
        };
        names.extend(entries.iter().zip(reads).map(name));
    }
    Ok(names)
}

/// A CAS of an entry's word, from the value that was read.
#[derive(Clone, Copy)]
pub(super) struct Change {
    pub step: &'static str,
    pub entry: Entry,
    pub to: GroupWord,
}

impl Change {
    /// Makes this one change, and says whether it won.
    pub async fn make(self, conn: &Connection) -> Result<bool, Fault> {
        Ok(change_all(conn, &[self]).await?[0])
    }
}

/// Makes any number of changes in a round trip or two, and says of each whether it won.
pub(super) async fn change_all(conn: &Connection, changes: &[Change]) -> Result<Vec<bool>, Fault> {
    let found = changes.iter().zip(try_all(conn, changes).await?);
    Ok(found.map(|(at, found)| found == at.entry.word.word()).collect())
}

/// The same, but gives the word that each CAS found.
pub(super) async fn try_all(conn: &Connection, changes: &[Change]) -> Result<Vec<u64>, Fault> {
    let mut words = Vec::new();
    for changes in changes.chunks(WORK_LIST_VERBS_MAX) {
        let mut work = WorkList::new();
        let cas = |Change { step, entry, to }: &Change| {
            work.label(*step);
            work.cas(conn.layout.group_word(entry.number), entry.word.word(), to.word())
        };
        let found: Vec<_> = changes.iter().map(cas).collect();
        let replies = conn.post(work).await?;
        words.extend(found.into_iter().map(|found| replies.word(found)));
    }
    Ok(words)
}

/// Changes the words of those entries that are in the state `from`, and gives their ids.
pub(super) async fn update(
    conn: &Connection,
    step: &'static str,
    (ids, from): (&[EntryId], GroupState),
    change: impl Fn(GroupWord) -> GroupWord,
) -> Result<Vec<EntryId>, Fault> {
    let (mut left, mut changed) = (ids.to_vec(), Vec::new());
    while !left.is_empty() {
        let entries = still_in(conn, from, &std::mem::take(&mut left)).await?.into_iter();
        let changes: Vec<_> =
            entries.map(|entry| Change { step, entry, to: change(entry.word) }).collect();
        for (at, has_won) in changes.iter().zip(change_all(conn, &changes).await?) {
            if has_won { &mut changed } else { &mut left }.push(at.entry.id());
        }
    }
    Ok(changed)
}
