//! The part of a record that lies in one segment.
//!
//! ```text
//! checksum u32, previous u32, length u32, writer's generation u16, starts a record u16, the bytes
//! ```

use crate::layout::{ByteReader, FRAGMENT_ALIGN, Layout, OwnerTag, checksum, put_ids};

pub(super) const HEADER_LEN: usize = 16;

/// A segment, and the owner tag in its owner word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Segment {
    pub index: u32,
    pub owner: OwnerTag,
}

/// The number by which a lease word or a later fragment names the fragment at `offset` in a
/// segment. That number is never zero.
pub(super) fn pointer(layout: &Layout, segment: u32, offset: usize) -> u32 {
    let position = layout.segment(segment) - layout.segment(0) + offset as u64;
    (position / FRAGMENT_ALIGN as u64) as u32 + 1
}

/// The segment and the offset that a pointer names.
pub(super) fn follow(layout: &Layout, pointer: u32) -> Option<(u32, usize)> {
    let position = u64::from(pointer.checked_sub(1)?) * FRAGMENT_ALIGN as u64;
    let len = u64::from(layout.geometry.segment_len);
    Some(((position / len) as u32, (position % len) as usize))
}

pub(super) struct Fragment<'a> {
    /// The pointer to the previous fragment, or zero in a ledger's first fragment.
    pub previous: u32,
    pub generation: u16,
    pub starts_record: bool,
    pub bytes: &'a [u8],
}

impl<'a> Fragment<'a> {
    /// Appends the fragment to `out`.
    pub fn encode(&self, layout: &Layout, segment: Segment, offset: usize, out: &mut Vec<u8>) {
        let start = out.len();
        let last = u32::from(self.starts_record) << 16 | u32::from(self.generation);
        put_ids(out, &[0, self.previous, self.bytes.len() as u32, last]);
        out.extend_from_slice(self.bytes);
        let sum = sum(layout, segment, offset, &out[start + 4..]);
        out[start..][..4].copy_from_slice(&sum.to_le_bytes());
    }

    /// Reads the fragment at `offset` in a segment's contents.
    pub fn decode(
        layout: &Layout,
        segment: Segment,
        offset: usize,
        contents: &'a [u8],
    ) -> Option<Fragment<'a>> {
        let from_here = contents.get(offset..)?;
        let mut reader = ByteReader(from_here);
        let (stated, previous, len) = (reader.u32()?, reader.u32()?, reader.u32()? as usize);
        let (generation, starts_record) = (reader.u16()?, reader.u16()? == 1);
        let bytes = reader.bytes(len)?;
        let valid = stated == sum(layout, segment, offset, &from_here[4..HEADER_LEN + len]);
        valid.then_some(Fragment { previous, generation, starts_record, bytes })
    }
}

/// The checksum covers the segment's owner tag. So a late WRITE of the segment's previous owner
/// cannot pass for a fragment of its present owner.
fn sum(layout: &Layout, segment: Segment, offset: usize, bytes: &[u8]) -> u32 {
    let pointer = pointer(layout, segment.index, offset);
    checksum([layout.format_id, segment.owner.to_owner(), pointer.into()], bytes)
}
