//! Reading and changing one server's group entries, and joining a group by its name.

use std::time::Duration;

use keelring_verbs::WorkList;

use crate::connection::CasOp;
use crate::layout::{GROUP_NAME_LEN, GroupId, GroupState, GroupWord};
use crate::timing::{WRITE_AGE_MAX, with_drift};
use crate::{Branch, Connection, Fault};

/// For how long a joiner waits for another client that may be creating the same group.
const CREATION_WAIT: Duration = Duration::from_millis(500);

/// The longest pause between two attempts to join.
const RETRY: Duration = Duration::from_millis(4);

/// A group entry, as it was read.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Entry {
    pub number: u16,
    pub word: GroupWord,
    /// The count of its pages. Crashes can leave that too low, even below zero.
    count: i64,
}

impl Entry {
    pub fn id(&self) -> GroupId {
        GroupId { entry: self.number, generation: self.word.generation }
    }

    /// About how many pages its parts have.
    pub fn pages(&self) -> u64 {
        self.count.max(0) as u64
    }

    /// Replaces its word, unless that has changed since it was read.
    pub async fn cas(
        &self,
        conn: &Connection,
        step: &'static str,
        to: GroupWord,
    ) -> Result<bool, Fault> {
        let (address, from) = (conn.layout.group_word(self.number), self.word.word());
        Ok(conn.cas_all(&[CasOp { step, address, from, to: to.word() }]).await? == 1)
    }
}

/// Reads the entries that had ever been used when the counters were last read.
pub(crate) async fn read_entries(conn: &Connection) -> Result<Vec<Entry>, Fault> {
    read_some(conn, 0, conn.groups_used()).await
}

pub(super) async fn read_entry(conn: &Connection, number: u16) -> Result<Entry, Fault> {
    Ok(read_some(conn, number, 1).await?[0])
}

async fn read_some(conn: &Connection, first: u16, count: u32) -> Result<Vec<Entry>, Fault> {
    let words = conn.read_words("group.read", conn.layout.group_word(first), 2 * count).await?;
    let entry = |(number, &[word, count]): (u16, &[u64; 2])| Entry {
        number,
        word: GroupWord::from_word(word),
        count: count as i64,
    };
    Ok((first..).zip(words.as_chunks().0).map(entry).collect())
}

/// Reads the name of each entry. One that is still being written, or was never written, is `None`.
pub(crate) async fn read_names(
    conn: &Connection,
    entries: &[Entry],
) -> Result<Vec<Option<String>>, Fault> {
    if entries.is_empty() {
        return Ok(Vec::new());
    }
    let (layout, mut work) = (&conn.layout, WorkList::labelled("group.read"));
    let reads: Vec<_> =
        entries.iter().map(|at| work.read(layout.group_name(at.number), GROUP_NAME_LEN)).collect();
    let replies = conn.post(work).await?;
    let name = |(at, read): (&Entry, _)| layout.decode_group_name(at.id(), replies.bytes(read));
    Ok(entries.iter().zip(reads).map(name).collect())
}

/// Changes the word of a group that is in the state `from`, and says whether it was in that state.
pub(super) async fn update(
    conn: &Connection,
    step: &'static str,
    (id, from): (GroupId, GroupState),
    change: impl Fn(GroupWord) -> GroupWord,
) -> Result<bool, Fault> {
    loop {
        let entry = read_entry(conn, id.entry).await?;
        if !entry.word.is(id, from) {
            return Ok(false);
        } else if entry.cas(conn, step, change(entry.word)).await? {
            return Ok(true);
        }
    }
}

/// A live group's word after a renewal by a member that wants so much time to be left.
pub(super) fn renewed(word: GroupWord, time: Duration) -> GroupWord {
    word.becoming(GroupState::Live, time.max(word.time_left()))
}

/// An entry's word at the start of its quarantine. Its creator may post the WRITE of its name for a
/// while after its claim, and the quarantine must not begin before that.
pub(super) fn quarantined(conn: &Connection, word: GroupWord) -> GroupWord {
    let time = conn.layout.geometry.quarantine + with_drift(WRITE_AGE_MAX);
    word.becoming(GroupState::Quarantined, time)
}

