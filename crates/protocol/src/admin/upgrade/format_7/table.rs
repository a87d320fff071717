//! Which parts of a stopped server stay, and which pages those have. Every other page becomes free, so
//! no ledger is read further than the moves of its newest record.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry::Vacant;

use super::region::Region;
use crate::connection::CHUNK;
use crate::layout::{ByteReader, Layout, Part, Slot, SlotState, checksum};
use crate::{Fault, planted};

impl Region {
    /// The words of the parcel table.
    pub async fn table(&self) -> Result<Vec<Slot>, Fault> {
        let words = self.words(self.table_words, self.table.len()).await?;
        Ok(words.into_iter().map(Slot::from_word).collect())
    }

    /// The slots and claims that a seat's newest record names, or `None` if that cannot be read.
    async fn committed_moves(&self, seat: u16) -> Result<Option<Vec<(u32, u64)>>, Fault> {
        let word = self.words(Self::LEASE_WORDS + 8 * u64::from(seat), 1).await?[0];
        let (mut pointer, mut record) = (word % (1 << 28), Vec::new());
        let len = u64::from(self.header.geometry.segment_len);
        if pointer == 0 {
            return Ok(Some(Vec::new()));
        }
        let space = self.ledgers.end - self.ledgers.start;
        for _ in 0..space / len {
            let at = pointer.checked_sub(1).map(|at| 64 * at).filter(|&at| at < space);
            let Some(at) = at else { break };
            let owner = self.words(self.owner_words + at / len * 8, 1).await?[0];
            let bytes = self.read(self.ledgers.start + at, (len - at % len) as usize).await?;
            let context = [self.header.format_id, owner, pointer];
            let Some((previous, is_first, piece)) = fragment(&bytes, context) else { break };
            (pointer, record) = (previous.into(), [piece, &record].concat());
            if is_first {
                let mut reader = ByteReader(record.get(12..).unwrap_or_default());
                let Some((count, _toggles)) = reader.u32().zip(reader.u32()) else { break };
                return Ok((0..count).map(|_| reader.u32().zip(reader.u64())).collect());
            }
        }
        Ok(None)
    }
}

/// The pointer to the fragment before, whether this one begins its record, and its bytes.
fn fragment(bytes: &[u8], context: [u64; 3]) -> Option<(u32, bool, &[u8])> {
    let mut reader = ByteReader(bytes);
    let (sum, previous, len) = (reader.u32()?, reader.u32()?, reader.u32()? as usize);
    let (_generation, is_first, piece) = (reader.u16()?, reader.u16()? == 1, reader.bytes(len)?);
    (sum == checksum(context, &bytes[4..16 + len])).then_some((previous, is_first, piece))
}

/// The table, with each seal finished or undone. A seal stays as it is if its ledger cannot be read.
pub(crate) async fn settled_table(region: &Region) -> Result<Vec<Slot>, Fault> {
    let (mut table, mut seats) = (region.table().await?, BTreeMap::new());
    for (slot, word) in region.table.clone().zip(&mut table) {
        let SlotState::Filling(tag) = word.state else { continue };
        if let Vacant(seat) = seats.entry(tag.seat) {
            seat.insert(region.committed_moves(tag.seat).await?);
        }
        if let Some(moves) = &seats[&tag.seat] {
            let is_committed =
                moves.contains(&(slot, word.word())) && !planted!("upgrade-undoes-every-seal");
            *word = if is_committed { word.finished() } else { word.undone() };
        }
    }
    Ok(table)
}

/// What stays of a table.
pub(crate) struct Kept {
    pub table: Vec<Slot>,
    /// The pages of each group entry that has a part.
    pub pages: BTreeMap<u16, u64>,
    /// The entries that lose a part, because it or its sealer's ledger fails a checksum.
    pub damaged: Vec<u16>,
    /// A page that two parts have.
    pub doubled: Option<u32>,
    sealed: Vec<u64>,
}

impl Kept {
    /// Reads the parts of the entries that `stay`. A free that has claimed a part is as good as done.
    pub async fn read(
        region: &Region,
        mut table: Vec<Slot>,
        stay: impl Fn(u16) -> bool,
    ) -> Result<Kept, Fault> {
        let layout = Layout::new(region.header.geometry, region.header.format_id);
        let mut sealed = vec![0_u64; layout.geometry.pages.div_ceil(64) as usize];
        let (mut pages, mut damaged, mut doubled) = (BTreeMap::new(), Vec::new(), None);
        for word in &mut table {
            if matches!(word.state, SlotState::Taking(_)) || !stay(word.stamp.group()) {
                word.state = SlotState::Empty;
            }
        }
        let at_once = CHUNK / Part::LEN;
        for (first, words) in (0..).step_by(at_once).zip(table.chunks_mut(at_once)) {
            let count = words.iter().rposition(|it| it.state != SlotState::Empty).map(|at| at + 1);
            let address = region.parts + u64::from(first) * Part::LEN as u64;
            let bodies = region.read(address, count.unwrap_or(0) * Part::LEN).await?;
            let slots = (region.table.start + first..).zip(words).zip(bodies.chunks(Part::LEN));
            for ((slot, word), body) in slots.filter(|it| it.0.1.state != SlotState::Empty) {
                let part = layout.decode_part(slot, word.stamp, body);
                let Some(part) = part.filter(|_| word.state == SlotState::Full) else {
                    damaged.push(word.stamp.group());
                    *word = Slot { state: SlotState::Empty, stamp: word.stamp.discarded() };
                    continue;
                };
                *pages.entry(word.stamp.group()).or_default() += part.pages.len() as u64;
                for page in part.pages {
                    let (bits, bit) = (&mut sealed[page as usize / 64], 1 << (page % 64));
                    doubled = doubled.or((*bits & bit != 0).then_some(page));
                    *bits |= bit;
                }
            }
        }
        Ok(Kept { table, pages, damaged, doubled, sealed })
    }

    pub fn is_sealed(&self, page: u32) -> bool {
        self.sealed[page as usize / 64] >> (page % 64) & 1 == 1
    }
}
