//! Little-endian fields, read without trusting the bytes.

/// A cursor over remote bytes. Each read gives `None` if the bytes run out.
pub struct ByteReader<'a>(pub &'a [u8]);

impl<'a> ByteReader<'a> {
    #[doc(hidden)]
    pub fn bytes(&mut self, len: usize) -> Option<&'a [u8]> {
        self.0.split_off(..len)
    }

    fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.bytes(N)?.try_into().ok()
    }

    #[doc(hidden)]
    pub fn u16(&mut self) -> Option<u16> {
        self.array().map(u16::from_le_bytes)
    }

    #[doc(hidden)]
    pub fn u32(&mut self) -> Option<u32> {
        self.array().map(u32::from_le_bytes)
    }

    #[doc(hidden)]
    pub fn u64(&mut self) -> Option<u64> {
        self.array().map(u64::from_le_bytes)
    }

    /// Reads `count` page ids, all of which must be below `pages`.
    pub fn ids(&mut self, count: u32, pages: u32) -> Option<Vec<u32>> {
        let bytes = self.bytes((count as usize).checked_mul(4)?)?;
        let ids: Vec<u32> = bytes.as_chunks().0.iter().map(|id| u32::from_le_bytes(*id)).collect();
        (ids.iter().fold(0, |highest, &id| id.max(highest)) < pages).then_some(ids)
    }

    /// Reads text that is padded with zeros to `len` bytes.
    pub fn name(&mut self, len: usize) -> Option<String> {
        let text = String::from_utf8_lossy(self.bytes(len)?);
        Some(text.chars().filter(|c| !c.is_control()).collect())
    }
}

#[doc(hidden)]
pub fn put_ids(out: &mut Vec<u8>, ids: &[impl Copy + Into<u32>]) {
    out.extend(ids.iter().flat_map(|&id| id.into().to_le_bytes()));
}

/// Appends `name`, cut or padded with zeros to `len` bytes.
pub(crate) fn put_name(out: &mut Vec<u8>, name: &str, len: usize) {
    out.extend(name.bytes().chain(std::iter::repeat(0)).take(len));
}

/// A checksum of `bytes` that also covers where and when they belong, so that bytes which were
/// valid in another place or at another time fail it.
pub fn checksum<const N: usize>(context: [u64; N], bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(context.map(u64::to_le_bytes).as_flattened());
    hasher.update(bytes);
    hasher.finalize()
}
