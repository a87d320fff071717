//! The audit, which finds every page by its id. It checks the protocol's invariant: each page is in
//! exactly one place.

use std::collections::BTreeMap;

use keelring_verbs::WorkList;
use serde::Serialize;

use crate::base::timing::TICK;
use crate::client::parcels::Place;
use crate::connection::CHUNK;
use crate::layout::{GroupState, LeaseWord, Part, SeatState, ShareWord, SlotState};
use crate::ledger::{Recovered, segments_by_seat};
use crate::ring::SlotRef;
use crate::{Connection, Fault, planted};

/// Where an audit found a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holder {
    /// The page is in a FULL slot.
    Ring,
    /// The page is in a TAKING slot whose take is not committed, or in a FILLING slot whose give is
    /// committed.
    Moving,
    /// The page is in this seat's committed ledger.
    Seat(u16),
    /// The page is in a part of the share with this place, whether or not the part is moving.
    Group(u16),
}

/// What an audit found. Its figures are exact only if `quiet`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct Audit {
    /// Whether no page moved while the audit ran.
    pub quiet: bool,
    /// Pages on the server.
    pub pages: u64,
    /// Pages in the ring.
    pub free: u64,
    /// Pages half-way between the ring and a ledger.
    pub moving: u64,
    /// Pages in ledgers.
    pub held: u64,
    /// Pages in parcels.
    pub sealed: u64,
    /// Those of the sealed pages by which the parcel table has grown.
    pub table: u64,
    /// The pages that the audit found nowhere.
    #[serde(serialize_with = "summarise")]
    pub missing: Vec<u32>,
    /// The pages that the audit found in more than one place.
    #[serde(serialize_with = "summarise")]
    pub doubled: Vec<u32>,
    /// Slots that should have a batch and fail their checksums, or whose words are garbled.
    #[serde(rename = "spoiled_slots")]
    pub corrupt_slots: Vec<u32>,
    /// Seats whose ledgers cannot be read, or whose lease words are garbled.
    #[serde(rename = "damaged_seats")]
    pub corrupt_seats: Vec<u16>,
    /// Slots with a committed move that nobody will finish, because its generation is closed, and
    /// slots with a part that nobody will free, because its group is no more or its extension is closed.
    pub orphaned_slots: Vec<u32>,
}

fn summarise<S: serde::Serializer>(ids: &[u32], serializer: S) -> Result<S::Ok, S::Error> {
    #[derive(Serialize)]
    struct Summary<'a> {
        count: usize,
        first: &'a [u32],
    }
    Summary { count: ids.len(), first: &ids[..ids.len().min(16)] }.serialize(serializer)
}

impl Audit {
    /// Whether every page is in exactly one place.
    pub fn is_sound(&self) -> bool {
        self.missing.is_empty()
            && self.doubled.is_empty()
            && self.corrupt_slots.is_empty()
            && self.corrupt_seats.is_empty()
            && self.orphaned_slots.is_empty()
    }
}

/// A function that an audit calls with each list of pages that it finds, and with their place.
pub type Whereabouts<'a> = &'a mut dyn FnMut(Holder, &[u32]);

/// Reads every ledger and every batch. It changes nothing.
pub async fn audit(conn: &Connection, whereabouts: Whereabouts<'_>) -> Result<Audit, Fault> {
    // Long computations must not let the session's keep-alive lapse.
    let mut looked_at = conn.now();
    let renew_or_yield = async || {
        if conn.now() - looked_at > TICK {
            looked_at = conn.now();
            conn.read_counters().await?;
        }
        Ok(())
    };
    audit_renewing(conn, whereabouts, renew_or_yield).await
}

