//! What a node's *beat* says about the time on a client's clock.
//!
//! The beat is a word of the node's scratch memory. The node stores its clock there every few
//! milliseconds, under the same condition as it answers a ping. A READ of the beat therefore vouches as
//! a ping does, at no cost to the node's processor, once the client knows when that beat was.

use crate::KeepAliveToken;

/// The oldest that a beat may seem to be. After that the client pings, which also maps the clocks afresh.
const BEAT_AGE_NS_MAX: u64 = 75_000_000;

/// The latest ping that was answered. The node's clock showed `heard` no earlier than our `pinged_at`.
#[derive(Clone, Copy)]
pub(super) struct ClockMap {
    pub pinged_at: u64,
    pub heard: KeepAliveToken,
}

impl ClockMap {
    /// A time, no later than `asked_at`, at which the node had yet to store a beat that was read between
    /// `asked_at` and `now`. `None` if that is too long ago, or if the clocks have come apart.
    pub fn time_before(self, beat: KeepAliveToken, asked_at: u64, now: u64) -> Option<u64> {
        // The node's clock may be 1% faster than ours.
        let time = self.pinged_at + beat.0.checked_sub(self.heard.0)? / 101 * 100;
        (asked_at < time + BEAT_AGE_NS_MAX && time <= now).then_some(time.min(asked_at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: u64 = 1_000_000;

    /// For a node whose clock showed 9 s when ours showed 1 s.
    fn time_before(beat_ms: u64, asked_ms: u64) -> Option<u64> {
        let map = ClockMap { pinged_at: 1_000 * MS, heard: KeepAliveToken(9_000 * MS) };
        let time =
            map.time_before(KeepAliveToken(beat_ms * MS), asked_ms * MS, (asked_ms + 1) * MS);
        time.map(|time| time / MS)
    }

    #[test]
    fn a_beat_counts_as_if_the_nodes_clock_were_fast() {
        assert_eq!(time_before(10_010, 2_020), Some(2_000));
    }

    #[test]
    fn a_beat_that_is_old_or_lies_in_the_future_vouches_for_nothing() {
        assert_eq!(time_before(10_010, 2_100), None, "the node has stopped");
        assert_eq!(time_before(8_990, 1_010), None, "it is older than the ping");
        assert_eq!(time_before(10_010, 1_900), None, "our clock has stood still");
    }
}
