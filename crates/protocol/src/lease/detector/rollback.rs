//! Noticing that a server's memory has gone back in time under a running node.
//!
//! A holder notices that too, but it may be paused while its pages go to a second one. The lanes' counters only rise, and
//! every scan reads them. One lower counter may be a flipped bit, so the proof needs a second word: another such counter,
//! or a lease word that has leapt by over half a lap. Lease words wrap, so they prove nothing by themselves.

use super::observation::Observation;
use crate::connection::Lane;
use crate::layout::{LeaseWord, SeatState};

/// A counter that falls further has wrapped. One flipped bit can take both of a lane's counters that far.
const FALL_MAX: u64 = 1 << 48;

/// Whether a scan that has found these `lanes` and lease `words` proves that, given what the last scan found.
pub(super) fn is_proved(
    (earlier_lanes, lanes): (&[Lane], &[Lane]),
    earlier: &[Observation],
    words: impl Iterator<Item = u64>,
) -> bool {
    let pairs = earlier_lanes.iter().zip(lanes);
    let pairs = pairs.flat_map(|(was, is)| [(was.head, is.head), (was.tail, is.tail)]);
    match pairs.filter(|&(was, is)| (1..FALL_MAX).contains(&was.saturating_sub(is))).count() {
        0 => false,
        1 => {
            let words = Vec::from_iter(words.map(LeaseWord::from_word));
            earlier.iter().any(|seen| has_leapt(seen.word, words[usize::from(seen.seat)]))
                || crate::planted!("one-lower-counter-is-a-rollback")
        }
        _ => true,
    }
}

fn has_leapt(was: LeaseWord, is: LeaseWord) -> bool {
    let is_garbled = [was, is].iter().any(|it| it.state == SeatState::Corrupt);
    let has_long_beat = was.time_until(is).is_some_and(|it| it > LeaseWord::SILENCE_MAX * 33 / 32);
    !is_garbled && (has_long_beat || is.generations_since(was) > LeaseWord::GENERATIONS / 2)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Instant;

    #[test]
    fn a_rollback_is_proved_by_two_words_and_never_by_one() {
        let (joined, before) = (LeaseWord::FORMATTED.joined(5), [Lane { head: 9, tail: 20 }]);
        let seen = [Observation::first(0, joined.renewed(), Instant(0))];
        let proves = |head, tail, word: LeaseWord| {
            is_proved((&before, &[Lane { head, tail }]), &seen, [word.word()].into_iter())
        };
        let later = joined.renewed().renewed();
        assert!(
            proves(8, 20, joined) && proves(8, 20, LeaseWord::FORMATTED) && proves(8, 19, later)
        );
        assert!(!proves(1, 20, later) && !proves(9, 20, joined) && !proves(10, 21, later));
        assert!(!proves(10 | 1 << 63, 10 | 1 << 63, later));
    }
}
