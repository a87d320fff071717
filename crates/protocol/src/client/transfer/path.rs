//! When the contents of pages may be read and written.
//!
//! Workers move the bytes themselves, on the [channels](keelring_verbs::channel) of the driver's
//! session. A [`DataPath`] is all that they share with the driver, and it holds the rules:
//!
//! 1. A list of verbs is posted only inside the validity window, and only on a channel of the
//!    session whose renewal opened that window. The keep-alive ends that channel before the lease
//!    ends, and the node ends it before a later session of ours can give the page away.
//! 2. A list counts as done only if the lease still holds afterwards. A worker that was frozen for
//!    a lease may have read the next holder's bytes.
//! 3. A closing client gives its pages back only when none of its WRITEs is outstanding.
//! 4. The server counts as silent only when nothing has been heard on any connection to it.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, AtomicUsize};
use std::time::Duration;

use keelring_verbs::channel::{ChannelOpener, Direction};

use super::hedge::Delay;
use super::link_window::LinkWindow;
use crate::base::timing::{LEASE, PROBE_AFTER, SILENT_ROUND_TRIPS, VALIDITY_WINDOW};
use crate::layout::{Layout, PAGE_SIZE};
use crate::lease::WriteSerials;
use crate::{Connection, Instant, planted};

/// What the session and its channels together know of their server. Whoever hears from the server
/// goes back to the first state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Liveness {
    /// Nobody is worried.
    Heard,
    /// A transfer has waited too long, and the driver is probing the server.
    Doubted,
    /// The doubt has lasted. Transfers fail at once, unless they are patient.
    Silent,
}

/// The way to one server's pages under one session. Any thread may use it, and it has no lock.
pub struct DataPath {
    channels: Option<Arc<dyn ChannelOpener>>,
    layout: Layout,
    /// When the session began, which tells it from the server's other sessions.
    pub(super) opened_at: Instant,
    /// Whether the node ended all our earlier sessions before it began this one.
    pub(super) fences_earlier: bool,
    /// Numbers the lists of WRITEs, so that the driver can tell if they are undone.
    pub(super) serials: Option<Arc<WriteSerials>>,
    /// Keeps the bytes of all channels from holding up a renewal.
    pub(super) window: LinkWindow,
    /// When the validity window ends. It is zero before the first renewal.
    valid_until: AtomicU64,
    liveness: AtomicU8,
    /// Until when a node that has said goodbye is expected back, or zero.
    expected_until: AtomicU64,
    /// Whether a job has gone to another copy since the server was last heard.
    pub(super) is_late: AtomicBool,
    /// How many doubts have been raised. Each shows that the server was heard after the one before.
    doubts: AtomicUsize,
    /// The session's usual round trip, its least and its recent longest, in nanoseconds.
    round_trips: [AtomicU64; 3],
    ended: AtomicBool,
    /// How many lists of WRITEs are outstanding.
    writes: AtomicUsize,
}

/// The driver's calls.
impl DataPath {
    pub(crate) fn new(conn: &Connection, serials: Option<Arc<WriteSerials>>) -> Arc<DataPath> {
        let (channels, opened_at) = (conn.session.channels(), conn.opened_at);
        let fences_earlier = conn.session.server_hello().keep_alive;
        Arc::new(DataPath {
            channels,
            opened_at,
            fences_earlier,
            serials,
            window: LinkWindow::new(
                conn.link.shared.get().map(|it| it.transfers.clone()).unwrap_or_default(),
            ),
            ..DataPath::bare(conn.layout)
        })
    }

    fn bare(layout: Layout) -> DataPath {
        let (channels, opened_at, fences_earlier, serials) = Default::default();
        let (valid_until, liveness, doubts, round_trips, ended, writes) = Default::default();
        DataPath {
            channels,
            layout,
            opened_at,
            fences_earlier,
            serials,
            window: LinkWindow::default(),
            valid_until,
            liveness,
            expected_until: AtomicU64::new(0),
            is_late: AtomicBool::new(false),
            doubts,
            round_trips,
            ended,
            writes,
        }
    }

    /// Notes when the last successful renewal was posted.
    pub(crate) fn renewed(&self, posted_at: Instant) {
        self.window.renewed(posted_at);
        self.valid_until.store((posted_at + VALIDITY_WINDOW).0, SeqCst);
    }

    /// Notes that the session has had a reply.
    pub(crate) fn answered(&self, conn: &Connection) {
        let round_trips = conn.round_trips.get();
        let spans = [round_trips.usual(), round_trips.least, round_trips.longest()];
        for (place, span) in self.round_trips.iter().zip(spans) {
            place.store(span.as_nanos() as u64, Relaxed);
        }
        self.hear();
    }

    /// Declares the server silent, unless it has been heard since it was doubted.
    pub(crate) fn give_up(&self) {
        self.change_liveness(Liveness::Doubted, Liveness::Silent);
    }

    /// Says until when the server is expected back, or that it no longer is.
    pub(crate) fn expect_back(&self, until: Option<Instant>) {
        self.expected_until.store(until.unwrap_or_default().0, SeqCst);
    }

    /// Ends the path for good, because the session has ended or the client is closing.
    pub(crate) fn end(&self) {
        self.ended.store(true, SeqCst);
    }

    /// Whether no WRITE is outstanding. After [`end`](Self::end), none can begin either.
    pub(crate) fn is_idle(&self) -> bool {
        self.writes.load(SeqCst) == 0 || planted!("close-overtakes-write")
    }
}

/// The workers' calls.
impl DataPath {
    /// Opens the session's channels.
    pub fn channels(&self) -> Option<&dyn ChannelOpener> {
        self.channels.as_deref()
    }

