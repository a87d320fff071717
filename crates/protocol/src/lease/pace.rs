//! For how long a seat may leave claims open, which saves half of a visit's round trips.
//!
//! An open take hides nothing, since its pages are in a reserve anyway. But nobody can prove the ring empty
//! until it is committed, and a slot that is claimed ahead is a hole that takers must not reach. So claims stay
//! open only at a *deep* ring: one that would last for several of the seat's visits at the rate at which it is
//! being taken from. No promise about safety rests on that estimate.

use std::time::Duration;

use crate::base::timing::{RENEWAL, RENEWAL_GAP_MIN, TICK};
use crate::{Connection, Instant, planted};

/// The longest time between two visits of a busy client.
const VISIT_PERIOD: Duration = RENEWAL.saturating_add(RENEWAL_GAP_MIN);

/// A deep ring lasts for so many visits. A slot that was claimed ahead may wait for two of them.
const VISITS_IN_A_DEEP_RING: f64 = 2.25;

/// It also has so many batches in each lane, and one for each client, however slowly those are taken.
const BATCHES_IN_A_DEEP_LANE: u64 = 4;

#[derive(Default)]
pub(super) struct Pace {
    /// The ring's count of taken batches at some time, and the batches that were taken in a second before then.
    sample: Option<(Instant, u64)>,
    taken_per_s: Option<f64>,
    /// When the last visit began, and the longest recent time between two visits.
    visited_at: Instant,
    gap: Duration,
    /// When the first and the last visit of a series of gives began, and the most pages that a recent one had.
    series: Option<(Instant, Instant)>,
    pages: usize,
}

impl Pace {
    /// Hears of a visit that has so many pages to give.
    pub fn begin_visit(&mut self, now: Instant, pages: usize) {
        self.gap = (now - self.visited_at).min(VISIT_PERIOD).max(self.gap / 2);
        self.visited_at = now;
        self.series.take_if(|(_, last)| now >= *last + 2 * VISIT_PERIOD);
        if pages > 0 {
            self.series = Some((self.series.map_or(now, |(first, _)| first), now));
            self.pages = pages.max(self.pages - self.pages / 16);
        }
    }

    /// Hears that the ring's counters have just been read.
    pub fn observe(&mut self, conn: &Connection) {
        let (now, taken) = (conn.now(), conn.taken());
        let (since, before) = *self.sample.get_or_insert((now, taken));
        let rate = taken.wrapping_sub(before) as f64 / (now - since).max(TICK).as_secs_f64();
        if now - since >= TICK {
            (self.sample, self.taken_per_s) = (Some((now, taken)), Some(rate));
        } else if let Some(known) = &mut self.taken_per_s {
            *known = known.max(rate);
        }
    }

    /// For how long a take may stay open. It is zero unless the next visit should come by then.
    pub fn horizon(&self, conn: &Connection) -> Duration {
        let shallow = BATCHES_IN_A_DEEP_LANE * u64::from(conn.layout.geometry.lanes);
        let spare = conn.depth().saturating_sub(shallow + conn.peers.clients.get() as u64);
        let lasts_s = match self.taken_per_s {
            _ if planted!("every-ring-is-deep") => f64::MAX,
            Some(rate) if spare > 0 && !planted!("no-ring-is-deep") => spare as f64 / rate,
            _ => return Duration::ZERO,
        };
        let most = 2.0 * VISIT_PERIOD.as_secs_f64();
        let horizon = Duration::from_secs_f64((lasts_s / VISITS_IN_A_DEEP_RING).min(most));
        if horizon >= self.gap { horizon } else { Duration::ZERO }
    }

    /// Whether this visit's claims may stay open.
    pub fn is_ahead(&self, conn: &Connection) -> bool {
        !self.horizon(conn).is_zero()
    }

    /// How many slots to have ready for the next visit. A client that gives only now and then, or in one
    /// burst, would leave them as holes.
    /// All clients together claim at most a quarter of the slots that have no batch.
    pub fn slots_ahead(&self, conn: &Connection) -> usize {
        let is_steady = self.series.is_some_and(|(first, last)| last >= first + TICK)
            || self.series.is_some() && planted!("one-burst-claims-ahead");
        if !is_steady || !self.is_ahead(conn) {
            return 0;
        }
        let (layout, clients) = (&conn.layout, conn.peers.clients.get().max(1));
        let share = (layout.slots() as usize).saturating_sub(conn.depth() as usize) / (4 * clients);
        (self.pages + self.pages / 4).div_ceil(layout.geometry.batch as usize).min(share)
    }

    /// Slots that were claimed ahead by this time, and are still unused, must not wait for another visit.
    pub fn stale(&self, conn: &Connection) -> Instant {
        let age_max = (2 * self.horizon(conn)).saturating_sub(self.gap);
        Instant(conn.now().0.saturating_sub(age_max.as_nanos() as u64))
    }
}
