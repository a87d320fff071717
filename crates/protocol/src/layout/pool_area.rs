//! The addresses of what a server knows of its pool.

use super::{Layout, SettingsWord};

impl Layout {
    /// The words below lie just before this address.
    pub(super) const POOL_WORDS: u64 = Self::LEASE_WORDS / 2 - 16;

    /// The address of the incarnation of the node during which the region was formatted.
    pub const FORMATTED_IN: u64 = Self::POOL_WORDS - 24;

    /// The address of the microseconds for which the node's machine had run by then, at least.
    pub const FORMATTED_AT: u64 = Self::FORMATTED_IN - 8;

    /// The address of the last of its node's stops for which the wardens have vouched, or at which it was blank.
    pub const CONFIRMED_STOP: u64 = Self::POOL_WORDS - 64;

    /// The address of the server's mark, which names one of the wardens' decisions, or is zero.
    pub const MARK_WORD: u64 = Self::CONFIRMED_STOP + 8;

    /// The address of the count of the clients' asks for a newer board. Any value is safe.
    pub const BOARD_ASKS: u64 = 2816;

    /// The address of the board of spare pages. It is the same in any geometry, so a late WRITE hits nothing else.
    pub const BOARD: u64 = Self::BOARD_ASKS + 8;

    /// The address of the [`CaughtUpWord`](super::CaughtUpWord), which names the last start of the node that is known
    /// to have missed no removal.
    pub fn caught_up(&self) -> u64 {
        self.groups_used() + 8
    }

    /// The address of a count of the clients that have offered to catch the node up. Any value is safe.
    pub fn volunteers(&self) -> u64 {
        Self::LEASE_WORDS - 24
    }

    /// The address of the buffer for the copy of the settings with this serial number.
    pub fn settings(&self, serial: u32) -> u64 {
        self.settings + u64::from(serial % SettingsWord::BUFFERS) * SettingsWord::BUFFER_LEN as u64
    }
}
