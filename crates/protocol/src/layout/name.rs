//! Where a part is, and what it is called wherever it is.

use serde::{Deserialize, Serialize};

use super::{ByteReader, Slot, SlotState, Stamp, put_ids, short_format};

/// Where a part was sealed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Link {
    /// Its server.
    pub server: u16,
    /// Its slot there.
    pub slot: u32,
    /// That slot's stamp.
    pub stamp: u32,
}

impl Link {
    /// The slot for as long as the part is sealed. Its packed word may differ, by the [place](Stamp::group).
    pub fn sealed(self) -> Slot {
        Slot { state: SlotState::Full, stamp: Stamp::new(self.stamp) }
    }

    pub(super) fn encode(self, out: &mut Vec<u8>, is_wide: bool) {
        out.extend(&self.server.to_le_bytes()[..1 + usize::from(is_wide)]);
        put_ids(out, &[self.slot, self.stamp]);
    }

    pub(crate) fn decode(reader: &mut ByteReader, is_wide: bool) -> Option<Link> {
        let server = read_server(reader, is_wide)?;
        Some(Link { server, slot: reader.u32()?, stamp: reader.u32()? })
    }
}

pub(super) fn read_server(reader: &mut ByteReader, is_wide: bool) -> Option<u16> {
    if is_wide { reader.u16() } else { Some(reader.bytes(1)?[0].into()) }
}

/// A link, with a hash of the format under which it is valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Spot {
    /// The link.
    pub link: Link,
    /// The hash, which is never zero.
    pub format: u16,
}

impl Spot {
    pub(super) const LEN: usize = 12;

    /// Stands for a slot that is not known.
    pub const NO_SLOT: u32 = u32::MAX;

    /// A link under the format that has this id.
    pub fn new(format_id: u64, link: Link) -> Spot {
        Spot { link, format: short_format(format_id) }
    }

    /// Somewhere on a server.
    pub(crate) fn on(server: u16, format: u16) -> Spot {
        Spot { link: Link { server, slot: Spot::NO_SLOT, stamp: 0 }, format }
    }

    /// The same spot in another slot.
    pub fn at(self, slot: u32) -> Spot {
        Spot { link: Link { slot, ..self.link }, ..self }
    }

    /// Its server.
    pub fn server(self) -> usize {
        self.link.server.into()
    }

    pub(super) fn encode(self, out: &mut Vec<u8>) {
        out.extend([self.link.server, self.format].map(u16::to_le_bytes).as_flattened());
        put_ids(out, &[self.link.slot, self.link.stamp]);
    }

    pub(super) fn decode(reader: &mut ByteReader) -> Option<Spot> {
        let (server, format) = (reader.u16()?, reader.u16()?);
        Some(Spot { link: Link { server, slot: reader.u32()?, stamp: reader.u32()? }, format })
    }
}

/// What one copy of a part is called, however often it moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name {
    /// The number of the server on which it was first sealed.
    pub forwarding: u16,
    /// Its parcel's nonce.
    pub nonce: u64,
    /// [`ROOT`](Self::ROOT), or its number if it has a twin, or else the slot in which it was first sealed.
    pub piece: u32,
}

impl Name {
    /// The piece of every root.
    pub const ROOT: u32 = u32::MAX;
}
