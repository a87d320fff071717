//! When the contents of pages may be read and written.
//!
//! Workers move the bytes themselves, on the [channels](keelring_verbs::channel) of the driver's
//! session. A [`DataPath`] is all that they share with the driver, and it holds the rules:
//!
//! 1. A list of verbs is posted only inside the validity window, and only on a channel of the
//!    session whose renewal opened that window. The keep-alive ends that session before the lease
//!    ends, and the node ends it before a later session of ours can give the page away.
//! 2. A list counts as done only if the lease still holds afterwards. A worker that was frozen for
//!    a lease may have read the next holder's bytes.
//! 3. A closing client gives its pages back only when none of its WRITEs is outstanding.
//! 4. A transfer waits out a short silence. Once a server has been silent for long, later transfers
//!    fail at once, until the next renewal succeeds.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use keelring_verbs::channel::{ChannelOpener, Direction};
use keelring_verbs::{KEEP_ALIVE, SILENCE_MAX};

use crate::layout::{Layout, PAGE_SIZE};
use crate::timing::VALIDITY_WINDOW;
use crate::{Connection, Instant};

/// Why no list may be posted now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Closed {
    /// The last renewal is old, as after a pause or a lost packet. The next one may be near.
    Lapsed,
    /// The session has ended, or the server is known to be silent. Waiting is pointless.
    Unreachable,
}

/// The way to one server's pages under one session. Any thread may use it, and it has no lock.
#[derive(Debug)]
pub struct DataPath {
    channels: Option<Arc<dyn ChannelOpener>>,
    layout: Layout,
    /// When the validity window ends. It is zero before the first renewal.
    valid_until: AtomicU64,
    /// What `valid_until` was when a transfer found the server silent.
    silent_after: AtomicU64,
    ended: AtomicBool,
    writes: AtomicUsize,
}

impl DataPath {
    pub(crate) fn new(connection: &Connection) -> Arc<DataPath> {
        Arc::new(DataPath::with(connection.session.channels(), connection.layout))
    }

    fn with(channels: Option<Arc<dyn ChannelOpener>>, layout: Layout) -> DataPath {
        let (valid_until, ended, writes) = Default::default();
        let silent_after = AtomicU64::new(u64::MAX);
        DataPath { channels, layout, valid_until, silent_after, ended, writes }
    }

    /// Notes when the last successful renewal was posted.
    pub(crate) fn renewed(&self, posted_at: Instant) {
        self.valid_until.store((posted_at + VALIDITY_WINDOW).0, SeqCst);
    }

    /// Ends all transfers for good, because the session has ended or the client is closing.
    pub(crate) fn end(&self) {
        self.ended.store(true, SeqCst);
    }

    /// Whether no WRITE is outstanding. After [`end`](Self::end), none can begin either.
    pub(crate) fn is_idle(&self) -> bool {
        self.writes.load(SeqCst) == 0
    }

    /// Opens the session's channels.
    pub fn channels(&self) -> Option<&dyn ChannelOpener> {
        self.channels.as_deref()
    }

    /// Where `len` bytes are in the region, if `offset` counts from the start of page zero.
    /// `None` if they are not all inside the server's pages.
    pub fn address(&self, offset: u64, len: usize) -> Option<u64> {
        let pages_len = u64::from(self.layout.geometry.pages) * PAGE_SIZE as u64;
        (offset.checked_add(len as u64)? <= pages_len).then(|| self.layout.page(0) + offset)
    }

    /// The same for a READ, which may also reach the allocator's own memory. That lies before page
    /// zero, so its offsets wrap.
    pub fn address_to_read(&self, offset: u64, len: usize) -> Option<u64> {
        let address = self.layout.page(0).wrapping_add(offset);
        (address.checked_add(len as u64)? <= self.layout.page(self.layout.geometry.pages))
            .then_some(address)
    }

    /// Where everything is on the server.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// Whether the path has ended, so that its channels are of no more use.
    pub fn has_ended(&self) -> bool {
        self.ended.load(SeqCst)
    }

    /// Says whether a list could be posted now.
    ///
    /// # Errors
    ///
    /// The error says whether waiting may help.
    pub fn check(&self, now: Instant) -> Result<(), Closed> {
        let valid_until = self.valid_until.load(SeqCst);
        if self.has_ended() {
            Err(Closed::Unreachable)
        } else if now.0 < valid_until {
            Ok(())
        } else if self.silent_after.load(Relaxed) == valid_until {
            Err(Closed::Unreachable)
        } else {
            Err(Closed::Lapsed)
        }
    }

    /// Allows one list to be posted now.
    ///
    /// # Errors
    ///
    /// The same as for [`check`](Self::check).
    pub fn admit(self: &Arc<Self>, direction: Direction, now: Instant) -> Result<Permit, Closed> {
        // The count rises before the check, so either a closing driver sees it or the check fails.
        if direction == Direction::Write {
            self.writes.fetch_add(1, SeqCst);
        }
        let permit = Permit { path: self.clone(), direction };
        self.check(now).map(|()| permit)
    }
}

