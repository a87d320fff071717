//! How much of the time between two scans counts against a silent holder.
//!
//! Silence says that a holder is dead only if the holder could have renewed. A failure detector
//! knows nothing of the holder's link, but it does know how the server has treated the detector
//! itself, and whether the node says that it is keeping others waiting. So time counts only between two replies of one session, and it counts in full only while
//! a holder could have done all that it needs, connecting again included, well within its lease.
//!
//! A dead holder and one that is kept out leave the same bytes. So a dead holder's pages wait until the
//! server's trouble has ended, or an operator has evicted that holder.
//!
//! | Situation | How the time counts |
//! |---|---|
//! | The server answers promptly. | In full. |
//! | The detector has no session. | Not at all, so an outage of any length costs nobody a lease. |
//! | The detector may be [cut off with the server](super::horizon). | Only against the clients that have renewed meanwhile. |
//! | The detector was itself paused. | For less than a second. |
//! | The server is slow. | A lease lasts for at least 24 of the detector's round trips. |
//! | Sessions last under 1 s, the node says that it is overloaded, or clients are still coming back from an outage. | Not at all against a client. Against a reclaimer, which has no pages to lose, 16 s count as 1 s or more. |
//! | A session has not yet lasted for ten of the round trips that the holder has published. | Only once it has. A holder publishes a round trip of 20 ms or more. |
//! | A TCP node's listener has been stuck for 10 s. | Not at all. The node ends all sessions. |
//! | The node has lacked files or queue pairs for 10 s. | Not at all. The node ends all sessions, and the clients that were kept out reconnect first. |

use std::time::Duration;

use super::horizon::Isolation;
use crate::base::timing::{
    ADMISSION_GAP_MAX, ADMISSION_SLOWDOWN, BRIEF_SESSION, LEASE_ROUND_TRIPS, SCAN_WAIT_MAX, TICK,
};
use crate::layout::{RelayWord, SeatState};
use crate::{Connection, Instant, planted};

/// A scan that takes this much longer than our quickest has met an outage. Our session has survived
/// that, but the session of a more distant client may not have.
const STALL: Duration = Duration::from_millis(500);

/// The quickest scan rises by this share of the time that passes. So a server that stays slow is at last
/// taken to be slow, and no longer to stall.
const FORGETTING: u32 = 100;

/// What the reply to one scan says about the server.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Scan {
    pub round_trip: Duration,
    /// The server's sum of the absences of clients that have resumed, in milliseconds.
    pub absences: u64,
    pub is_node_behind: bool,
}

impl Scan {
    /// A scan whose reply has just come.
    pub fn answered(conn: &Connection, posted_at: Instant, absences: u64) -> Scan {
        let is_node_behind = conn.session.is_node_behind() && !planted!("behind-counts");
        Scan { round_trip: conn.now() - posted_at, absences, is_node_behind }
    }
}

/// What one scan has shown about the time since the scan before it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Evidence {
    /// All of that time, outages included.
    pub elapsed: Duration,
    /// The part in which the server is known to have been answering.
    served: Duration,
    /// For how long our session has lasted, with those of the watchers that we have relieved.
    pub session_age: Duration,
    /// How long ago a scan of this session last stalled, if one has. It is zero if that was this scan.
    pub since_stall: Option<Duration>,
    /// How long the scan itself took.
    round_trip: Duration,
    /// Whether clients were still coming back from a disturbance that also hit us.
    pub is_admitting: bool,
    /// Whether the node said that it was keeping some of its clients waiting.
    is_node_behind: bool,
    pub(super) isolation: Isolation,
}

impl Evidence {
    /// The same, for a detector that is so isolated.
    pub(super) fn within(self, isolation: Isolation) -> Evidence {
        Evidence { isolation, ..self }
    }

    /// Whether this scan has met an outage.
    pub fn has_stalled(&self) -> bool {
        self.since_stall == Some(Duration::ZERO)
    }

    /// How much silence to count against a lease of this length, on a seat in this state.
    pub fn silence(&self, state: SeatState, lease: Duration) -> Duration {
        let needed = LEASE_ROUND_TRIPS * self.round_trip;
        let may_be_kept_out =
            (self.is_admitting || self.is_node_behind) && state != SeatState::Evicted;
        if needed <= lease && !may_be_kept_out {
            return self.served;
        }
        if may_be_kept_out && state.is_clients() && !planted!("long-queue-evicts") {
            return Duration::ZERO;
        }
        let slowdown = if may_be_kept_out { ADMISSION_SLOWDOWN } else { 1.0 };
        self.served.div_f64(if planted!("slowness-counts") {
            slowdown
        } else {
            needed.div_duration_f64(lease).max(slowdown)
        })
    }
}

