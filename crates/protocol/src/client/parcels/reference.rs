//! The name of a parcel, as it passes between clients.

use std::fmt;
use std::str::FromStr;

use crate::SERVERS_MAX;
use crate::layout::{ByteReader, Link, checksum, short_format};

/// The first bytes of a reference, which include the version of this encoding.
const MAGIC: [u8; 3] = *b"kp2";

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
    LinkOn(u8),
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
        self.root.encode(&mut out);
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
            let mut reader = ByteReader(bytes.get(MAGIC.len()..)?);
            let root =
                Link::decode(&mut reader).filter(|at| usize::from(at.server) < SERVERS_MAX)?;
            let (nonce, mut len) = (reader.u64()?, [0; 8]);
            len[..LEN_BYTES].copy_from_slice(reader.bytes(LEN_BYTES)?);
            let source = Source::Format(reader.u16()?);
            Some(ParcelRef { root, nonce, len: u64::from_le_bytes(len), source })
        };
        decode().filter(|reference| reference.to_bytes() == bytes).ok_or(BadReference)
    }
}

impl fmt::Display for ParcelRef {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_bytes().iter().try_for_each(|byte| write!(out, "{byte:02x}"))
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
        let digit = |at: Option<&u8>| char::from(*at?).to_digit(16);
        let byte = |pair: &[u8]| Some((digit(pair.first())? << 4 | digit(pair.get(1))?) as u8);
        let bytes: Option<Vec<u8>> = text.as_bytes().chunks(2).map(byte).collect();
        ParcelRef::from_bytes(&bytes.ok_or(BadReference)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reference_survives_bytes_and_text_but_no_damage() {
        let root = Link { server: 31, slot: u32::MAX, stamp: 9 };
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
}
