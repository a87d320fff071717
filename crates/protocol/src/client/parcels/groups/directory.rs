//! Finding and creating the entries of one name on one server.
//!
//! The entries form levels, each as large as all before it. A name's hash picks one bucket in each
//! level, and the name's entries lie in those buckets. A creator opens the next level when its
//! buckets are getting full. So a lookup reads a few buckets however many groups there are, and a
//! watcher reads few entries while there are few groups.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use keelring_verbs::{WORK_LIST_VERBS_MAX, WorkList};

use super::ending::REST;
use super::entries::{Change, Entry, change_all, read_entries, update};
use super::removals::is_given_up;
use crate::base::timing::{WRITE_AGE_MAX, with_drift};
use crate::connection::{CasOp, steps};
use crate::layout::{
    Deadline, EntryId, Facts, GROUP_NAME_LEN, GROUP_SERVERS, GroupRecord, GroupState, GroupWord,
    RECORD_LEN, checksum,
};
use crate::map::Map;
use crate::{Branch, Connection, Fault};

/// The entries in a bucket, and in the first level.
const BUCKET: u32 = 32;

/// For how many of its own round trips a joiner waits for another client that has claimed an entry.
const CREATION_ROUND_TRIPS: u32 = 4;

/// How much longer it waits if that entry has the very name that it wants.
const NAMESAKE_WAIT: Duration = Duration::from_millis(500);

/// The longest pause between two attempts to create a group.
const RETRY: Duration = Duration::from_millis(4);

/// The most tombstones that a creator clears away at once.
const CLEARINGS_MAX: usize = 4;

/// The entry that a creator wants.
#[derive(Clone, Copy)]
pub(super) struct Wanted<'a> {
    pub name: &'a str,
    pub time: Duration,
    /// Says which group the entry is meant for, until its record does.
    pub label: u32,
}

/// An entry that has the name which was looked for.
#[derive(Clone, Debug)]
pub(crate) struct Namesake {
    pub entry: Entry,
    pub record: GroupRecord,
    /// The words from which `record` was read.
    pub words: Vec<u64>,
    /// The label that its creator gave it. Only a lookup reads that.
    pub label: Option<u32>,
}

impl Namesake {
    pub fn is_live(&self) -> bool {
        self.entry.word.state == GroupState::Live
    }

    pub fn facts(&self) -> Facts {
        Facts::from_word(self.words[GROUP_SERVERS], self.entry.id())
    }

    /// The machine's uptime by which this heartbeat runs out, if its renewer has recorded that.
    pub fn deadline(&self, heartbeat: u16) -> Option<Duration> {
        self.date().filter(|it| it.heartbeat == heartbeat).map(|it| it.uptime)
    }

    /// The last date that was recorded in this life of the entry.
    pub fn date(&self) -> Option<Deadline> {
        Deadline::from_word(self.words[GROUP_SERVERS + 1], self.entry.id())
    }

    /// Adds the tokens of `record` that this entry lacks, and says whether the entry was live after
    /// that. A CAS that loses has met another member's. A crash leaves a record that lacks some
    /// tokens, which the next member adds.
    pub async fn link(&self, conn: &Connection, record: &GroupRecord) -> Result<bool, Fault> {
        let (id, mut work) = (self.entry.id(), WorkList::labelled("group.link"));
        for (server, token) in record.tokens().filter(|(at, _)| self.record.0[*at].is_none()) {
            work.cas(conn.layout.group_token(id.entry, server), self.words[server], token.word(id));
        }
        work.fence();
        let word = work.read_word(conn.layout.group_word(id.entry));
        Ok(GroupWord::from_word(conn.post(work).await?.word(word)).is(id, GroupState::Live))
    }
}

/// Adds to the facts of one life of an entry. That is one CAS, so a crash leaves all of them or none.
pub(crate) async fn note(conn: &Connection, entry: Entry, facts: Facts) -> Result<(), Fault> {
    while let Some(at) = read_records(conn, &[entry]).await?.pop() {
        let (from, to) = (at.words[GROUP_SERVERS], at.facts().and(facts).word(entry.id()));
        let mut work = WorkList::labelled("group.link");
        let found = work.cas(conn.layout.group_token(entry.number, GROUP_SERVERS), from, to);
        if from == to || conn.post(work).await?.word(found) == from {
            break;
        }
    }
    Ok(())
}

