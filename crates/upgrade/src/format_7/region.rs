//! The header of format 7, and the addresses that follow from it.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use keelring_verbs::{Session, WorkList};

use crate::header_11::with_seat_set_aside;
use keelring_protocol::Fault;
use keelring_protocol::connection::CHUNK;
use keelring_protocol::layout::{ByteReader, Geometry, Header, checksum};

/// `None` unless this is a whole header of format 7.
pub(crate) fn decode_header(bytes: &[u8]) -> Option<Header> {
    let (fields, sum) = bytes.split_last_chunk()?;
    let mut reader = ByteReader(fields.strip_prefix(b"keelring\x07\0\0\0")?);
    let mut header = Header {
        server: reader.u32()?,
        format_id: reader.u64()?,
        revision: reader.u64()?,
        pool_id: reader.u64()?,
        founding: reader.u64()?,
        geometry: Geometry {
            pages: reader.u32()?,
            batch: reader.u32()?,
            lanes: reader.u32()?,
            seats: reader.u32()?,
            segment_len: reader.u32()?,
            parcel_slots: reader.u32()?,
            annexes: 0,
            has_wardens_seat: false,
            has_grown_groups: false,
            lease: Duration::from_millis(reader.u32()?.into()),
            quarantine: Duration::from_millis(reader.u32()?.into()),
        },
        pool: reader.name(64)?,
        earlier_formats: std::array::from_fn(|_| reader.u16().unwrap_or(0)),
    };
    // A table whose size an operator has chosen keeps that size.
    if header.geometry.parcel_slots == Geometry::new(header.geometry.pages).parcel_slots {
        header.geometry = header.geometry.with_usual_annexes();
    }
    header.geometry = with_seat_set_aside(header.geometry);
    let is_possible = header.server < 32 && header.geometry.check().is_ok();
    (checksum([], fields).to_le_bytes() == *sum && is_possible).then_some(header)
}

/// Reads any number of bytes, whatever the format word says.
pub(crate) async fn read(session: &dyn Session, at: u64, len: usize) -> Result<Vec<u8>, Fault> {
    let mut bytes = Vec::new();
    while bytes.len() < len {
        let mut work = WorkList::labelled("upgrade");
        let read = work.read(at + bytes.len() as u64, CHUNK.min(len - bytes.len()));
        bytes.extend_from_slice(session.post(work).await?.bytes(read));
        session.ack(session.token());
    }
    Ok(bytes)
}

/// A session with a region, and where format 7 has each area of it.
pub(crate) struct Region {
    pub session: Rc<dyn Session>,
    pub header: Header,
    /// The numbers of the parcel table's slots.
    pub table: Range<u32>,
    pub(super) table_words: u64,
    pub(super) owner_words: u64,
    pub(super) groups: usize,
    pub(super) group_words: u64,
    pub(super) group_records: u64,
    pub parts: u64,
    pub(super) group_names: u64,
    /// The settings follow these.
    pub ledgers: Range<u64>,
    pub pages: u64,
}

impl Region {
    pub(super) const LEASE_WORDS: u64 = 4096;
    pub(super) const RECORD_LEN: usize = 8 * 34;
    pub(super) const NAME_LEN: usize = 72;
    pub(super) const SETTINGS_LEN: u64 = 60 << 10;

    pub fn new(session: Rc<dyn Session>, header: Header) -> Region {
        let it = header.geometry;
        let [pages, batch, lanes, seats, segment_len, parcel_slots] =
            [it.pages, it.batch, it.lanes, it.seats, it.segment_len, it.parcel_slots]
                .map(u64::from);
        let half_batches = (2 * pages.div_ceil(batch)).div_ceil(lanes);
        let slots = lanes * (half_batches + half_batches / 16 + seats / (2 * lanes) + 4);
        let record_max = 12 * pages.min(64 * batch) + 2 * pages.min(1 << 16) + 1024;
        let ledger_bytes = 8 * pages + seats * 12 * pages.min(1024) + 4 * record_max;
        let segments = ledger_bytes.div_ceil(segment_len - 64) + 5 * seats;
        let groups = parcel_slots.div_ceil(4).min(1 << 14);

        // A seat has four words, a client info and its write serials.
        let table_words = Self::LEASE_WORDS + (32 + 96 + 256) * seats + 8 * slots;
        let owner_words = table_words + 8 * parcel_slots;
        let group_words = owner_words + 8 * segments;
        let group_records = group_words + 16 * groups;
        let bodies = group_records + Self::RECORD_LEN as u64 * groups;
        let parts = bodies + (8 + 4 * batch).next_multiple_of(8) * slots;
        let group_names = parts + 1280 * parcel_slots;
        let start = (group_names + Self::NAME_LEN as u64 * groups).next_multiple_of(4096);
        let ledgers = start..start + segments * segment_len;
        Region {
            session,
            header,
            table: slots as u32..(slots + parcel_slots) as u32,
            table_words,
            owner_words,
            groups: groups as usize,
            group_words,
            group_records,
            parts,
            group_names,
            pages: (ledgers.end + 4 * Self::SETTINGS_LEN).next_multiple_of(4096),
            ledgers,
        }
    }

    pub async fn read(&self, address: u64, len: usize) -> Result<Vec<u8>, Fault> {
        read(&*self.session, address, len).await
    }

    pub async fn words(&self, address: u64, count: usize) -> Result<Vec<u64>, Fault> {
        let bytes = self.read(address, 8 * count).await?;
        Ok(bytes.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word)).collect())
    }
}
