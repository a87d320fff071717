//! How many bytes of transfers may still be in a link's queue, and how many the link has room for.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use crate::layout::PAGE_SIZE;
use crate::{Instant, planted};

/// The limit on a link whose speed is not known. At 1 Mbit/s this takes 0.4 s, and 1 s of silence ends a session.
const LIMIT_FIRST: usize = 12 * PAGE_SIZE;
const LIMIT_MIN: usize = 4 * PAGE_SIZE;

/// A shaped link lets a short burst through at once, so a delivery earns only so many times its bytes.
const GROWTH_MAX: f64 = 4.0;

/// What was learned of a link holds for this long. Others may fill the link while we are idle.
pub(crate) const MEMORY: Duration = Duration::from_secs(1);

/// Numbers the bytes that any thread posts. A queue keeps its order, so an answer shows that all earlier bytes
/// have left it, or are not in it. Nobody has to give bytes back, and so a stalled thread, a dropped channel or a
/// silent server counts only until something later is answered.
///
/// There is no lock. A race can only make the limit a little too large or too small.
#[repr(align(64))]
pub struct ByteWindow {
    posted: AtomicU64,
    posted_at: AtomicU64,
    crossed: AtomicU64,
    /// The bytes of all completed lists.
    delivered: AtomicU64,
    limit: AtomicUsize,
    limit_until: AtomicU64,
}

/// Where some posted bytes end, and what had been delivered by then.
#[derive(Clone, Copy)]
pub struct Receipt {
    end: u64,
    delivered: u64,
}

impl Default for ByteWindow {
    fn default() -> Self {
        let (posted, posted_at, crossed, delivered, limit_until) = Default::default();
        ByteWindow { posted, posted_at, crossed, delivered, limit: LIMIT_FIRST.into(), limit_until }
    }
}

impl ByteWindow {
    pub fn limit(&self, now: Instant) -> usize {
        let limit = self.limit.load(Relaxed);
        if now.0 < self.limit_until.load(Relaxed) { limit } else { limit.min(LIMIT_FIRST) }
    }

    /// The room below the limit, rounded up to whole pages.
    pub fn room(&self, now: Instant) -> usize {
        self.room_after(self.posted.load(Relaxed), self.limit(now))
    }

    fn room_after(&self, posted: u64, limit: usize) -> usize {
        let ahead = posted.saturating_sub(self.crossed.load(Relaxed)) as usize;
        limit.saturating_sub(ahead).next_multiple_of(PAGE_SIZE)
    }

    /// Counts as many of the `wanted` bytes as have room below `limit`, if any do.
    pub fn add_below(&self, limit: usize, wanted: usize, now: Instant) -> Option<(usize, Receipt)> {
        let mut len = 0;
        let add = |posted| {
            len = wanted.min(self.room_after(posted, limit));
            (len > 0).then_some(posted + len as u64)
        };
        let start = self.posted.fetch_update(Relaxed, Relaxed, add).ok()?;
        Some((len, self.receipt(start + len as u64, now)))
    }

    /// Counts bytes, whether or not they have room.
    pub fn add(&self, len: usize, now: Instant) -> Receipt {
        self.receipt(self.posted.fetch_add(len as u64, Relaxed) + len as u64, now)
    }

    fn receipt(&self, end: u64, now: Instant) -> Receipt {
        self.posted_at.store(now.0, Relaxed);
        Receipt { end, delivered: self.delivered.load(Relaxed) }
    }

    pub fn answered(&self, receipt: Receipt) {
        self.crossed.fetch_max(receipt.end, Relaxed);
    }

    /// Hears that something uncounted was answered, which was posted at this time.
    pub fn answered_after(&self, posted_at: Instant) {
        let end = self.posted.load(Relaxed);
        if self.posted_at.load(Relaxed) < posted_at.0 {
            self.crossed.fetch_max(end, Relaxed);
        }
    }

    /// Hears that a list of so many bytes has completed, and that it could have taken `slack` times as long.
    pub fn learn(&self, receipt: Receipt, len: usize, slack: f64, now: Instant) {
        let delivered =
            self.delivered.fetch_add(len as u64, Relaxed) + len as u64 - receipt.delivered;
        let (fitting, limit) =
            ((delivered as f64 * slack.min(GROWTH_MAX)) as usize, self.limit(now));
        if slack < 1.0 {
            self.limit.store(fitting.clamp(LIMIT_MIN, limit), Relaxed);
        } else if fitting >= limit / 2 && !planted!("channels-are-never-earned") {
            // A few bytes are prompt on any link, so they keep no large window open. Nor do they earn much,
            // since the lists that have completed beside them may have crossed long before.
            self.limit.store(fitting.clamp(limit, limit + GROWTH_MAX as usize * len), Relaxed);
            self.limit_until.store((now + MEMORY).0, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tiny_lists_neither_keep_a_window_wide_nor_widen_it() {
        let window = ByteWindow::default();
        let deliver = |len, slack, ms: u64| {
            let now = Instant(ms * 1_000_000);
            window.learn(window.add(len, now), len, slack, now);
            window.limit(now)
        };
        assert_eq!(deliver(1 << 18, 100.0, 0), 1 << 20);
        assert_eq!([deliver(8, 100.0, 900), deliver(8, 100.0, 1_100)], [1 << 20, LIMIT_FIRST]);
        assert_eq!([deliver(1 << 15, 0.1, 2_000), deliver(8, 100.0, 9_000)], [LIMIT_MIN; 2]);
        assert!(deliver(LIMIT_MIN, 100.0, 9_001) >= LIMIT_FIRST);
    }
}
