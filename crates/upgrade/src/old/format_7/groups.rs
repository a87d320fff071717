//! The groups of format 7, as its clients would see them if every server answered.
//!
//! A group had an *entry* on each server that its members had reached. A *token* names one life of one
//! entry, and each entry has a *record* with the group's token for each server. Records that share a token,
//! and differ in none, are those of one group. A token whose entry does not live proves a loss.

use std::collections::BTreeMap;
use std::time::Duration;

use keelring_protocol::planted;
use keelring_verbs::InDoubt;

use super::settings::Settings;
use crate::old::bytes::{ByteReader, checksum, short_format};
use crate::old::log_3::groups::{Found, KEEP_MAX};
use crate::old::parts::Kept;
use crate::old::region::Region;
use crate::old::types::{GroupId, Label, ShareWord};

const RECORD_LEN: usize = 8 * 34;
const NAME_LEN: usize = 72;

/// A member's renewal left so much more than the keep time in an entry's word, rounded up to a step.
const RENEWAL_SLACK: Duration = Duration::from_millis(900);
const TIME_STEP: Duration = Duration::from_millis(100);

/// A token for each server, or zero.
type Record = [u64; 32];

/// An entry that lives or is ending, or the tombstone of one.
#[derive(Clone)]
pub struct Entry {
    server: usize,
    place: u16,
    name: String,
    token: u64,
    record: Record,
    keep: Duration,
    is_live: bool,
    is_closed: bool,
    has_parts: bool,
    knows_of_loss: bool,
}

impl Entry {
    /// Reads the entries of a server that has these `parts`.
    pub async fn read_all(region: &Region, parts: &Kept) -> Result<Vec<Entry>, InDoubt> {
        let (count, format_id) = (region.at.groups, region.header.format_id);
        let words = region.words(region.at.group_words, 2 * count).await?;
        let records = region.words(region.at.labels, RECORD_LEN / 8 * count).await?;
        let names = region.read(region.at.group_names, NAME_LEN * count).await?;
        let entry = |place: usize| {
            let word = words[2 * place];
            let (state, generation, had_parts) =
                (word >> 61, (word >> 40) % (1 << 21), word >> 23 & 1);
            // These are live, ending, closed, the tombstone of a close, and that of an expiry.
            matches!((state, had_parts), (2 | 3 | 5 | 6, _) | (4, 1)).then_some(())?;
            let context = [format_id, place as u64, generation];
            let field = |at: usize| {
                let word = records[RECORD_LEN / 8 * place + at];
                if word >> 43 == generation { word % (1 << 43) } else { 0 }
            };
            let name = name(&names[NAME_LEN * place..][..NAME_LEN], context);
            let (facts, lease) = (field(32), region.header.geometry.lease);
            let confirmed = Duration::from_millis(facts % (1 << 32)).max(lease);
            let left = (TIME_STEP * (word % (1 << 23)) as u32).saturating_sub(RENEWAL_SLACK);
            Some(Entry {
                server: region.header.server as usize,
                place: place as u16,
                token: u64::from(short_format(format_id)) << 27
                    | u64::from(checksum(context, &[]) % (1 << 27)),
                record: std::array::from_fn(field),
                keep: KEEP_MAX.min(if left < confirmed + TIME_STEP { confirmed } else { left }),
                is_live: state == 2,
                is_closed: state >= 5,
                has_parts: parts.pages.contains_key(&(place as u16)),
                knows_of_loss: facts >> 32 != 0
                    || name.is_none()
                    || parts.damaged.contains(&(place as u16)),
                name: name.unwrap_or_default(),
            })
        };
        Ok((0..count).filter_map(entry).collect())
    }

    fn is_linked_to(&self, record: &Record) -> bool {
        let mut both =
            self.record.iter().zip(record).filter(|it| *it.0 != 0 && *it.1 != 0).peekable();
        both.peek().is_some() && both.all(|(ours, theirs)| ours == theirs)
    }

    fn belongs_to(&self, record: &Record) -> bool {
        record[self.server] == self.token || self.is_linked_to(record)
    }

    /// Adds what this entry knows to a record.
    fn add_to(&self, mut record: Record) -> Record {
        for (server, token) in
            self.record.into_iter().enumerate().chain([(self.server, self.token)])
        {
            record[server] = if record[server] == 0 { token } else { record[server] };
        }
        record
    }

    /// The record of this entry's group, with all that some namesakes can add.
    fn whole_record(&self, namesakes: &[Entry]) -> Record {
        let mut record = self.add_to(Record::default());
        loop {
            let own = namesakes.iter().filter(|it| it.belongs_to(&record));
            match own.fold(record, |record, it| it.add_to(record)) {
                grown if grown == record => return record,
                grown => record = grown,
            }
        }
    }
}

