//! Periodic READs that cost no round trip of their own, because they ride on a list that leaves anyway.

use std::cell::Cell;
use std::ops::Range;

use futures_util::future::{Either, select};
use keelring_verbs::{Bytes, Replies, WorkList};

use super::{Connection, pacing};
use crate::Instant;
use crate::base::notify::Notify;

/// A session's place for one rider.
#[derive(Default)]
pub(super) struct Rider {
    /// The READs that are waiting, and the time from which they may leave.
    waiting: Cell<Option<WorkList>>,
    from: Cell<Option<Instant>>,
    /// When their list was posted, and their replies.
    arrived: Cell<Option<(Instant, Replies)>>,
    ended: Notify,
}

/// The READs on one list. However that list ends, the rider hears of it.
pub(super) struct Ride<'a> {
    rider: &'a Rider,
    posted_at: Instant,
    reads: Bytes,
}

impl Connection {
    /// Has `reads` go along with the first list that reads the counters `during` some time. Gives the
    /// time at which that list was posted and their replies, unless no list has carried them.
    pub(crate) async fn ride(
        &self,
        reads: WorkList,
        during: Range<Instant>,
    ) -> Option<(Instant, Replies)> {
        let rider = &self.rider;
        rider.ended.clear();
        rider.arrived.take();
        rider.waiting.set(Some(reads));
        rider.from.set(Some(during.start));
        let first = select(rider.ended.notified(), self.runtime.sleep_until(during.end)).await;
        let has_left = rider.from.take().is_none();
        if has_left && matches!(first, Either::Right(_)) {
            rider.ended.notified().await;
        }
        rider.arrived.take()
    }

    /// Adds the READs that are waiting to a list, unless they are early or that list may be held back.
    pub(super) fn pick_up(&self, work: &mut WorkList) -> Option<Ride<'_>> {
        let (rider, from) = (&self.rider, self.rider.from.get()?);
        let posted_at = self.now();
        if posted_at < from || pacing::rank(work, self.link.allowance.get().is_narrow()).is_some() {
            return None;
        }
        rider.from.take();
        Some(Ride { rider, posted_at, reads: work.append_reads(&rider.waiting.take()?) })
    }
}

impl Ride<'_> {
    pub fn arrive(self, replies: &Replies) {
        self.rider.arrived.set(Some((self.posted_at, Replies::copied(replies.bytes(self.reads)))));
    }
}

impl Drop for Ride<'_> {
    fn drop(&mut self) {
        self.rider.ended.notify();
    }
}
