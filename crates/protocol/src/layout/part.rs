//! The body of a slot in the parcel table: one part of a parcel.
//!
//! ```text
//! checksum u32, nonce u64, the parcel's length u64
//! flags u8, key length u8, runs u16, links u16, pages u16
//! the key of a root, or else the part's origin: sealer u64, format u64, revision u64, server u8
//! runs     (position u32, count u16) each: where the next pages lie in the parcel
//! links    (server u8, slot u32, stamp u32) each: further parts
//! pages    a page id u32 each
//! ```
//!
//! The flags say whether this is the root, and whether each server takes two bytes. A part has that
//! *wide* form only if it names a server above 255.

use super::{ByteReader, ClientId, Layout, PAGE_SIZE, Slot, SlotState, Stamp, checksum, put_ids};

const HEADER_LEN: usize = 28;
const ORIGIN_LEN: usize = 26;
const RUN_LEN: usize = 6;
const LINK_LEN: usize = 10;

const ROOT: u8 = 1;
const WIDE: u8 = 2;

/// The low bits of a table slot's stamp name the place of the group's share, and the others count the slot's
/// uses. So the slots' words alone say which parts are a group's, even while they are being sealed.
const ENTRY_BITS: u32 = 14;

/// A repair counts for so many uses of a slot. That is far more than a slot has between a free and the
/// next search, and a small share of the uses after which a stamp comes round.
const DISCARD_USES: u32 = 1 << 12;

/// The bits of the checksum that are flipped in a root that [is abandoned](Part::is_abandoned).
const ABANDONED: u32 = 0x5a3c_96e1;

impl Stamp {
    /// The most groups that stamps can tell apart.
    pub(super) const GROUPS_MAX: u32 = 1 << ENTRY_BITS;

    /// The stamp under which a table slot that has this stamp takes a part of a group.
    pub(crate) fn next_for_group(self, place: u16) -> Stamp {
        Stamp(((self.0 >> ENTRY_BITS) + 1) << ENTRY_BITS | u32::from(place))
    }

    /// The stamp with which a repair leaves a table slot empty. A free keeps the stamp.
    pub(crate) fn discarded(self) -> Stamp {
        Stamp(self.0.wrapping_add(DISCARD_USES << ENTRY_BITS))
    }

    /// Whether a repair may have discarded the part that had this stamp, if its slot has the stamp `now`.
    pub(crate) fn may_be_discarded(self, now: Stamp) -> bool {
        let uses = |stamp: Stamp| stamp.0 >> ENTRY_BITS << ENTRY_BITS;
        uses(now).wrapping_sub(uses(self)) >> ENTRY_BITS >= DISCARD_USES
    }

    /// The place of the share that a table slot with this stamp was last claimed for.
    pub fn group(self) -> u16 {
        (self.0 % Stamp::GROUPS_MAX) as u16
    }
}

/// Where a part is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Link {
    /// Its server.
    pub server: u16,
    /// Its slot there.
    pub slot: u32,
    /// That slot's stamp.
    pub stamp: u32,
}

impl Link {
    /// The word that the slot has for as long as the part is sealed.
    pub fn sealed(self) -> Slot {
        Slot { state: SlotState::Full, stamp: Stamp(self.stamp) }
    }

    fn encode(self, out: &mut Vec<u8>, is_wide: bool) {
        out.extend(&self.server.to_le_bytes()[..1 + usize::from(is_wide)]);
        put_ids(out, &[self.slot, self.stamp]);
    }

    pub(crate) fn decode(reader: &mut ByteReader, is_wide: bool) -> Option<Link> {
        Some(Link { server: server(reader, is_wide)?, slot: reader.u32()?, stamp: reader.u32()? })
    }
}

fn server(reader: &mut ByteReader, is_wide: bool) -> Option<u16> {
    if is_wide { reader.u16() } else { Some(reader.bytes(1)?[0].into()) }
}

/// Who sealed a part that is not a root, and where that client meant to seal the root.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SealedBy {
    /// The client.
    pub sealer: ClientId,
    /// The format of the root's server.
    pub format_id: u64,
    /// That format's revision, or `u64::MAX` if the sealer did not know it.
    pub revision: u64,
    /// The root's server.
    pub server: u16,
}

impl SealedBy {
    fn encode(self, is_wide: bool) -> Vec<u8> {
        let words = [self.sealer.0, self.format_id, self.revision].map(u64::to_le_bytes);
        [words.as_flattened(), &self.server.to_le_bytes()[..1 + usize::from(is_wide)]].concat()
    }

