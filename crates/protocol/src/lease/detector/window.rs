//! Which seats a failure detector reads.
//!
//! The seats form a circle. A client reads the seats after its own, as far as the 16th running
//! client, and relies on those clients for the rest. About 16 clients then read each seat, so a
//! fleet of any size reads the lease words about 16 times in each period, between all its clients.
//!
//! When clients stop, the windows of the survivors before them grow. A client that has no running
//! client left in its window reads every seat at once, so a mass failure is timed in one lease.
//! Clients that do so are at least a window apart, so they are few whatever happens to the fleet.

use std::ops::Range;
use std::time::Duration;

use super::evidence::Evidence;
use super::observation::Observation;
use crate::base::timing::VALIDITY_WINDOW;
use crate::layout::{HolderWord, LeaseWord, SeatState, SequenceWord, TallyWord};
use crate::{Branch, Connection, Instant, planted};

/// How many running clients a window should reach. It grows when it has fewer than half as many.
const SUCCESSORS: usize = 16;

/// The details of seats whose numbers differ only within so many are fetched together.
const NEIGHBOURS: u16 = 64;

/// A seat's words other than its lease word.
pub(super) type Details = (HolderWord, SequenceWord, TallyWord);

#[derive(Default)]
pub(super) struct SeatWindow {
    /// How many seats the next scan reads.
    len: u32,
    /// When the first scan was answered.
    began_at: Option<Instant>,
    /// The seats that the last scan read.
    scanned: [Range<u32>; 2],
    /// An observation of each of those seats that is not free, in the order of their numbers.
    pub observations: Vec<Observation>,
    /// Whether the observations were made in an earlier session.
    pub is_inherited: bool,
    /// The buffer that `observations` had before the last scan.
    earlier: Vec<Observation>,
}

impl SeatWindow {
    /// The seats to read next, in the order of their numbers. The first range is empty unless the
    /// window reaches round the end. Without a seat of its own, a detector reads every seat.
    pub fn ranges(&mut self, conn: &Connection) -> [Range<u32>; 2] {
        let seats = conn.layout.geometry.seats;
        let Some(own) = conn.own.seat.get() else {
            self.len = seats;
            return [0..0, 0..seats];
        };
        self.len = self.len.max(SUCCESSORS as u32).min(seats);
        conn.peers.watched_seats.set(self.len);
        let (first, end) = (u32::from(own) + 1, u32::from(own) + 1 + self.len);
        [0..end.saturating_sub(seats), first..end.min(seats)]
    }

    /// The seats whose details the next scan must read too. The last scan of a client that closes also
    /// reads those that it tallies only then.
    pub fn needs_details(&self, is_last: bool) -> Vec<Range<u32>> {
        let is_needed = |seen: &&Observation| {
            self.is_inherited || seen.needs_details() || is_last && !seen.is_running()
        };
        let seats = Vec::from_iter(self.observations.iter().filter(is_needed).map(|at| at.seat));
        let runs = seats.chunk_by(|one, next| one / NEIGHBOURS == next / NEIGHBOURS);
        runs.map(|run| u32::from(run[0])..u32::from(run[run.len() - 1]) + 1).collect()
    }