    /// Where everything is on the server.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// Whether the server has been found silent, so that only a patient transfer should try it.
    pub fn is_silent(&self) -> bool {
        self.liveness() == Liveness::Silent
    }

    /// Whether the node has said goodbye, and may still be about to come back.
    pub(super) fn is_expected_back(&self, now: Instant) -> bool {
        now.0 < self.expected_until.load(SeqCst)
    }

    /// How soon the server is likely to answer, if the lease is valid.
    pub fn delay(&self) -> Delay {
        match self.liveness() {
            liveness if liveness == Liveness::Silent || self.has_ended() => Delay::Silent,
            Liveness::Heard if !self.is_late.load(Relaxed) => {
                Delay::Prompt(self.usual_round_trip())
            }
            _ => Delay::Late,
        }
    }

    /// Where `len` bytes are in the region, if `offset` counts from the start of page zero. `None`
    /// if they are not all inside the server's pages. A READ may also reach the allocator's own
    /// memory. That lies before page zero, so its offsets wrap.
    pub(super) fn address(&self, direction: Direction, offset: u64, len: usize) -> Option<u64> {
        let (first, pages) = (self.layout.page(0), u64::from(self.layout.geometry.pages));
        let address = match direction {
            Direction::Read => first.wrapping_add(offset),
            Direction::Write => first.checked_add(offset)?,
        };
        (address.checked_add(len as u64)? <= first + pages * PAGE_SIZE as u64).then_some(address)
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.ended.load(SeqCst)
    }

    /// Whether a list could be posted now.
    pub(super) fn is_valid(&self, now: Instant) -> bool {
        let until = self.valid_until.load(SeqCst);
        let is_open = now.0 < until || planted!("transfer-outside-window") && until > 0;
        is_open && !self.has_ended()
    }

    /// Allows one list to be posted now, if the path is valid.
    pub(super) fn admit(self: &Arc<Self>, direction: Direction, now: Instant) -> Option<Permit> {
        // The count rises before the check, so either a closing driver sees it or the check fails.
        if direction == Direction::Write {
            self.writes.fetch_add(1, SeqCst);
        }
        Some(Permit { path: self.clone(), direction }).filter(|_| self.is_valid(now))
    }

    pub(crate) fn liveness(&self) -> Liveness {
        [Liveness::Heard, Liveness::Doubted, Liveness::Silent][self.liveness.load(Relaxed) as usize]
    }

    /// Notes that something has come from the server. That seldom needs a write.
    pub(crate) fn hear(&self) {
        if self.is_late.load(Relaxed) {
            self.is_late.store(false, Relaxed);
        }
        if self.liveness() != Liveness::Heard {
            self.liveness.store(Liveness::Heard as u8, Relaxed);
        }
    }

    /// Doubts the server, and says whether the caller is the first, who must tell the driver.
    pub(crate) fn doubt(&self) -> bool {
        let is_first = self.change_liveness(Liveness::Heard, Liveness::Doubted);
        self.doubts.fetch_add(is_first.into(), SeqCst);
        is_first
    }

    pub(crate) fn doubts(&self) -> usize {
        self.doubts.load(SeqCst)
    }

    fn change_liveness(&self, from: Liveness, to: Liveness) -> bool {
        self.liveness.compare_exchange(from as u8, to as u8, SeqCst, Relaxed).is_ok()
    }

    pub(crate) fn usual_round_trip(&self) -> Duration {
        Duration::from_nanos(self.round_trips[0].load(Relaxed))
    }

    pub(super) fn least_round_trip(&self) -> Duration {
        Duration::from_nanos(self.round_trips[1].load(Relaxed))
    }

    /// How much longer than a prompt server this one may be silent. A queue that is building up
    /// shows in the longest round trip first, and may double in the next.
    pub(crate) fn slack(&self) -> Duration {
        let longest = Duration::from_nanos(self.round_trips[2].load(Relaxed));
        (SILENT_ROUND_TRIPS * self.usual_round_trip() + 2 * longest).min(LEASE)
    }

    /// How long a channel may make no progress before its transfer doubts the server.
    pub(super) fn probe_after(&self) -> Duration {
        PROBE_AFTER + self.usual_round_trip().min(VALIDITY_WINDOW)
    }
}

/// The right to have one list outstanding. Keep it until the list has completed, or its channel
/// has been dropped.
#[must_use]
pub(super) struct Permit {
    path: Arc<DataPath>,
    direction: Direction,
}

impl Permit {
    /// Says whether a list that had completed by `now` ran while its pages were ours.
    #[must_use]
    pub fn is_still_leased(&self, now: Instant) -> bool {
        let path = &self.path;
        // One validity window of the shortest lease is left over, for clocks that run at different rates.
        let beyond_window = match planted!("transfer-trusts-the-pools-lease") {
            true => path.layout.geometry.lease,
            false => LEASE,
        } - 2 * VALIDITY_WINDOW;
        !path.has_ended() && now < Instant(path.valid_until.load(SeqCst)) + beyond_window
            || planted!("transfer-outlives-lease")
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        if self.direction == Direction::Write {
            self.path.writes.fetch_sub(1, SeqCst);
        }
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
        let path = DataPath::bare(Layout::new(Geometry::new(1024), 0));
        path.renewed(at(ms));
        Arc::new(path)
    }

    #[test]
    fn a_list_needs_the_window_before_and_the_lease_after() {
        let (path, window) = (renewed_at(0), VALIDITY_WINDOW.as_millis() as u64);
        assert!(path.admit(Direction::Read, at(window)).is_none());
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
        assert!(path.admit(Direction::Write, at(1)).is_none());
        assert!(!path.is_idle());
        drop(permit);
        assert!(path.is_idle());
    }
}
