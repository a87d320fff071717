//! The word that says which copy of the pool's map is current on a server.

use serde::{Deserialize, Serialize};

/// Whether a server lends pages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ServerState {
    /// The server lends pages.
    #[default]
    Active,
    /// The server lends nothing more. The holders of its pages keep them for as long as they like.
    Draining,
    /// The server is no longer part of the pool.
    Removed,
}

/// The settings word. It lies beside the lanes' counters, so every renewal's READ fetches it.
///
/// The state is in bits 63..62, `len` in 61..46, `claimed` in 45..23 and `current` in 22..0. The
/// two serial numbers wrap. That matters only to a writer that stalls for eight million changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SettingsWord {
    /// See [`state`](Self::state).
    state: u8,
    /// The length of the current copy, in pairs of bytes.
    len: u16,
    /// The serial number of the copy that is being written, or else of the current copy.
    pub claimed: u32,
    /// The serial number of the current copy.
    pub current: u32,
}

impl SettingsWord {
    /// The buffers that copies are written to in turn.
    pub const BUFFERS: u32 = 2;

    /// The size of each buffer.
    pub const BUFFER_LEN: usize = 116 << 10;

    const SERIAL_MASK: u32 = (1 << 23) - 1;

    /// The word that makes a copy of so many bytes current.
    pub fn new(state: ServerState, len: usize, serial: u32) -> SettingsWord {
        let len = len.div_ceil(2) as u16;
        SettingsWord { state: state as u8, len, claimed: serial, current: serial }
    }

    /// How many bytes of the buffer hold the current copy; zero if there has never been one.
    pub fn copy_len(self) -> usize {
        (2 * usize::from(self.len)).min(Self::BUFFER_LEN)
    }

    /// What the current copy says about this server, unless a removal has closed the server since.
    /// A client needs no further READ to obey it.
    /// The one unused value reads as draining, which endangers no page.
    pub fn state(self) -> ServerState {
        match self.state {
            0 => ServerState::Active,
            2 => ServerState::Removed,
            _ => ServerState::Draining,
        }
    }

    /// The packed word.
    pub fn word(self) -> u64 {
        u64::from(self.state) << 62
            | u64::from(self.len) << 46
            | u64::from(self.claimed) << 23
            | u64::from(self.current)
    }

    /// Unpacks a word.
    pub fn from_word(word: u64) -> SettingsWord {
        SettingsWord {
            state: (word >> 62) as u8,
            len: (word >> 46) as u16,
            claimed: (word >> 23) as u32 & Self::SERIAL_MASK,
            current: word as u32 & Self::SERIAL_MASK,
        }
    }

    /// Whether somebody has begun to write a new copy, and has not made it current.
    pub fn is_claimed(self) -> bool {
        self.claimed != self.current
    }

    /// The word with the next buffer claimed. That is never the current copy's buffer.
    pub fn with_next_claim(self) -> SettingsWord {
        let is_current = (self.claimed + 1) % Self::BUFFERS == self.current % Self::BUFFERS;
        let claimed = (self.claimed + 1 + u32::from(is_current)) & Self::SERIAL_MASK;
        SettingsWord { claimed, ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn abandoned_claims_pass_over_the_current_buffer_across_the_wrap() {
        let current = SettingsWord::SERIAL_MASK - 2;
        let mut word = SettingsWord::new(ServerState::Removed, SettingsWord::BUFFER_LEN, current);
        for _ in 0..20 {
            word = word.with_next_claim();
            assert_ne!(word.claimed % SettingsWord::BUFFERS, current % SettingsWord::BUFFERS);
            assert_eq!(SettingsWord::from_word(word.word()), word);
        }
    }
}
