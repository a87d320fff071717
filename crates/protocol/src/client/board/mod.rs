//! The board of spare pages, which wardens write on every server of a large pool.
//!
//! It has one [`Hint`] for each server, so one READ tells a client where pages are. Hints only advise.
//!
//! The board also proves that servers are empty, and that needs a date. Clocks are never compared, so a
//! client *asks*: it raises a counter beside the board, and notes its own time. A warden READs that counter,
//! and later writes a value of it into the board, if all the board's proofs began after that READ. So a board
//! that *answers* an ask is younger than the ask, however late its WRITE has landed.

mod hint;
mod proxy;
mod reader;
mod survey;

use std::time::Duration;

pub(crate) use hint::{Hint, Level};
pub(crate) use reader::{Board, Reader, Sight};
pub use survey::Survey;

use crate::layout::{ByteReader, Layout, checksum};

/// A pool of up to so many servers has no board, since every client has a seat on each.
pub const SMALL_POOL: usize = 4;

/// How often a warden looks at a dry server and writes its board, and a hungry client reads that.
pub(crate) const LOOK: Duration = Duration::from_millis(30);

/// What a hungry client adds to the count of asks. Any other adds one.
const HUNGRY_ASK: u64 = 1 << 32;

/// A board, as it is stored. Several wardens may write at once, and the checksum then fails until the next does.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Posting {
    /// Differs from one posting to the next.
    serial: u16,
    /// The count of asks from before all proofs began, if there is one.
    answers: Option<u64>,
    /// The sum of the format ids of the servers that are empty. A warden may be watching a replaced region.
    formats: u64,
    hints: Vec<u8>,
}

impl Posting {
    const HEADER_LEN: usize = 24;

    fn encode(&self, layout: &Layout) -> Vec<u8> {
        let answers = self.answers.map_or(0, |count| count.wrapping_add(1));
        let lens = [self.serial, self.hints.len() as u16].map(u16::to_le_bytes);
        let words = [answers, self.formats].map(u64::to_le_bytes);
        let body = [lens.as_flattened(), words.as_flattened(), &self.hints].concat();
        [&checksum([layout.format_id], &body).to_le_bytes(), &body[..]].concat()
    }

    fn decode(layout: &Layout, bytes: &[u8]) -> Option<Posting> {
        let mut from = ByteReader(bytes);
        let (sum, serial, len) = (from.u32()?, from.u16()?, usize::from(from.u16()?));
        let (answers, formats) = (from.u64()?.checked_sub(1), from.u64()?);
        let hints = from.bytes(len)?.to_vec();
        let is_whole = sum == checksum([layout.format_id], &bytes[4..Self::HEADER_LEN + len]);
        is_whole.then_some(Posting { serial, answers, formats, hints })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::Geometry;

    #[test]
    fn a_board_that_is_torn_short_or_of_another_format_is_refused() {
        let [layout, other] = [1, 2].map(|format| Layout::new(Geometry::new(64), format));
        let posting = Posting { serial: 7, answers: Some(0), formats: 9, hints: vec![64; 40] };
        let mut bytes = posting.encode(&layout);
        assert_eq!(Posting::decode(&other, &bytes), None);
        assert_eq!(Posting::decode(&layout, &bytes[..bytes.len() - 1]), None);
        bytes.push(0);
        assert_eq!(Posting::decode(&layout, &bytes), Some(posting));
        bytes[30] ^= 1;
        assert_eq!(Posting::decode(&layout, &bytes), None);
    }
}
