//! What a failure detector knows about one seat, and how much time it counts against the holder.
//!
//! | Situation | How the time counts |
//! |---|---|
//! | The server answers promptly. | In full. |
//! | The detector has no session. | Not at all, so an outage of any length costs nobody a lease. |
//! | The detector was itself paused. | For less than a second. |
//! | The server is slow. | A lease lasts for at least 24 of the detector's round trips. |
//! | The node has restarted, and has not run for as long as a distant client needs to come back. | In full, but silence does not end the lease yet. |
//! | The warden may be cut off, or the node says that it keeps clients waiting. | Only against a client that has ended or was evicted. |

use std::time::Duration;

use super::verdicts::Suspect;
use crate::base::timing::{
    LEASE, LEASE_ROUND_TRIPS, OBSERVATION_AGE_MAX, RECLAIMER_LEASE, SUSPICION, VALIDITY_WINDOW,
    with_drift,
};
use crate::layout::{Geometry, HolderWord, LeaseWord, SeatNote, SeatState};
use crate::{Instant, planted};

/// A client needs so many round trips to resume its seat on a node that has just started.
const RESUMING_ROUND_TRIPS: u32 = 12;

/// The time from one scan to the next.
#[derive(Clone, Copy, Debug)]
pub(super) struct Interval {
    /// When the earlier scan was posted, and when the later one was answered.
    pub from: Instant,
    pub to: Instant,
    /// The time between their replies, and the part of it in which the server is known to have been answering.
    pub elapsed: Duration,
    pub served: Duration,
    /// How long the later scan took.
    pub round_trip: Duration,
    /// Whether a running client may have been able neither to renew nor to plead.
    pub excuses_silence: bool,
}