/// What a lookup has found in a name's buckets.
pub(super) struct Lookup {
    /// The entries of this name that are being created, are live, are ending or are tombstones.
    pub namesakes: Vec<Namesake>,
    /// The entries that are free, or are claimed but have no name yet, or are tombstones of a close. The best
    /// comes first.
    vacant: Vec<Entry>,
    /// The bytes in the place of each entry's name, by bucket.
    names: Vec<(Range<u32>, Vec<u8>)>,
    /// The tombstones that may prove a loss. The oldest comes first.
    proofs: Vec<Entry>,
    /// The entries that will be free after a brief rest.
    resting: Vec<Entry>,
    /// Whether the buckets are so full that creators of other names would compete for entries.
    is_crowded: bool,
    /// How many entries were open.
    opened: u32,
}

/// A name's bucket in each of the levels that make up the first `opened` entries. The newest level
/// has the most room, and comes first.
fn buckets(hash: u32, opened: u32) -> Vec<Range<u32>> {
    let (mut buckets, mut start) = (Vec::new(), 0);
    while start < opened {
        let end = end_of_level(start).min(opened);
        let first = start + hash % (end - start).div_ceil(BUCKET) * BUCKET;
        buckets.insert(0, first..end.min(first + BUCKET));
        start = end;
    }
    buckets
}

fn end_of_level(start: u32) -> u32 {
    BUCKET.max(2 * start)
}

/// Reads a name's buckets, and the records of its entries.
pub(super) async fn look_up(conn: &Connection, name: &str) -> Result<Lookup, Fault> {
    let (layout, hash) = (&conn.layout, checksum([], name.as_bytes()));
    let (opened, buckets, words, names, replies) = loop {
        let (opened, mut work) = (conn.groups_used(), WorkList::labelled(steps::GROUP_READ));
        let buckets = buckets(hash, opened);
        let read_words =
            |at: &Range<u32>| work.read(layout.group_word(at.start as u16), 16 * at.len());
        let words: Vec<_> = buckets.iter().map(read_words).collect();
        // An entry that was live when its word was read had its name by then.
        work.fence();
        let read_names = |at: &Range<u32>| {
            work.read(layout.group_name(at.start as u16), GROUP_NAME_LEN * at.len())
        };
        let names: Vec<_> = buckets.iter().map(read_names).collect();
        let replies = conn.post_and_read_counters(work).await?;
        if conn.groups_used() == opened {
            break (opened, buckets, words, names, replies);
        }
    };

    let names = Vec::from_iter(names.into_iter().map(|read| replies.bytes(read).to_vec()));
    let (mut named, mut vacant, mut tombstones) = (Vec::new(), Vec::new(), Vec::new());
    let (mut labels, mut resting) = (BTreeMap::new(), Vec::new());
    for ((bucket, words), names) in buckets.iter().zip(words).zip(&names) {
        let words: Vec<u64> = replies.words(words).collect();
        let entries = Entry::from_words(bucket.start as u16, &words);
        let mut entries: Vec<_> = entries.zip(names.chunks(GROUP_NAME_LEN)).collect();
        // Creators of one name pick the same entry, and those of different names seldom do.
        entries.rotate_left((hash >> 16) as usize % bucket.len());
        for (entry, bytes) in entries {
            tombstones.extend(entry.word.is_tombstone().then_some(entry));
            match (entry.word.state, || layout.decode_group_name(entry.id(), bytes)) {
                (GroupState::Quarantined, _) if !entry.word.is_tombstone() => {
                    resting.extend((entry.word.time_left() <= REST).then_some(entry));
                }
                (GroupState::Free, _) => vacant.push(entry),
                (GroupState::Creating, found) if found().is_none() => vacant.push(entry),
                (_, found) => {
                    if let Some((_, label)) = found().filter(|(found, _)| found == name) {
                        named.push(entry);
                        labels.insert(entry.number, label);
                    }
                }
            }
        }
    }
    let is_crowded = vacant.len() <= buckets.iter().map(Range::len).sum::<usize>() / 4;
    // The tombstone of a close gives way only when the table can grow no more, and the oldest goes first.
    tombstones.sort_by_key(|at| at.word.time_left());
    let proofs = Vec::from_iter(tombstones.extract_if(.., |at| at.word.is_proof_of_loss()));
    vacant.extend(tombstones);
    let mut namesakes = read_records(conn, &named).await?;
    namesakes.iter_mut().for_each(|at| at.label = labels.get(&at.entry.number).copied());
    let names = buckets.into_iter().zip(names).collect();
    Ok(Lookup { namesakes, vacant, names, proofs, resting, is_crowded, opened })
}

