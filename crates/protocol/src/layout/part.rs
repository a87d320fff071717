//! The body of a slot in the parcel table: one part of a parcel.
//!
//! ```text
//! checksum u32, nonce u64, the parcel's length u64
//! flags u8, key length u8, runs u16, links u16, pages u16
//! pair     if it has a twin: number u32, the twin's slot u32, a checksum of that u32, and
//!          (server u16, format u16) of the twin and of the second root
//! birth    if it is a moved part: server u16, format u16, slot u32, stamp u32
//! origin   unless it is a single root: sealer u64, format u64, revision u64, server u8
//! key      if it is a root
//! runs     (position u32, count u16) each: where the next pages lie in the parcel
//! links    (server u8, slot u32, stamp u32) each: further parts
//! pages    a page id u32 each
//! sums     a checksum u32 of the parcel's bytes in each page; parts of formats 7 and 11 have none
//! ```
//!
//! The flags say which fields are there, and whether each server takes two bytes. A part has that
//! *wide* form only if it names a server above 255. The key's length includes the origin's.

use std::ops::Range;

use super::name::{Link, Name, Spot, read_server};
use super::{ByteReader, ClientId, Layout, PAGE_SIZE, Slot, Stamp, checksum, put_ids};

const HEADER_LEN: usize = 28;
const ORIGIN_LEN: usize = 26;
const PAIR_LEN: usize = 20;
const RUN_LEN: usize = 6;
const LINK_LEN: usize = 10;

const ROOT: u8 = 1;
const WIDE: u8 = 2;
const PAIR: u8 = 4;
const MOVED_PART: u8 = 8;
const SUMS: u8 = 16;

/// The word with the twin's slot. A CAS may change it, so the body's checksum leaves it out.
const TWIN_WORD: Range<usize> = 32..40;

/// The low bits of a table slot's stamp name the place of the group's share, and the others count the slot's
/// uses. So the slots' words alone say which parts are a group's, even while they are being sealed.
const ENTRY_BITS: u32 = 14;

/// The bits of the checksum that are flipped in a root that [is abandoned](Part::is_abandoned).
const ABANDONED: u32 = 0x5a3c_96e1;

/// Those that are flipped in a moved part that [is named](Part::is_named).
const NAMED: u32 = 0xc369_2d87;

impl Stamp {
    /// The most places that stamps can tell apart. Two numbers stay unused, so that counting places overflows no `u16`.
    pub(super) const PLACES_MAX: u32 = (4 << ENTRY_BITS) - 2;

    /// The stamp under which a table slot that has this stamp takes a part of a group.
    pub(crate) fn next_for_group(self, place: u16) -> Stamp {
        let low = u32::from(place) % (1 << ENTRY_BITS);
        Stamp(((self.0 >> ENTRY_BITS) + 1) << ENTRY_BITS | low, (place >> ENTRY_BITS) as u8)
    }

    /// The place of the share that a table slot with this stamp was last claimed for. The stamp must come from the
    /// slot's word, and not from a link.
    pub fn group(self) -> u16 {
        u16::from(self.1) << ENTRY_BITS | (self.0 % (1 << ENTRY_BITS)) as u16
    }
}

impl Slot {
    /// Whether this slot of the table has a place's stamp, or may have had it before it was garbled.
    pub fn may_be_in(self, place: u16) -> bool {
        (self.stamp.group() ^ place).count_ones() <= self.is_garbled().into()
    }
}

impl Link {
    /// So many places are named in full by a link.
    pub(crate) const PLACES: u32 = 1 << ENTRY_BITS;

    /// The places that the part can be in.
    pub(crate) fn places(self) -> impl Iterator<Item = u16> {
        (0..4).map(move |high| Stamp(self.stamp, high).group())
    }
}

/// Who sealed a part, and where that client meant to seal the first root.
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
        Some(SealedBy { sealer, format_id, revision, server: read_server(&mut reader, is_wide)? })
    }
}

/// What a part with two copies knows of the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pair {
    /// Its level in the parcel's tree, in the top four bits, and its place in that level.
    pub number: u32,
    /// Where the twin was sealed. Only a root knows the slot, and nobody the stamp.
    pub twin: Spot,
    /// The same for the parcel's second root, without its slot.
    pub second_root: Spot,
}

impl Pair {
    const LEVEL: u32 = 1 << 28;

    /// The number of a part. The leaves are level zero.
    pub fn number(level: usize, place: usize) -> u32 {
        level as u32 * Pair::LEVEL + place as u32
    }

