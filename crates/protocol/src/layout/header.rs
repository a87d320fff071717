//! The first bytes of a region: whose it is, and its geometry.

use std::time::Duration;

use super::codec::put_name;
use super::{Geometry, Reader, checksum, put_ids};
use crate::Unusable;

/// The header's size. The seal follows it.
pub const HEADER_LEN: usize = 256;

/// The longest name of a pool or a client, in bytes.
pub const NAME_LEN_MAX: usize = 64;

/// The seal of a server whose memory went back in time.
pub const SEAL_CONDEMNED: u64 = u64::MAX;

const MAGIC: u64 = u64::from_le_bytes(*b"keelring");
const VERSION: u32 = 2;

/// What a format writes first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    /// The pool's name.
    pub pool: String,
    /// The server's place in the pool file.
    pub server: u32,
    /// Differs for each format; neither zero nor [`SEAL_CONDEMNED`].
    pub epoch: u64,
    /// The server's shape.
    pub geometry: Geometry,
}

impl Header {
    /// The header's bytes.
    pub fn encode(&self) -> Vec<u8> {
        let Geometry { pages, batch, lanes, seats, segment_len, lease, quarantine } = self.geometry;
        let [lease, quarantine] = [lease, quarantine].map(|span| span.as_millis() as u32);
        let mut out = MAGIC.to_le_bytes().to_vec();
        put_ids(&mut out, &[VERSION, self.server]);
        out.extend(self.epoch.to_le_bytes());
        put_ids(&mut out, &[pages, batch, lanes, seats, segment_len, lease, quarantine]);
        put_name(&mut out, &self.pool, NAME_LEN_MAX);
        out.resize(HEADER_LEN - 4, 0);
        out.extend(checksum([], &out).to_le_bytes());
        out
    }

    /// Reads a header, whatever its seal says.
    pub fn decode(bytes: &[u8]) -> Result<Header, Unusable> {
        let mut reader = Reader(bytes);
        match (reader.u64(), reader.u32()) {
            _ if bytes.iter().all(|&byte| byte == 0) => Err(Unusable::Blank),
            (Some(MAGIC), Some(VERSION)) => Self::decode_fields(reader)
                .filter(|header| header.geometry.check().is_ok() && header.encode() == bytes)
                .ok_or(Unusable::Damaged),
            (Some(MAGIC), Some(other)) => Err(Unusable::Version(other)),
            _ => Err(Unusable::Alien),
        }
    }

    fn decode_fields(mut reader: Reader) -> Option<Header> {
        Some(Header {
            server: reader.u32()?,
            epoch: reader.u64()?,
            geometry: Geometry {
                pages: reader.u32()?,
                batch: reader.u32()?,
                lanes: reader.u32()?,
                seats: reader.u32()?,
                segment_len: reader.u32()?,
                lease: Duration::from_millis(reader.u32()?.into()),
                quarantine: Duration::from_millis(reader.u32()?.into()),
            },
            pool: reader.name(NAME_LEN_MAX)?,
        })
    }

    /// Whether `seal` lets the format with this epoch be used.
    pub fn check_seal(epoch: u64, seal: u64) -> Result<(), Unusable> {
        match seal {
            0 => Err(Unusable::Unfinished),
            SEAL_CONDEMNED => Err(Unusable::Condemned),
            _ if seal == epoch => Ok(()),
            _ => Err(Unusable::Reformatted),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_of_bad_header_gets_its_own_error() {
        let header =
            Header { pool: "tide".into(), server: 2, epoch: 5, geometry: Geometry::new(99) };
        let with = |at: usize, byte| {
            let mut bytes = header.encode();
            bytes[at] = byte;
            Header::decode(&bytes)
        };
        assert_eq!(Header::decode(&header.encode()), Ok(header.clone()));
        assert_eq!(Header::decode(&[0; HEADER_LEN]), Err(Unusable::Blank));
        assert_eq!(with(0, b'x'), Err(Unusable::Alien));
        assert_eq!(with(8, 9), Err(Unusable::Version(9)));
        assert_eq!(with(24, 100), Err(Unusable::Damaged));
    }
}