/// Whether a group that lives here has no entry on one of `members`, and has lost an entry or will have
/// none on `server`, which is `None` if it is new. The `blank` members have none, whatever the records say.
pub(crate) async fn has_partial_group(
    conn: &Connection,
    settings: &Map,
    server: Option<usize>,
    (members, blank): (&[usize], &[usize]),
) -> Result<bool, Fault> {
    conn.read_counters().await?;
    let groups = read_records(conn, &read_entries(conn).await?).await?;
    let is_partial = |record: &GroupRecord| {
        let lacks = |&other: &usize| {
            let latest = settings.latest_format_id(other);
            record.token(other).is_none_or(|token| latest.is_some_and(|id| !token.is_of_format(id)))
        };
        let is_lost = |at: (usize, _)| Some(at.0) == server || is_given_up(settings, at);
        // An idle group gets no entry on a new server, so additions alone can leave it on a minority.
        // A later format of such a server must keep the mark.
        let is_without = server.is_none_or(|server| lacks(&server));
        (is_without || record.tokens().any(is_lost))
            && (!blank.is_empty() || members.iter().any(lacks))
    };
    Ok(groups.iter().any(|at| at.is_live() && is_partial(&at.record)))
}

/// Reads the records of those entries that are still in the same life.
pub(crate) async fn read_records(
    conn: &Connection,
    entries: &[Entry],
) -> Result<Vec<Namesake>, Fault> {
    let mut found = Vec::new();
    for entries in entries.chunks(WORK_LIST_VERBS_MAX / 4) {
        found.extend(read_some_records(conn, entries).await?);
    }
    Ok(found)
}

async fn read_some_records(conn: &Connection, entries: &[Entry]) -> Result<Vec<Namesake>, Fault> {
    let (layout, mut work) = (&conn.layout, WorkList::labelled(steps::GROUP_READ));
    let records: Vec<_> =
        entries.iter().map(|at| work.read(layout.group_record(at.number), RECORD_LEN)).collect();
    // If an entry is still in the same life afterwards, then no word that we have read is of a later
    // life. So a CAS of ours that lands late cannot overwrite a later group's record.
    work.fence();
    let words: Vec<_> =
        entries.iter().map(|at| work.read_word(layout.group_word(at.number))).collect();
    let replies = conn.post(work).await?;
    let namesake = |((before, record), word): ((&Entry, _), _)| {
        let entry = Entry { word: GroupWord::from_word(replies.word(word)), ..*before };
        let is_named = entry.word.may_have_parts()
            || entry.word.is_tombstone()
            || entry.word.state == GroupState::Creating;
        let words: Vec<u64> = replies.words(record).collect();
        let record = GroupRecord::from_words(&words, entry.id());
        let namesake = Namesake { entry, record, words, label: None };
        (entry.id() == before.id() && is_named).then_some(namesake)
    };
    Ok(entries.iter().zip(records).zip(words).filter_map(namesake).collect())
}

/// An entry's word at the start of its quarantine. Its creator may post its name for a
/// while after its claim, and the quarantine must not begin before that.
pub(super) fn quarantined(conn: &Connection, word: GroupWord) -> GroupWord {
    let time = conn.layout.geometry.quarantine + with_drift(WRITE_AGE_MAX);
    word.becoming(GroupState::Quarantined, time)
}

