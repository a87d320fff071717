//! Extensions: the slots by which a parcel table grows.
//!
//! The table's last slots take no parts. The bodies of two of them make an *extension*: one has the words of 160
//! further slots, and the other has a *pointer* for each. An extended part has its body in a page of the pool.
//! The pointer names that page, which is sealed and freed together with the part's other pages.
//!
//! So a slot's word never lies in a page, and no late CAS on that word can hit a page's next holder.

use std::ops::Range;

use super::geometry::{EXTENSION_LEN, EXTENSIONS_MAX};
use super::parity::{is_garbled, is_within_one_bit, with_parity};
use super::{Layout, Part, Slot, SlotState};

const _: () = assert!(8 * EXTENSION_LEN as usize == Part::LEN);

/// A pointer has a page in its low bits, and the high bits of the part's nonce.
const PAGE_MASK: u64 = (1 << 29) - 1;

/// How far the table has grown: `open` in bits 19..0, `used` in 39..20, `changes` in 62..40, and the parity in 63.
///
/// While the word is garbled, every extension counts as used. Any value of `open` is then safe, and the next reader of the
/// table lowers `used` again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Extent(pub u64);

impl Extent {
    const BITS: u32 = EXTENSIONS_MAX.count_ones();

    /// Parts may be sealed into so many extensions, from the first.
    pub fn open(self, layout: &Layout) -> u32 {
        (self.0 as u32 & EXTENSIONS_MAX).min(self.used(layout))
    }

    /// No part lies beyond so many extensions.
    pub fn used(self, layout: &Layout) -> u32 {
        let used = (self.0 >> Self::BITS) as u32 & EXTENSIONS_MAX;
        layout.geometry.extensions.min(if self.is_garbled() { u32::MAX } else { used })
    }

    /// Whether the word fails its parity check.
    pub(crate) fn is_garbled(self) -> bool {
        is_garbled(self.0) && !crate::planted!("extent-parity-is-unchecked")
    }

    /// The next word. It counts the changes, so that a late CAS finds no word twice.
    pub fn becoming(self, open: u32, used: u32) -> Extent {
        let rise = u64::from(!crate::planted!("extent-comes-round"));
        let changes = (self.0 >> (2 * Self::BITS)) + rise;
        let fields = (changes << Self::BITS | u64::from(used)) << Self::BITS | u64::from(open);
        Extent(with_parity(fields & !(1 << 63), 63))
    }
}

impl Layout {
    /// The address of the [`Extent`].
    pub const EXTENT: u64 = Self::POOL_WORDS - 16;

    /// The slots of the parcel table that take new parts into their own bodies.
    pub fn direct_slots(&self) -> Range<u32> {
        self.slots()..self.all_slots() - 2 * self.geometry.extensions
    }

    /// The slots of some extensions.
    pub fn extended_slots(&self, extensions: Range<u32>) -> Range<u32> {
        self.all_slots() + EXTENSION_LEN * extensions.start
            ..self.all_slots() + EXTENSION_LEN * extensions.end
    }

    /// Whether this is a slot of the parcel table or of one of its extensions.
    pub fn has_part_slot(&self, slot: u32) -> bool {
        (self.slots()..self.extended_slots(0..self.geometry.extensions).end).contains(&slot)
    }

    /// Whether a slot lies in an extension.
    pub fn is_extended(&self, slot: u32) -> bool {
        slot >= self.all_slots()
    }

    /// The slot whose body has the words of an extension, if its word says so.
    pub fn host(&self, extension: u32) -> u32 {
        self.direct_slots().end + extension
    }

    /// The word of a host that has its extension. That reads as EMPTY, and no claim expects it. Only a format takes it away.
    pub(crate) const MARK: u64 = Slot::GIVEN | 0xf8;

    /// Whether a [host](Self::host) with this word has its extension. A flipped bit hides none.
    pub(crate) fn is_marked(word: u64) -> bool {
        is_within_one_bit(word, Layout::MARK) || crate::planted!("old-part-passes-for-an-extension")
    }

