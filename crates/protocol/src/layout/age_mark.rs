//! What one server remembers of another server's age.

use super::SequenceWord;

/// Says that a seat's sequence number has once been this high, under one format of one server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct AgeMark {
    pub server: usize,
    pub format_id: u64,
    pub seat: u16,
    pub sequence: SequenceWord,
}

impl AgeMark {
    /// The sequence word, and then the seat with a digest of all the fields.
    pub const LEN: usize = 16;

    /// The places for one server's marks, which its seats share.
    pub const PLACES: usize = 11;

    /// Servers whose numbers differ by this share their places. They seldom have the same witnesses.
    pub const ROWS: usize = 8;

    pub fn encode(self) -> [u8; Self::LEN] {
        let mix = |digest: u64, field: u64| {
            let word = (digest ^ field).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            let word = (word ^ word >> 29).wrapping_mul(0x94d0_49bb_1331_11eb);
            word ^ word >> 32
        };
        let fields = [self.format_id, self.server as u64, self.seat.into(), self.sequence.0];
        let second = fields.into_iter().fold(1, mix) << 16 | u64::from(self.seat);
        (u128::from(second) << 64 | u128::from(self.sequence.0)).to_le_bytes()
    }

    /// `None` unless the bytes are a whole mark of this format of this server.
    pub fn decode(bytes: [u8; Self::LEN], server: usize, format_id: u64) -> Option<AgeMark> {
        let words = u128::from_le_bytes(bytes);
        let (sequence, seat) = (SequenceWord(words as u64), (words >> 64) as u16);
        Some(AgeMark { server, format_id, seat, sequence }).filter(|mark| mark.encode() == bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_that_is_damaged_or_of_other_memory_says_nothing() {
        let mark = AgeMark { server: 1, format_id: 1 << 30, seat: 7, sequence: SequenceWord(99) };
        let decode = |bytes| AgeMark::decode(bytes, mark.server, mark.format_id);
        assert_eq!(decode(mark.encode()), Some(mark));
        assert_eq!(decode([0; AgeMark::LEN]), None);
        assert_eq!(decode(AgeMark { server: 1 + AgeMark::ROWS, ..mark }.encode()), None);
        assert_eq!(decode(AgeMark { format_id: 1 << 31, ..mark }.encode()), None);
        for bit in 0..128 {
            let damaged = u128::from_le_bytes(mark.encode()) ^ 1 << bit;
            assert_eq!(decode(damaged.to_le_bytes()), None);
        }
    }
}
