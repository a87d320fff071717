//! The addresses of the seats and their ledgers.

use super::{ClientInfo, FRAGMENT_ALIGN, Geometry, Layout, MOVES_MAX, OwnerTag};

impl Layout {
    /// How many write serials each seat has.
    pub(crate) const WRITE_SERIALS: usize = 32;

    /// For so many seats, the ledger space has room for the largest records and their spare segments.
    /// That is up to 4 MiB each, out of the 2 bytes for each page that no ledger needs.
    pub(crate) fn roomy_seats(&self) -> usize {
        (self.geometry.pages as usize >> 21).max(1)
    }

    /// Whether an owner tag that was read from remote memory names a seat that exists.
    pub fn has_seat_of(&self, owner_tag: OwnerTag) -> bool {
        u32::from(owner_tag.seat) < self.geometry.seats
    }

    /// The address of a seat's lease word.
    pub fn lease_word(&self, seat: u16) -> u64 {
        Self::LEASE_WORDS + 8 * u64::from(seat)
    }

    /// The address of a seat's sequence number.
    pub fn sequence(&self, seat: u16) -> u64 {
        self.lease_word(seat) + 8 * u64::from(self.geometry.seats)
    }

    /// The address of a seat's holder word.
    pub fn holder(&self, seat: u16) -> u64 {
        self.sequence(seat) + 8 * u64::from(self.geometry.seats)
    }

    /// The address of a seat's [`LevelWord`](super::LevelWord).
    pub fn level(&self, seat: u16) -> u64 {
        self.holder(seat) + 8 * u64::from(self.geometry.seats)
    }

    /// The address of a seat's [`SeatNote`](super::SeatNote). Up to level 13, this word is zero.
    pub fn spare_word(&self, seat: u16) -> u64 {
        self.spare_words + 8 * u64::from(seat)
    }

    /// The address of a seat's client info.
    pub fn client_info(&self, seat: u16) -> u64 {
        self.level(0)
            + 8 * u64::from(self.geometry.seats)
            + ClientInfo::LEN as u64 * u64::from(seat)
    }

    /// The address of a seat's write serials.
    pub fn write_serials(&self, seat: u16) -> u64 {
        self.write_serials + 8 * Self::WRITE_SERIALS as u64 * u64::from(seat)
    }

    /// The address of a segment's owner word.
    pub fn owner(&self, segment: u32) -> u64 {
        self.owner_words + 8 * u64::from(segment)
    }

    /// The address of a segment.
    pub fn segment(&self, segment: u32) -> u64 {
        self.ledgers + u64::from(self.geometry.segment_len) * u64::from(segment)
    }
}

/// The number of segments that a server needs for all its ledgers.
///
/// A ledger needs about 7 bytes for each page held (see `ledger`), and gets 8. Each seat also has
/// two partly used segments, two spare segments, and the overheads of a small ledger. A few of the
/// largest records must fit on top of that, so that some client can always commit.
pub(super) fn ledger_segments(geometry: Geometry) -> u32 {
    let [pages, batch, seats, segment_len] =
        [geometry.pages, geometry.batch, geometry.seats, geometry.segment_len].map(u64::from);
    let record_max = 12 * pages.min(2 * MOVES_MAX as u64 * batch) + 2 * pages.min(1 << 16) + 1024;
    let bytes = 8 * pages + seats * 12 * pages.min(1024) + 4 * record_max;
    (bytes.div_ceil(segment_len - FRAGMENT_ALIGN as u64) + 5 * seats) as u32
}
