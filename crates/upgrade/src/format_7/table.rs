//! Which parts of a stopped server stay, and which pages those have. Every other page becomes free, so
//! no ledger is read further than the moves of its newest record.

use std::collections::btree_map::Entry::Vacant;
use std::collections::{BTreeMap, BTreeSet};

use super::region::Region;
use keelring_protocol::connection::CHUNK;
use keelring_protocol::layout::{ByteReader, Layout, Link, Part, Slot, SlotState, Stamp, checksum};
use keelring_protocol::{Fault, planted};

/// These bits of a stamp name an entry, and the others count the slot's uses.
const ENTRY_MASK: u32 = (1 << 14) - 1;

/// A repair raised the stamp of a part that it discarded by so much, so that this passed for no free.
const DISCARD: u32 = 1 << 26;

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
#[derive(Default)]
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
    ///
    /// A free began with the leaf at the end of the root's first links, on the root's own server. Today's searchers
    /// know no such sign. So that root goes too, and they free the other parts as orphans.
    pub async fn read(
        region: &Region,
        mut table: Vec<Slot>,
        stay: impl Fn(u16) -> bool,
    ) -> Result<Kept, Fault> {
        for word in &mut table {
            if matches!(word.state, SlotState::Taking(_)) || !stay(word.stamp.group()) {
                word.state = SlotState::Empty;
            }
        }
        let layout = Layout::new(region.header.geometry, region.header.format_id);
        let sealed = vec![0; layout.geometry.pages.div_ceil(64) as usize];
        let mut kept = Kept { table, sealed, ..Kept::default() };
        let (mut roots, mut half_freed, at_once) = (Vec::new(), BTreeSet::new(), CHUNK / Part::LEN);
        for first in (0..kept.table.len()).step_by(at_once) {
            let used = first..kept.table.len().min(first + at_once);
            let used = Vec::from_iter(used.filter(|&at| kept.table[at].state != SlotState::Empty));
            let len = used.last().map_or(0, |last| (last + 1 - first) * Part::LEN);
            let bodies = region.read(region.parts + (first * Part::LEN) as u64, len).await?;
            for at in used {
                let (Slot { state, stamp }, body) =
                    (kept.table[at], &bodies[(at - first) * Part::LEN..]);
                let part =
                    layout.decode_part(region.table.start + at as u32, stamp, &body[..Part::LEN]);
                let Some(part) = part.filter(|_| state == SlotState::Full) else {
                    kept.damaged.push(stamp.group());
                    kept.table[at] = Slot {
                        state: SlotState::Empty,
                        stamp: Stamp(stamp.0.wrapping_add(DISCARD)),
                    };
                    continue;
                };
                let is_half_freed = part.links.first().is_some_and(|it| kept.was_freed(region, it));
                half_freed.extend(is_half_freed.then_some(part.nonce));
                match part.key.is_some() && !part.links.is_empty() {
                    true => roots.push((at, part)),
                    false => kept.add(at, &part),
                }
            }
        }
        for (at, root) in roots {
            match half_freed.contains(&root.nonce) && !planted!("upgrade-keeps-a-half-freed-root") {
                true => kept.table[at].state = SlotState::Empty,
                false => kept.add(at, &root),
            }
        }
        Ok(kept)
    }

    fn was_freed(&self, region: &Region, link: &Link) -> bool {
        let now = self.table.get(link.slot.wrapping_sub(region.table.start) as usize);
        now.filter(|_| u32::from(link.server) == region.header.server).is_some_and(|now| {
            let rise = (now.stamp.0 | ENTRY_MASK).wrapping_sub(link.stamp | ENTRY_MASK);
            (now.stamp.0 != link.stamp || now.state == SlotState::Empty) && rise < DISCARD
        })
    }

    fn add(&mut self, at: usize, part: &Part) {
        *self.pages.entry(self.table[at].stamp.group()).or_default() += part.pages.len() as u64;
        for &page in &part.pages {
            self.doubled = self.doubled.or(self.is_sealed(page).then_some(page));
            self.sealed[page as usize / 64] |= 1 << (page % 64);
        }
    }

    pub fn is_sealed(&self, page: u32) -> bool {
        self.sealed[page as usize / 64] >> (page % 64) & 1 == 1
    }
}