/// The live entry to take among those that `will_do`. An entry that belongs to a group comes before
/// an entry with an empty record, which a member leaves when it fails to link. To take the empty
/// entry would start a second group beside the first, and those two could never become one.
pub(super) fn choose<'a>(
    namesakes: impl IntoIterator<Item = &'a Namesake>,
    will_do: impl Fn(&Namesake) -> bool,
) -> Option<&'a Namesake> {
    let fit = namesakes.into_iter().filter(|at| at.is_live() && will_do(at));
    fit.min_by_key(|at| at.record.is_empty())
}

/// Finds a live entry of this name that `will_do`, or creates one. `None` means that the name's buckets
/// are full. `clear` frees some tombstones that may prove a loss, and says whether it could.
pub(super) async fn find_or_create(
    conn: &Connection,
    wanted @ Wanted { name, .. }: Wanted<'_>,
    will_do: impl Fn(&Namesake) -> bool,
    clear: impl AsyncFn(&[Entry]) -> bool,
) -> Result<Option<Namesake>, Fault> {
    let _turn = conn.groups.creators.take().await;
    let (mut waiting_since, mut losses, mut can_clear) = (conn.now(), 0, true);
    loop {
        let posted_at = conn.now();
        let Lookup { namesakes, vacant, names, proofs, resting, is_crowded, opened } =
            look_up(conn, name).await?;
        if let Some(found) = choose(&namesakes, &will_do) {
            return Ok(Some(found.clone()));
        }
        let (waited, wait) =
            (posted_at - waiting_since, RETRY + CREATION_ROUND_TRIPS * (conn.now() - posted_at));
        let is_creating = |at: &Entry| at.word.state == GroupState::Creating;
        if waited < wait && vacant.first().is_some_and(is_creating)
            || waited < wait + NAMESAKE_WAIT && namesakes.iter().any(|at| is_creating(&at.entry))
        {
            // Somebody may be creating this very group.
        } else if is_crowded && can_clear && !proofs.is_empty() {
            // This comes before the table grows, so that there is room left while a server is silent.
            can_clear = clear(&proofs[..proofs.len().min(CLEARINGS_MAX)]).await;
            continue;
        } else if is_crowded && opened < conn.layout.groups {
            let (address, to) = (conn.layout.groups_used(), end_of_level(opened));
            let (from, to) = (opened.into(), to.min(conn.layout.groups).into());
            conn.cas_all(&[CasOp { step: "group.claim", address, from, to }]).await?;
            continue;
        } else if let Some(free) = entry_to_claim(&vacant, name, losses) {
            let number = u32::from(free.number);
            let (bucket, names) =
                names.iter().find(|(at, _)| at.contains(&number)).expect("it is in a bucket");
            let old_name = &names[(number - bucket.start) as usize * GROUP_NAME_LEN..];
            if create(conn, (*free, old_name), wanted, &will_do).await? {
                continue;
            }
            conn.took(Branch::CreationRaceLost);
            (waiting_since, losses) = (conn.now(), losses + 1);
        } else if !resting.is_empty() {
            // A word that is still the same has had its rest. A crash leaves it to the watchers.
            conn.sleep(with_drift(REST)).await;
            let free = |entry: &Entry| {
                let to = entry.word.becoming(GroupState::Free, Duration::ZERO);
                Change { step: "group.clean", entry: *entry, to }
            };
            change_all(conn, &Vec::from_iter(resting.iter().map(free))).await?;
            waiting_since = conn.now();
        } else {
            return Ok(None);
        }
        conn.sleep(RETRY / 64 * (1 + conn.pick(64) as u32)).await;
    }
}

/// The entry to claim after so many lost claims. A nearer creator of another name may want the same
/// entries in the same order, so each loss shuffles the free entries. Creators of one name shuffle them
/// alike, or a crowd of those would claim them all.
fn entry_to_claim<'a>(vacant: &'a [Entry], name: &str, losses: u64) -> Option<&'a Entry> {
    let free = vacant.iter().filter(|at| losses > 0 && at.word.state == GroupState::Free);
    free.min_by_key(|at| checksum([losses, at.number.into()], name.as_bytes()))
        .or_else(|| vacant.iter().find(|at| at.word.state != GroupState::Creating))
}

