//! How many bytes a client may put ahead of a renewal, on a link that has proved narrow.
//!
//! Paced READs measure their own window, but commits, scans and sweeps are sent whole. At 500 kbit/s
//! one of those outlasts the session, and is then sent again. So every round trip is timed against the
//! bytes that it had to wait for. A wide link never notices: after a stall, two prompt lists lift the bound.

use std::cell::Cell;
use std::time::Duration;

use keelring_verbs::WorkList;

use super::Connection;
use crate::Instant;

/// The allowance is what the link carries in this time.
const ALLOWANCE_TIME: Duration = Duration::from_millis(200);

const ALLOWANCE_MIN: usize = 4 << 10;

/// An allowance of this size bounds nothing.
const ALLOWANCE_MAX: usize = 512 << 10;

/// Below this allowance, which is about 5 Mbit/s, a link is narrow.
const NARROW: usize = 128 << 10;

/// A round trip that waited for fewer bytes than this measures only the distance.
const EMPTY: usize = 1 << 10;

/// With fewer bytes than this, a short delay says more about the scheduler than about the link.
const TELLING: usize = 32 << 10;

/// A shaped link lets a short burst through at once, so a measurement justifies only so many times its bytes.
pub(super) const GROWTH_MAX: usize = 8;

/// About what a verb itself takes on the wire.
pub(super) const VERB_LEN: usize = 32;

/// About what one moved page adds to a transaction: its id in a batch, in the record and in a checkpoint.
const PAGE_LEN: usize = 10;

/// What a link has been seen to carry. It outlives sessions, since too much may be what ended one.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Allowance(usize);

impl Default for Allowance {
    fn default() -> Self {
        Allowance(ALLOWANCE_MAX)
    }
}

impl Allowance {
    pub fn bytes(self) -> usize {
        self.0
    }

    pub fn is_narrow(self) -> bool {
        self.0 < NARROW
    }

    /// The most pages that each of so many seats may move in one transaction.
    pub fn pages_each(self, seats: usize) -> usize {
        if self.0 == ALLOWANCE_MAX { usize::MAX / 2 } else { self.0 / PAGE_LEN / seats.max(1) }
    }

    /// The allowance after so many bytes have delayed a reply for so long.
    fn after(self, bytes: usize, delay: Duration) -> Allowance {
        let delay = delay.max(Duration::from_nanos(1));
        let carried = (bytes as f64 * ALLOWANCE_TIME.div_duration_f64(delay)) as usize;
        let least = if bytes < TELLING && delay <= ALLOWANCE_TIME { self.0 } else { ALLOWANCE_MIN };
        Allowance(carried.clamp(least, self.0.max(GROWTH_MAX * bytes).min(ALLOWANCE_MAX)))
    }
}

/// One session's measurements.
#[derive(Default)]
pub(crate) struct Link {
    pub allowance: Cell<Allowance>,
    /// How many seats of dead clients are being reclaimed. They share the allowance.
    pub reclaims: Cell<usize>,
    /// The bytes that have been posted, and those of them that are known to have crossed.
    posted: Cell<usize>,
    crossed: Cell<usize>,
    /// When the link was last idle, and how many bytes had been posted by then.
    idle: Cell<(Instant, usize)>,
    /// The last two round trips that waited for hardly any bytes.
    empty: Cell<[Duration; 2]>,
}

impl Link {
    /// The last round trip that waited for hardly any bytes.
    pub(super) fn distance(&self) -> Duration {
        self.empty.get()[0]
    }

    /// Hears of a measurement of the window. A busy link is never idle for long enough to show
    /// otherwise that a stall has passed.
    pub(super) fn has_carried(&self, bytes: usize, took: Duration) {
        self.allowance.update(|old| Allowance(old.0.max(old.after(bytes, took).0)));
    }

    /// Counts a work list that is being posted.
    pub(super) fn count(&self, work: &WorkList, now: Instant) {
        if self.crossed == self.posted {
            self.idle.set((now, self.posted.get()));
        }
        let len = VERB_LEN * work.verbs().len() + work.payload().len() + work.reply_len();
        self.posted.update(|bytes| bytes + len);
    }
}

/// A round trip that is being timed. If it fails or is dropped, it has taken at least so long.
pub(super) struct Crossing<'a> {
    conn: &'a Connection,
    posted_at: Instant,
    /// The session's bytes up to the end of this list, and those of them that had yet to cross.
    end: usize,
    bytes: usize,
    idle: (Instant, usize),
    is_answered: bool,
}

impl<'a> Crossing<'a> {
    pub fn begin(conn: &'a Connection, work: &WorkList) -> Self {
        let posted_at = conn.now();
        conn.link.count(work, posted_at);
        let (end, idle) = (conn.link.posted.get(), conn.link.idle.get());
        let bytes = end - conn.link.crossed.get();
        Crossing { conn, posted_at, end, bytes, idle, is_answered: false }
    }

    pub fn answered(mut self) {
        self.is_answered = true;
    }
}

impl Drop for Crossing<'_> {
    fn drop(&mut self) {
        let (link, took) = (&self.conn.link, self.conn.now() - self.posted_at);
        let [last, before] = link.empty.get();
        let delay = took.saturating_sub(last.min(before));
        if self.is_answered {
            link.crossed.update(|bytes| bytes.max(self.end));
        }
        if self.bytes < EMPTY && self.is_answered {
            link.empty.set([took, if last.is_zero() { took } else { last }]);
        } else if self.bytes >= EMPTY && (self.is_answered || delay > ALLOWANCE_TIME) {
            // Most of the bytes ahead of ours may have crossed before we posted. So the allowance
            // rises only by what the link has carried since it was idle.
            let (old, (idle_at, idle_end)) = (link.allowance.get(), self.idle);
            let proven = old.after(self.end - idle_end, delay + (self.posted_at - idle_at));
            let most = if self.is_answered { old.0.max(proven.0) } else { old.0 };
            link.allowance.set(Allowance(old.after(self.bytes, delay).0.min(most)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_on_a_wide_link_is_forgotten_after_two_prompt_lists() {
        let (stall, prompt) = (Duration::from_millis(900), Duration::from_millis(1));
        let stalled = Allowance::default().after(5_000, stall);
        assert!(stalled.is_narrow());
        assert_eq!(stalled.after(10_000, prompt).after(80_000, prompt).bytes(), ALLOWANCE_MAX);
        assert_eq!(Allowance::default().after(5_000, ALLOWANCE_TIME).bytes(), ALLOWANCE_MAX);
    }
}
