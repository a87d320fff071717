//! The first bytes of a region. Each format has only added fields to those of the one before.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::bytes::{ByteReader, checksum};
use super::types::{Geometry, NAME_LEN_MAX, SERVERS_MAX};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// The format, which is 7, 11 or 12.
    pub version: u32,
    pub server: u32,
    pub format_id: u64,
    /// Orders the formats of one server.
    pub revision: u64,
    pub pool_id: u64,
    pub founding: u64,
    pub geometry: Geometry,
    pub pool: String,
    /// The hashes of the formats that this one has replaced, newest first, and then zeros.
    pub earlier_formats: [u16; 32],
}

impl Header {
    pub const LEN: usize = 256;

    /// `None` unless this is a whole header of one of the three formats.
    pub fn decode(bytes: &[u8]) -> Option<Header> {
        let (fields, sum) = bytes.split_last_chunk()?;
        (checksum([], fields).to_le_bytes() == *sum).then_some(())?;
        let mut reader = ByteReader(fields.strip_prefix(b"keelring")?);
        let mut header = Header {
            version: reader.u32().filter(|it| [7, 11, 12].contains(it))?,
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
                has_wardens_seat: false,
                has_grown_groups: false,
                segment_len: reader.u32()?,
                parcel_slots: reader.u32()?,
                extensions: 0,
                lease: Duration::from_millis(reader.u32()?.into()),
                quarantine: Duration::from_millis(reader.u32()?.into()),
            },
            pool: reader.name(NAME_LEN_MAX)?,
            earlier_formats: std::array::from_fn(|_| reader.u16().unwrap_or(0)),
        };
        if header.version > 7 {
            header.geometry.extensions = reader.u32()?;
            header.geometry.has_wardens_seat = reader.u32()? != 0;
            header.geometry.has_grown_groups = reader.u32()? != 0;
        }
        Some(header).filter(Header::is_possible)
    }

    fn is_possible(&self) -> bool {
        let it = self.geometry;
        (self.server as usize) < if self.version == 7 { 32 } else { SERVERS_MAX }
            && (1..=1 << 29).contains(&it.pages)
            && (1..=4096).contains(&it.batch)
            && (1..=64).contains(&it.lanes)
            && (1..=1 << 14).contains(&it.seats)
            && (256..=1 << 16).contains(&it.segment_len)
            && it.parcel_slots <= 1 << 24
            && it.extensions <= (it.parcel_slots / 2).min(1 << 20)
    }
}

/// Whether a format word is the claim of an upgrade to format 11 or 12.
pub fn is_half_upgraded(format_word: u64) -> bool {
    [0xf0_4a7e, 0xf0_4a7f].contains(&(format_word >> 40))
}