/// What a failure detector remembers of how the server has served it.
#[derive(Default)]
pub(crate) struct ServiceHistory {
    scanned_at: Instant,
    session_began_at: Instant,
    /// When a session of ours last began, a scan was slow, or the node was behind.
    disturbed_at: Instant,
    /// How long our quickest scan took, and when one of this session last stalled.
    quickest: Option<Duration>,
    stalled_at: Option<Instant>,
    /// The server's sum of the absences of clients that have resumed, in milliseconds.
    absences: Option<u64>,
    /// Until when more clients are expected back.
    admitting_until: Instant,
    /// The silence that has been counted in this session.
    in_this_session: Duration,
    /// The relay word, if this session has read it.
    relay: Option<RelayWord>,
    /// What the watchers that we have relieved add to the age of our session.
    relieved: Duration,
    /// Whether any client has come back from a broken session during ours.
    has_seen_a_break: bool,
}

impl ServiceHistory {
    /// Says how much of the silence that the last session counted must be taken back. If that
    /// session was brief, a client that is further away than we are may never have got in.
    pub fn begin_session(&mut self, now: Instant) -> Duration {
        let was_brief = self.scanned_at - self.session_began_at < BRIEF_SESSION;
        let counted = std::mem::take(&mut self.in_this_session);
        (self.session_began_at, self.disturbed_at) = (now, now);
        (self.relay, self.relieved) = (None, Duration::ZERO);
        self.stalled_at = None;
        self.has_seen_a_break = self.absences.is_some();
        if was_brief && planted!("brief-sessions-add-up") {
            return counted - counted.div_f64(ADMISSION_SLOWDOWN);
        }
        if was_brief { counted } else { Duration::ZERO }
    }

    /// Takes in the relay word of a scan, ahead of [`record_scan`](Self::record_scan). `uptime` is the
    /// node's at the start of our session.
    ///
    /// A new watcher cannot tell its own youth from a recent outage. But if the word changes, a client
    /// has closed of its own accord during our session, and its session reaches back further. Sessions
    /// that overlap in this way show as much as one long session, unless others have broken meanwhile.
    pub fn relieve(&mut self, relay: RelayWord, uptime: Duration) {
        if self.relay.replace(relay).is_some_and(|before| before != relay) {
            self.relieved = self.relieved.max(uptime.saturating_sub(relay.unbroken_since()));
        }
    }

    /// The relay word as last read, and what we make of it if we close now.
    pub fn hand_over(&self, uptime: Duration) -> Option<(RelayWord, RelayWord)> {
        self.relay.map(|relay| (relay, relay.next(uptime.saturating_sub(self.relieved()))))
    }

    fn relieved(&self) -> Duration {
        if self.has_seen_a_break && !planted!("broken-watch-relayed") {
            Duration::ZERO
        } else {
            self.relieved
        }
    }

    /// Hears that we have added so many milliseconds to the server's sum of absences ourselves.
    pub fn leave_out(&mut self, absence: u64) {
        self.absences = self.absences.map(|sum| sum.wrapping_add(absence));
    }