    /// The number of the part to which one of this part's pairs of links leads.
    pub fn child(self, index: usize) -> u32 {
        let (level, place) = (self.number / Pair::LEVEL, self.number % Pair::LEVEL);
        let first = place.wrapping_mul(Part::LINKS_MAX as u32 / 2);
        (level.saturating_sub(1) * Pair::LEVEL).wrapping_add(first).wrapping_add(index as u32)
    }

    /// The word that names a twin's slot. It depends on the nonce, so a late CAS loses to another part.
    pub(crate) fn word(nonce: u64, slot: u32) -> u64 {
        u64::from(checksum([nonce, slot.into()], &[])) << 32 | u64::from(slot)
    }
}

/// What the first bytes of a body say. If only those were read, the checksum has not been checked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[expect(missing_docs, reason = "`Part` documents the fields")]
pub struct Head {
    pub nonce: u64,
    pub len: u64,
    pub is_root: bool,
    pub has_links: bool,
    pub origin: Option<SealedBy>,
    pub pair: Option<Pair>,
    pub birth: Option<Spot>,
}

impl Head {
    /// So many bytes of a body hold any head.
    pub const LEN: usize = HEADER_LEN + PAIR_LEN + Spot::LEN + ORIGIN_LEN;

    /// The head of a body, which is the default if the bytes make no sense.
    pub fn decode(body: &[u8]) -> Head {
        Head::split(body).map(|(head, _)| head).unwrap_or_default()
    }

    /// The nonce of a whole body, however damaged the rest is.
    pub(crate) fn nonce_of(body: &[u8]) -> u64 {
        ByteReader(&body[Part::NONCE_AT as usize..]).u64().unwrap_or_default()
    }

    /// The head, and where the key is.
    fn split(body: &[u8]) -> Option<(Head, Range<usize>)> {
        let mut reader = ByteReader(body);
        let (_sum, nonce, len) = (reader.u32()?, reader.u64()?, reader.u64()?);
        let &[flags, key_len] = reader.bytes(2)? else { return None };
        let (_runs, links, _pages) = (reader.u16()?, reader.u16()?, reader.u16()?);
        let (is_root, is_wide) = (flags & ROOT != 0, flags & WIDE != 0);
        let mut head = Head { nonce, len, is_root, has_links: links > 0, ..Head::default() };
        if flags & PAIR != 0 {
            let (number, word) = (reader.u32()?, reader.u64()?);
            let slot = Some(word as u32).filter(|&slot| word == Pair::word(nonce, slot))?;
            let twin = Spot::on(reader.u16()?, reader.u16()?).at(slot);
            let second_root = Spot::on(reader.u16()?, reader.u16()?);
            head.pair = Some(Pair { number, twin, second_root });
        }
        if flags & MOVED_PART != 0 {
            head.birth = Some(Spot::decode(&mut reader)?);
        }
        let start = body.len() - reader.0.len();
        let mut key = start..start + usize::from(key_len);
        if !key.is_empty() && (!is_root || head.pair.is_some()) {
            head.origin = SealedBy::decode(reader.0, is_wide);
            key.start += ORIGIN_LEN - usize::from(!is_wide);
        }
        Some((head, key))
    }

    /// The name of the copy that lies `here`.
    pub fn name(&self, here: Spot) -> Name {
        let Link { server, slot, .. } = self.birth.unwrap_or(here).link;
        let piece = if self.is_root { Name::ROOT } else { self.pair.map_or(slot, |it| it.number) };
        Name { forwarding: server, nonce: self.nonce, piece }
    }

    /// The name of its twin.
    pub fn twin(&self) -> Option<Name> {
        let twin = self.pair?.twin;
        Some(Name { forwarding: twin.link.server, ..self.name(twin) })
    }

    /// Whether this is a second root that has not been told of the first.
    pub fn is_unpaired(&self) -> bool {
        self.is_root && self.pair.is_some_and(|it| it.twin.link.slot == Spot::NO_SLOT)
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
    /// How to find the root. A root without a twin has none.
    pub origin: Option<SealedBy>,
    /// Its other copy.
    pub pair: Option<Pair>,
    /// Where it was first sealed, if it is a *moved part*, which the wardens have put here.
    pub birth: Option<Spot>,
    /// Whether somebody has begun to free this root's parcel.
    pub is_abandoned: bool,
    /// Whether a committed index has led to this moved part.
    pub is_named: bool,
    /// Further parts.
    pub links: Vec<Link>,
    /// The pages that this part holds.
    pub pages: Vec<u32>,
    /// Their positions in the parcel, as a first position and a count.
    runs: Vec<(u32, u16)>,
    /// The [`sum`](Part::sum) of each page, or of none.
    pub sums: Vec<u32>,
}

impl Part {
    /// The bytes that a body has room for.
    pub const LEN: usize = 1280;
    /// Where a body has its nonce.
    pub const NONCE_AT: u64 = 4;
    /// Where a body has the slot of its twin.
    pub const TWIN_AT: u64 = TWIN_WORD.start as u64;
    /// The longest key, in bytes.
    pub const KEY_LEN_MAX: usize = 64;
    /// The most pages in one part: 1 MiB.
    pub const PAGES_MAX: usize = 256;
    /// The most pages in a part that has their checksums: 512 KiB.
    pub const SUMMED_PAGES_MAX: usize = 128;
    /// The most links in a new part. That is even.
    pub const LINKS_MAX: usize = (Part::LEN - Head::LEN - Part::KEY_LEN_MAX) / (2 * LINK_LEN) * 2;

