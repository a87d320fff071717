//! The name of a parcel, as it passes between clients.
//!
//! ```text
//! one copy    "kp2", server u8, or "k3", server u16; slot u32, stamp u32, nonce u64, length u48, format u16, checksum u32
//! two copies  "p", length u44, two servers u10, (slot u32, format u16) of each root, nonce u64, checksum u24
//! ```
//!
//! It says where each root was first sealed, with a hash of that server's format. So it never changes.

use std::fmt;
use std::str::FromStr;

use crate::SERVERS_MAX;
use crate::layout::{ByteReader, Link, Part, Spot, checksum, put_ids};

/// The first bytes of a reference, which include the version of this encoding.
const NARROW: &[u8] = b"kp2";
const WIDE: &[u8] = b"k3";
const PAIR: &[u8] = b"p";

/// A reference has so many bytes for the length. A parcel has at most 2³² pages, so that is ample.
const LEN_BYTES: usize = 6;

/// The name of a parcel. It is plain data that owns nothing, so copy it and send it by any means.
///
/// A reference means something only in the pool that made it. Its text form is 64 hexadecimal digits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ParcelRef {
    pub(super) root: Spot,
    /// The second root. Neither root then has its stamp here.
    pub(super) twin: Option<Spot>,
    /// A server, a slot and a stamp can recur. Together with this random number they do not.
    pub(super) nonce: u64,
    pub(super) len: u64,
}

/// Bytes or text that are not a [`ParcelRef`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this is not a parcel reference; pass on exactly what sealing the parcel gave")]
#[non_exhaustive]
pub struct BadReference;

impl ParcelRef {
    /// The length of a reference in bytes.
    pub const LEN: usize = 32;

    /// The length of the parcel in bytes.
    pub fn len(&self) -> u64 {
        self.len
    }

    /// Whether the parcel has no bytes.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The number of the server where the parcel's first root was put. If the parcel was stored on one
    /// server, that was this one. A drain or a repair may have moved it since.
    pub fn server(&self) -> usize {
        self.root.server()
    }

    /// With how many copies the parcel was stored.
    pub fn copies(&self) -> u8 {
        1 + u8::from(self.twin.is_some())
    }

    /// The reference as bytes, which are the same on every machine.
    pub fn to_bytes(&self) -> [u8; ParcelRef::LEN] {
        let (Link { server, slot, stamp }, mut out) = (self.root.link, Vec::new());
        if let Some(twin) = self.twin {
            let servers = u64::from(server) | u64::from(twin.link.server) << 10;
            out.extend(PAIR.iter().copied().chain((self.len | servers << 44).to_le_bytes()));
            for Spot { link, format } in [self.root, twin] {
                out.extend(link.slot.to_le_bytes().into_iter().chain(format.to_le_bytes()));
            }
            out.extend(self.nonce.to_le_bytes());
        } else {
            let (magic, width) = if server > 255 { (WIDE, 2) } else { (NARROW, 1) };
            out.extend(magic.iter().chain(&server.to_le_bytes()[..width]));
            put_ids(&mut out, &[slot, stamp]);
            out.extend(self.nonce.to_le_bytes());
            out.extend(&self.len.to_le_bytes()[..LEN_BYTES]);
            out.extend(self.root.format.to_le_bytes());
        }
        out.extend(checksum([], &out).to_le_bytes());
        *out.first_chunk().expect("the fields fill `LEN`")
    }

    /// The reference that [`to_bytes`](Self::to_bytes) turned into these bytes.
    ///
    /// # Errors
    ///
    /// The bytes have the wrong length, or fail their checksum.
    pub fn from_bytes(bytes: &[u8]) -> Result<ParcelRef, BadReference> {
        // Encoding it again checks the length and the checksum.
        ParcelRef::decode(bytes).filter(|it| it.to_bytes() == bytes).ok_or(BadReference)
    }

