//! Accounting for every page by id: the invariant, made executable.

use keelring_verbs::Batch;
use serde::Serialize;

use crate::layout::{Root, SeatState, Slot, SlotState};
use crate::ledger::{Recovered, segments_by_seat};
use crate::remote::CHUNK;
use crate::ring::Place;
use crate::timing::RENEWAL;
use crate::{Fault, Remote};

/// Where an audit found a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holder {
    /// In a FULL slot.
    Ring,
    /// In a marked slot that still, or already, has it.
    Moving,
    /// In this seat's committed ledger.
    Seat(u16),
}

/// What an audit found. Its figures are exact only if `quiet`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Audit {
    /// Whether nothing moved while it ran.
    pub quiet: bool,
    /// Pages on the server.
    pub pages: u64,
    /// Pages in the ring.
    pub free: u64,
    /// Pages half-way between the ring and a ledger.
    pub moving: u64,
    /// Pages in ledgers.
    pub held: u64,
    /// Pages that are nowhere.
    #[serde(serialize_with = "summarise")]
    pub missing: Vec<u32>,
    /// Pages that are in two places.
    #[serde(serialize_with = "summarise")]
    pub doubled: Vec<u32>,
    /// Slots that should have a batch, and fail their checksums.
    pub spoiled_slots: Vec<u32>,
    /// Seats whose ledgers cannot be read.
    pub damaged_seats: Vec<u16>,
    /// Slots with a committed move that nobody will finish, because its tenure is closed.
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
            && self.spoiled_slots.is_empty()
            && self.damaged_seats.is_empty()
            && self.orphaned_slots.is_empty()
    }
}

/// Hears where an audit finds each run of pages.
pub type Whereabouts<'a> = &'a mut dyn FnMut(Holder, &[u32]);

/// Reads every ledger and every batch. It changes nothing.
pub async fn audit(remote: &Remote, whereabouts: Whereabouts<'_>) -> Result<Audit, Fault> {
    // Long computations must not let the session's keep-alive lapse.
    let mut looked_at = remote.now();
    let pace = async || {
        if remote.now() - looked_at > RENEWAL {
            looked_at = remote.now();
            remote.look().await?;
        }
        Ok(())
    };
    audit_paced(remote, whereabouts, pace).await
}

pub(super) async fn audit_paced(
    remote: &Remote,
    whereabouts: Whereabouts<'_>,
    mut pace: impl AsyncFnMut() -> Result<(), Fault>,
) -> Result<Audit, Fault> {
    let layout = &remote.layout;
    let pages = layout.geometry.pages;
    let mut count = Count {
        audit: Audit { pages: pages.into(), ..Audit::default() },
        seen: vec![0; pages.div_ceil(64) as usize],
        whereabouts,
    };
    let roots = remote.read_roots("audit").await?;
    let slots = remote.read_words("audit", layout.slot(0), layout.slots()).await?;

    let committed = count.ledgers(remote, &roots, &mut pace).await?;
    let mut stocked = Vec::new();
    for (slot, &word) in (0..).zip(&slots) {
        let place = Place { slot, word: Slot::from_word(word) };
        let Some(mark) = place.word.mark() else {
            stocked.extend((place.word.state == SlotState::Full).then_some(place));
            continue;
        };
        let root = roots.get(usize::from(mark.seat));
        if root.is_none() || count.audit.damaged_seats.contains(&mark.seat) {
            // Nobody can tell whether its move was committed.
            count.audit.spoiled_slots.push(slot);
            continue;
        }
        let is_committed = committed.contains(&place);
        if is_committed && root.is_some_and(|root| root.has_closed(mark.tenure)) {
            count.audit.orphaned_slots.push(slot);
        }
        stocked.extend((is_committed == place.word.is_filling()).then_some(place));
    }
    count.batches(remote, &stocked, &mut pace).await?;

    let Count { mut audit, seen, .. } = count;
    for (first, word) in (0..).step_by(64).zip(seen).filter(|(_, word)| *word != u64::MAX) {
        audit
            .missing
            .extend((first..pages.min(first + 64)).filter(|id| word >> (id % 64) & 1 == 0));
    }
    // Every move changes a slot's word for good, and every other commit a root's `newest`.
    let ledgers = |roots: Vec<Root>| roots.into_iter().map(|root| (root.tenure, root.newest));
    audit.quiet = remote.read_words("audit", layout.slot(0), layout.slots()).await? == slots
        && ledgers(remote.read_roots("audit").await?).eq(ledgers(roots));
    Ok(audit)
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
        remote: &Remote,
        roots: &[Root],
        pace: &mut impl AsyncFnMut() -> Result<(), Fault>,
    ) -> Result<Vec<Place>, Fault> {
        let mut segments = segments_by_seat(remote, "audit", |_| true).await?;
        let (mut committed, mut ids) = (Vec::new(), Vec::new());
        let has_ledger = |root: &Root| root.newest != 0 || root.state == SeatState::Damaged;
        for (seat, root) in (0..).zip(roots).filter(|(_, root)| has_ledger(root)) {
            let segments = segments.remove(&seat).unwrap_or_default();
            let read = Recovered::read(remote, root.newest, &segments, &mut *pace).await?;
            let Some(mut read) = read.filter(|_| root.state != SeatState::Damaged) else {
                self.audit.damaged_seats.push(seat);
                continue;
            };
            committed.append(&mut read.moves);
            for bucket in 0..read.ledger.buckets() {
                ids.clear();
                read.ledger.list(bucket, &mut ids);
                self.add(Holder::Seat(seat), &ids);
            }
        }
        Ok(committed)
    }

    /// Counts the pages in slots that should have a batch.
    async fn batches(
        &mut self,
        remote: &Remote,
        places: &[Place],
        pace: &mut impl AsyncFnMut() -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        let layout = &remote.layout;
        for places in places.chunks((CHUNK / layout.body_len()).min(1024)) {
            let mut batch = Batch::new();
            batch.label("audit");
            let read = |place: &Place| batch.read(layout.body(place.slot), layout.body_len());
            let reads: Vec<_> = places.iter().map(read).collect();
            let replies = remote.post(batch).await?;
            for (&Place { slot, word }, read) in places.iter().zip(reads) {
                match layout.decode_body(slot, word.stamp, replies.bytes(read)) {
                    Some(ids) => {
                        self.add(word.mark().map_or(Holder::Ring, |_| Holder::Moving), &ids)
                    }
                    None => self.audit.spoiled_slots.push(slot),
                }
            }
            pace().await?;
        }
        Ok(())
    }

    fn add(&mut self, holder: Holder, ids: &[u32]) {
        (self.whereabouts)(holder, ids);
        *match holder {
            Holder::Ring => &mut self.audit.free,
            Holder::Moving => &mut self.audit.moving,
            Holder::Seat(_) => &mut self.audit.held,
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
