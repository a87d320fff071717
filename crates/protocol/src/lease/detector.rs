//! Watching other seats, and reclaiming those that stand still.
//!
//! In quiet times a client looks only at the few seats after its own. That is enough as long as
//! one of them has a running client, which watches those after it in turn. When none has, or one
//! misses a renewal, it looks at every seat until all is well again. A warden always does.

use std::cell::Cell;
use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{Either, select};
use futures_util::stream::FuturesUnordered;
use keelring_verbs::{Pending, WorkList};

use super::reclaim::{end_quarantine, reclaim};
use crate::layout::{LeaseWord, SeatState};
use crate::timing::{RECLAIMER_LEASE, SCAN_PERIOD};
use crate::{Connection, Fault, Instant};

/// The seats that a client watches in quiet times.
const NEIGHBOURS: u32 = 16;

/// Between two looks further apart than this, we or the server may have been away, so that time
/// counts against nobody's lease.
const GAP_MAX: Duration = Duration::from_millis(750);

/// A running holder renews more often than this, even on a slow server. Were it shorter, a busy
/// fleet would all widen their watch at once, and make itself busier.
const OVERDUE: Duration = Duration::from_millis(500);

/// A client looks at every seat at least once in this many looks. If the neighbour that watched a
/// dead seat dies too, we have then timed most of that seat's lease already.
const FULL_SCAN_EVERY: u32 = 8;

/// At most about this many suspicious clients look at every seat in one period.
const SUSPICIOUS_MAX: u32 = 700;

/// Reclaims that a warden runs at once. A client has workers to serve, and runs fewer unless too
/// few others are left to share them.
const RECLAIMS_MAX: usize = 8;
const RECLAIMS_MIN: usize = 2;

/// After losing this many races for dead seats, a failure detector waits for its next look.
/// Otherwise each of a thousand failure detectors would try each of a thousand seats.
const RACES_MAX: usize = 4;

/// One client's watch over one server. It outlives sessions.
#[derive(Default)]
pub(crate) struct FailureDetector {
    format_id: u64,
    seats: Vec<Option<Observation>>,
    scans: u32,
    neighbours_only: bool,
    scanned_at: Instant,
    /// For how long, in all, we have been running and the server answering.
    watched: Duration,
}

#[derive(Clone, Copy)]
struct Observation {
    lease_word: LeaseWord,
    at: Instant,
    /// The failure detector's `watched` at that time.
    watched: Duration,
    /// How long we have watched since the CAS that wrote this lease word was posted, at least.
    still: Duration,
    /// Whether we have ever seen it change.
    moved: bool,
}

impl Observation {
    fn is_overdue(&self) -> bool {
        self.lease_word.state.is_leased()
            && (self.still >= OVERDUE || self.lease_word.state != SeatState::Live)
    }

    fn is_running(&self) -> bool {
        self.lease_word.state == SeatState::Live && self.moved && self.still < OVERDUE
    }
}

impl FailureDetector {
    /// Watches and reclaims until the session fails.
    pub async fn run(&mut self, conn: &Connection) -> Result<Infallible, Fault> {
        if self.format_id != conn.layout.format_id {
            let seats = vec![None; conn.layout.geometry.seats as usize];
            *self = FailureDetector {
                format_id: conn.layout.format_id,
                seats,
                ..FailureDetector::default()
            };
        }
        let races_lost = &Cell::new(0);
        let mut jobs = FuturesUnordered::<Pending<Result<(), Fault>>>::new();
        loop {
            let seen = alongside(&mut jobs, self.scan(conn)).await?;
            let seated = conn.own_seat.get().is_some();
            let (served, mut dead): (Vec<_>, Vec<_>) = (seen.into_iter())
                .filter_map(|seat| Some((seat, self.expired(conn, seat)?)))
                .partition(|(_, lease_word)| lease_word.state == SeatState::Quarantined);
            if !served.is_empty() {
                jobs.push(Box::pin(end_quarantine(conn, served)));
            }

            let at_once = if seated { self.share_of(dead.len()) } else { RECLAIMS_MAX };
            let lost_before = races_lost.get();
            let period = if seated { SCAN_PERIOD } else { SCAN_PERIOD / 2 };
            let mut tick = conn.runtime.sleep_until(conn.runtime.next_tick(conn.now(), period));
            loop {
                if races_lost.get() - lost_before >= RACES_MAX {
                    dead.clear();
                }
                while jobs.len() < at_once && !dead.is_empty() {
                    let (seat, lease_word) = dead.swap_remove(conn.pick(dead.len()));
                    jobs.push(Box::pin(async move {
                        let won = reclaim(conn, seat, lease_word).await?;
                        races_lost.update(|lost| lost + usize::from(!won));
                        Ok(())
                    }));
                }
                match select(&mut tick, jobs.next()).await {
                    Either::Left(_) => break,
                    Either::Right((Some(outcome), _)) => outcome?,
                    Either::Right((None, _)) => break tick.await,
                }
            }
        }
    }

    /// How many of the dead seats a client reclaims at once.
    fn share_of(&self, dead: usize) -> usize {
        if dead <= RECLAIMS_MIN {
            return RECLAIMS_MIN;
        }
        let others = self.seats.iter().flatten().filter(|seat| seat.is_running()).count();
        (dead / (others + 1)).clamp(RECLAIMS_MIN, RECLAIMS_MAX)
    }

