//! The body of a slot in the parcel table. An upgrade leaves each where it is, and changes at most its checksum.
//!
//! ```text
//! checksum u32, nonce u64, the parcel's length u64
//! flags u8, key length u8, runs u16, links u16, pages u16
//! pair     if it has a twin: number u32, the twin's slot u32, a checksum of that u32, and 8 more bytes
//! birth    if it has moved: server u16, format u16, slot u32, stamp u32
//! key      with the sealer's id before it, in some parts
//! runs     6 bytes each
//! links    (server u8 or u16, slot u32, stamp u32) each
//! pages    a page id u32 each
//! sums     a checksum u32 for each page, only in format 12
//! ```

use super::bytes::{ByteReader, checksum};
use super::types::{Link, Spot};

const ROOT: u8 = 1;
const WIDE: u8 = 2;
const PAIR: u8 = 4;
const MOVED_PART: u8 = 8;
const SUMS: u8 = 16;

/// The bits of the checksum that are flipped in a root whose parcel somebody has begun to free.
pub const ABANDONED: u32 = 0x5a3c_96e1;

/// Those that are flipped in a moved part to which a committed index has led.
pub const NAMED: u32 = 0xc369_2d87;

/// What one copy of a part is called, however often it moves: its first server, its parcel's nonce, and its piece.
pub type Name = (u16, u64, u32);

/// What an upgrade needs to know of a part.
#[derive(Clone)]
pub struct Part {
    /// The first word of its body, which has the checksum in its low half.
    pub first_word: u64,
    pub nonce: u64,
    pub len: u64,
    pub is_root: bool,
    /// Its number in the parcel's tree, if it has a twin.
    pub pair: Option<u32>,
    /// Where it was first sealed, if it has moved.
    pub birth: Option<Spot>,
    pub is_abandoned: bool,
    pub is_named: bool,
    pub links: Vec<Link>,
    pub pages: Vec<u32>,
}

pub fn read_spot(reader: &mut ByteReader) -> Option<Spot> {
    let (server, format) = (reader.u16()?, reader.u16()?);
    Some(Spot { link: Link { server, slot: reader.u32()?, stamp: reader.u32()? }, format })
}

impl Part {
    /// `None` unless the body was written whole for this format's id, slot and stamp, on a server with so many pages.
    pub fn decode(body: &[u8], context: [u64; 3], pages_max: u32) -> Option<Part> {
        let (first_word, mut reader) = (ByteReader(body).u64()?, ByteReader(body));
        let (sum, nonce, len) = (reader.u32()?, reader.u64()?, reader.u64()?);
        let &[flags, key_len] = reader.bytes(2)? else { return None };
        let (runs, links, pages) = (reader.u16()?, reader.u16()?, reader.u16()?);
        let mut pair = None;
        if flags & PAIR != 0 {
            let (number, slot, slot_sum, _) =
                (reader.u32()?, reader.u32()?, reader.u32()?, reader.u64()?);
            pair = Some((slot_sum == checksum([nonce, slot.into()], &[])).then_some(number)?);
        }
        let birth = if flags & MOVED_PART != 0 { Some(read_spot(&mut reader)?) } else { None };
        reader.bytes(usize::from(key_len) + 6 * usize::from(runs))?;
        let link = |_| {
            let server = if flags & WIDE != 0 { reader.u16()? } else { reader.bytes(1)?[0].into() };
            Some(Link { server, slot: reader.u32()?, stamp: reader.u32()? })
        };
        let links: Vec<_> = (0..links).map(link).collect::<Option<_>>()?;
        let pages: Vec<_> =
            (0..pages).map(|_| reader.u32().filter(|&id| id < pages_max)).collect::<Option<_>>()?;
        reader.bytes(if flags & SUMS != 0 { 4 * pages.len() } else { 0 })?;

        // A CAS could change the twin's slot, so the checksum leaves that word out.
        let used = &body[..body.len() - reader.0.len()];
        let flipped = sum
            ^ match pair {
                None => checksum(context, &used[4..]),
                Some(_) => checksum([checksum(context, &used[4..32]).into()], &used[40..]),
            };
        let is_named = birth.is_some() && [NAMED, NAMED ^ ABANDONED].contains(&flipped);
        let (flipped, is_root) =
            (if is_named { flipped ^ NAMED } else { flipped }, flags & ROOT != 0);
        let is_abandoned = flipped == ABANDONED && is_root && (!links.is_empty() || pair.is_some());
        let part = Part {
            first_word,
            nonce,
            len,
            is_root,
            pair,
            birth,
            is_abandoned,
            is_named,
            links,
            pages,
        };
        (flipped == 0 || is_abandoned).then_some(part)
    }

    /// The name of the copy that lies `here`.
    pub fn name(&self, here: Spot) -> Name {
        let Link { server, slot, .. } = self.birth.unwrap_or(here).link;
        (server, self.nonce, if self.is_root { u32::MAX } else { self.pair.unwrap_or(slot) })
    }
}
