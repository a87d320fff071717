//! What a failure detector knows about one seat.

use std::time::Duration;

use super::evidence::Evidence;
use crate::Instant;
use crate::base::timing::{
    BRIEF_SESSION, COMEBACK_ROUND_TRIPS, OBSERVATION_AGE_MAX, RECLAIMER_LEASE, VALIDITY_WINDOW,
    with_drift,
};
use crate::layout::{Geometry, HolderWord, LeaseWord, SeatState, TallyWord, Term};
use crate::planted;

#[derive(Clone, Copy, Debug)]
pub(super) struct Observation {
    pub seat: u16,
    pub word: LeaseWord,
    /// The time that counts against the holder. At least this much has passed since the holder
    /// posted the CAS that wrote `word`.
    pub silence: Duration,
    /// The seat's holder word, if we have read that since `word` last changed.
    pub holder: Option<HolderWord>,
    /// The round trip that the holder has published, as last read. It is zero for a near holder.
    pub distance: Duration,
    /// The lease that the holder has chosen, as last read. Each scan reads it while the seat is overdue.
    pub term: Term,
    /// Further silence, which counts once our session has lasted long enough for the holder to
    /// come back from its distance.
    unproven: Duration,
    /// If the last scan read the seat's tally: that word, and a tally for the seat's present words.
    tallies: Option<(TallyWord, TallyWord)>,
    /// Whether we have ever seen the holder renew.
    has_renewed: bool,
    /// Whether we have seen that during our present [isolation](super::horizon).
    pub is_on_our_side: bool,
    /// From when we rely on the holder to watch the seats after its own.
    pub trusted_from: Instant,
}

impl Observation {
    pub fn first(seat: u16, word: LeaseWord, trusted_from: Instant) -> Observation {
        let [silence, distance, unproven] = [Duration::ZERO; 3];
        Observation {
            seat,
            word,
            silence,
            holder: None,
            distance,
            term: Term::default(),
            unproven,
            tallies: None,
            has_renewed: false,
            is_on_our_side: false,
            trusted_from,
        }
    }

    /// This observation, brought up to date after a scan that found `word`.
    pub fn after(mut self, word: LeaseWord, evidence: &Evidence, geometry: &Geometry) -> Self {
        self.tallies = None;
        if evidence.has_stalled() {
            self.unproven = Duration::ZERO;
        }
        self.is_on_our_side &= evidence.isolation.has_lasted();
        let may_be_cut_off = evidence.isolation.may_hide_clients()
            && !self.is_on_our_side
            && matches!(self.word.state, SeatState::Live | SeatState::Resuming);
        let silence = match self.allowed(geometry) {
            // A quarantine only waits for time to pass, whoever was running.
            _ if self.word.state == SeatState::Quarantined => self.silence + evidence.elapsed,
            Some(_) if evidence.elapsed < OBSERVATION_AGE_MAX && may_be_cut_off => self.silence,
            Some(lease) if evidence.elapsed < OBSERVATION_AGE_MAX => {
                self.silence + self.unproven + evidence.silence(self.word.state, lease)
            }
            _ => Duration::ZERO,
        };
        if word.under_suspicion() == self.word.under_suspicion() {
            let is_early = word.state.is_clients()
                && evidence.since_stall.unwrap_or(evidence.session_age)
                    < COMEBACK_ROUND_TRIPS * self.distance
                && !planted!("distance-is-ignored");
            let proven = if is_early { silence.min(self.silence) } else { silence };
            return Observation { word, silence: proven, unproven: silence - proven, ..self };
        }
        // A lease runs from when its CAS was posted. A CAS that lands late, perhaps from a client
        // that is long dead, wins only the time that its heartbeat covers.
        // A joiner's first word does not tell one client from another, so it proves nothing.
        let covered = self.word.time_until(word).filter(|_| !self.word.may_be_new());
        let won = covered.map_or(silence, with_drift);
        let silence =
            if planted!("late-cas-renews") { Duration::ZERO } else { silence.saturating_sub(won) };
        Observation {
            word,
            silence,
            holder: None,
            unproven: Duration::ZERO,
            has_renewed: true,
            is_on_our_side: evidence.isolation.has_lasted(),
            ..self
        }
    }

    /// Whether a new session has found the seat as the last session left it. If not, the memory may
    /// have been restored meanwhile, and the silence may have been another client's.
    pub fn is_unchanged(&self, word: LeaseWord, holder: Option<HolderWord>) -> bool {
        (self.holder == holder || planted!("silence-of-another-holder"))
            && self.word.under_suspicion() == word.under_suspicion()
    }

    /// Whether the word may have stood still since before we came, and we have yet to read its tally.
    pub fn is_unknown(&self) -> bool {
        self.holder.is_none() && !self.has_renewed
    }

    /// Whether the next scan must read the seat's other words too. A silence that is worth keeping
    /// needs the holder word to outlast our session, and the tally to outlast us.
    pub fn needs_details(&self) -> bool {
        let is_tallied = self.word.state != SeatState::Quarantined;
        self.is_unknown()
            || self.silence + self.unproven >= VALIDITY_WINDOW
                && (is_tallied || self.holder.is_none())
    }

