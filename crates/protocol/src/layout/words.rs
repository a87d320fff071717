//! The words that atomics act on.
//!
//! Every field wraps, so stamps and tenures start just short of it and every run crosses over.
//!
//! | field  | bits | wraps after | harmful only if |
//! |--------|------|-------------|-----------------|
//! | stamp  | 32   | 2,000 years of a full-size ring at peak | a giver stalls for half of that |
//! | tenure | 16   | 65,536 joins, resumes and adoptions of a seat | a verb is late by exactly that |
//! | beat   | 16   | 2.7 hours of renewals | every look for a whole lease hits the same value |

use std::time::Duration;

use serde::Serialize;

use crate::timing::BEAT;

/// The lap in which a slot was last filled or closed. A slot's stamp only rises.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp(pub u32);

impl Stamp {
    /// The stamp of a lap.
    pub fn of_lap(lap: u64) -> Stamp {
        Stamp((lap as u32).wrapping_sub(2))
    }

    /// The stamp of the lap before.
    pub fn previous(self) -> Stamp {
        Stamp(self.0.wrapping_sub(1))
    }

    /// Whether this is an earlier lap than `other`.
    pub fn is_before(self, other: Stamp) -> bool {
        (self.0.wrapping_sub(other.0) as i32) < 0
    }
}

/// The name under which a client claims a slot or a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    /// Its seat.
    pub seat: u16,
    /// The seat's tenure at the time.
    pub tenure: u16,
}

impl Mark {
    fn bits(self) -> u64 {
        u64::from(self.seat) << 16 | u64::from(self.tenure)
    }

    fn from_bits(bits: u64) -> Mark {
        Mark { seat: (bits >> 16) as u16 & 0x3fff, tenure: bits as u16 }
    }

    /// The owner word of a segment with this mark. That of a free segment is zero.
    pub fn to_owner(self) -> u64 {
        1 << 63 | self.bits()
    }

    /// The mark in an owner word.
    pub fn from_owner(word: u64) -> Option<Mark> {
        (word != 0).then(|| Mark::from_bits(word))
    }
}

/// Where a slot is in its cycle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlotState {
    /// It has no batch.
    Empty,
    /// A giver has claimed it. It has the batch once that giver has committed.
    Filling(Mark),
    /// It has a batch that anyone may take.
    Full,
    /// A taker has claimed it. It has the batch until that taker has committed.
    Taking(Mark),
}

/// A slot's word: the stamp in bits 63..32, the state in 31..30, and the mark in 29..0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slot {
    /// Where it is in its cycle.
    pub state: SlotState,
    /// Which cycle that is.
    pub stamp: Stamp,
}

impl Slot {
    /// The packed word.
    pub fn word(self) -> u64 {
        let low = match self.state {
            SlotState::Empty => 0,
            SlotState::Filling(mark) => 1 << 30 | mark.bits(),
            SlotState::Full => 2 << 30,
            SlotState::Taking(mark) => 3 << 30 | mark.bits(),
        };
        u64::from(self.stamp.0) << 32 | low
    }

    /// Unpacks a word.
    pub fn from_word(word: u64) -> Slot {
        let state = match word >> 30 & 3 {
            0 => SlotState::Empty,
            1 => SlotState::Filling(Mark::from_bits(word)),
            2 => SlotState::Full,
            _ => SlotState::Taking(Mark::from_bits(word)),
        };
        Slot { state, stamp: Stamp((word >> 32) as u32) }
    }

    /// Who has claimed it.
    pub fn mark(self) -> Option<Mark> {
        match self.state {
            SlotState::Filling(mark) | SlotState::Taking(mark) => Some(mark),
            SlotState::Empty | SlotState::Full => None,
        }
    }

    /// Whether a giver has claimed it.
    pub fn is_filling(self) -> bool {
        matches!(self.state, SlotState::Filling(_))
    }

    /// What a claimed slot becomes if its move is committed.
    pub fn finished(self) -> Slot {
        Slot { state: if self.is_filling() { SlotState::Full } else { SlotState::Empty }, ..self }
    }

    /// What a claimed slot becomes if its move will never be committed.
    pub fn undone(self) -> Slot {
        Slot { state: if self.is_filling() { SlotState::Empty } else { SlotState::Full }, ..self }
    }
}

/// Where a seat is in its life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SeatState {
    /// Anyone may join here.
    Vacant,
    /// A client holds it under a lease.
    Live,
    /// Its client lost a session, and is finishing what was in flight.
    Resuming,
    /// An adopter has fenced it, and is finishing what was in flight.
    Settling,
    /// An adopter is giving its pages back.
    Adopted,
    /// It holds no page, but a fenced WRITE could still hit memory with its mark.
    Resting,
    /// Its ledger cannot be read. Only a repair frees it.
    Damaged,
}

impl SeatState {
    const ALL: [SeatState; 7] = {
        use SeatState::*;
        [Vacant, Live, Resuming, Settling, Adopted, Resting, Damaged]
    };

    /// Whether somebody should be renewing it.
    pub fn is_leased(self) -> bool {
        !matches!(self, SeatState::Vacant | SeatState::Resting | SeatState::Damaged)
    }
}

