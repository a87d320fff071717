//! The words of the parcel table and of its extensions, and what becomes of each seal and free that was cut.
//!
//! No holder of a page outlasts an upgrade, so no ledger is read further than the moves of its newest record.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry::Vacant;

use keelring_protocol::planted;
use keelring_verbs::InDoubt;

use super::bytes::{ByteReader, checksum};
use super::region::{EXTENSION_LEN, PART_LEN, Region};

/// The low bits of a stamp name the place of a share, and the others count the slot's uses.
pub const PLACE_MASK: u32 = (1 << 14) - 1;

/// The low half of the word of a slot whose body has an extension's words.
const HOST: u32 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlotState {
    Empty,
    Filling,
    Full,
    Taking,
}

/// A slot's word: the stamp in bits 63..32, the state in 31..30, and the claimer's seat in 29..16.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Slot(pub u64);

impl Slot {
    pub fn new(stamp: u32, state: SlotState) -> Slot {
        Slot(u64::from(stamp) << 32 | (state as u64) << 30)
    }

    pub fn stamp(self) -> u32 {
        (self.0 >> 32) as u32
    }

    pub fn place(self) -> u16 {
        (self.stamp() & PLACE_MASK) as u16
    }

    pub fn state(self) -> SlotState {
        use SlotState::*;
        [Empty, Filling, Full, Taking][self.0 as usize >> 30 & 3]
    }

    pub fn becoming(self, state: SlotState) -> Slot {
        Slot::new(self.stamp(), state)
    }
}

impl Region {
    /// The address of the body of the table's slot with this index. Each extension takes two of the last bodies: one for its
    /// words, and one for a pointer to the page that has each of its parts.
    pub fn body(&self, index: usize) -> u64 {
        self.at.parts + (PART_LEN * index) as u64
    }

    fn first_host(&self) -> usize {
        self.at.table.len() - 2 * self.header.geometry.extensions as usize
    }

    /// The address of the word of a slot with this index. The extensions' slots count on from the table's.
    pub fn slot(&self, index: usize) -> u64 {
        match index.checked_sub(self.at.table.len()) {
            None => self.at.table_words + 8 * index as u64,
            Some(extended) => self.body(self.first_host()) + 8 * extended as u64,
        }
    }

    /// The address of a slot's pointer, if the slot lies in an extension.
    pub fn pointer(&self, index: usize) -> Option<u64> {
        let words_len = PART_LEN as u64 * u64::from(self.header.geometry.extensions);
        (index >= self.at.table.len()).then(|| self.slot(index) + words_len)
    }

    /// The words of the table, and then those of its extensions. An extension that does not exist has only zeros.
    pub async fn table(&self) -> Result<Vec<Slot>, InDoubt> {
        let (len, extensions) = (self.at.table.len(), self.header.geometry.extensions as usize);
        let mut words = self.words(self.slot(0), len).await?;
        let mut extended = self.words(self.slot(len), extensions * EXTENSION_LEN as usize).await?;
        for (host, extension) in
            words[self.first_host()..].iter().zip(extended.chunks_mut(EXTENSION_LEN as usize))
        {
            if *host as u32 != HOST {
                extension.fill(0);
            }
        }
        words.append(&mut extended);
        Ok(words.into_iter().map(Slot).collect())
    }

    /// The claimed slots of a table, by index, each with the word that the claimer's reclaimer would have given it. A claim
    /// whose ledger cannot be read is left out.
    pub async fn settlements(&self, table: &[Slot]) -> Result<Vec<(usize, Slot)>, InDoubt> {
        let (mut settled, mut seats) = (Vec::new(), BTreeMap::new());
        for (index, &word) in table.iter().enumerate() {
            let (finished, undone) = match word.state() {
                SlotState::Empty | SlotState::Full => continue,
                SlotState::Filling if planted!("upgrade-undoes-every-seal") => {
                    (SlotState::Empty, SlotState::Empty)
                }
                SlotState::Filling => (SlotState::Full, SlotState::Empty),
                // A free of format 7 left no mark on the root, so one that has claimed a part is as good as done.
                SlotState::Taking if self.header.version == 7 => continue,
                SlotState::Taking => (SlotState::Empty, SlotState::Full),
            };
            let seat = word.0 >> 16 & 0x3fff;
            if let Vacant(entry) = seats.entry(seat) {
                entry.insert(self.committed_moves(seat).await?);
            }
            if let Some(moves) = &seats[&seat] {
                let is_committed = moves.contains(&(self.at.table.start + index as u32, word.0));
                settled.push((index, word.becoming(if is_committed { finished } else { undone })));
            }
        }
        Ok(settled)
    }

    /// The table, with each seal and free finished or undone.
    pub async fn settled_table(&self) -> Result<Vec<Slot>, InDoubt> {
        let mut table = self.table().await?;
        self.settlements(&table).await?.into_iter().for_each(|(index, word)| table[index] = word);
        Ok(table)
    }

    /// The slots and claims that a seat's newest record names, or `None` if that cannot be read.
    async fn committed_moves(&self, seat: u64) -> Result<Option<Vec<(u32, u64)>>, InDoubt> {
        if seat >= self.header.geometry.seats.into() {
            return Ok(None);
        }
        let word = self.word(Self::LEASE_WORDS + 8 * seat).await?;
        let (mut pointer, mut record) = (word % (1 << 28), Vec::new());
        if pointer == 0 {
            return Ok(Some(Vec::new()));
        }
        let (ledgers, len) = (&self.at.ledgers, u64::from(self.header.geometry.segment_len));
        let space = ledgers.end - ledgers.start;
        for _ in 0..space / len {
            let at = pointer.checked_sub(1).map(|at| 64 * at).filter(|&at| at < space);
            let Some(at) = at else { break };
            let owner = self.word(self.at.owner_words + at / len * 8).await?;
            let bytes = self.read(ledgers.start + at, (len - at % len) as usize).await?;
            let context = [self.header.format_id, owner, pointer];
            let Some((previous, is_first, piece)) = fragment(&bytes, context) else { break };
            (pointer, record) = (previous.into(), [piece, &record].concat());
            if is_first {
                return Ok(moves(&record, self.header.version));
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

fn moves(record: &[u8], version: u32) -> Option<Vec<(u32, u64)>> {
    let (before_count, after_count) = if version == 7 { (12, 4) } else { (20, 5) };
    let mut reader = ByteReader(record.get(before_count..)?);
    let (count, _) = (reader.u32()?, reader.bytes(after_count)?);
    (0..count).map(|_| reader.u32().zip(reader.u64())).collect()
}
