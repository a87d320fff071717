//! Looking for pages in a ring that seems dry, more and more slowly while there are none.

use std::time::Duration;

use super::{Desk, Supply};
use crate::ring::{Finding, Place, Sweeper};
use crate::seat::Seat;
use crate::{Fault, Instant, Remote};

/// The shortest and longest time between searches while workers wait.
const PAUSE_MIN: Duration = Duration::from_micros(250);
const PAUSE_MAX: Duration = Duration::from_millis(16);

/// The time between searches while nobody waits.
const PAUSE_AHEAD: Duration = Duration::from_millis(32);

pub(super) struct Search {
    sweeper: Sweeper,
    /// What the last search found, until the ring is seen to have batches again.
    finding: Supply,
    began_at: Instant,
    pause: Duration,
    /// Whether our last tickets all named slots without a batch. The ring is then as good as dry.
    drew_blanks: bool,
}

impl Search {
    pub fn new() -> Search {
        Search {
            sweeper: Sweeper::default(),
            finding: Supply::Dry,
            began_at: Instant(0),
            pause: Duration::ZERO,
            drew_blanks: false,
        }
    }

    /// Whether tickets alone are unlikely to find a batch.
    pub fn is_needed(&self, remote: &Remote) -> bool {
        remote.depth() == 0 || self.drew_blanks
    }

    /// When the next search may begin.
    pub fn next_at(&self, workers_wait: bool) -> Instant {
        self.began_at + if workers_wait { self.pause } else { self.pause.max(PAUSE_AHEAD) }
    }

    /// Hears how a trade went.
    pub fn after_trade(&mut self, drew_tickets: bool, got_pages: bool) {
        self.drew_blanks = drew_tickets && !got_pages;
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
        (self.finding, self.began_at) = (Supply::Dry, remote.now());
        self.pause = (2 * self.pause).clamp(PAUSE_MIN, PAUSE_MAX);
        if !std::mem::take(&mut self.drew_blanks) {
            remote.look().await?;
            if remote.depth() > 0 {
                return Ok(Vec::new());
            }
        }
        self.sweeper.spoiled.append(&mut seat.spoiled);
        match self.sweeper.sweep(remote, async || seat.pace(remote).await).await? {
            Finding::Stragglers(stragglers) => return Ok(stragglers),
            // The sweep leaves our own seat out, so our own returns must not be waiting.
            _ if !seat.leaving.is_empty() || desk.tally().outbox > 0 => {}
            Finding::Unsure => {}
            Finding::Empty => self.finding = Supply::Empty(self.began_at),
            Finding::Spoiled => self.finding = Supply::Spoiled(self.began_at),
        }
        Ok(Vec::new())
    }
}