impl Interval {
    /// How much of it counts against a lease of this length.
    fn against(&self, lease: Duration) -> Duration {
        let slowness = (LEASE_ROUND_TRIPS * self.round_trip).div_duration_f64(lease);
        if slowness <= 1.0 || planted!("slowness-counts") {
            return self.served;
        }
        self.served.div_f64(slowness)
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Observation {
    pub seat: u16,
    pub word: LeaseWord,
    /// The time that counts against the holder. At least this much has passed since the holder
    /// posted the CAS that wrote `word`.
    pub unrenewed: Duration,
    /// The part of that time in which a running client could have renewed or pleaded, since this warden last heard it.
    pub silence: Duration,
    /// Between which times the holder posted that CAS. The first is zero if we have not seen the word before it.
    pub renewed: (Instant, Instant),
    /// The seat's holder word, if we have read that since the seat may last have changed hands.
    pub holder: Option<HolderWord>,
    /// The seat's note, if we have had a reason to read that, and when the READ was posted.
    pub note: Option<(SeatNote, Instant)>,
}

impl Observation {
    pub fn first(seat: u16, word: LeaseWord, now: Instant) -> Observation {
        let [unrenewed, silence] = [Duration::ZERO; 2];
        let renewed = (Instant(0), now);
        Observation { seat, word, unrenewed, silence, renewed, holder: None, note: None }
    }

    /// This observation, brought up to date after a scan that found `word`.
    pub fn after(mut self, word: LeaseWord, interval: &Interval, geometry: &Geometry) -> Self {
        // A quarantine only waits for time to pass, whoever was running.
        if self.word.state == SeatState::Quarantined {
            self.unrenewed += interval.elapsed;
        } else if interval.elapsed >= OBSERVATION_AGE_MAX {
            return Observation::first(self.seat, word, interval.to);
        } else if let Some(allowed) = self.allowed(geometry) {
            let counted = interval.against(allowed);
            self.unrenewed += counted;
            self.silence += if interval.excuses_silence { Duration::ZERO } else { counted };
        }
        if word.under_suspicion() == self.word.under_suspicion() {
            return Observation { word, ..self };
        }
        // A lease runs from when its CAS was posted. A CAS that lands late, perhaps from a client
        // that is long dead, wins only the time that its heartbeat covers.
        // A joiner's first word does not tell one client from another, so it proves nothing.
        // Nor does a heartbeat cover the hours for which a client may have pleaded.
        let is_exact =
            |it: &Duration| *it < LeaseWord::SILENCE_MAX || planted!("long-silence-lingers");
        let covered =
            self.word.time_until(word).filter(|it| is_exact(it) && !self.word.may_be_new());
        let Some(covered) = covered else {
            return Observation::first(self.seat, word, interval.to);
        };
        let won = if planted!("late-cas-renews") { Duration::MAX } else { with_drift(covered) };
        let [unrenewed, silence] = [self.unrenewed, self.silence].map(|it| it.saturating_sub(won));
        let posted_by = Instant(interval.to.0.saturating_sub(unrenewed.as_nanos() as u64));
        let renewed = (interval.from.min(posted_by), posted_by);
        Observation { word, unrenewed, silence, renewed, ..self }
    }

    /// Whether a new session has found the seat as the last session left it. If not, the memory may
    /// have been restored meanwhile, and the silence may have been another client's.
    pub fn is_unchanged(&self, word: LeaseWord, holder: Option<HolderWord>) -> bool {
        (self.holder == holder || planted!("silence-of-another-holder"))
            && self.word.under_suspicion() == word.under_suspicion()
    }

    /// Whether nothing can become due at this seat within a calm period, and the ticks after it.
    pub fn is_calm(&self) -> bool {
        let is_timely = self.word.state.is_clients() && self.unrenewed < VALIDITY_WINDOW;
        is_timely || !self.word.state.is_leased() || planted!("calm-outlasts-a-death")
    }

    /// Whether the next scan must read the seat's holder word too.
    pub fn needs_holder(&self) -> bool {
        self.holder.is_none() || self.word.state.is_clients() && self.unrenewed >= VALIDITY_WINDOW
    }

    /// The client that has the seat, if the holder word names it yet.
    pub fn client(&self) -> Option<u64> {
        self.own_holder().map(HolderWord::client)
    }

    /// That client and the seat's number.
    pub fn clients_seat(&self) -> Option<(u64, u16)> {
        Some((self.client()?, self.seat))
    }

    /// For how long a node must have run before the client could be back, by what that has said of its distance.
    fn time_to_resume(&self) -> Duration {
        let distance = self.note.zip(self.client()).map(|((it, _), client)| it.distance(client));
        RESUMING_ROUND_TRIPS * distance.unwrap_or_default()
    }

    fn own_holder(&self) -> Option<HolderWord> {
        self.holder.filter(|it| self.word.state.is_clients() && !it.is_inherited(self.word))
    }

    /// Whether the word should now be marked as suspected.
    pub fn has_become_suspect(&self) -> bool {
        self.word.state.is_clients() && !self.word.suspected && self.unrenewed >= SUSPICION
    }

    /// Whether the word has stood still for so long that a fence, or the end of the quarantine, would be safe.
    pub fn is_stale(&self, geometry: &Geometry) -> bool {
        self.allowed(geometry).is_some_and(|allowed| self.unrenewed >= with_drift(allowed))
    }

    /// Whether only a verdict of most wardens ends the lease. An eviction is one. A reclaimer, a warden or a command
    /// keeps nobody's data in its seat, and does not plead.
    pub fn needs_verdict(&self, geometry: &Geometry) -> bool {
        let is_spared = match self.word.state {
            SeatState::Evicted => planted!("plea-outweighs-an-eviction"),
            state => state.is_clients() && !planted!("silence-needs-no-poll"),
        };
        is_spared
            && u32::from(self.seat) < geometry.client_seats()
            && !self.own_holder().is_some_and(HolderWord::is_service)
    }

    /// What the other wardens should be asked about, if anything. The node has run for `uptime`.
    pub fn suspect(&self, geometry: &Geometry, uptime: Duration) -> Option<Suspect> {
        let holder =
            self.holder.filter(|_| self.needs_verdict(geometry) && self.is_stale(geometry))?;
        let lease = match planted!("chosen-lease-is-ignored") {
            true => geometry.lease,
            false => geometry.lease.max(holder.term(self.word).lease()),
        };
        let lease = if planted!("pools-lease-is-ignored") { LEASE } else { lease };
        let Observation { seat, word, renewed, unrenewed, .. } = *self;
        let is_overdue = self.silence >= with_drift(lease) && uptime >= self.time_to_resume();
        let word = word.under_suspicion();
        Some(Suspect { seat, word, client: self.client(), lease, is_overdue, renewed, unrenewed })
    }

    fn allowed(&self, geometry: &Geometry) -> Option<Duration> {
        match self.word.state {
            SeatState::Live | SeatState::Resuming | SeatState::Evicted => {
                Some(if planted!("short-lease") { LEASE * 3 / 4 } else { LEASE })
            }
            SeatState::Fenced | SeatState::Reclaiming => {
                Some(if planted!("slow-second-adoption") { LEASE } else { RECLAIMER_LEASE })
            }
            SeatState::Quarantined if planted!("no-quarantine") => Some(Duration::ZERO),
            SeatState::Quarantined => Some(geometry.quarantine),
            SeatState::Free | SeatState::Corrupt => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    fn interval(elapsed: Duration, round_trip: Duration) -> Interval {
        let (from, to) = (Instant(0), Instant(0) + elapsed);
        Interval { from, to, elapsed, served: elapsed, round_trip, excuses_silence: false }
    }

    #[test]
    fn a_word_that_may_have_wrapped_while_we_were_away_is_timed_afresh() {
        let word = LeaseWord::FORMATTED.next_generation(SeatState::Live);
        let seen = Observation { unrenewed: ms(3_000), ..Observation::first(0, word, Instant(0)) };
        let after = |absence| seen.after(word, &interval(absence, ms(0)), &Geometry::new(64));
        assert_eq!([ms(400), ms(3_600_000)].map(|it| after(it).unrenewed), [ms(3_400), ms(0)]);
    }

    #[test]
    fn a_renewal_after_hours_of_pleas_begins_a_whole_lease() {
        let word = LeaseWord::FORMATTED.joined(0).renewed();
        let hours = Duration::from_secs(3 * 3_600);
        let seen = Observation { unrenewed: hours, ..Observation::first(0, word, Instant(0)) };
        let renewed = LeaseWord { heartbeat: word.heartbeat_after(hours), ..word };
        let geometry = Geometry::new(64);
        assert!(!seen.after(renewed, &interval(ms(150), ms(0)), &geometry).is_stale(&geometry));
    }

    #[test]
    fn on_a_slow_server_a_lease_is_a_number_of_round_trips() {
        assert_eq!(interval(ms(450), ms(50)).against(LEASE), ms(450));
        for round_trip in [200, 550, 990].map(ms) {
            let scans = |count: u32| count * interval(round_trip, round_trip).against(LEASE);
            assert!(scans(LEASE_ROUND_TRIPS - 1) < LEASE && LEASE < scans(LEASE_ROUND_TRIPS + 1));
        }
    }
}