    /// Marks the extensions among the `words` that a format gives all slots, and lists the addresses of the
    /// bodies that must be zeroed for them. An upgrade may find a part where an extension would be. A sealer adds that extension later.
    pub(crate) fn mark_extensions(&self, words: &mut [u64]) -> Vec<u64> {
        let mut bodies = Vec::new();
        for host in self.host(0)..self.host(self.geometry.extensions) {
            let is_empty = |slot| Slot::from_word(words[slot as usize]).state == SlotState::Empty;
            if is_empty(host) && is_empty(host + self.geometry.extensions) {
                words[host as usize] = Layout::MARK;
                bodies.push(self.part(host));
            }
        }
        bodies
    }

    pub(super) fn extended_word(&self, slot: u32) -> u64 {
        self.part(self.host(0)) + 8 * u64::from(slot - self.all_slots())
    }

    /// The address of a slot's pointer, if the slot is extended. Its FILLING claimer WRITEs that with the body.
    pub fn pointer(&self, slot: u32) -> Option<u64> {
        let words_len = Part::LEN as u64 * u64::from(self.geometry.extensions);
        self.is_extended(slot).then(|| self.extended_word(slot) + words_len)
    }

    /// The pointer to the body of a part with this nonce.
    pub(crate) fn pointer_to(page: u32, nonce: u64) -> u64 {
        nonce & !PAGE_MASK | u64::from(page)
    }

    /// The page that a pointer names. A damaged pointer names some page, whose bytes then fail their checksum.
    pub(crate) fn pointed_page(&self, pointer: u64) -> u32 {
        ((pointer & PAGE_MASK) as u32).min(self.geometry.pages - 1)
    }

    /// The address of the body of any part. An extended slot needs the word that its pointer has.
    pub fn part_at(&self, slot: u32, pointer: Option<u64>) -> u64 {
        assert_eq!(
            pointer.is_some(),
            self.is_extended(slot),
            "only an extended slot has a pointer"
        );
        pointer.map_or_else(|| self.part(slot), |word| self.page(self.pointed_page(word)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::{Geometry, Stamp};

    #[test]
    fn parcels_of_four_pages_can_fill_half_of_any_server_with_no_more_metadata_than_their_places() {
        let sizes = (0..=29).flat_map(|bits| [1 << bits, (1u32 << bits) / 4 * 3 + 1]);
        for geometry in sizes.chain(1..3_000).map(Geometry::new) {
            geometry.check().unwrap();
            assert!(geometry.parts_max() > geometry.pages / 8, "{geometry:?}");
            let fixed = geometry.with_parcel_slots(geometry.parcel_slots);
            let [few, many] = [fixed, geometry].map(|it| Layout::new(it, 0));
            let places = |at: Layout| at.body(0) - at.group_word(0);
            assert_eq!(fixed.extensions, 0);
            assert_eq!(
                few.part(few.all_slots()) - places(few),
                many.part(many.all_slots()) - places(many)
            );
            assert_eq!(few.page(0) - few.segment(0), many.page(0) - many.segment(0));
        }
    }

    #[test]
    fn words_and_pointers_fill_the_bodies_of_the_last_slots_and_spare_an_old_part() {
        let layout = Layout::new(Geometry::new(2_880), 7);
        let (slots, end) = (layout.extended_slots(0..3), layout.all_slots());
        assert_eq!(layout.slot(slots.start), layout.part(end - 6));
        assert_eq!(layout.pointer(slots.start), Some(layout.slot(slots.end - 1) + 8));
        assert_eq!(layout.pointer(slots.end - 1), Some(layout.part(end) - 8));

        let full = Slot { state: SlotState::Full, stamp: Stamp::new(9) }.word();
        let mut words = vec![0; end as usize];
        (words[end as usize - 6], words[end as usize - 1]) = (full, full);
        assert_eq!(layout.mark_extensions(&mut words), [layout.part(end - 5)]);
        let marks =
            [0, 1, 2].map(|extension| Layout::is_marked(words[layout.host(extension) as usize]));
        assert_eq!(marks, [false, true, false]);
    }
}