    /// Takes in a scan that has just been answered. `lease` is the length of a client's lease.
    pub fn record_scan(&mut self, scan: Scan, now: Instant, lease: Duration) -> Evidence {
        let Scan { round_trip, absences, is_node_behind } = scan;
        if round_trip > TICK || is_node_behind {
            self.disturbed_at = now;
        }
        let forgotten =
            if is_node_behind { Duration::ZERO } else { (now - self.scanned_at) / FORGETTING };
        let remembered = self.quickest.map_or(round_trip, |quickest| {
            if planted!("slow-server-stalls-for-ever") { quickest } else { quickest + forgotten }
        });
        let quickest = match planted!("stalls-in-a-row-are-no-outage") {
            false => *self.quickest.insert(remembered.min(round_trip)),
            true => self.quickest.replace(round_trip).unwrap_or(round_trip),
        };
        // A detector that has begun among stalls knows no quick scan, but the node tells it of those.
        let has_stalled =
            round_trip > STALL + if is_node_behind { Duration::ZERO } else { quickest };
        // The stall lasts for as long as the node is behind, since a scan may come just as a pause ends.
        if has_stalled
            || is_node_behind
                && self.stalled_at == Some(self.scanned_at)
                && !planted!("stall-ends-while-the-node-is-behind")
        {
            self.stalled_at = Some(now).filter(|_| !planted!("stall-is-no-outage"));
        }
        // The clients that resumed since the last scan were kept out along with us only if they
        // had been away since our own disturbance. Others' troubles excuse no silent holder.
        let absent = self.absences.replace(absences).map_or(0, |sum| absences.wrapping_sub(sum));
        // Once they have stopped coming, the server is letting everybody in, and the disturbance is over.
        let has_lasted =
            self.scanned_at <= self.admitting_until.max(self.disturbed_at + ADMISSION_GAP_MAX);
        let disturbed_for = if planted!("arrivals-always-count") {
            Duration::ZERO
        } else {
            self.scanned_at - self.disturbed_at
        };
        if (has_lasted || planted!("stragglers-slow-time"))
            && Duration::from_millis(absent) > disturbed_for
        {
            self.admitting_until = now + ADMISSION_GAP_MAX;
        }
        self.has_seen_a_break |= absent > 0;
        let in_session = now - self.scanned_at.max(self.session_began_at);
        let evidence = Evidence {
            elapsed: now - self.scanned_at,
            served: if planted!("outage-counts") {
                now - self.scanned_at
            } else {
                in_session.min(SCAN_WAIT_MAX + round_trip)
            },
            session_age: now - self.session_began_at + self.relieved(),
            since_stall: self.stalled_at.map(|at| now - at),
            round_trip,
            is_admitting: now < self.admitting_until,
            is_node_behind,
            isolation: Isolation::default(),
        };
        self.scanned_at = now;
        self.in_this_session += evidence.silence(SeatState::Live, lease);
        evidence
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base::timing::{LEASE, RECONNECT};

    const fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    /// A detector, and the silence that it has counted against a holder who never renews.
    #[derive(Default)]
    struct Watcher {
        history: ServiceHistory,
        now: Instant,
        silence: Duration,
    }

    impl Watcher {
        fn begin_session(&mut self) {
            self.silence -= self.history.begin_session(self.now);
        }

        fn scan_after(&mut self, wait: Duration, scan: Scan) {
            self.now = self.now + wait + scan.round_trip;
            self.silence +=
                self.history.record_scan(scan, self.now, LEASE).silence(SeatState::Live, LEASE);
        }
    }

    /// Scans after each of the waits, and adds up the silence.
    fn silence(round_trip: Duration, waits: impl IntoIterator<Item = Duration>) -> Duration {
        let mut watcher = Watcher::default();
        watcher.begin_session();
        for wait in waits {
            watcher.scan_after(wait, Scan { round_trip, ..Scan::default() });
        }
        watcher.silence
    }

    #[test]
    fn while_the_node_is_behind_a_prompt_detector_counts_nothing() {
        let mut watcher = Watcher::default();
        watcher.begin_session();
        for _ in 0..100 {
            watcher.scan_after(ms(400), Scan { is_node_behind: true, ..Scan::default() });
        }
        assert_eq!(watcher.silence, ms(0));
        // The clients that were kept out now come back one by one.
        for returned in 1..=10 {
            watcher.scan_after(ms(400), Scan { absences: returned * 40_000, ..Scan::default() });
        }
        assert_eq!(watcher.silence, ms(0));
        (0..11).for_each(|_| {
            watcher.scan_after(ms(400), Scan { absences: 400_000, ..Scan::default() })
        });
        assert_eq!(watcher.silence, LEASE);
    }

    #[test]
    fn a_node_that_is_behind_delays_no_eviction_and_stops_no_adoption() {
        let scan = Scan { is_node_behind: true, ..Scan::default() };
        let evidence = ServiceHistory::default().record_scan(scan, Instant(0) + ms(400), LEASE);
        let states = [SeatState::Resuming, SeatState::Evicted, SeatState::Reclaiming];
        assert_eq!(states.map(|state| evidence.silence(state, LEASE)), [0, 400, 25].map(ms));
    }

    /// A client that is 150 ms away needs the reconnection delay and six round trips to come back.
    /// A node that lives for 2 s at a time must not slow recovery down.
    #[test]
    fn a_session_counts_in_full_only_if_a_distant_client_could_have_come_back_in_it() {
        let silence_of_ten_sessions = |length: u64| {
            let mut watcher = Watcher::default();
            for _ in 0..10 {
                watcher.begin_session();
                (0..length / 50).for_each(|_| watcher.scan_after(ms(50), Scan::default()));
                watcher.now = watcher.now + ms(100);
            }
            watcher.begin_session();
            watcher.silence
        };
        let too_brief = (RECONNECT + 6 * ms(150)).as_millis() as u64;
        assert_eq!(silence_of_ten_sessions(too_brief), ms(0));
        assert_eq!(silence_of_ten_sessions(1_000), ms(10_000));
    }

    #[test]
    fn a_stall_lasts_while_the_node_is_behind_although_a_scan_is_prompt() {
        let (mut history, mut now) = (ServiceHistory::default(), Instant(0));
        let scans = [(1, false), (900, true), (1, true), (1, false), (1, true)];
        let stalls = scans.map(|(millis, is_node_behind)| {
            now = now + TICK + ms(millis);
            let scan = Scan { round_trip: ms(millis), is_node_behind, absences: 0 };
            history.record_scan(scan, now, LEASE).has_stalled()
        });
        assert_eq!(stalls, [false, true, true, false, false]);
    }

    #[test]
    fn on_a_prompt_server_all_time_counts() {
        assert_eq!(silence(ms(50), [ms(400); 10]), ms(4_500));
    }

    #[test]
    fn on_a_slow_server_a_lease_is_a_number_of_round_trips() {
        for round_trip in [200, 550, 990].map(ms) {
            let scans = |count| silence(round_trip, vec![ms(0); count as usize]);
            assert!(scans(LEASE_ROUND_TRIPS - 1) < LEASE && LEASE < scans(LEASE_ROUND_TRIPS + 1));
        }
    }

    #[test]
    fn a_pause_of_the_whole_machine_counts_for_less_than_a_second() {
        assert!(silence(ms(0), [ms(60_000)]) < ms(1_000));
    }
}
