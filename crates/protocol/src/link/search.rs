//! Looking for pages in a ring that seems dry, more and more slowly while there are none.
//!
//! A crowd of hungry clients would all go for the same few batches, and keep each other from them.
//! So in a crowd they take turns, and only a few of them sweep.

use std::time::Duration;

use super::{Desk, Supply};
use crate::remote::Lane;
use crate::ring::{Finding, Place, Sweeper};
use crate::seat::Seat;
use crate::timing::turn;
use crate::{Branch, Fault, Instant, Remote};

/// The shortest and longest time between searches while workers wait.
const PAUSE_MIN: Duration = Duration::from_micros(250);
const PAUSE_MAX: Duration = Duration::from_millis(16);

/// The time between searches while nobody waits.
const PAUSE_AHEAD: Duration = Duration::from_millis(32);

/// About how many of a crowd's takers sweep a ring in one tick.
const SWEEPERS: usize = 32;

/// One of a crowd looks at a dry ring this often in a turn.
const TRIES: u32 = 4;

pub(super) struct Search {
    sweeper: Sweeper,
    /// What the last sweep found, until the ring is seen to have batches again.
    finding: Supply,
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
            finding: Supply::Dry,
            in_vain: None,
            began_at: Instant(0),
            pause: Duration::ZERO,
            must_sweep: false,
            tried: (Instant(0), false),
        }
    }

    /// Whether tickets alone are unlikely to find a batch.
    pub fn is_needed(&self, remote: &Remote, seat: &Seat) -> bool {
        self.must_sweep || seat.batches_in_sight(remote) == 0
    }

    /// When we may next go for batches, by ticket or by a search.
    pub fn next_at(&self, remote: &Remote, seat: &Seat, workers_wait: bool) -> Instant {
        let pause = if workers_wait { self.pause } else { PAUSE_AHEAD };
        let at = if self.is_needed(remote, seat) { self.began_at + pause } else { Instant(0) };
        let (tried_at, got_pages) = self.tried;
        if let Some(period) = turn_among_rivals(remote) {
            at.max(remote.host.next_tick(tried_at, period))
        } else if !got_pages && remote.is_crowded() && seat.batches_in_sight(remote) == 0 {
            // At a ring that stands still, there is no telling how many of a crowd are waiting.
            at.max(remote.host.next_tick(tried_at, turn(remote.clients.get()) / TRIES))
        } else {
            at
        }
    }

    /// The soonest that a worker which begins to wait now could make us go for batches.
    pub fn soonest(&self, remote: &Remote, seat: &Seat) -> Instant {
        let now = remote.now();
        // Among rivals, this turn's few pages will go to the workers that came before it.
        let next_turn = turn_among_rivals(remote).map(|period| remote.host.next_tick(now, period));
        self.next_at(remote, seat, true).max(next_turn.unwrap_or(now))
    }

    /// Hears how a trade went that went for batches, by ticket or for stragglers.
    pub fn after_take(&mut self, remote: &Remote, by_ticket: bool, got_pages: bool) {
        self.must_sweep =
            if remote.is_contested() { is_our_lot(remote) } else { by_ticket && !got_pages };
        self.tried = (remote.now(), got_pages);
        if got_pages {
            self.pause = Duration::ZERO;
        }
    }

    /// What to tell the workers.
    pub fn supply(&mut self, has_batches: bool) -> Supply {
        if has_batches {
            self.finding = Supply::Dry;
            return Supply::Stocked;
        }
        self.finding
    }

    /// Looks at the counters again, with READs, and sweeps the ring if it is still dry.
    pub async fn run(
        &mut self,
        remote: &Remote,
        seat: &mut Seat,
        desk: &dyn Desk,
    ) -> Result<Vec<Place>, Fault> {
        let now = remote.now();
        (self.began_at, self.tried) = (now, (now, false));
        self.pause = (2 * self.pause).clamp(PAUSE_MIN, PAUSE_MAX);
        if !std::mem::take(&mut self.must_sweep) {
            remote.look().await?;
            let is_unchanged = |(at, lanes): &(Instant, Vec<Lane>)| {
                remote.is_crowded()
                    && now < *at + turn(remote.clients.get()) / 2
                    && *lanes == *remote.lanes()
            };
            if self.in_vain.as_ref().is_some_and(is_unchanged) {
                remote.took(Branch::SweepSkipped);
                return Ok(Vec::new());
            }
            self.finding = Supply::Dry;
            if remote.depth() > 0 || remote.is_contested() && !is_our_lot(remote) {
                return Ok(Vec::new());
            }
        }
        (self.finding, self.in_vain) = (Supply::Dry, None);
        let lanes = remote.lanes().clone();
        self.sweeper.spoiled.append(&mut seat.spoiled);
        match self.sweeper.sweep(remote, async || seat.pace(remote).await).await? {
            Finding::Stragglers(stragglers) => return Ok(stragglers),
            Finding::Unsure => {}
            // The sweep leaves our own seat out, so our own returns must not be waiting.
            _ if !seat.leaving.is_empty() || desk.has_returns() => {}
            Finding::Empty => self.finding = Supply::Empty(now),
            Finding::Spoiled => self.finding = Supply::Spoiled(now),
        }
        self.in_vain = Some((now, lanes));
        Ok(Vec::new())
    }
}

/// How often each may go for batches, if the ring is contested.
fn turn_among_rivals(remote: &Remote) -> Option<Duration> {
    // Rivals that get nothing do not show, so there are more than we can count.
    remote.is_contested().then(|| turn(remote.clients.get().min(4 * remote.rivals())))
}

/// Draws lots among the rivals for the duty to sweep.
fn is_our_lot(remote: &Remote) -> bool {
    let is_ours = remote.pick(remote.rivals()) < SWEEPERS;
    if is_ours {
        remote.took(Branch::SweptByLot);
    }
    is_ours
}
