//! Noticing that a server's memory has gone back in time under a running node.
//!
//! A holder notices that too, but it may be paused while its pages go to a second one. The lanes' counters only rise, and
//! every scan reads them. One lower counter may be a flipped bit, so the proof needs two. Lease words wrap in ordinary
//! use, so they prove nothing.

use crate::connection::Lane;

/// A counter that falls further has wrapped. One flipped bit can take both of a lane's counters that far.
const FALL_MAX: u64 = 1 << 48;

/// Whether a scan that has found these `lanes` proves that, given what the last scan found.
pub(super) fn is_proved(earlier: &[Lane], lanes: &[Lane]) -> bool {
    let pairs = earlier.iter().zip(lanes);
    let pairs = pairs.flat_map(|(was, is)| [(was.head, is.head), (was.tail, is.tail)]);
    let fallen = pairs.filter(|&(was, is)| (1..FALL_MAX).contains(&was.saturating_sub(is))).count();
    fallen > 1 || fallen == 1 && crate::planted!("one-lower-counter-is-a-rollback")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rollback_is_proved_by_two_words_and_never_by_one() {
        let before = [Lane { head: 9, tail: 20 }; 2];
        let proves = |lanes: [(u64, u64); 2]| {
            is_proved(&before, &lanes.map(|(head, tail)| Lane { head, tail }))
        };
        assert!(proves([(8, 19), (9, 20)]) && proves([(8, 20), (8, 20)]));
        assert!(!proves([(1, 20), (9, 20)]) && !proves([(10, 4), (10, 21)]));
        assert!(!proves([(9, 20); 2]) && !proves([(10 | 1 << 63, 10 | 1 << 63), (9, 20)]));
    }
}