    fn decode(bytes: &[u8], is_wide: bool) -> Option<SealedBy> {
        let mut reader = ByteReader(bytes);
        let (sealer, format_id, revision) = (ClientId(reader.u64()?), reader.u64()?, reader.u64()?);
        Some(SealedBy { sealer, format_id, revision, server: server(&mut reader, is_wide)? })
    }
}

/// What the first bytes of a body say. The checksum has not been checked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Head {
    pub nonce: u64,
    pub is_root: bool,
    pub has_links: bool,
    pub origin: Option<SealedBy>,
}

impl Head {
    pub const LEN: usize = HEADER_LEN + ORIGIN_LEN;

    pub fn decode(body: &[u8]) -> Head {
        let decode = || {
            let mut reader = ByteReader(body);
            let (_sum, nonce, _len) = (reader.u32()?, reader.u64()?, reader.u64()?);
            let &[flags, key_len] = reader.bytes(2)? else { return None };
            let (_runs, links) = (reader.u16()?, reader.u16()?);
            let key = body.get(HEADER_LEN..HEADER_LEN + usize::from(key_len));
            let origin = key
                .filter(|_| flags & ROOT == 0)
                .and_then(|key| SealedBy::decode(key, flags & WIDE != 0));
            Some(Head { nonce, is_root: flags & ROOT != 0, has_links: links > 0, origin })
        };
        decode().unwrap_or_default()
    }
}

/// Some of a parcel's pages on one server, or the way to further parts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Part {
    /// A random number that all parts of one parcel share with its reference.
    pub nonce: u64,
    /// The length of the whole parcel in bytes.
    pub len: u64,
    /// The caller's key. Only the root, which the reference names, has one.
    pub key: Option<Vec<u8>>,
    /// How to find the root. The root itself has none.
    pub origin: Option<SealedBy>,
    /// Whether this root's parcel had lost its first leaf when somebody began to free it.
    pub is_abandoned: bool,
    /// Further parts.
    pub links: Vec<Link>,
    /// The pages that this part holds.
    pub pages: Vec<u32>,
    /// Their positions in the parcel, as a first position and a count.
    runs: Vec<(u32, u16)>,
}

impl Part {
    /// The bytes that a body has room for.
    pub const LEN: usize = 1280;
    /// Where a body has its nonce.
    pub const NONCE_AT: u64 = 4;
    /// The longest key, in bytes.
    pub const KEY_LEN_MAX: usize = 64;
    /// The most pages in one part: 1 MiB.
    pub const PAGES_MAX: usize = 256;
    /// The most links in one part.
    pub const LINKS_MAX: usize = (Part::LEN - HEADER_LEN - Part::KEY_LEN_MAX) / LINK_LEN;

    /// A part that has nothing but links.
    pub(crate) fn new(nonce: u64, len: u64, links: &[Link]) -> Part {
        Part { nonce, len, links: links.to_vec(), ..Part::default() }
    }

    /// Whether the parts that this one links to may have links themselves.
    pub(crate) fn may_link_to_links(&self) -> bool {
        // A part that is full has well over 100 pages, however they are scattered.
        let pages_max = match self.key {
            Some(_) => Part::PAGES_MAX * self.links.len(),
            None => 100 * Part::LINKS_MAX.pow(2),
        };
        !self.links.is_empty() && self.len > (pages_max * PAGE_SIZE) as u64
    }

    /// Adds the page at this position of the parcel, and says whether there was room.
    pub(crate) fn push(&mut self, position: u32, page: u32) -> bool {
        let used = RUN_LEN * self.runs.len() + LINK_LEN * self.links.len() + 4 * self.pages.len();
        let is_full = HEADER_LEN + Part::KEY_LEN_MAX + used + RUN_LEN + 4 > Part::LEN;
        if is_full || self.pages.len() == Part::PAGES_MAX {
            return false;
        }
        match self.runs.last_mut() {
            Some((first, count)) if *first + u32::from(*count) == position => *count += 1,
            _ => self.runs.push((position, 1)),
        }
        self.pages.push(page);
        true
    }

    /// Each page's position in the parcel, and its id.
    pub(crate) fn placed_pages(&self) -> impl Iterator<Item = (u32, u32)> {
        let run = |&(first, count): &(u32, u16)| first..first.saturating_add(count.into());
        self.runs.iter().flat_map(run).zip(self.pages.iter().copied())
    }
}