pub(super) async fn audit_renewing(
    conn: &Connection,
    whereabouts: Whereabouts<'_>,
    mut renew_or_yield: impl AsyncFnMut() -> Result<(), Fault>,
) -> Result<Audit, Fault> {
    let layout = &conn.layout;
    let pages = layout.geometry.pages;
    let mut count = Count {
        audit: Audit { pages: pages.into(), ..Audit::default() },
        seen: vec![0; pages.div_ceil(64) as usize],
        whereabouts,
    };
    let lease_words = conn.read_lease_words("audit").await?;
    let slots = read_all_slots(conn, "audit", &mut renew_or_yield).await?;

    let committed = count.ledgers(conn, &lease_words, &mut renew_or_yield).await?;
    let mut stocked = Vec::new();
    for &slot_ref @ SlotRef { slot, .. } in &slots {
        let Some(owner_tag) = slot_ref.word.owner_tag() else {
            stocked.extend((slot_ref.word.state == SlotState::Full).then_some(slot_ref));
            continue;
        };
        let lease_word = lease_words.get(usize::from(owner_tag.seat));
        if lease_word.is_none() || count.audit.corrupt_seats.contains(&owner_tag.seat) {
            // Nobody can tell whether this slot's move was committed.
            count.audit.corrupt_slots.push(slot);
            continue;
        }
        let is_committed = committed.contains(&slot_ref);
        if is_committed
            && lease_word.is_some_and(|lease_word| lease_word.has_closed(owner_tag.generation))
        {
            count.audit.orphaned_slots.push(slot);
        }
        stocked.extend((is_committed == slot_ref.word.is_filling()).then_some(slot_ref));
    }
    let (batches, parts) = stocked.split_at(stocked.partition_point(|at| at.slot < layout.slots()));
    count.batches(conn, batches, &mut renew_or_yield).await?;
    count.parts(conn, parts, &mut renew_or_yield).await?;
    let end = layout.extended_slots(0..conn.read_extent("audit").await?.used(layout)).end;
    count.audit.orphaned_slots.extend(parts.iter().map(|at| at.slot).filter(|&slot| slot >= end));

    let Count { mut audit, seen, .. } = count;
    for (first, word) in (0..).step_by(64).zip(seen).filter(|(_, word)| *word != u64::MAX) {
        audit
            .missing
            .extend((first..pages.min(first + 64)).filter(|id| word >> (id % 64) & 1 == 0));
    }
    // Every move changes a slot's word for good, and every other commit changes a lease word's
    // `log_tail`. So if all those are unchanged, no page has moved.
    let ledgers = |lease_words: Vec<LeaseWord>| {
        lease_words.into_iter().map(|lease_word| (lease_word.generation, lease_word.log_tail))
    };
    audit.quiet = read_all_slots(conn, "audit", &mut renew_or_yield).await? == slots
        && ledgers(conn.read_lease_words("audit").await?).eq(ledgers(lease_words));
    Ok(audit)
}

/// Reads the slots of the ring and of the table, and each extended slot that has ever been used.
///
/// A repair frees every page that is in none of them. So no count or extent may shorten this, since those can be damaged.
pub(super) async fn read_all_slots(
    conn: &Connection,
    step: &'static str,
    renew_or_yield: &mut impl AsyncFnMut() -> Result<(), Fault>,
) -> Result<Vec<SlotRef>, Fault> {
    let mut slots = conn.read_slots(step, 0..conn.layout.all_slots()).await?;
    if let extensions @ 1.. = conn.layout.geometry.extensions
        && (conn.groups_used() > 0 || !planted!("audit-trusts-the-count-of-places"))
    {
        renew_or_yield().await?;
        slots.extend(conn.read_extensions(step, extensions, |word| word.word() != 0).await?.slots);
    }
    Ok(slots)
}

/// Reads every place, whatever the count of used places says.
pub(super) async fn read_all_places(conn: &Connection) -> Result<Vec<Place>, Fault> {
    let words = conn.read_words("audit", conn.layout.group_word(0), 2 * conn.layout.groups).await?;
    let place = |(number, &[word, count]): (u16, &[u64; 2])| Place {
        number,
        word: ShareWord::from_word(word),
        count: count as i64,
    };
    Ok((0..).zip(words.as_chunks().0).map(place).collect())
}

struct Count<'a> {
    audit: Audit,
    seen: Vec<u64>,
    whereabouts: Whereabouts<'a>,
}

