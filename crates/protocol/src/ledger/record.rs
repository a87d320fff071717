//! What one commit adds to a ledger.
//!
//! ```text
//! held, first bucket, buckets, moves, toggles    five u32
//! moves      (slot u32, the word that claims it u64) each
//! toggles    a page id u32 each
//! runs       (bucket u16, count - 1 u16, that many offsets u16) for each bucket that has ids
//! ```
//!
//! A *toggle* is a page that the commit took or gave. A *run* lists all the pages that the seat
//! held in one bucket before the commit. A bucket whose pages the commit gives all at once may have
//! neither a run nor toggles. To replay a record, replace each bucket that it checkpoints by that
//! bucket's run. Then add each toggle that is absent, and remove each that is present.

use super::id_set::IdSet;
use crate::layout::{ByteReader, Layout, Slot, put_ids};
use crate::ring::SlotRef;

/// The buckets that a record checkpoints: `count` of them from `first`, wrapping around.
#[derive(Clone, Copy, Debug)]
pub(super) struct CheckpointRange {
    pub first: u32,
    pub count: u32,
}

/// Encodes a record that checkpoints some buckets as `empty`, and then further buckets until it has
/// `budget` ids.
pub(super) fn encode(
    set: &mut IdSet,
    empty: CheckpointRange,
    budget: usize,
    held_after: usize,
    moves: &[SlotRef],
    toggles: &[&[u32]],
) -> (Vec<u8>, CheckpointRange) {
    let CheckpointRange { first: cursor, mut count } = empty;
    let toggled: usize = toggles.iter().map(|ids| ids.len()).sum();
    let mut out = Vec::with_capacity(4 * toggled + 3 * budget + 1024);
    put_ids(&mut out, &[held_after as u32, cursor, 0, moves.len() as u32, toggled as u32]);
    for slot_ref in moves {
        out.extend(slot_ref.slot.to_le_bytes());
        out.extend(slot_ref.word.word().to_le_bytes());
    }
    toggles.iter().for_each(|ids| put_ids(&mut out, ids));

    let mut checkpointed = 0;
    while count < set.buckets() && checkpointed < budget {
        let bucket = (cursor + count) % set.buckets();
        let offsets = set.offsets(bucket);
        if let Some(last) = offsets.len().checked_sub(1) {
            out.extend([bucket as u16, last as u16].map(u16::to_le_bytes).as_flattened());
            out.extend(offsets.iter().flat_map(|offset| offset.to_le_bytes()));
        }
        checkpointed += offsets.len();
        count += 1;
    }
    out[8..12].copy_from_slice(&count.to_le_bytes());
    (out, CheckpointRange { first: cursor, count })
}

/// The toggles of a record that [`encode`] has made.
pub(super) fn toggles(record: &[u8]) -> impl ExactSizeIterator<Item = u32> {
    let words = record.as_chunks().0;
    let [moves, toggles] = [3, 4].map(|field| u32::from_le_bytes(words[field]) as usize);
    words[5 + 3 * moves..][..toggles].iter().map(|id| u32::from_le_bytes(*id))
}

/// A record that was read back.
pub(super) struct Record {
    /// The number of pages in the ledger after this record.
    pub held: usize,
    pub checkpoint_range: CheckpointRange,
    pub moves: Vec<SlotRef>,
    toggles: Vec<u32>,
    runs: Vec<u8>,
}

impl Record {
    /// Reads a record for a set with this many buckets.
    pub fn decode(layout: &Layout, buckets: u32, bytes: &[u8]) -> Option<Record> {
        let mut reader = ByteReader(bytes);
        let held = reader.u32()? as usize;
        let first = reader.u32().filter(|&first| first < buckets)?;
        let count = reader.u32().filter(|&count| count <= buckets)?;
        let (moves, toggles) = (reader.u32()?, reader.u32()?);
        let slot_ref = |_| {
            let slot = reader.u32().filter(|&slot| slot < layout.all_slots())?;
            let word = Slot::from_word(reader.u64()?);
            word.owner_tag().map(|_| SlotRef { slot, word })
        };
        Some(Record {
            held,
            checkpoint_range: CheckpointRange { first, count },
            moves: (0..moves).map(slot_ref).collect::<Option<_>>()?,
            toggles: reader.ids(toggles, layout.geometry.pages)?,
            runs: reader.0.to_vec(),
        })
    }

    /// Applies the record to `set`, or fails if a run names a page that does not exist.
    pub fn replay(&self, set: &mut IdSet, pages: u32) -> Option<()> {
        for step in 0..self.checkpoint_range.count {
            set.replace((self.checkpoint_range.first + step) % set.buckets(), &[]);
        }
        let mut reader = ByteReader(&self.runs);
        while !reader.0.is_empty() {
            let bucket = reader.u16().map(u32::from).filter(|&bucket| bucket < set.buckets())?;
            let count = usize::from(reader.u16()?) + 1;
            let bytes = reader.bytes(2 * count)?.as_chunks().0;
            let offsets: Vec<u16> = bytes.iter().map(|bytes| u16::from_le_bytes(*bytes)).collect();
            set.id(bucket, *offsets.iter().max()?).filter(|&id| id < pages)?;
            set.replace(bucket, &offsets);
        }
        set.toggle(self.toggles.iter().copied());
        Some(())
    }
}