    /// A part that has nothing but links.
    pub fn new(nonce: u64, len: u64, links: &[Link]) -> Part {
        Part { nonce, len, links: links.to_vec(), ..Part::default() }
    }

    /// What the first word of a root's body becomes when the root is abandoned.
    pub fn abandoned(first_word: u64) -> u64 {
        first_word ^ u64::from(ABANDONED)
    }

    /// What the first word of a moved part's body becomes when the moved part is named.
    pub fn named(first_word: u64) -> u64 {
        first_word ^ u64::from(NAMED)
    }

    /// What the first bytes of its body say.
    pub fn head(&self) -> Head {
        let Part { nonce, len, origin, pair, birth, .. } = *self;
        let (is_root, has_links) = (self.key.is_some(), !self.links.is_empty());
        Head { nonce, len, is_root, has_links, origin, pair, birth }
    }

    /// The moved part that replaces this copy, which lies `here`. Only a root of format 7 can lack the room
    /// for that, if it has over 130 links and a long key.
    pub fn as_moved_part(&self, here: Spot, pages: Vec<u32>) -> Option<Part> {
        let birth = self.birth.or(Some(here));
        let moved_part = Part { birth, pages, is_named: false, ..self.clone() };
        (moved_part.encode().len() <= Part::LEN).then_some(moved_part)
    }

    /// The moved part that replaces the twin of this copy, if it has one.
    pub fn as_twin(&self, here: Spot, pages: Vec<u32>) -> Option<Part> {
        let (pair, own) = (self.pair?, self.birth.unwrap_or(here));
        let twin = Spot::on(own.link.server, own.format).at(own.link.slot);
        let (birth, pair) = (Some(pair.twin), Some(Pair { twin, ..pair }));
        Some(Part { birth, pair, pages, is_named: false, ..self.clone() })
    }

    /// Its body, with zeros for the checksum.
    fn encode(&self) -> Vec<u8> {
        let mut servers =
            self.links.iter().map(|it| it.server).chain(self.origin.map(|it| it.server));
        let is_wide = servers.any(|server| server > 255);
        let origin = self.origin.filter(|_| self.key.is_none() || self.pair.is_some());
        let key = [origin.map(|it| it.encode(is_wide)), self.key.clone()];
        let key = key.map(Option::unwrap_or_default).concat();
        let flags = (ROOT * u8::from(self.key.is_some()))
            | (WIDE * u8::from(is_wide))
            | (PAIR * u8::from(self.pair.is_some()))
            | (MOVED_PART * u8::from(self.birth.is_some()))
            | (SUMS * u8::from(!self.sums.is_empty()));
        let mut body = vec![0; 4];
        body.extend([self.nonce, self.len].map(u64::to_le_bytes).as_flattened());
        body.extend([flags, key.len() as u8]);
        let counts = [self.runs.len(), self.links.len(), self.pages.len()];
        body.extend(counts.map(|count| (count as u16).to_le_bytes()).as_flattened());
        if let Some(Pair { number, twin, second_root }) = self.pair {
            body.extend(number.to_le_bytes());
            body.extend(Pair::word(self.nonce, twin.link.slot).to_le_bytes());
            let places = [twin, second_root].map(|it| [it.link.server, it.format]);
            body.extend(places.as_flattened().iter().flat_map(|it| it.to_le_bytes()));
        }
        self.birth.inspect(|birth| birth.encode(&mut body));
        body.extend(key);
        for (first, count) in &self.runs {
            body.extend(first.to_le_bytes().into_iter().chain(count.to_le_bytes()));
        }
        self.links.iter().for_each(|link| link.encode(&mut body, is_wide));
        put_ids(&mut body, &self.pages);
        put_ids(&mut body, &self.sums);
        body
    }

