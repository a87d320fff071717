//! Where an old region has each area, and reading those. All three formats have the areas in the same places.

use std::ops::Range;
use std::rc::Rc;

use keelring_verbs::{InDoubt, Session, WORK_LIST_VERBS_MAX, WorkList};

use super::bytes::{ByteReader, checksum};
use super::header::Header;
use super::log_3::Map;
use super::log_3::groups::Found;
use super::types::{Geometry, GroupState, Label, MAP_LEN_MAX, NAME_LEN_MAX, ShareWord};

pub const PAGE_SIZE: usize = 4096;

/// The bytes that a part has room for.
pub const PART_LEN: usize = 1280;

/// The number of slots in an extension of the parcel table.
pub const EXTENSION_LEN: u32 = 160;

/// The bytes that a label has room for, and those that it uses.
const LABEL_LEN: usize = 272;
const LABEL_USED: usize = 16 + 2 * NAME_LEN_MAX;

/// The most bytes that one work list reads.
const CHUNK: usize = 256 << 10;

/// The addresses that follow from a geometry.
pub struct Areas {
    /// The numbers of the parcel table's slots. Those of its extensions follow these.
    pub table: Range<u32>,
    pub table_words: u64,
    pub owner_words: u64,
    /// The number of places for shares.
    pub groups: usize,
    pub group_words: u64,
    /// Format 7 has its groups' records here.
    pub labels: u64,
    pub parts: u64,
    /// Only format 7 uses this area.
    pub group_names: u64,
    /// The copies of the map, or of format 7's settings, follow these.
    pub ledgers: Range<u64>,
    pub pages: u64,
}

impl Areas {
    pub fn new(it: Geometry) -> Areas {
        let [pages, batch, lanes, seats, segment_len, parcel_slots, extensions] = [
            it.pages,
            it.batch,
            it.lanes,
            it.seats,
            it.segment_len,
            it.parcel_slots,
            it.extensions,
        ]
        .map(u64::from);
        let half_batches = (2 * pages.div_ceil(batch)).div_ceil(lanes);
        let slots = lanes * (half_batches + half_batches / 16 + seats / (2 * lanes) + 4);
        let record_max = 12 * pages.min(64 * batch) + 2 * pages.min(1 << 16) + 1024;
        let ledger_bytes = 8 * pages + seats * 12 * pages.min(1024) + 4 * record_max;
        let segments = ledger_bytes.div_ceil(segment_len - 64) + 5 * seats;
        let grown = if it.has_grown_groups { u64::from(EXTENSION_LEN - 2) * extensions } else { 0 };
        let groups = (parcel_slots + grown).div_ceil(4).min(1 << 14);

        // A seat has four words, a client info and its write serials.
        let table_words = Region::LEASE_WORDS + (32 + 96 + 256) * seats + 8 * slots;
        let owner_words = table_words + 8 * parcel_slots;
        let group_words = owner_words + 8 * segments;
        let labels = group_words + 16 * groups;
        let bodies = labels + LABEL_LEN as u64 * groups;
        let parts = bodies + (8 + 4 * batch).next_multiple_of(8) * slots;
        let group_names = parts + PART_LEN as u64 * parcel_slots;
        let start = (group_names + 72 * groups).next_multiple_of(PAGE_SIZE as u64);
        let ledgers = start..start + segments * segment_len;
        Areas {
            table: slots as u32..(slots + parcel_slots) as u32,
            table_words,
            owner_words,
            groups: groups as usize,
            group_words,
            labels,
            parts,
            group_names,
            pages: (ledgers.end + (240 << 10)).next_multiple_of(PAGE_SIZE as u64),
            ledgers,
        }
    }

    pub fn page(&self, page: u32) -> u64 {
        self.pages + PAGE_SIZE as u64 * u64::from(page)
    }
}