/// Renews the live group of this name, or creates it. `None` means that no entry is free.
pub(super) async fn join(
    conn: &Connection,
    name: &str,
    time: Duration,
) -> Result<Option<GroupId>, Fault> {
    let waits_until = conn.now() + CREATION_WAIT;
    loop {
        conn.read_counters().await?;
        let entries = read_entries(conn).await?;
        let namesakes = namesakes(conn, &entries, name).await?;
        if let Some(live) = namesakes.iter().find(|at| at.word.state == GroupState::Live) {
            // If the CAS loses to another member's renewal, that may have left less time than ours.
            let id = (live.id(), GroupState::Live);
            if update(conn, "group.renew", id, |word| renewed(word, time)).await? {
                return Ok(Some(live.id()));
            }
        } else if namesakes.is_empty() || conn.now() >= waits_until {
            // Everybody picks the lowest free entry, so racing creators seldom get one each.
            match entries.iter().find(|at| at.word.state == GroupState::Free) {
                Some(free) => match create(conn, free, name, time).await? {
                    Some(id) => return Ok(Some(id)),
                    None => conn.took(Branch::CreationRaceLost),
                },
                None if entries.len() as u32 == conn.layout.groups => return Ok(None),
                None => {
                    let (address, from) = (conn.layout.groups_used(), entries.len() as u64);
                    conn.cas_all(&[CasOp { step: "group.claim", address, from, to: from + 1 }])
                        .await?;
                    continue;
                }
            }
        }
        conn.sleep(RETRY / 64 * (1 + conn.pick(64) as u32)).await;
    }
}

/// The groups of this name that are in this state. At most one is live.
pub(super) async fn find(
    conn: &Connection,
    name: &str,
    state: GroupState,
) -> Result<Vec<GroupId>, Fault> {
    conn.read_counters().await?;
    let mut entries = read_entries(conn).await?;
    entries.retain(|at| at.word.state == state);
    let named = entries.iter().zip(read_names(conn, &entries).await?);
    Ok(named.filter(|(_, found)| found.as_deref() == Some(name)).map(|(at, _)| at.id()).collect())
}

/// The entries that are live under this name, or may be on their way to that.
async fn namesakes(conn: &Connection, entries: &[Entry], name: &str) -> Result<Vec<Entry>, Fault> {
    let is_named = |at: &&Entry| matches!(at.word.state, GroupState::Creating | GroupState::Live);
    let named: Vec<Entry> = entries.iter().filter(is_named).copied().collect();
    let names = read_names(conn, &named).await?;
    let is_namesake = |(at, found): &(Entry, Option<String>)| {
        found.as_ref().map_or(at.word.state == GroupState::Creating, |found| found == name)
    };
    Ok(named.into_iter().zip(names).filter(is_namesake).map(|(at, _)| at).collect())
}

/// Tries to create a group in a free entry. A crash here leaves a word that stands still, and the
/// watchers put the entry in quarantine.
async fn create(
    conn: &Connection,
    free: &Entry,
    name: &str,
    time: Duration,
) -> Result<Option<GroupId>, Fault> {
    let layout = &conn.layout;
    let word = free.word.becoming(GroupState::Creating, layout.geometry.lease);
    let (id, claimed_at) = (Entry { word, ..*free }.id(), conn.now());
    if !free.cas(conn, "group.claim", word).await? || conn.now() > claimed_at + WRITE_AGE_MAX {
        return Ok(None);
    }
    let mut work = WorkList::labelled("group.name");
    work.write(layout.group_name(id.entry), &layout.encode_group_name(id, name));
    work.faa(layout.group_pages(id.entry), free.count.wrapping_neg() as u64);
    conn.post_and_read_counters(work).await?;

    // Each creator reads the entries after it has written its name. So of two that want the same
    // name, at least one sees the other, and goes on only if it can stop that other.
    let mut is_alone = true;
    for rival in namesakes(conn, &read_entries(conn).await?, name).await? {
        if is_alone && rival.number != id.entry {
            is_alone = rival.word.state == GroupState::Creating
                && rival.cas(conn, "group.create", quarantined(conn, rival.word)).await?;
        }
    }
    let conclude = |word: GroupWord| match is_alone {
        true => word.becoming(GroupState::Live, time),
        false => quarantined(conn, word),
    };
    let was_ours = update(conn, "group.create", (id, GroupState::Creating), conclude).await?;
    Ok(Some(id).filter(|_| was_ours && is_alone))
}