    /// Counts on from the seat's tally. `current` is a tally for the words that were read with it.
    pub fn inherit_tally(&mut self, found: TallyWord, current: TallyWord) {
        let added = found.silence(current).saturating_sub(self.silence);
        // What we have counted ourselves may be the same time.
        self.unproven = self.unproven.saturating_sub(added);
        if !planted!("tally-forgotten") {
            self.silence += added;
        }
        self.tallies = Some((found, current));
    }

    /// The seat's tally and our own, if ours has at least `gain` more. It has no time that we may yet
    /// take back, as we would if our session turned out to be brief.
    pub fn better_tally(&self, session_age: Duration, gain: Duration) -> Option<[TallyWord; 2]> {
        let ((found, current), state) = (self.tallies?, self.word.state);
        let is_final = session_age >= BRIEF_SESSION || !state.is_clients();
        let ours = current.with(self.silence);
        let is_better = ours.silence(current) >= found.silence(current) + gain;
        (is_final && is_better).then_some([found, ours])
    }

    /// Takes back some of the silence that the last session has counted against a client.
    pub fn take_back(&mut self, silence: Duration) {
        self.unproven = Duration::ZERO;
        if self.word.state.is_clients() {
            self.silence = self.silence.saturating_sub(silence);
        }
    }

    /// Counts on from another detector's suspicion, and says whether that added anything.
    pub fn inherit_suspicion(&mut self, geometry: &Geometry) -> bool {
        let adds = self.word.suspected && self.is_before_half_time(geometry);
        if adds {
            if !planted!("suspicion-forgotten") {
                self.silence = geometry.lease / 2;
            }
            // What we have counted ourselves may be the same time.
            self.unproven = Duration::ZERO;
        }
        adds
    }

    /// Whether the word should now be marked as suspected.
    pub fn has_become_suspect(&self, geometry: &Geometry) -> bool {
        self.word.state.is_clients() && !self.word.suspected && !self.is_before_half_time(geometry)
    }

    fn is_before_half_time(&self, geometry: &Geometry) -> bool {
        self.word.state.is_clients() && self.silence < geometry.lease / 2
    }

    /// How much more silence ends the lease or the quarantine, if silence can.
    pub fn remaining(&self, geometry: &Geometry, head_start: Duration) -> Option<Duration> {
        Some((with_drift(self.allowed(geometry)?) + head_start).saturating_sub(self.silence))
    }

    fn allowed(&self, geometry: &Geometry) -> Option<Duration> {
        let is_long = self.term.lease() > geometry.lease && !planted!("chosen-lease-is-ignored");
        match self.word.state {
            SeatState::Live | SeatState::Resuming if is_long => Some(self.term.lease()),
            SeatState::Evicted if is_long && planted!("chosen-lease-delays-an-eviction") => {
                Some(self.term.lease())
            }
            SeatState::Live | SeatState::Resuming | SeatState::Evicted => {
                Some(if planted!("short-lease") { geometry.lease * 3 / 4 } else { geometry.lease })
            }
            SeatState::Fenced | SeatState::Reclaiming => {
                Some(if planted!("slow-second-adoption") {
                    geometry.lease
                } else {
                    RECLAIMER_LEASE
                })
            }
            SeatState::Quarantined if planted!("no-quarantine") => Some(Duration::ZERO),
            SeatState::Quarantined => Some(geometry.quarantine),
            SeatState::Free | SeatState::Corrupt => None,
        }
    }

    /// Whether a client has the seat, and a running client would have renewed by now.
    pub fn is_overdue(&self) -> bool {
        self.word.state.is_clients() && self.silence >= VALIDITY_WINDOW
    }

    /// Whether a client has the seat, and nothing says that it has stopped.
    pub fn may_be_running(&self) -> bool {
        self.word.state.is_clients() && !self.is_overdue()
    }

    /// Whether a client has the seat, and has been seen to renew lately.
    pub fn is_running(&self) -> bool {
        self.may_be_running() && self.has_renewed
    }
}

#[cfg(test)]
mod tests {
    use super::super::evidence::{Scan, ServiceHistory};
    use super::*;

    #[test]
    fn a_word_that_may_have_wrapped_while_we_were_away_is_timed_afresh() {
        let geometry = Geometry::new(64);
        let word = LeaseWord::FORMATTED.next_generation(SeatState::Live);
        let almost = geometry.lease - Duration::from_millis(1);
        let seen = Observation { silence: almost, ..Observation::first(0, word, Instant(0)) };
        let silence_after = |absence| {
            let now = Instant(0) + absence;
            let evidence =
                ServiceHistory::default().record_scan(Scan::default(), now, geometry.lease);
            seen.after(word, &evidence, &geometry).silence
        };
        assert!(silence_after(geometry.lease) > almost);
        assert_eq!(silence_after(Duration::from_secs(3_600)), Duration::ZERO);
    }
}
