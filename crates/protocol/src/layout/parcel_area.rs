//! The addresses of the parcel table and of the groups' shares.

use std::ops::Range;

use super::{Label, Layout, Part, share};

impl Layout {
    /// The slots of the parcel table, which follow the ring's. Those of its extensions follow these.
    pub fn table(&self) -> Range<u32> {
        self.slots()..self.all_slots()
    }

    /// Slots in the ring and in the parcel table.
    pub fn all_slots(&self) -> u32 {
        self.slots() + self.geometry.parcel_slots
    }

    /// The address of the body of a slot of the parcel table. An extended slot needs [`part_at`](Self::part_at).
    pub fn part(&self, slot: u32) -> u64 {
        assert!(slot <= self.all_slots(), "the body of slot {slot} lies in a page");
        self.parts + Part::LEN as u64 * u64::from(slot - self.slots())
    }

    /// The address of the number of places that have been used. It follows the last lane.
    pub fn groups_used(&self) -> u64 {
        self.head(self.geometry.lanes)
    }

    /// The address of a place's [`ShareWord`](super::ShareWord).
    pub fn group_word(&self, place: u16) -> u64 {
        self.group_words + share::WORDS_LEN as u64 * u64::from(place)
    }

    /// The address of the count of a share's pages.
    pub fn group_pages(&self, place: u16) -> u64 {
        self.group_word(place) + 8
    }

    /// The address of a share's label, if its place is one of those that are `labelled`.
    pub fn group_label(&self, place: u16) -> u64 {
        self.labels + Label::LEN as u64 * u64::from(place)
    }
}
