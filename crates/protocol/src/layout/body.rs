//! A slot's body: a checksum, a count, and that many page ids.

use super::{ByteReader, Layout, Stamp, checksum, put_ids};

pub(super) fn len(batch: u32) -> usize {
    (8 + 4 * batch as usize).next_multiple_of(8)
}

impl Layout {
    /// The size in bytes of each slot's body.
    pub fn body_len(&self) -> usize {
        len(self.geometry.batch)
    }

    /// Encodes `ids` as a body. The checksum makes the body valid only in this slot, under this
    /// stamp.
    pub fn encode_body(&self, slot: u32, stamp: Stamp, ids: &[u32]) -> Vec<u8> {
        let mut body = Vec::with_capacity(self.body_len());
        self.append_body(slot, stamp, ids, &mut body);
        body
    }

    /// The same, at the end of `out`.
    pub(crate) fn append_body(
        &self,
        slot: u32,
        stamp: Stamp,
        ids: &[impl Copy + Into<u32>],
        out: &mut Vec<u8>,
    ) {
        assert!((1..=self.geometry.batch as usize).contains(&ids.len()));
        let start = out.len();
        put_ids(out, &[0, ids.len() as u32]);
        put_ids(out, ids);
        let body = &mut out[start..];
        let sum = checksum([self.format_id, slot.into(), stamp.0.into()], &body[4..]);
        body[..4].copy_from_slice(&sum.to_le_bytes());
    }

    /// The ids in a body, or `None` if the body was not written whole for this slot and stamp.
    pub fn decode_body(&self, slot: u32, stamp: Stamp, body: &[u8]) -> Option<Vec<u32>> {
        Some(self.check_body(slot, stamp, body)?.iter().map(|id| u32::from_le_bytes(*id)).collect())
    }

    /// The same, in place.
    pub(crate) fn check_body<'a>(
        &self,
        slot: u32,
        stamp: Stamp,
        body: &'a [u8],
    ) -> Option<&'a [[u8; 4]]> {
        let mut reader = ByteReader(body);
        let sum = reader.u32()?;
        let count = reader.u32().filter(|count| (1..=self.geometry.batch).contains(count))?;
        let ids = reader.bytes(4 * count as usize)?.as_chunks().0;
        let is_beyond = |id: &[u8; 4]| u32::from_le_bytes(*id) >= self.geometry.pages;
        (!ids.iter().fold(false, |any, id| any | is_beyond(id))).then_some(())?;
        let covered = &body[4..8 + 4 * ids.len()];
        (sum == checksum([self.format_id, slot.into(), stamp.0.into()], covered)).then_some(ids)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::Geometry;

    #[test]
    fn a_body_is_valid_only_whole_and_in_its_own_place() {
        let layout = Layout::new(Geometry::new(4096), 7);
        let body = layout.encode_body(3, Stamp::new(9), &[5, 4095, 0]);
        assert_eq!(layout.decode_body(3, Stamp::new(9), &body), Some(vec![5, 4095, 0]));
        assert_eq!(layout.decode_body(4, Stamp::new(9), &body), None);
        assert_eq!(layout.decode_body(3, Stamp::new(10), &body), None);
        assert_eq!(Layout::new(layout.geometry, 8).decode_body(3, Stamp::new(9), &body), None);
        for bit in 0..8 * body.len() {
            let mut flipped = body.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(layout.decode_body(3, Stamp::new(9), &flipped), None);
        }
    }
}
