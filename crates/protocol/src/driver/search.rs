//! Looking for pages in a ring that seems dry, more and more slowly while there are none.
//!
//! A large fleet of hungry clients would all go for the same few batches, and keep each other from
//! them. So in a large fleet they take turns, and only a few of them sweep.

use std::time::Duration;

use super::{Availability, Desk};
use crate::connection::Lane;
use crate::lease::Seat;
use crate::ring::{Finding, SlotRef, Sweeper};
use crate::timing::back_off_period;
use crate::{Branch, Connection, Fault, Instant};

/// The shortest and longest time between searches while workers wait.
const PAUSE_MIN: Duration = Duration::from_micros(250);
const PAUSE_MAX: Duration = Duration::from_millis(16);

/// The time between searches while nobody waits.
const PAUSE_AHEAD: Duration = Duration::from_millis(32);

/// About how many of a large fleet's takers sweep a ring in one tick.
const SWEEPERS: usize = 32;

/// One of a large fleet looks at a dry ring this often in a turn.
const TRIES: u32 = 4;

pub(super) struct Search {
    sweeper: Sweeper,
    /// What the last sweep found, until the ring is seen to have batches again.
    finding: Availability,
    /// When it began, and the counters then, if it found no batch.
    in_vain: Option<(Instant, Vec<Lane>)>,
    began_at: Instant,
    pause: Duration,
    /// Whether to sweep before we draw again: our last tickets were all blanks, or it is our lot.
    must_sweep: bool,
    /// When we last went for batches, and whether we got any.
    tried: (Instant, bool),
}

impl Search {
    pub fn new() -> Search {
        Search {
            sweeper: Sweeper::default(),
            finding: Availability::Dry,
            in_vain: None,
            began_at: Instant(0),
            pause: Duration::ZERO,
            must_sweep: false,
            tried: (Instant(0), false),
        }
    }

    /// Whether tickets alone are unlikely to find a batch.
    pub fn is_needed(&self, conn: &Connection, seat: &Seat) -> bool {
        self.must_sweep || seat.batches_in_sight(conn) == 0
    }

    /// When we may next go for batches, by ticket or by a search.
    pub fn next_at(&self, conn: &Connection, seat: &Seat, workers_wait: bool) -> Instant {
        let pause = if workers_wait { self.pause } else { PAUSE_AHEAD };
        let at = if self.is_needed(conn, seat) { self.began_at + pause } else { Instant(0) };
        let (tried_at, got_pages) = self.tried;
        if let Some(period) = turn_among_contenders(conn) {
            at.max(conn.runtime.next_tick(tried_at, period))
        } else if !got_pages && conn.is_large_fleet() && seat.batches_in_sight(conn) == 0 {
            // At a ring that stands still, there is no telling how many of a large fleet are
            // waiting.
            at.max(conn.runtime.next_tick(tried_at, back_off_period(conn.clients.get()) / TRIES))
        } else {
            at
        }
    }

    /// The soonest that a worker which begins to wait now could make us go for batches.
    pub fn soonest(&self, conn: &Connection, seat: &Seat) -> Instant {
        let now = conn.now();
        // Among contenders, this turn's few pages will go to the workers that came before it.
        let next_turn =
            turn_among_contenders(conn).map(|period| conn.runtime.next_tick(now, period));
        self.next_at(conn, seat, true).max(next_turn.unwrap_or(now))
    }

    /// Hears how a transaction went that went for batches, by ticket or for skipped batches.
    pub fn after_take(&mut self, conn: &Connection, by_ticket: bool, got_pages: bool) {
        self.must_sweep =
            if conn.is_contended() { is_our_lot(conn) } else { by_ticket && !got_pages };
        self.tried = (conn.now(), got_pages);
        if got_pages {
            self.pause = Duration::ZERO;
        }
    }

    /// What to tell the workers.
    pub fn availability(&mut self, has_batches: bool) -> Availability {
        if has_batches {
            self.finding = Availability::Dry;
            return Availability::Available;
        }
        self.finding
    }

    /// Looks at the counters again, with READs, and sweeps the ring if it is still dry.
    pub async fn run(
        &mut self,
        conn: &Connection,
        seat: &mut Seat,
        desk: &dyn Desk,
    ) -> Result<Vec<SlotRef>, Fault> {
        let now = conn.now();
        (self.began_at, self.tried) = (now, (now, false));
        self.pause = (2 * self.pause).clamp(PAUSE_MIN, PAUSE_MAX);
        if !std::mem::take(&mut self.must_sweep) {
            conn.read_counters().await?;
            let is_unchanged = |(at, lanes): &(Instant, Vec<Lane>)| {
                conn.is_large_fleet()
                    && now < *at + back_off_period(conn.clients.get()) / 2
                    && *lanes == *conn.lanes()
            };
            if self.in_vain.as_ref().is_some_and(is_unchanged) {
                conn.took(Branch::SweepSkipped);
                return Ok(Vec::new());
            }
            self.finding = Availability::Dry;
            if conn.depth() > 0 || conn.is_contended() && !is_our_lot(conn) {
                return Ok(Vec::new());
            }
        }
        (self.finding, self.in_vain) = (Availability::Dry, None);
        let lanes = conn.lanes().clone();
        self.sweeper.corrupt.append(&mut seat.corrupt);
        match self.sweeper.sweep(conn, async || seat.renew_or_yield(conn).await).await? {
            Finding::SkippedBatches(skipped_batches) => return Ok(skipped_batches),
            Finding::Unsure => {}
            // The sweep leaves our own seat out, so our own returns must not be waiting.
            _ if !seat.leaving.is_empty() || desk.has_returns() => {}
            Finding::Empty => self.finding = Availability::Empty(now),
            Finding::Corrupt => self.finding = Availability::Corrupt(now),
        }
        self.in_vain = Some((now, lanes));
        Ok(Vec::new())
    }
}

/// How often each may go for batches, if the ring is contended.
fn turn_among_contenders(conn: &Connection) -> Option<Duration> {
    // Contenders that get nothing do not show, so there are more than we can count.
    conn.is_contended().then(|| back_off_period(conn.clients.get().min(4 * conn.contenders())))
}

/// Draws lots among the contenders for the duty to sweep.
fn is_our_lot(conn: &Connection) -> bool {
    let is_ours = conn.pick(conn.contenders()) < SWEEPERS;
    if is_ours {
        conn.took(Branch::SweptByLot);
    }
    is_ours
}