/// The right to have one list outstanding. Keep it until the list has completed, or its channel
/// has been dropped.
#[derive(Debug)]
#[must_use]
pub struct Permit {
    path: Arc<DataPath>,
    direction: Direction,
}

impl Permit {
    /// Says whether a list that had completed by `now` ran while its pages were ours.
    #[must_use]
    pub fn is_still_leased(&self, now: Instant) -> bool {
        let path = &self.path;
        // One validity window of the lease is left over, for clocks that run at different rates.
        let beyond_window = path.layout.geometry.lease - 2 * VALIDITY_WINDOW;
        !path.has_ended() && now < Instant(path.valid_until.load(SeqCst)) + beyond_window
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        if self.direction == Direction::Write {
            self.path.writes.fetch_sub(1, SeqCst);
        }
    }
}

/// How long a transfer has waited for its server without progress.
#[derive(Clone, Copy, Debug)]
pub struct Stall {
    looked_at: Instant,
    waited: Duration,
}

impl Stall {
    /// A waiting transfer looks at its path at least this often. When servers are slow, every thread
    /// may be waiting, and more frequent looks would take the processors that the servers need.
    pub const PERIOD: Duration = Duration::from_millis(100);

    /// A longer time between two looks was a pause of our own, and not the server's silence.
    const COUNTED_MAX: Duration = Stall::PERIOD.saturating_mul(2);

    /// A stall that begins now.
    pub fn new(now: Instant) -> Stall {
        Stall { looked_at: now, waited: Duration::ZERO }
    }

    /// When the transfer last looked at its path, or made progress.
    pub fn looked_at(&self) -> Instant {
        self.looked_at
    }

    /// Says whether to give up. While renewals succeed the server is only slow, and gets longer.
    pub fn is_too_long(&mut self, path: &DataPath, now: Instant) -> bool {
        self.waited += (now - std::mem::replace(&mut self.looked_at, now)).min(Stall::COUNTED_MAX);
        let valid_until = path.valid_until.load(SeqCst);
        let is_silent = self.waited >= SILENCE_MAX && now.0 >= valid_until;
        if is_silent {
            path.silent_after.store(valid_until, Relaxed);
        }
        is_silent || self.waited >= KEEP_ALIVE || path.check(now) == Err(Closed::Unreachable)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::Geometry;

    fn at(ms: u64) -> Instant {
        Instant(ms * 1_000_000)
    }

    fn renewed_at(ms: u64) -> Arc<DataPath> {
        let path = DataPath::with(None, Layout::new(Geometry::new(1024), 0));
        path.renewed(at(ms));
        Arc::new(path)
    }

    /// When a transfer that stalls at `from` gives up, if it looks at these times.
    fn gives_up(path: &DataPath, from: u64, looks: impl IntoIterator<Item = u64>) -> Option<u64> {
        let mut stall = Stall::new(at(from));
        looks.into_iter().find(|&ms| stall.is_too_long(path, at(ms)))
    }

    #[test]
    fn a_list_needs_the_window_before_and_the_lease_after() {
        let (path, window) = (renewed_at(0), VALIDITY_WINDOW.as_millis() as u64);
        assert_eq!(path.admit(Direction::Read, at(window)).err(), Some(Closed::Lapsed));
        let permit = path.admit(Direction::Read, at(window - 1)).unwrap();
        assert!(permit.is_still_leased(at(3_999 - window)));
        assert!(!permit.is_still_leased(at(4_000 - window)));
        path.end();
        assert!(!permit.is_still_leased(at(1)));
    }

    #[test]
    fn a_close_waits_for_writes_and_admits_no_more() {
        let path = renewed_at(0);
        let permit = path.admit(Direction::Write, at(1)).unwrap();
        path.end();
        assert_eq!(path.admit(Direction::Write, at(1)).err(), Some(Closed::Unreachable));
        assert!(!path.is_idle());
        drop(permit);
        assert!(path.is_idle());
    }

    #[test]
    fn one_transfer_learns_of_a_silence_for_all_until_the_next_renewal() {
        let path = renewed_at(0);
        assert_eq!(gives_up(&path, 100, (110..).step_by(10)), Some(1_100));
        assert_eq!(path.check(at(1_100)), Err(Closed::Unreachable));
        path.renewed(at(1_200));
        assert_eq!(path.check(at(1_300)), Ok(()));
        assert_eq!(path.check(at(2_200)), Err(Closed::Lapsed));
    }

    #[test]
    fn a_retransmission_or_a_pause_of_our_own_fails_nothing() {
        // ConnectX firmware repeats a lost packet after 537 ms.
        assert_eq!(gives_up(&renewed_at(0), 150, (160..=690).step_by(10)), None);
        assert_eq!(gives_up(&renewed_at(0), 0, (2_000..2_500).step_by(10)), None);
    }

    #[test]
    fn a_channel_that_alone_is_stuck_fails_later_and_says_nothing_about_the_server() {
        let path = renewed_at(0);
        let looks = (10..).step_by(10).inspect(|&ms| path.renewed(at(ms)));
        assert_eq!(gives_up(&path, 0, looks), Some(3_000));
        assert_eq!(path.check(at(4_000)), Err(Closed::Lapsed));
    }
}
