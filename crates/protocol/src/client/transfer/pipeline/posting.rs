//! Opening a channel, and putting the next list together.

use std::collections::VecDeque;
use std::sync::Arc;

use keelring_verbs::channel::{Direction, Extent, LIST_BYTES_MAX, LIST_EXTENTS_MAX, LISTS_MAX};

use super::{Finish, Pipeline, Queued};
use crate::client::transfer::host::{TransferHost, Wire};
use crate::client::transfer::job::JobError;
use crate::client::transfer::link_window::HANDSHAKE_LEN;
use crate::client::transfer::path::DataPath;
use crate::client::transfer::pool::{Open, Posted};
use crate::lease::WriteSerials;
use crate::{Instant, planted};

impl<H: TransferHost, T> Pipeline<'_, H, T> {
    /// Opens a channel or posts the next list, and says whether anything changed.
    pub(super) fn post(
        &mut self,
        path: &Arc<DataPath>,
        now: Instant,
        finish: &mut impl Finish<T>,
    ) -> bool {
        let is_unposted = |queued: &Queued<T>| queued.posted < queued.job.extents.len();
        let Some(first) = self.queue.iter().position(is_unposted) else { return false };
        let (direction, lease) = (self.queue[first].job.direction, self.queue[first].job.lease);
        if !self.host.holds(lease) {
            let is_lost = |queued: &Queued<T>| queued.job.lease == lease;
            return self.fail(finish, |queued| is_lost(queued).then_some(JobError::Unreachable));
        }
        // Without the keep-alive, an ended session's WRITE could land long after its repeat.
        let is_in_doubt = |Queued { job, session, .. }: &Queued<T>| {
            job.direction == Direction::Write && session.is_some_and(|at| at != path.opened_at)
        };
        if !path.fences_earlier && is_in_doubt(&self.queue[first]) {
            return self
                .fail(finish, |queued| is_in_doubt(queued).then_some(JobError::Unreachable));
        }
        // The oldest job of a backlog has the least time left. It would expire in flight and cost the
        // new channel too, and the next handshake would leave the same backlog.
        let is_late = |queued: &Queued<T>| {
            queued.job.direction == direction && queued.is_late(now, path.least_round_trip())
        };
        if self.pool.is_shedding(direction, now)
            && !planted!("late-writes-are-posted")
            && self.fail(finish, |queued| is_late(queued).then_some(JobError::TimedOut))
        {
            return true;
        }
        let is_turn_over = self.is_turn_over();
        let slot = &mut self.borrowed.as_mut().expect("a slot is borrowed").open;
        let Some(open) = slot else {
            if now < self.reopen_at {
                return false;
            }
            let Some(room) = path.window.reserve(HANDSHAKE_LEN, &mut self.refused_at, now) else {
                return false;
            };
            match self.host.open(path, self.pool.class()) {
                Ok(wire) => *slot = Some(Open::new(wire, path.clone(), room, now)),
                Err(error) => self.broke(&error, path, now, finish),
            }
            return true;
        };
        if !Arc::ptr_eq(&open.path, path) {
            // The slot that we have just borrowed has a channel of another session.
            return true;
        }
        // Nothing is posted before the handshake ends, so until then a job can leave at no cost.
        let is_full = open.lists.len() == LISTS_MAX || !open.lists.is_empty() && is_turn_over;
        let Queued { job, posted, completed, .. } = &self.queue[first];
        let could_overtake = job.fence.is_some_and(|at| (completed + 1..=*posted).contains(&at));
        if is_full || !open.wire.is_connected() || could_overtake && !open.wire.is_ordered() {
            return false;
        }
        // Later serials must not overwrite one that a restore has undone, before anybody has missed it.
        let is_due = |at: &&Arc<WriteSerials>| {
            direction == Direction::Write
                && at.is_check_due()
                && !planted!("serials-overwritten-unchecked")
        };
        if let Some(check) = path.serials.as_ref().filter(is_due).and_then(|at| at.begin_check()) {
            let Some(permit) = path.admit(Direction::Read, now) else { return true };
            if open.lists.is_empty() {
                open.silence.reset(now);
                (self.moved_at, self.looked_at) = (now, None);
            }
            open.wire.post_checked(&[], &check);
            let (permit, check) = (Some(permit), Some(check));
            open.lists.push_back(Posted {
                permit,
                serial: None,
                check,
                extents: 0,
                bytes: 0,
                room: None,
                at: now,
            });
            return true;
        }
        let Some(permit) = path.admit(direction, now) else { return true };

        let wanted = unposted_len(&self.queue, first).min(open.window.list_bytes(now));
        let Some(room) = path.window.reserve(wanted, &mut self.refused_at, now) else {
            return false;
        };
        let Some(bytes) = gather(&mut self.queue, first, room.len, path, &mut self.list) else {
            let mut places = 0..;
            return self
                .fail(finish, |_| (places.next() == Some(first)).then_some(JobError::NoSuchPage));
        };
        if bytes == 0 {
            return false;
        } else if open.lists.is_empty() {
            open.silence.reset(now);
            (self.moved_at, self.looked_at) = (now, None);
        }
        self.turn_bytes += bytes;
        // A job's last list speaks for the full ones before it.
        let is_full = self.list.len() == LIST_EXTENTS_MAX || bytes == LIST_BYTES_MAX;
        let serials =
            path.serials.as_ref().filter(|_| !is_full || !is_unposted(&self.queue[first]));
        // A word of the allocator's is read atomically only in a list that has nothing else.
        let reads_pages = || {
            self.list.iter().any(|at| at.address >= path.layout().page(0))
                && !planted!("serials-unread-by-reads")
        };
        let (serial, check) = match direction {
            Direction::Write => (serials.and_then(|serials| serials.draw()), None),
            Direction::Read => {
                (None, serials.filter(|_| reads_pages()).and_then(|serials| serials.begin_check()))
            }
        };
        let (permit, extents) = (Some(permit), self.list.len());
        open.lists.push_back(Posted {
            permit,
            serial,
            check,
            extents,
            bytes,
            at: now,
            room: Some(room),
        });
        match open.lists.back().expect("it was just pushed") {
            Posted { serial: Some(serial), .. } => open.wire.post_numbered(&self.list, serial),
            Posted { check: Some(check), .. } => open.wire.post_checked(&self.list, check),
            _ => open.wire.post(direction, &self.list),
        }
        true
    }
}

