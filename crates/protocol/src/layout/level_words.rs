//! The two words by which a region moves to a later [`Level`].
//!
//! The leader first raises the *required* level, which ends every session of an older release. Once no seat of such a
//! release is left, it raises the level *in use*. Only then may anybody write what that level has brought.

use keelring_verbs::Level;

use super::Layout;

/// The level of a region whose word names none.
const FIRST: Level = Level(13);

/// Each byte repeats the level, so that damage cannot lock a release out.
const BYTES: u64 = 0x0101_0101_0101_0101;

impl Layout {
    /// The address of the lowest level that a session must have. The READ of the lanes' counters ends with it and the next.
    pub fn required_level(&self) -> u64 {
        self.wait_list() + 24
    }

    /// The address of the highest level that may be written.
    pub fn level_in_use(&self) -> u64 {
        self.required_level() + 8
    }

    /// What either word holds for this level.
    pub fn encode_level(level: Level) -> u64 {
        u64::from(level.0) * BYTES
    }

    /// The level that either word names.
    pub fn decode_level(word: u64) -> Level {
        Some(Level(word as u8))
            .filter(|&it| Layout::encode_level(it) == word)
            .unwrap_or(FIRST)
            .max(FIRST)
    }
}