/// Reads any number of bytes, whatever the format word says.
pub async fn read(session: &dyn Session, at: u64, len: usize) -> Result<Vec<u8>, InDoubt> {
    let mut bytes = Vec::new();
    while bytes.len() < len {
        let mut work = WorkList::labelled("upgrade");
        let read = work.read(at + bytes.len() as u64, CHUNK.min(len - bytes.len()));
        bytes.extend_from_slice(session.post(work).await?.bytes(read));
        session.ack(session.token());
    }
    Ok(bytes)
}

/// A session with an old region.
pub struct Region {
    pub session: Rc<dyn Session>,
    pub header: Header,
    pub at: Areas,
}

impl Region {
    pub const SETTINGS_WORD: u64 = 264;
    /// The serial of one of the wardens' decisions. Format 11 has that of the last close.
    pub const MARK: u64 = 1976;
    /// How far the parcel table has grown.
    pub const EXTENT: u64 = 2016;
    pub const LEASE_WORDS: u64 = 4096;

    pub fn new(session: Rc<dyn Session>, header: Header) -> Region {
        Region { session, at: Areas::new(header.geometry), header }
    }

    pub async fn read(&self, address: u64, len: usize) -> Result<Vec<u8>, InDoubt> {
        read(&*self.session, address, len).await
    }

    /// Reads so many bytes at each address, one after another.
    pub async fn read_each(&self, addresses: &[u64], len: usize) -> Result<Vec<u8>, InDoubt> {
        let mut bytes = Vec::new();
        for addresses in addresses.chunks((CHUNK / len).min(WORK_LIST_VERBS_MAX)) {
            let mut work = WorkList::labelled("upgrade");
            let reads = Vec::from_iter(addresses.iter().map(|&at| work.read(at, len)));
            let replies = self.session.post(work).await?;
            reads.into_iter().for_each(|read| bytes.extend_from_slice(replies.bytes(read)));
            self.session.ack(self.session.token());
        }
        Ok(bytes)
    }

    pub async fn words(&self, address: u64, count: usize) -> Result<Vec<u64>, InDoubt> {
        let bytes = self.read(address, 8 * count).await?;
        Ok(bytes.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word)).collect())
    }

    pub async fn word(&self, address: u64) -> Result<u64, InDoubt> {
        Ok(self.words(address, 1).await?[0])
    }

    /// The map of format 11 or 12. A copy that fails its checksum says nothing.
    pub async fn map(&self) -> Result<Map, InDoubt> {
        let word = self.word(Self::SETTINGS_WORD).await?;
        let (serial, len) = (word % (1 << 23), 2 * (word >> 46 & 0xffff) as usize);
        let buffer = self.at.ledgers.end + serial % 2 * MAP_LEN_MAX as u64;
        let bytes = self.read(buffer, len.min(MAP_LEN_MAX)).await?;
        let map = Map::from_copy(&bytes, [self.header.format_id, serial]);
        Ok(map.unwrap_or(Map::of_founding(self.header.founding)))
    }

    /// Each place of format 11 or 12 that has ever had a share.
    pub async fn shares(&self) -> Result<Vec<Found>, InDoubt> {
        let words = self.words(self.at.group_words, 2 * self.at.groups).await?;
        let used = words.iter().step_by(2).rposition(|&word| word != 0).map_or(0, |last| last + 1);
        let labels = self.read(self.at.labels, LABEL_LEN * used).await?;
        let found = (0..).zip(labels.chunks(LABEL_LEN)).map(|(place, bytes): (u16, _)| {
            let word = ShareWord::from_word(words[2 * usize::from(place)]);
            let label = label(&bytes[..LABEL_USED], [self.header.format_id, word.group.0]);
            Found { place, word, label: label.filter(|_| word.state != GroupState::Free) }
        });
        Ok(found.collect())
    }
}

fn label(bytes: &[u8], context: [u64; 2]) -> Option<Label> {
    let mut reader = ByteReader(bytes);
    reader.u32().filter(|&sum| sum == checksum(context, reader.0))?;
    let (keep, born) = (std::time::Duration::from_millis(reader.u32()?.into()), reader.u64()?);
    Some(Label { name: reader.name(NAME_LEN_MAX)?, owner: reader.name(NAME_LEN_MAX)?, keep, born })
}