    /// Takes in the lease words of a scan of `ranges`, and the details that it read.
    pub fn observe(
        &mut self,
        conn: &Connection,
        ranges: [Range<u32>; 2],
        words: impl Iterator<Item = u64>,
        details: impl Iterator<Item = (u32, Details)>,
        evidence: &Evidence,
    ) {
        let (geometry, now) = (&conn.layout.geometry, conn.now());
        std::mem::swap(&mut self.observations, &mut self.earlier);
        self.observations.clear();
        let (mut earlier, mut details) = (self.earlier.iter().peekable(), details.peekable());
        let age = now - self.began_at.unwrap_or(now);
        for (seat, word) in ranges.iter().cloned().flatten().zip(words) {
            let (word, index) = (LeaseWord::from_word(word), seat as u16);
            if word.state == SeatState::Free || conn.own.seat.get() == Some(index) {
                continue;
            }
            while earlier.next_if(|before| before.seat < index).is_some() {}
            let before = earlier.next_if(|before| before.seat == index);
            while details.next_if(|(at, _)| *at < seat).is_some() {}
            let details = details.next_if(|(at, _)| *at == seat).map(|(_, details)| details);
            let holder = details.map(|(holder, ..)| holder);
            let mut observation = match before {
                Some(before) => before.after(word, evidence, geometry),
                None => Observation::first(index, word, Instant(0)),
            };
            if self.is_inherited
                && !planted!("silence-crosses-rollback")
                && before.is_some_and(|it| !it.is_unchanged(word, holder))
            {
                observation.silence = Duration::ZERO;
            }
            observation.holder = holder.or(observation.holder);
            if let Some((holder, sequence, tally)) = details {
                (observation.distance, observation.term) = (sequence.distance(), holder.term(word));
                let current = TallyWord::of(conn.layout.format_id, word, sequence, holder);
                observation.inherit_tally(tally, current);
            }
            // Clients that come and go may never live to see a reclaim and a quarantine through.
            // So we do not rely on a client that has joined since we began to read its seat,
            // until it has stayed for that long, or for as long as we had by then. Otherwise
            // the clients of a fleet that starts together would all read every seat.
            let was_scanned = self.scanned.iter().any(|range| range.contains(&seat));
            if was_scanned && !before.is_some_and(|before| before.word.state.is_clients()) {
                observation.is_on_our_side = evidence.isolation.has_lasted();
                observation.trusted_from = if planted!("newcomers-trusted") {
                    now
                } else {
                    now + age.min(geometry.lease + geometry.quarantine)
                };
            }
            if observation.inherit_suspicion(geometry) {
                conn.took(Branch::SuspicionInherited);
            }
            self.observations.push(observation);
        }
        (self.scanned, self.is_inherited) = (ranges, false);
    }

    /// About how many clients the server has, ourselves included. Clients sit at random, so the
    /// window is a fair sample. The number is exact while the window has every seat.
    pub fn estimate_clients(&self, conn: &Connection) -> usize {
        let seen = self.observations.iter().filter(|seen| seen.word.state.is_clients()).count();
        let scanned: usize = self.scanned.iter().map(ExactSizeIterator::len).sum();
        1 + seen * conn.layout.geometry.seats as usize / scanned.max(1)
    }

    /// The same for all seats that are not free.
    pub fn estimate_seats_in_use(&self, conn: &Connection) -> usize {
        let scanned: usize = self.scanned.iter().map(ExactSizeIterator::len).sum();
        1 + self.observations.len() * conn.layout.geometry.seats as usize / scanned.max(1)
    }

    /// Fits the window to the clients that are running, and says whether it has grown.
    pub fn resize(&mut self, conn: &Connection) -> bool {
        let Some(own) = conn.own.seat.get().filter(|_| !planted!("watch-never-widens")) else {
            return false;
        };
        let (seats, now, before) = (conn.layout.geometry.seats, conn.now(), self.len);
        let split = self.observations.partition_point(|seen| seen.seat < own);
        let (wrapped, after) = self.observations.split_at(split);
        let trusted = || after.iter().chain(wrapped).filter(|seen| seen.trusted_from <= now);
        let running = || trusted().filter(|seen| seen.is_running());
        let likely = trusted().filter(|seen| seen.may_be_running()).count();
        // A new client has had no time to see anybody renew. If that made it read every seat, then after
        // a restart of the fleet all clients would do so, and fill their cores.
        let is_new = now < *self.began_at.get_or_insert(now) + VALIDITY_WINDOW
            && !crate::planted!("newcomer-reads-every-seat");
        let is_deserted = !is_new && running().next().is_none();

        if let Some(last) = running().nth(SUCCESSORS - 1) {
            self.len = (u32::from(last.seat) + seats - u32::from(own)) % seats;
        } else if is_deserted && self.observations.iter().any(|at| at.is_overdue()) {
            self.len = seats;
        } else if likely < SUCCESSORS / 2 {
            self.len = seats.min(self.len * SUCCESSORS as u32 / likely.max(1) as u32);
        }
        self.len > before
    }
}