    fn decode(bytes: &[u8]) -> Option<ParcelRef> {
        if let Some(mut reader) = bytes.strip_prefix(PAIR).map(ByteReader) {
            let word = reader.u64()?;
            let [root, twin] = [44, 54].map(|shift| {
                let slot = reader.u32()?;
                Some(Spot::on((word >> shift) as u16 % 1024, reader.u16()?).at(slot))
            });
            return Some(ParcelRef {
                root: root?,
                twin,
                nonce: reader.u64()?,
                len: word % (1 << 44),
            });
        }
        let mut reader = ByteReader(bytes.strip_prefix(NARROW).or(bytes.strip_prefix(WIDE))?);
        let link = Link::decode(&mut reader, bytes.starts_with(WIDE))?;
        let (nonce, mut len) = (reader.u64()?, [0; 8]);
        len[..LEN_BYTES].copy_from_slice(reader.bytes(LEN_BYTES)?);
        let (root, len) = (Spot { link, format: reader.u16()? }, u64::from_le_bytes(len));
        (root.server() < SERVERS_MAX).then_some(ParcelRef { root, twin: None, nonce, len })
    }

    /// The reference of a parcel with two copies.
    pub(super) fn of_pair(roots: [Spot; 2], nonce: u64, len: u64) -> ParcelRef {
        let [root, twin] = roots.map(|it| Spot::on(it.link.server, it.format).at(it.link.slot));
        ParcelRef { root, twin: Some(twin), nonce, len }
    }

    /// The reference of the parcel that has this root `here`, unless it is no root or is unpaired.
    pub(super) fn of_root(part: &Part, here: Spot) -> Option<ParcelRef> {
        let (&Part { nonce, len, .. }, own) = (part, part.birth.unwrap_or(here));
        match part.pair {
            _ if part.key.is_none() || part.head().is_unpaired() => None,
            None => Some(ParcelRef { root: own, twin: None, nonce, len }),
            Some(pair) if part.origin?.server == own.link.server => {
                Some(ParcelRef::of_pair([own, pair.twin], nonce, len))
            }
            Some(pair) => Some(ParcelRef::of_pair([pair.twin, own], nonce, len)),
        }
    }
}

impl fmt::Display for ParcelRef {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&hex::encode(self.to_bytes()))
    }
}

impl fmt::Debug for ParcelRef {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "ParcelRef({}:{}, {} bytes)", self.server(), self.root.link.slot, self.len)
    }
}

impl FromStr for ParcelRef {
    type Err = BadReference;

    fn from_str(text: &str) -> Result<ParcelRef, BadReference> {
        ParcelRef::from_bytes(&hex::decode(text).map_err(|_| BadReference)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reference_survives_bytes_and_text_but_no_damage() {
        let root = Spot::new(7, Link { server: 1023, slot: u32::MAX, stamp: 9 });
        survives(ParcelRef { root, twin: None, nonce: u64::MAX, len: 1 << 44 });
        survives(ParcelRef::of_pair([root, Spot::on(512, 3).at(5)], u64::MAX, (1 << 44) - 1));
    }

    fn survives(reference: ParcelRef) {
        assert_eq!(ParcelRef::from_bytes(&reference.to_bytes()), Ok(reference));
        assert_eq!(reference.to_string().parse(), Ok(reference));
        for bit in 0..8 * ParcelRef::LEN {
            let mut bytes = reference.to_bytes();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(ParcelRef::from_bytes(&bytes), Err(BadReference));
            assert_eq!(ParcelRef::from_bytes(&reference.to_bytes()[..bit / 8]), Err(BadReference));
        }
        assert_eq!("é".repeat(32).parse::<ParcelRef>(), Err(BadReference));
    }

    #[test]
    fn a_reference_names_no_server_beyond_the_last() {
        let root = Spot::on(1024, 7).at(1);
        let reference = ParcelRef { root, twin: None, nonce: 1, len: 1 };
        assert_eq!(ParcelRef::from_bytes(&reference.to_bytes()), Err(BadReference));
    }

    #[test]
    fn a_reference_of_format_7_is_still_understood() {
        let mut old =
            hex::decode("6b70321f05000000090000000700000000000000002000000000cdab").unwrap();
        old.extend(checksum([], &old).to_le_bytes());
        let root = Spot { link: Link { server: 31, slot: 5, stamp: 9 }, format: 0xabcd };
        let reference = ParcelRef { root, twin: None, nonce: 7, len: 8192 };
        assert_eq!(ParcelRef::from_bytes(&old), Ok(reference));
    }
}