/// A seat's root: its lease, its commit point and its fence in one word. A renewal raises the
/// beat, a commit names a new record, and whoever raises the tenure ends both.
///
/// The state is in bits 63..61, `has_spare` in 60, the tenure in 59..44, the beat in 43..28, and
/// `newest` in 27..0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Root {
    /// Where the seat is in its life.
    pub state: SeatState,
    /// Whether its holder may have pages that no worker is using.
    pub has_spare: bool,
    /// Rises each time that the seat changes hands or sessions.
    pub tenure: u16,
    /// Rises with each renewal and commit, and by more after a silence.
    pub beat: u16,
    /// The end of its ledger; zero if it has none.
    pub newest: u32,
}

impl Root {
    /// The highest value of `newest`.
    pub const NEWEST_MAX: u32 = (1 << 28) - 1;

    /// The root of a seat that was never used.
    pub const FORMATTED: Root = Root {
        state: SeatState::Vacant,
        has_spare: false,
        tenure: u16::MAX - 2,
        beat: 0,
        newest: 0,
    };

    /// The packed word.
    pub fn word(self) -> u64 {
        (self.state as u64) << 61
            | u64::from(self.has_spare) << 60
            | u64::from(self.tenure) << 44
            | u64::from(self.beat) << 28
            | u64::from(self.newest)
    }

    /// Unpacks a word. The one unused state reads as damaged.
    pub fn from_word(word: u64) -> Root {
        Root {
            state: *SeatState::ALL.get((word >> 61) as usize).unwrap_or(&SeatState::Damaged),
            has_spare: word >> 60 & 1 == 1,
            tenure: (word >> 44) as u16,
            beat: (word >> 28) as u16,
            newest: word as u32 & Root::NEWEST_MAX,
        }
    }

    /// The same, one beat on.
    pub fn renewed(self) -> Root {
        Root { beat: self.beat.wrapping_add(1), ..self }
    }

    /// The beat of a client's next root, if it posts that `silence` after it posted this one.
    pub fn beat_after(self, silence: Duration) -> u16 {
        // A silence of hours must not wrap, and read as a short one.
        let steps = (silence.as_nanos() / BEAT.as_nanos()).min(1 << 14) as u16;
        self.beat.wrapping_add(1 + steps)
    }

    /// How long after this root, at most, a client posted `later`. `None` unless it wrote both.
    pub fn time_until(self, later: Root) -> Option<Duration> {
        let steps = later.beat.wrapping_sub(self.beat);
        self.has_same_client(later).then(|| BEAT * u32::from(steps))
    }

    /// Whether `later` renews or resumes the lease of the client that wrote this root.
    pub fn has_same_client(self, later: Root) -> bool {
        let is_clients = |root: Root| matches!(root.state, SeatState::Live | SeatState::Resuming);
        let resumes = u16::from(later.state == SeatState::Resuming);
        is_clients(self) && is_clients(later) && later.tenure.wrapping_sub(self.tenure) <= resumes
    }

    /// The same ledger under the next tenure.
    pub fn next_tenure(self, state: SeatState) -> Root {
        Root { state, tenure: self.tenure.wrapping_add(1), ..self }
    }

    /// Whether a tenure is over and all its committed moves are finished, so that its remaining
    /// marks will never be committed. The root must have been read *after* the mark.
    pub fn has_closed(self, tenure: u16) -> bool {
        use SeatState::*;
        self.tenure != tenure && matches!(self.state, Vacant | Live | Adopted | Resting)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn words_survive_packing_at_their_extremes() {
        let mark = Mark { seat: 0x3fff, tenure: u16::MAX };
        use SlotState::*;
        for state in [Empty, Filling(mark), Full, Taking(mark)] {
            let slot = Slot { state, stamp: Stamp(u32::MAX) };
            assert_eq!(Slot::from_word(slot.word()), slot);
        }
        for state in SeatState::ALL {
            let root = Root { state, beat: u16::MAX, newest: Root::NEWEST_MAX, ..Root::FORMATTED };
            assert_eq!(Root::from_word(root.word()), root);
        }
        let first = Mark { seat: 0, tenure: 0 };
        assert_eq!(Mark::from_owner(first.to_owner()), Some(first));
    }

    #[test]
    fn a_beat_covers_its_silence_and_only_for_the_same_client() {
        let root = Root { state: SeatState::Live, beat: u16::MAX, ..Root::FORMATTED };
        for silence in [0, 150, 499, 500, 3_999, 3_600_000].map(Duration::from_millis) {
            for next in [root, root.next_tenure(SeatState::Resuming)] {
                let told = root.time_until(Root { beat: root.beat_after(silence), ..next });
                assert!(told.is_some_and(|told| silence < told && told <= silence + BEAT));
            }
        }
        for state in [SeatState::Live, SeatState::Settling, SeatState::Vacant] {
            assert_eq!(root.time_until(root.next_tenure(state)), None);
        }
    }

    #[test]
    fn stamps_keep_their_order_across_the_wrap() {
        for lap in 0..5 {
            assert!(Stamp::of_lap(lap).is_before(Stamp::of_lap(lap + 1)));
            assert!(!Stamp::of_lap(lap).is_before(Stamp::of_lap(lap)));
        }
    }
}
