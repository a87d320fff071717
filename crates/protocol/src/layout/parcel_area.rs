//! The addresses of the parcel table and of the groups' entries.

use std::ops::Range;

use super::{GROUP_NAME_LEN, Layout, Part, RECORD_LEN, group_word};

impl Layout {
    /// The slots of the parcel table, which follow the ring's.
    pub fn table(&self) -> Range<u32> {
        self.slots()..self.all_slots()
    }

    /// Slots in the ring and in the parcel table.
    pub fn all_slots(&self) -> u32 {
        self.slots() + self.geometry.parcel_slots
    }

    /// The address of the body of a slot of the parcel table.
    pub fn part(&self, slot: u32) -> u64 {
        self.parts + Part::LEN as u64 * u64::from(slot - self.slots())
    }

    /// The address of the number of group entries that have been opened. It follows the last lane.
    pub fn groups_used(&self) -> u64 {
        self.head(self.geometry.lanes)
    }

    /// The address of a count of the pauses from which members of many groups have woken.
    pub fn member_pauses(&self) -> u64 {
        self.relay() - 8
    }

    /// The address of a group entry's word.
    pub fn group_word(&self, entry: u16) -> u64 {
        self.group_words + group_word::WORDS_LEN as u64 * u64::from(entry)
    }

    /// The address of the count of a group's pages.
    pub fn group_pages(&self, entry: u16) -> u64 {
        self.group_word(entry) + 8
    }

    /// The address of an entry's copy of its group's record.
    pub fn group_record(&self, entry: u16) -> u64 {
        self.group_records + RECORD_LEN as u64 * u64::from(entry)
    }

    /// The address of a group's name.
    pub fn group_name(&self, entry: u16) -> u64 {
        self.group_names + GROUP_NAME_LEN as u64 * u64::from(entry)
    }
}