    /// Whether the parts that this one links to may have links themselves.
    pub(crate) fn may_link_to_links(&self) -> bool {
        // A part that is full has over 80 pages, however they are scattered.
        let copies = 1 + usize::from(self.pair.is_some());
        let pages_max = match self.key {
            Some(_) => Part::PAGES_MAX * self.links.len() / copies,
            None => 80 * (Part::LINKS_MAX / copies).pow(2),
        };
        !self.links.is_empty() && self.len > (pages_max * PAGE_SIZE) as u64
    }

    /// Adds the page at this position of the parcel without a checksum, and says whether there was room.
    pub fn push(&mut self, position: u32, page: u32) -> bool {
        self.push_with(position, page, None)
    }

    /// The same with the page's [`sum`](Self::sum). All pages of a part have one, or none has.
    pub(crate) fn push_with(&mut self, position: u32, page: u32, sum: Option<u32>) -> bool {
        let (each, most) = sum.map_or((4, Part::PAGES_MAX), |_| (8, Part::SUMMED_PAGES_MAX));
        let used =
            RUN_LEN * self.runs.len() + LINK_LEN * self.links.len() + each * self.pages.len();
        let is_full = HEADER_LEN + Part::KEY_LEN_MAX + used + RUN_LEN + each > Part::LEN;
        if is_full || self.pages.len() == most {
            return false;
        }
        match self.runs.last_mut() {
            Some((first, count)) if *first + u32::from(*count) == position => *count += 1,
            _ => self.runs.push((position, 1)),
        }
        self.pages.push(page);
        self.sums.extend(sum);
        true
    }

    /// The checksum of the bytes that a parcel has in one page.
    pub fn sum(bytes: &[u8]) -> u32 {
        checksum([], bytes)
    }

    /// The same for each page that these bytes fill.
    pub fn sums(bytes: &[u8]) -> impl Iterator<Item = u32> {
        bytes.chunks(PAGE_SIZE).map(Part::sum)
    }

    /// Whether a whole page may have what was sealed in the page that has this index in [`pages`](Self::pages).
    pub fn is_sound(&self, index: usize, page: &[u8]) -> bool {
        self.sums.get(index).is_none_or(|&sum| {
            let position = self.placed_pages().nth(index).map_or(0, |it| u64::from(it.0));
            let len = self.len.saturating_sub(position * PAGE_SIZE as u64).min(PAGE_SIZE as u64);
            sum == Part::sum(&page[..len as usize])
        })
    }

    /// Each page's position in the parcel, and its id.
    pub(crate) fn placed_pages(&self) -> impl Iterator<Item = (u32, u32)> {
        let run = |&(first, count): &(u32, u16)| first..first.saturating_add(count.into());
        self.runs.iter().flat_map(run).zip(self.pages.iter().copied())
    }
}

impl Layout {
    /// The body that holds a part in one slot under one stamp.
    pub fn encode_part(&self, slot: u32, stamp: Stamp, part: &Part) -> Vec<u8> {
        let mut body = part.encode();
        assert!(body.len() <= Part::LEN, "a part must fit its slot");
        let sum = self.sum_of_part(slot, stamp, part, &body);
        let sum = if part.is_abandoned { sum ^ ABANDONED } else { sum };
        let sum = if part.is_named { sum ^ NAMED } else { sum };
        body[..4].copy_from_slice(&sum.to_le_bytes());
        body
    }

    /// The part in a body, or `None` if it was not written whole for this slot and stamp.
    pub fn decode_part(&self, slot: u32, stamp: Stamp, body: &[u8]) -> Option<Part> {
        let mut reader = ByteReader(body);
        let (sum, nonce, len) = (reader.u32()?, reader.u64()?, reader.u64()?);
        let &[flags, _] = reader.bytes(2)? else { return None };
        let (runs, links, pages) = (reader.u16()?, reader.u16()?, reader.u16()?);
        let (Head { origin, pair, birth, .. }, key) = Head::split(body)?;
        let (mut reader, key) = (ByteReader(body.get(key.end..)?), body.get(key)?);
        let mut part = Part {
            nonce,
            len,
            key: (flags & ROOT != 0).then(|| key.to_vec()),
            origin,
            pair,
            birth,
            is_abandoned: false,
            is_named: false,
            runs: (0..runs).map(|_| reader.u32().zip(reader.u16())).collect::<Option<_>>()?,
            links: (0..links)
                .map(|_| Link::decode(&mut reader, flags & WIDE != 0))
                .collect::<Option<_>>()?,
            pages: reader.ids(pages.into(), self.geometry.pages)?,
            sums: (0..pages * u16::from(flags & SUMS != 0))
                .map(|_| reader.u32())
                .collect::<Option<_>>()?,
        };
        let used = &body[..body.len() - reader.0.len()];
        let flipped = sum ^ self.sum_of_part(slot, stamp, &part, used);
        part.is_named = birth.is_some() && [NAMED, NAMED ^ ABANDONED].contains(&flipped);
        let flipped = if part.is_named { flipped ^ NAMED } else { flipped };
        part.is_abandoned =
            flipped == ABANDONED && part.key.is_some() && (links > 0 || pair.is_some());
        (flipped == 0 || part.is_abandoned).then_some(part)
    }