/// The bytes of the extents that could go in the next list.
fn unposted_len<T>(queue: &VecDeque<Queued<T>>, first: usize) -> usize {
    let extents = queue.range(first..).flat_map(|queued| &queued.job.extents[queued.posted..]);
    extents.take(LIST_EXTENTS_MAX).map(|extent| extent.len).sum()
}

/// Fills `list` with up to `room` bytes of the jobs from `first` on, so that small jobs that are
/// queued together leave together. It gives the bytes, or `None` if the first job has a bad address.
fn gather<T>(
    queue: &mut VecDeque<Queued<T>>,
    first: usize,
    room: usize,
    path: &DataPath,
    list: &mut Vec<Extent>,
) -> Option<usize> {
    let (mut bytes, kind) = (0, (queue[first].job.direction, queue[first].job.lease));
    // A job that was displaced is followed only by jobs that cannot expire before it does.
    let mut not_before = Instant::default();
    list.clear();
    let is_alone = queue[first].goes_alone;
    for (place, queued) in queue.iter_mut().enumerate() {
        let Queued { job, posted, session, was_displaced, goes_alone, .. } = queued;
        let is_apart = place > first && (is_alone || *goes_alone);
        if is_apart
            || place >= first && ((job.direction, job.lease) != kind || job.deadline < not_before)
        {
            break;
        } else if *was_displaced && !planted!("displaced-again-and-again") {
            not_before = not_before.max(job.deadline);
        }
        while let Some(&Extent { address, len, .. }) = job.extents.get(*posted) {
            let is_fenced = job.fence == Some(*posted);
            let must_wait = is_fenced || list.len() == LIST_EXTENTS_MAX || bytes + len > room;
            if must_wait && !list.is_empty() {
                return Some(bytes);
            } else if len > room {
                job.split(*posted, room);
            }
            let Some(address) = path.address(job.direction, address, len) else {
                return (bytes > 0).then_some(bytes);
            };
            list.push(Extent { address, ..job.extents[*posted] });
            *session = Some(path.opened_at);
            (bytes, *posted) = (bytes + len.min(room), *posted + 1);
        }
    }
    Some(bytes)
}
