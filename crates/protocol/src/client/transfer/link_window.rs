//! How many bytes all of a session's channels may have on their way.
//!
//! Renewals wait in the same queue as those bytes, whichever threads, channels and servers they belong to. So
//! every list, handshake and probe needs [`Room`] in two windows: its session's, and one for the whole client,
//! whose servers may all be behind one link. Each allows what has lately been delivered in a round trip and
//! [`QUEUE_DELAY_MAX`]. A session can always post a page, so no server can stop another.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::base::timing::{QUEUE_DELAY_MAX, TRANSFER_LOOK};
use crate::connection::{ByteWindow, Receipt};
use crate::layout::PAGE_SIZE;
use crate::{Instant, planted};

/// About what a channel's handshake takes on the wire, and the least that a list does.
pub(super) const HANDSHAKE_LEN: usize = 1 << 10;
const LIST_LEN_MIN: usize = 256;

/// Nothing wakes a transfer when there is room. It asks again after a quarter of its wait, within these bounds.
const POLL_MIN: Duration = Duration::from_micros(20);
const POLL_MAX: Duration = Duration::from_millis(10);

/// Transfers go in order once they have waited for this long. Keeping order leaves a wide link idle.
const WAIT_UNORDERED_MAX: Duration = Duration::from_millis(50);

/// One session's share of the link. Any thread may use it, and it has no lock.
#[derive(Default)]
pub(super) struct LinkWindow {
    session: ByteWindow,
    client: Arc<ByteWindow>,
    /// Since when the transfer that goes next has waited, and until when it keeps that place without asking.
    eldest: [AtomicU64; 2],
    /// When a probe may next pass a full window.
    probe_at: AtomicU64,
}

/// The right to post some bytes. Dropping it is harmless.
#[derive(Clone, Copy)]
pub(super) struct Room {
    pub len: usize,
    in_session: Receipt,
    in_client: Receipt,
}

impl LinkWindow {
    pub fn new(client: Arc<ByteWindow>) -> LinkWindow {
        let client = if planted!("servers-share-no-window") { Arc::default() } else { client };
        LinkWindow { client, ..LinkWindow::default() }
    }

    /// When a transfer that has waited for room `since` then should ask again.
    pub fn poll_at(since: Instant, now: Instant) -> Instant {
        now + ((now - since) / 4).clamp(POLL_MIN, POLL_MAX)
    }

    /// Gives room for up to `wanted` bytes, or notes since when the transfer has been refused. Those that have
    /// waited for long go in order, or the thread whose list has just made room would always take it.
    pub fn reserve(
        &self,
        wanted: usize,
        refused_at: &mut Option<Instant>,
        now: Instant,
    ) -> Option<Room> {
        let ([eldest, kept_until], since) = (&self.eldest, *refused_at.get_or_insert(now));
        if now.0 < kept_until.load(Relaxed) && eldest.load(Relaxed) < since.0 {
            return None;
        }
        let room = self.take(wanted.max(LIST_LEN_MIN), now);
        if now - since >= WAIT_UNORDERED_MAX && !planted!("room-goes-to-the-quickest") {
            // When the eldest has its room, all who were waiting get the time to ask once more.
            let (first, polls) = if room.is_some() { (now.0 - 1, 1) } else { (since.0, 2) };
            eldest.store(first, Relaxed);
            kept_until.store((now + polls * POLL_MAX).0, Relaxed);
        }
        room.inspect(|_| *refused_at = None)
    }

    /// Gives room for a probe, or for its channel. One passes a full window now and then, because only an
    /// answer can show that the server lives, and that the bytes ahead are not in the queue. No other takes
    /// room for which transfers are waiting.
    pub fn reserve_for_probe(&self, len: usize, now: Instant) -> Option<Room> {
        let len = len.max(LIST_LEN_MIN);
        let is_awaited = now.0 < self.eldest[1].load(Relaxed);
        (!is_awaited).then(|| self.take(len, now)).flatten().or_else(|| {
            let next = |at| (at <= now.0).then_some((now + TRANSFER_LOOK).0);
            self.probe_at.fetch_update(Relaxed, Relaxed, next).ok()?;
            Some(Room {
                len,
                in_session: self.session.add(len, now),
                in_client: self.client.add(len, now),
            })
        })
    }

    fn take(&self, wanted: usize, now: Instant) -> Option<Room> {
        let LinkWindow { session, client, .. } = self;
        let fitting = wanted.min(session.room(now));
        if let Some((len, in_client)) = client.add_below(client.limit(now), fitting, now) {
            return Some(Room { len, in_session: session.add(len, now), in_client });
        }
        let assured = if planted!("every-channel-at-once") { 1 << 30 } else { PAGE_SIZE };
        let (len, in_session) = session.add_below(assured, wanted, now)?;
        Some(Room { len, in_session, in_client: client.add(len, now) })
    }

    /// Hears that a list, a handshake or a probe was answered.
    pub fn answered(&self, room: Room) {
        self.session.answered(room.in_session);
        self.client.answered(room.in_client);
    }

    /// Hears that a list has delivered so many bytes, on a link whose empty round trip is `least`.
    pub fn completed(
        &self,
        room: Room,
        len: usize,
        posted_at: Instant,
        now: Instant,
        least: Duration,
    ) {
        let slack = (least + QUEUE_DELAY_MAX).div_duration_f64(now - posted_at);
        self.session.learn(room.in_session, len, slack, now);
        self.client.learn(room.in_client, len, slack, now);
    }

    /// Hears that a renewal which was posted at this time has won.
    pub fn renewed(&self, posted_at: Instant) {
        self.session.answered_after(posted_at);
        self.client.answered_after(posted_at);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIST: usize = 8 * PAGE_SIZE;

    fn at(ms: u64) -> Instant {
        Instant(ms * 1_000_000)
    }

    /// Takes all the room that there is.
    fn fill(window: &LinkWindow, now: Instant) -> usize {
        std::iter::from_fn(|| window.reserve(LIST, &mut None, now)).map(|room| room.len).sum()
    }

    #[test]
    fn a_silent_server_keeps_its_room_only_until_another_has_answered() {
        let client = Arc::<ByteWindow>::default();
        let limit = client.limit(at(0));
        let [silent, healthy] = [client.clone(), client].map(LinkWindow::new);
        assert_eq!([fill(&silent, at(1)), fill(&healthy, at(2))], [limit, PAGE_SIZE]);
        healthy.renewed(at(1));
        assert_eq!(fill(&healthy, at(3)), 0);
        healthy.renewed(at(3));
        assert_eq!(fill(&healthy, at(4)), limit);
    }

    #[test]
    fn one_probe_passes_the_lists_of_stalled_threads_and_frees_their_room() {
        let window = LinkWindow::default();
        fill(&window, at(1));
        let probe = window.reserve_for_probe(8, at(30)).unwrap();
        assert!(window.reserve_for_probe(8, at(31)).is_none());
        window.answered(probe);
        assert!(fill(&window, at(32)) > 0);
    }
}