    fn sum_of_part(&self, slot: u32, stamp: Stamp, part: &Part, body: &[u8]) -> u32 {
        let context = [self.format_id, slot.into(), stamp.0.into()];
        match part.pair {
            None => checksum(context, &body[4..]),
            Some(_) => {
                let first = checksum(context, &body[4..TWIN_WORD.start]);
                checksum([first.into()], &body[TWIN_WORD.end..])
            }
        }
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
            let body = layout.encode_part(3, Stamp::new(9), &part);
            assert_eq!(layout.decode_part(3, Stamp::new(9), &body).is_some(), page < 4096);
            let body = layout.encode_body(3, Stamp::new(9), &[5, page, 0]);
            assert_eq!(layout.decode_body(3, Stamp::new(9), &body).is_some(), page < 4096);
        }
    }

    #[test]
    fn the_fullest_root_of_a_pair_keeps_both_names_wherever_it_goes() {
        let layout = Layout::new(Geometry::new(4096), 7);
        let [first, second, far] = [1, 1023, 5].map(|at| Spot::on(at, at + 7).at(at.into()));
        let root = Part {
            key: Some(vec![7; Part::KEY_LEN_MAX]),
            origin: Some(SealedBy { sealer: ClientId(3), format_id: 4, revision: 5, server: 1 }),
            pair: Some(Pair { number: 9, twin: second, second_root: second.at(Spot::NO_SLOT) }),
            ..Part::new(1, 2, &[second.link; Part::LINKS_MAX])
        };
        let (own, twin) = (root.head().name(first), root.head().twin().unwrap());
        let [moved_part, mended] =
            [Part::as_moved_part, Part::as_twin].map(|it| it(&root, first, vec![]));
        for (part, names) in [(moved_part.unwrap(), (own, twin)), (mended.unwrap(), (twin, own))] {
            let mut body = layout.encode_part(3, Stamp::new(9), &part);
            let head = Head::decode(&body[..Head::LEN]);
            assert_eq!((head.name(far), head.twin().unwrap()), names);
            assert_eq!(layout.decode_part(3, Stamp::new(9), &body), Some(part));
            body[TWIN_WORD.start] ^= 1;
            assert_eq!(layout.decode_part(3, Stamp::new(9), &body), None);
        }
    }

    #[test]
    fn the_fullest_parts_fit_and_are_valid_only_whole_and_in_their_own_place() {
        let layout = Layout::new(Geometry::new(4096), 7);
        let [links, far] =
            [31, 1023].map(|server| [Link { server, slot: 5, stamp: 6 }; Part::LINKS_MAX]);
        let shapes = [(&links[..], 1), (&far, 1), (&[], 1), (&[], 2)].into_iter();
        let kinds = [(None, Part::PAGES_MAX), (Some(8), Part::SUMMED_PAGES_MAX)];
        for ((links, stride), (sum, most)) in shapes.flat_map(|it| kinds.map(|kind| (it, kind))) {
            let key = Some(vec![7; Part::KEY_LEN_MAX]);
            let mut part = Part { key, ..Part::new(1, 2, links) };
            let count = (0..).take_while(|&at| part.push_with(at * stride, 4095 - at, sum)).count();
            assert_eq!(count == most, links.is_empty() && stride == 1);
            assert!(count > 80 || !links.is_empty());
            assert!(part.placed_pages().eq((0..count as u32).map(|at| (at * stride, 4095 - at))));

            let body = layout.encode_part(3, Stamp::new(9), &part);
            assert_eq!(layout.decode_part(3, Stamp::new(9), &body), Some(part));
            assert_eq!(layout.decode_part(4, Stamp::new(9), &body), None);
            assert_eq!(layout.decode_part(3, Stamp::new(10), &body), None);
            for bit in 0..8 * body.len() {
                let mut flipped = body.clone();
                flipped[bit / 8] ^= 1 << (bit % 8);
                assert_eq!(layout.decode_part(3, Stamp::new(9), &flipped), None);
            }
        }
    }
}
