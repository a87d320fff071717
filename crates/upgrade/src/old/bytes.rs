//! Fields and checksums, read without trusting the bytes.

use serde::{Deserialize, Serialize};

/// A cursor over little-endian fields. Each read gives `None` if the bytes run out.
pub struct ByteReader<'a>(pub &'a [u8]);

impl<'a> ByteReader<'a> {
    pub fn bytes(&mut self, len: usize) -> Option<&'a [u8]> {
        self.0.split_off(..len)
    }

    fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.bytes(N)?.try_into().ok()
    }

    pub fn u16(&mut self) -> Option<u16> {
        self.array().map(u16::from_le_bytes)
    }

    pub fn u32(&mut self) -> Option<u32> {
        self.array().map(u32::from_le_bytes)
    }

    pub fn u64(&mut self) -> Option<u64> {
        self.array().map(u64::from_le_bytes)
    }

    /// Reads text that is padded with zeros to `len` bytes.
    pub fn name(&mut self, len: usize) -> Option<String> {
        let text = String::from_utf8_lossy(self.bytes(len)?);
        Some(text.chars().filter(|c| !c.is_control()).collect())
    }
}

/// A checksum of `bytes` that also covers where and when they belong.
pub fn checksum<const N: usize>(context: [u64; N], bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(context.map(u64::to_le_bytes).as_flattened());
    hasher.update(bytes);
    hasher.finalize()
}

/// A hash of a format's id, as a reference and a header store it. It is never zero.
pub fn short_format(format_id: u64) -> u16 {
    (checksum([format_id], &[]) % 0xffff + 1) as u16
}

/// The bytes of a value, as the wardens stored them.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data has an encoding")
}

/// The value that has these bytes, if there is one.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    rest.is_empty().then_some(value)
}