/// A name is masked by its entry's generation, and has a checksum and a label before it.
fn name(bytes: &[u8], context: [u64; 3]) -> Option<String> {
    let mask = (context[2] + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15).to_le_bytes();
    let plain =
        Vec::from_iter(bytes.iter().zip(mask.iter().cycle()).map(|(byte, mask)| byte ^ mask));
    let is_whole = plain[..4] == checksum(context, &plain[4..]).to_le_bytes();
    ByteReader(&plain[8..]).name(64).filter(|_| is_whole)
}

/// The shares that all servers' entries become, each with its server.
pub fn shares(mut entries: Vec<Entry>, settings: &Settings) -> Vec<(usize, Found)> {
    // A server that was removed in good order took no part with it.
    let present = BTreeMap::from_iter(entries.iter().map(|it| (it.server, it.token >> 27)));
    for (server, token) in entries.iter_mut().flat_map(|it| it.record.iter_mut().enumerate()) {
        let (format, mut retired) = (*token >> 27, settings.retired_formats(server).iter());
        let is_retired = retired.any(|id| u64::from(short_format(*id)) == format);
        if is_retired
            && present.get(&server) != Some(&format)
            && !planted!("upgrade-mourns-a-retired-server")
        {
            *token = 0;
        }
    }
    entries.sort_by(|one, other| one.name.cmp(&other.name));
    let groups = entries.chunk_by(|one, other| one.name == other.name).flat_map(groups_among);
    let shares = groups.flat_map(|(live, is_damaged)| {
        let Entry { server, place, token, ref name, .. } = *live[0];
        // No two groups have the same first entry, so no two get the same id.
        let group =
            GroupId((token << 24 | (1 + server as u64) << 16 | u64::from(place)) & GroupId::MASK);
        let keep = live.iter().map(|it| it.keep).max().unwrap_or_default();
        let label = Label { name: name.clone(), owner: String::new(), keep, born: 0 };
        let word = ShareWord::live(group, [true, false], is_damaged);
        live.into_iter()
            .map(move |it| (it.server, Found { place: it.place, word, label: Some(label.clone()) }))
    });
    shares.collect()
}

/// The live entries of each group of one name, and whether that group may lack parcels.
fn groups_among(namesakes: &[Entry]) -> Vec<(Vec<&Entry>, bool)> {
    // A close that has reached one entry has ended the whole group.
    let is_closed = |entry: &Entry| {
        let record = entry.whole_record(namesakes);
        namesakes.iter().any(|it| it.is_closed && it.is_linked_to(&record))
            && !planted!("upgrade-revives-a-closed-group")
    };
    let open = namesakes.iter().filter(|it| !it.is_closed && !is_closed(it));
    let (mut rest, expired): (Vec<_>, Vec<_>) = open.partition(|it| it.is_live);
    rest.sort_by_key(|it| !it.has_parts);

    // An entry gets its record before any part. One without is that of a join which never returned.
    let (mut groups, is_linked) = (Vec::new(), |it: &&&Entry| it.record != Record::default());
    while let Some(first) = rest.iter().position(|it| it.has_parts || is_linked(&it)) {
        let (record, mut live) = (rest[first].whole_record(namesakes), vec![rest.remove(first)]);
        rest.retain(|&it| {
            let is_ours = it.belongs_to(&record) && live.iter().all(|own| own.server != it.server);
            live.extend(is_ours.then_some(it));
            !is_ours
        });
        let is_missing = |(server, &token): (usize, &u64)| {
            token != 0
                && !namesakes
                    .iter()
                    .any(|it| it.is_live && (it.server, it.token) == (server, token))
        };
        let tells_of_loss =
            |it: &Entry| it.knows_of_loss || it.record.iter().enumerate().any(is_missing);
        // A namesake that has expired where this group has never been may have had this job's parcels.
        let has_lost = namesakes.iter().filter(|it| it.belongs_to(&record)).any(tells_of_loss)
            || expired.iter().filter(is_linked).any(|it| record[it.server] == 0);
        groups.push((live, has_lost && !planted!("upgrade-hides-a-loss")));
    }

    // So may one that lives, unless it has never had any.
    groups.sort_by_key(|(live, has_lost)| !has_lost && !live[0].has_parts);
    let rivals = groups.iter().filter(|(live, has_lost)| *has_lost || live[0].has_parts).count();
    groups.truncate(rivals.max(1));
    groups.into_iter().map(|(live, has_lost)| (live, has_lost || rivals > 1)).collect()
}
