//! The addresses of the ring: its counters, slots and wait list.

use super::{Layout, MOVES_MAX, SETTINGS_WORD, Stamp};

impl Layout {
    /// The number of slots in all lanes together.
    pub fn slots(&self) -> u32 {
        self.lane_len * self.geometry.lanes
    }

    /// The most batches that one commit gives. A giver that dies leaves that many slots
    /// quarantined, which must be a small part even of a small ring.
    pub(crate) fn gives_max(&self) -> usize {
        (self.slots() as usize / 16).clamp(2, MOVES_MAX)
    }

    /// The slot that a ticket names, and the stamp of the ticket's lap.
    pub fn locate(&self, lane: u32, ticket: u64) -> (u32, Stamp) {
        let len = u64::from(self.lane_len);
        (lane * self.lane_len + (ticket % len) as u32, Stamp::of_lap(ticket / len))
    }

    /// The address of a lane's head.
    pub fn head(&self, lane: u32) -> u64 {
        SETTINGS_WORD + 8 + 16 * u64::from(lane)
    }

    /// The address of a lane's tail.
    pub fn tail(&self, lane: u32) -> u64 {
        self.head(lane) + 8
    }

    /// The address of the wait list's three words. The READ of the lanes' counters fetches them too.
    pub fn wait_list(&self) -> u64 {
        self.caught_up() + 8
    }

    /// The address of the word that says how far a lane is settled.
    pub fn scan_start(&self, lane: u32) -> u64 {
        Self::LEASE_WORDS / 2 + 8 * u64::from(lane)
    }

    /// The address of a count of the long sweeps that have begun. Any value is safe.
    pub fn long_sweeps(&self) -> u64 {
        // It follows the scan starts of the most lanes that a server can have.
        self.scan_start(64)
    }

    /// The address of a slot's word.
    pub fn slot(&self, slot: u32) -> u64 {
        match self.is_extended(slot) {
            true => self.extended_word(slot),
            false => self.slot_words + 8 * u64::from(slot),
        }
    }

    /// The address of a slot's body.
    pub fn body(&self, slot: u32) -> u64 {
        self.bodies + self.body_len() as u64 * u64::from(slot)
    }
}