/// Tries to make a free entry live, with an empty record. A crash here leaves a word that stands
/// still, and the watchers put the entry in quarantine. `old_name` was read before the claim.
async fn create(
    conn: &Connection,
    (free, old_name): (Entry, &[u8]),
    Wanted { name, time, label }: Wanted<'_>,
    will_do: impl Fn(&Namesake) -> bool,
) -> Result<bool, Fault> {
    let layout = &conn.layout;
    let word = free.word.becoming(GroupState::Creating, layout.geometry.lease);
    let (id, claimed_at): (EntryId, _) = (Entry { word, ..free }.id(), conn.now());
    let claim = Change { step: "group.claim", entry: free, to: word };
    if !claim.make(conn).await? || conn.now() > claimed_at + WRITE_AGE_MAX {
        return Ok(false);
    }
    let mut work = WorkList::labelled("group.name");
    // Without the keep-alive, a WRITE could land in a later life of the entry, and hide that life's group.
    let (start, new_name) =
        (layout.group_name(id.entry), layout.encode_group_name(id, name, label));
    let words =
        |bytes: &[u8]| Vec::from_iter(bytes.as_chunks().0.iter().map(|it| u64::from_le_bytes(*it)));
    let pairs = words(&old_name[..GROUP_NAME_LEN]).into_iter().zip(words(&new_name));
    let swap = |(address, (from, to))| (work.cas(address, from, to), from);
    let swaps = Vec::from_iter((start..).step_by(8).zip(pairs).map(swap));
    work.faa(layout.group_pages(id.entry), free.count.wrapping_neg() as u64);
    let replies = conn.post(work).await?;
    let is_named = swaps.into_iter().all(|(found, from)| replies.word(found) == from);

    // Each creator looks the name up after it has written its own. So of two that want the same
    // name, at least one sees the other, and goes on only if it can stop that other.
    let mut is_alone = is_named;
    for rival in look_up(conn, name).await?.namesakes {
        if is_alone && rival.entry.number != id.entry {
            let (entry, to) = (rival.entry, quarantined(conn, rival.entry.word));
            is_alone = match entry.word.state {
                GroupState::Creating => {
                    Change { step: "group.create", entry, to }.make(conn).await?
                }
                _ => !(rival.is_live() && will_do(&rival)),
            };
        }
    }
    let conclude = |word: GroupWord| match is_alone {
        true => word.becoming(GroupState::Live, time),
        false => quarantined(conn, word),
    };
    let ours = update(conn, "group.create", (&[id], GroupState::Creating), conclude).await?;
    Ok(is_alone && !ours.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::{Geometry, Layout};

    #[test]
    fn an_entry_of_a_group_is_chosen_before_an_empty_entry_wherever_it_lies() {
        let word = GroupWord::from_word(0).becoming(GroupState::Live, NAMESAKE_WAIT);
        let [empty, mut linked] = [0, 1].map(|number| Namesake {
            entry: Entry { number, word, count: 0 },
            record: GroupRecord::default(),
            words: Vec::new(),
            label: None,
        });
        linked.record.0[0] = Some(Layout::new(Geometry::new(64), 7).token(linked.entry.id()));
        for namesakes in [[&empty, &linked], [&linked, &empty]] {
            assert_eq!(choose(namesakes, |_| true).unwrap().entry.number, 1);
            assert_eq!(choose(namesakes, |at| at.record.is_empty()).unwrap().entry.number, 0);
        }
    }

    #[test]
    fn a_name_keeps_its_buckets_as_levels_open_and_every_entry_is_in_some_bucket() {
        for entries in [1, 33, 1_088, 16_384] {
            let mut is_reached = vec![false; entries as usize];
            for hash in 0..256 {
                let all = buckets(hash, entries);
                assert!(all.len() <= 10 && all.ends_with(&buckets(hash, entries.min(64))));
                all.into_iter().flatten().for_each(|at| is_reached[at as usize] = true);
            }
            assert!(!is_reached.contains(&false));
        }
    }
}
