//! The words in which a failure detector leaves its findings to later ones. No holder reads them.

use std::time::Duration;

use super::{HolderWord, LeaseWord, SequenceWord};

/// For how long a seat's lease word is known to have stood still: a digest of the seat's words in
/// bits 63..24, and the time in 23..0.
///
/// Nothing clears a tally. The digest covers the sequence number, which never repeats, so a tally
/// says nothing once its holder has renewed. A CAS that lands without its FAA changes the lease word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TallyWord(pub u64);

impl TallyWord {
    const STEP: Duration = Duration::from_millis(10);
    const STEPS_MAX: u64 = (1 << 24) - 1;

    /// A tally of no time, for a seat that has these words.
    pub fn of(
        format_id: u64,
        lease: LeaseWord,
        sequence: SequenceWord,
        holder: HolderWord,
    ) -> Self {
        let mix = |digest: u64, word: u64| {
            let product = u128::from(digest ^ word) * 0x9e37_79b9_7f4a_7c15;
            (product as u64 ^ (product >> 64) as u64).wrapping_mul(0xbf58_476d_1ce4_e5b9)
        };
        let words = [format_id, lease.under_suspicion().word(), sequence.0, holder.0];
        TallyWord(words.into_iter().fold(0, mix) & !Self::STEPS_MAX)
    }

    /// This tally with another time, rounded down.
    pub fn with(self, silence: Duration) -> TallyWord {
        let steps = (silence.as_nanos() / Self::STEP.as_nanos()).min(Self::STEPS_MAX.into());
        TallyWord(self.0 & !Self::STEPS_MAX | steps as u64)
    }

    /// The time in this tally, which is none unless it is for the same words as `current`.
    pub fn silence(self, current: TallyWord) -> Duration {
        let is_current = self.0 ^ current.0 <= Self::STEPS_MAX;
        if is_current { Self::STEP * (self.0 & Self::STEPS_MAX) as u32 } else { Duration::ZERO }
    }
}

/// What the last client to close said of its watch: a count of such clients in bits 63..48, and in 47..0
/// the node's uptime, in milliseconds, since which no watcher's session had broken.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RelayWord(pub u64);

impl RelayWord {
    const MILLIS_MAX: u64 = (1 << 48) - 1;

    /// The word of the next client to close.
    pub fn next(self, unbroken_since: Duration) -> RelayWord {
        let millis = unbroken_since.as_millis().min(Self::MILLIS_MAX.into()) as u64;
        RelayWord((self.0 | Self::MILLIS_MAX).wrapping_add(1 + millis))
    }

    /// The node's uptime when the watch began.
    pub fn unbroken_since(self) -> Duration {
        Duration::from_millis(self.0 & Self::MILLIS_MAX)
    }
}

/// Which start of the node has caught up, and when: the node's uptime in seconds in bits 63..36, and the
/// end of its incarnation in 35..0. A format writes the word afresh.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CaughtUpWord(pub u64);

impl CaughtUpWord {
    /// The word of a format that has not been stamped yet.
    pub const NEVER: CaughtUpWord = CaughtUpWord(0);

    const START_BITS: u32 = 36;

    /// The word for this start of the node. The uptime is rounded up.
    pub fn new(incarnation: u64, uptime: Duration) -> CaughtUpWord {
        let seconds = (uptime.as_secs() + 1).min(u64::MAX >> Self::START_BITS);
        CaughtUpWord((seconds << Self::START_BITS) | (incarnation % (1 << Self::START_BITS)))
    }

    /// Whether this start of the node has caught up.
    pub fn is_for(self, incarnation: u64) -> bool {
        self != Self::NEVER && (self.0 ^ incarnation).is_multiple_of(1 << Self::START_BITS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::SeatState;

    #[test]
    fn a_tally_counts_only_for_the_very_words_that_stood_still() {
        let (word, time) = (LeaseWord::FORMATTED.joined(0), Duration::from_secs(86_400));
        let of = |format, word, sequence, holder| {
            TallyWord::of(format, word, SequenceWord(sequence), HolderWord(holder))
        };
        let tally = of(1, word, 2, 3).with(time + Duration::from_millis(9));
        assert_eq!(tally.silence(of(1, word.under_suspicion(), 2, 3)), time);
        let others = [word.renewed(), word.next_generation(SeatState::Resuming)];
        let laps = (1..100_000).map(|lap| of(1, word, 2 + (lap << 15), 3));
        let others = others.map(|word| of(1, word, 2, 3)).into_iter().chain(laps);
        for other in others.chain([of(4, word, 2, 3), of(1, word, 2, 4)]) {
            assert_eq!(tally.silence(other), Duration::ZERO);
        }
    }
}
