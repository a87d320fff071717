//! The name of a parcel, as it passes between clients.
//!
//! ```text
//! "k3", server u16, slot u32, stamp u32, nonce u64, length u48, format's hash u16, checksum u32
//! ```
//!
//! A format's hash is never zero. Zero is kept for parcels that can move between servers: the stamp's
//! four bytes then name a set of root slots, and the server is where the parcel was first put.
//!
//! References of format 7 began with "kp2" and one byte for the server. Users may have stored them.

use std::fmt;
use std::str::FromStr;

use crate::SERVERS_MAX;
use crate::layout::{ByteReader, Link, checksum, put_ids, short_format};

/// The first bytes of a reference, which include the version of this encoding.
const MAGIC: &[u8] = b"k3";
const MAGIC_OF_FORMAT_7: &[u8] = b"kp2";

/// A reference has so many bytes for the length. A parcel has at most 2³² pages, so that is ample.
const LEN_BYTES: usize = 6;

/// The name of a parcel. It is plain data that owns nothing, so copy it and send it by any means.
///
/// A reference means something only in the pool that made it. Its text form is 64 hexadecimal digits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ParcelRef {
    pub(super) root: Link,
    /// A server, a slot and a stamp can recur. Together with this random number they do not.
    pub(super) nonce: u64,
    pub(super) len: u64,
    pub(super) source: Source,
}

/// What shows that the node which lacks a part is not an earlier holder of its server's number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Source {
    /// The part was sealed under a format with this hash. Every reference that a caller has is of this kind.
    Format(u16),
    /// A part on this server links to the part, and was sealed after it.
    LinkOn(u16),
    /// This client has sealed the part, and so refuses every earlier format.
    Own,
}

impl Source {
    pub(super) fn format(format_id: u64) -> Source {
        Source::Format(short_format(format_id))
    }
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

    /// The number of the server that has the parcel's root. If the parcel was stored on one server,
    /// this is that server.
    pub fn server(&self) -> usize {
        self.root.server.into()
    }

    /// The reference as bytes, which are the same on every machine.
    pub fn to_bytes(&self) -> [u8; ParcelRef::LEN] {
        let mut out = MAGIC.to_vec();
        out.extend(self.root.server.to_le_bytes());
        put_ids(&mut out, &[self.root.slot, self.root.stamp]);
        out.extend(self.nonce.to_le_bytes());
        out.extend(&self.len.to_le_bytes()[..LEN_BYTES]);
        out.extend(if let Source::Format(hash) = self.source { hash } else { 0 }.to_le_bytes());
        out.extend(checksum([], &out).to_le_bytes());
        out.try_into().expect("the fields add up to `LEN`")
    }

    /// The reference that [`to_bytes`](Self::to_bytes) turned into these bytes.
    ///
    /// # Errors
    ///
    /// The bytes have the wrong length, or fail their checksum.
    pub fn from_bytes(bytes: &[u8]) -> Result<ParcelRef, BadReference> {
        let decode = || {
            let (fields, sum) = bytes.split_last_chunk().filter(|_| bytes.len() == Self::LEN)?;
            let mut reader = ByteReader(fields);
            let root = if fields.starts_with(MAGIC_OF_FORMAT_7) {
                reader.bytes(MAGIC_OF_FORMAT_7.len())?;
                Link::decode(&mut reader, false)?
            } else {
                reader.bytes(MAGIC.len()).filter(|&magic| magic == MAGIC)?;
                Link { server: reader.u16()?, slot: reader.u32()?, stamp: reader.u32()? }
            };
            let (nonce, mut len) = (reader.u64()?, [0; 8]);
            len[..LEN_BYTES].copy_from_slice(reader.bytes(LEN_BYTES)?);
            let source = Source::Format(reader.u16()?);
            (checksum([], fields).to_le_bytes() == *sum && usize::from(root.server) < SERVERS_MAX)
                .then_some(ParcelRef { root, nonce, len: u64::from_le_bytes(len), source })
        };
        decode().ok_or(BadReference)
    }
}

impl fmt::Display for ParcelRef {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&hex::encode(self.to_bytes()))
    }
}

impl fmt::Debug for ParcelRef {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "ParcelRef({}:{}, {} bytes)", self.root.server, self.root.slot, self.len)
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
        let root = Link { server: 1023, slot: u32::MAX, stamp: 9 };
        let reference =
            ParcelRef { root, nonce: u64::MAX, len: 1 << 44, source: Source::format(7) };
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
        let root = Link { server: 1024, slot: 1, stamp: 1 };
        let reference = ParcelRef { root, nonce: 1, len: 1, source: Source::format(7) };
        assert_eq!(ParcelRef::from_bytes(&reference.to_bytes()), Err(BadReference));
    }

    #[test]
    fn a_reference_of_format_7_is_still_understood() {
        let mut old =
            hex::decode("6b70321f05000000090000000700000000000000002000000000cdab").unwrap();
        old.extend(checksum([], &old).to_le_bytes());
        let root = Link { server: 31, slot: 5, stamp: 9 };
        let reference = ParcelRef { root, nonce: 7, len: 8192, source: Source::Format(0xabcd) };
        assert_eq!(ParcelRef::from_bytes(&old), Ok(reference));
    }
}