    /// Reads the lease words that need watching, and lists the seats among them that are not free.
    async fn scan(&mut self, conn: &Connection) -> Result<Vec<u16>, Fault> {
        let count = conn.layout.geometry.seats;
        let own = conn.own_seat.get();
        let next = own.map_or(0, |own| (u32::from(own) + 1) % count);
        let neighbours = NEIGHBOURS.min(count - 1);
        self.scans = self.scans.wrapping_add(1);
        // A new client counts more often: the fleet may be starting around it. A resumed one
        // counts at once, or it would act as if it were alone.
        let is_due = self.scans.is_power_of_two() || self.scans.is_multiple_of(FULL_SCAN_EVERY);
        let full_scan = is_due || conn.clients.get() == 0;
        // In a huge fleet, a suspicion that everybody follows at once would make more seats
        // overdue.
        let spacing = 1 + conn.clients.get() as u32 / SUSPICIOUS_MAX;
        let is_suspicious = !self.neighbours_only && self.scans.is_multiple_of(spacing);
        let wide = full_scan || is_suspicious || own.is_none();
        let (first, len) = if wide { (0, count) } else { (next, neighbours) };

        let mut work = WorkList::new();
        work.label("watch");
        let before_wrap = len.min(count - first);
        let reads = [(first, before_wrap), (0, len - before_wrap)].into_iter();
        let reads: Vec<_> = (reads.filter(|(_, len)| *len > 0))
            .map(|(from, len)| {
                (from, work.read(conn.layout.lease_word(from as u16), 8 * len as usize))
            })
            .collect();
        let replies = conn.post_and_read_counters(work).await?;

        let (now, mut seen) = (conn.now(), Vec::new());
        let gap = now - std::mem::replace(&mut self.scanned_at, now);
        self.watched += if gap <= GAP_MAX { gap } else { Duration::ZERO };
        for (from, read) in reads {
            for (seat, word) in (from as u16..).zip(replies.words(read)) {
                let lease_word = LeaseWord::from_word(word);
                let watched =
                    lease_word.state != SeatState::Free && Some(seat) != conn.own_seat.get();
                let observation = &mut self.seats[usize::from(seat)];
                *observation =
                    watched.then(|| observe(*observation, lease_word, now, self.watched));
                seen.extend(watched.then_some(seat));
            }
        }

        let observations = || seen.iter().filter_map(|&seat| self.seats[usize::from(seat)]);
        if wide {
            conn.clients
                .set(1 + observations().filter(|s| s.lease_word.state == SeatState::Live).count());
        }
        // Only trouble nearby raises suspicion, but it lasts until there is none anywhere.
        let near = || (0..neighbours).filter_map(|i| self.seats[((next + i) % count) as usize]);
        self.neighbours_only = near().any(|s| s.is_running())
            && !near().any(|s| s.is_overdue())
            && (self.neighbours_only || wide && !observations().any(|s| s.is_overdue()));
        Ok(seen)
    }

    /// The seat's lease word, if it has stood still for as long as its state allows.
    fn expired(&self, conn: &Connection, seat: u16) -> Option<LeaseWord> {
        let Observation { lease_word, still, .. } = self.seats[usize::from(seat)]?;
        let geometry = &conn.layout.geometry;
        let allowed = match lease_word.state {
            SeatState::Live | SeatState::Resuming => geometry.lease,
            SeatState::Fenced | SeatState::Reclaiming => RECLAIMER_LEASE,
            SeatState::Quarantined => geometry.quarantine,
            SeatState::Free | SeatState::Corrupt => return None,
        };
        // The margin is for clocks that drift. A client also gives a warden the first chance.
        let warden_head_start = conn.own_seat.get().map_or(Duration::ZERO, |_| SCAN_PERIOD / 2);
        (still >= allowed + allowed / 100 + warden_head_start).then_some(lease_word)
    }
}

fn observe(
    before: Option<Observation>,
    lease_word: LeaseWord,
    at: Instant,
    watched: Duration,
) -> Observation {
    let Some(before) = before else {
        return Observation { lease_word, at, watched, still: Duration::ZERO, moved: false };
    };
    // A quarantine only waits for time to pass, whoever was running.
    let is_quarantined = lease_word.state == SeatState::Quarantined;
    let counted = if is_quarantined { at - before.at } else { watched - before.watched };
    let still = before.still + counted;
    if lease_word == before.lease_word {
        return Observation { at, watched, still, ..before };
    }
    // A lease runs from when its CAS was posted. One that lands late, perhaps from a client that is
    // long dead, wins only the time that its heartbeat vouches for, on a clock that may be slow.
    let won = before.lease_word.time_until(lease_word).map_or(still, |span| span + span / 100);
    Observation { lease_word, at, watched, still: still.saturating_sub(won), moved: true }
}

/// Runs `main` to its end, and the jobs meanwhile.
async fn alongside<T>(
    jobs: &mut FuturesUnordered<Pending<'_, Result<(), Fault>>>,
    main: impl Future<Output = Result<T, Fault>>,
) -> Result<T, Fault> {
    let mut main = pin!(main);
    loop {
        match select(&mut main, jobs.next()).await {
            Either::Left((outcome, _)) => return outcome,
            Either::Right((Some(outcome), _)) => outcome?,
            Either::Right((None, _)) => return main.await,
        }
    }
}