impl Layout {
    /// The body that holds a part in one slot under one stamp.
    pub(crate) fn encode_part(&self, slot: u32, stamp: Stamp, part: &Part) -> Vec<u8> {
        let mut servers =
            part.links.iter().map(|it| it.server).chain(part.origin.map(|it| it.server));
        let is_wide = servers.any(|server| server > 255);
        let key = part.key.clone().or(part.origin.map(|it| it.encode(is_wide))).unwrap_or_default();
        let mut body = vec![0; 4];
        body.extend([part.nonce, part.len].map(u64::to_le_bytes).as_flattened());
        body.extend([
            (ROOT * u8::from(part.key.is_some())) | (WIDE * u8::from(is_wide)),
            key.len() as u8,
        ]);
        let counts = [part.runs.len(), part.links.len(), part.pages.len()];
        body.extend(counts.map(|count| (count as u16).to_le_bytes()).as_flattened());
        body.extend(key);
        for (first, count) in &part.runs {
            body.extend(first.to_le_bytes().into_iter().chain(count.to_le_bytes()));
        }
        part.links.iter().for_each(|link| link.encode(&mut body, is_wide));
        put_ids(&mut body, &part.pages);
        assert!(body.len() <= Part::LEN, "a part must fit its slot");
        let sum = checksum([self.format_id, slot.into(), stamp.0.into()], &body[4..]);
        let sum = if part.is_abandoned { sum ^ ABANDONED } else { sum };
        body[..4].copy_from_slice(&sum.to_le_bytes());
        body
    }

    /// The part in a body, or `None` if it was not written whole for this slot and stamp.
    pub fn decode_part(&self, slot: u32, stamp: Stamp, body: &[u8]) -> Option<Part> {
        let mut reader = ByteReader(body);
        let (sum, nonce, len) = (reader.u32()?, reader.u64()?, reader.u64()?);
        let &[flags, key_len] = reader.bytes(2)? else { return None };
        let (runs, links, pages) = (reader.u16()?, reader.u16()?, reader.u16()?);
        let key = reader.bytes(key_len.into())?;
        let mut part = Part {
            nonce,
            len,
            key: (flags & ROOT != 0).then(|| key.to_vec()),
            origin: Head::decode(body).origin,
            is_abandoned: false,
            runs: (0..runs).map(|_| reader.u32().zip(reader.u16())).collect::<Option<_>>()?,
            links: (0..links)
                .map(|_| Link::decode(&mut reader, flags & WIDE != 0))
                .collect::<Option<_>>()?,
            pages: reader.ids(pages.into(), self.geometry.pages)?,
        };
        let covered = &body[4..body.len() - reader.0.len()];
        let flipped = sum ^ checksum([self.format_id, slot.into(), stamp.0.into()], covered);
        part.is_abandoned = flipped == ABANDONED && part.key.is_some() && links > 0;
        (flipped == 0 || part.is_abandoned).then_some(part)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::Geometry;

    #[test]
    fn a_part_or_a_batch_that_names_a_page_beyond_the_server_is_refused_despite_its_checksum() {
        let layout = Layout::new(Geometry::new(4096), 7);
        for page in [4095, 4096, u32::MAX - 1] {
            let mut part = Part::new(1, 2, &[]);
            assert!(part.push(0, 5) && part.push(1, page) && part.push(2, 0));
            let body = layout.encode_part(3, Stamp(9), &part);
            assert_eq!(layout.decode_part(3, Stamp(9), &body).is_some(), page < 4096);
            let body = layout.encode_body(3, Stamp(9), &[5, page, 0]);
            assert_eq!(layout.decode_body(3, Stamp(9), &body).is_some(), page < 4096);
        }
    }

    #[test]
    fn the_fullest_parts_fit_and_are_valid_only_whole_and_in_their_own_place() {
        let layout = Layout::new(Geometry::new(4096), 7);
        let [links, far] =
            [31, 1023].map(|server| [Link { server, slot: 5, stamp: 6 }; Part::LINKS_MAX]);
        for (links, stride) in [(&links[..], 1), (&far, 1), (&[], 1), (&[], 2)] {
            let key = Some(vec![7; Part::KEY_LEN_MAX]);
            let mut part = Part { key, ..Part::new(1, 2, links) };
            let count = (0..).take_while(|&at| part.push(at * stride, 4095 - at)).count();
            assert_eq!(count == Part::PAGES_MAX, links.is_empty() && stride == 1);
            assert!(part.placed_pages().eq((0..count as u32).map(|at| (at * stride, 4095 - at))));

            let body = layout.encode_part(3, Stamp(9), &part);
            assert_eq!(layout.decode_part(3, Stamp(9), &body), Some(part));
            assert_eq!(layout.decode_part(4, Stamp(9), &body), None);
            assert_eq!(layout.decode_part(3, Stamp(10), &body), None);
            for bit in 0..8 * body.len() {
                let mut flipped = body.clone();
                flipped[bit / 8] ^= 1 << (bit % 8);
                assert_eq!(layout.decode_part(3, Stamp(9), &flipped), None);
            }
        }
    }
}