impl Count<'_> {
    /// Counts the ledgers' pages, and lists the claims of their newest records.
    async fn ledgers(
        &mut self,
        conn: &Connection,
        lease_words: &[LeaseWord],
        renew_or_yield: &mut impl AsyncFnMut() -> Result<(), Fault>,
    ) -> Result<Vec<SlotRef>, Fault> {
        let mut segments = segments_by_seat(conn, "audit", |_| true).await?;
        let mut committed = Vec::new();
        let has_ledger = |lease_word: &LeaseWord| {
            lease_word.log_tail != 0 || lease_word.state == SeatState::Corrupt
        };
        for (seat, lease_word) in
            (0..).zip(lease_words).filter(|(_, lease_word)| has_ledger(lease_word))
        {
            let segments = segments.remove(&seat).unwrap_or_default();
            let (layout, log_tail) = (&conn.layout, lease_word.log_tail);
            let mut contents = BTreeMap::new();
            for segments in segments.chunks(CHUNK / layout.geometry.segment_len as usize) {
                contents.extend(Recovered::fetch(conn, log_tail, segments).await?);
                renew_or_yield().await?;
            }
            let read = Recovered::rebuild(layout, log_tail, contents, &mut *renew_or_yield).await?;
            let Some(mut read) = read.filter(|_| lease_word.state != SeatState::Corrupt) else {
                self.audit.corrupt_seats.push(seat);
                continue;
            };
            committed.append(&mut read.moves);
            read.ledger.for_all(|ids| self.add(Holder::Seat(seat), ids));
        }
        Ok(committed)
    }

    /// Counts the pages in slots that should have a batch.
    async fn batches(
        &mut self,
        conn: &Connection,
        slot_refs: &[SlotRef],
        renew_or_yield: &mut impl AsyncFnMut() -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        let layout = &conn.layout;
        for slot_refs in slot_refs.chunks((CHUNK / layout.body_len()).min(1024)) {
            let mut work = WorkList::new();
            work.label("audit");
            let read =
                |slot_ref: &SlotRef| work.read(layout.body(slot_ref.slot), layout.body_len());
            let reads: Vec<_> = slot_refs.iter().map(read).collect();
            let replies = conn.post(work).await?;
            for (&SlotRef { slot, word }, read) in slot_refs.iter().zip(reads) {
                match layout.decode_body(slot, word.stamp, replies.bytes(read)) {
                    Some(ids) => {
                        self.add(word.owner_tag().map_or(Holder::Ring, |_| Holder::Moving), &ids)
                    }
                    None => self.audit.corrupt_slots.push(slot),
                }
            }
            renew_or_yield().await?;
        }
        Ok(())
    }

    /// Counts the pages in slots that should have a part.
    async fn parts(
        &mut self,
        conn: &Connection,
        slot_refs: &[SlotRef],
        renew_or_yield: &mut impl AsyncFnMut() -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        let groups = if slot_refs.is_empty() { Vec::new() } else { read_all_places(conn).await? };
        for slot_refs in slot_refs.chunks(CHUNK / Part::LEN) {
            let pointers = slot_refs.iter().zip(conn.read_pointers("audit", slot_refs).await?);
            for ((at, pointer), part) in pointers.zip(conn.read_parts("audit", slot_refs).await?) {
                let Some(part) = part else {
                    self.audit.corrupt_slots.push(at.slot);
                    continue;
                };
                let place = at.word.stamp.group();
                // The leader mends a garbled word.
                let is_taken =
                    |at: &Place| at.word.state != GroupState::Free || at.word.is_garbled();
                if !groups.get(usize::from(place)).is_some_and(is_taken) {
                    self.audit.orphaned_slots.push(at.slot);
                }
                self.add(Holder::Group(place), &part.pages);
                if let Some(pointer) = pointer {
                    self.add(Holder::Group(place), &[conn.layout.pointed_page(pointer)]);
                    self.audit.table += 1;
                }
            }
            renew_or_yield().await?;
        }
        Ok(())
    }

    fn add(&mut self, holder: Holder, ids: &[u32]) {
        (self.whereabouts)(holder, ids);
        *match holder {
            Holder::Ring => &mut self.audit.free,
            Holder::Moving => &mut self.audit.moving,
            Holder::Seat(_) => &mut self.audit.held,
            Holder::Group(_) => &mut self.audit.sealed,
        } += ids.len() as u64;
        for &id in ids {
            let (word, bit) = (&mut self.seen[id as usize / 64], 1 << (id % 64));
            if *word & bit != 0 {
                self.audit.doubled.push(id);
            }
            *word |= bit;
        }
    }
}
