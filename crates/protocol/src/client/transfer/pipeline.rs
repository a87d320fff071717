//! Runs a queue of jobs for one server over one borrowed channel, without ever blocking.
//!
//! A job is finished only when the channel has let go of its memory: each of its lists has
//! completed or is being drained, or the channel has been dropped. Dropping a channel also revokes
//! its WRITEs. So the caller may then reuse its buffer and return its pages, and the jobs that
//! shared the channel can safely post their lists again.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use keelring_verbs::Silence;
use keelring_verbs::channel::{
    ChannelError, Direction, Extent, LIST_BYTES_MAX, LIST_EXTENTS_MAX, LISTS_MAX,
};

use super::host::{TransferHost, Wire};
use super::job::{Job, JobError};
use super::link_window::{HANDSHAKE_LEN, LinkWindow, Room};
use super::path::DataPath;
use super::pool::{Borrowed, ChannelPool, Open, Posted};
use super::slots::{Slots, WaitQueue};
use super::unwritten::Unwritten;
use super::window::SendWindow;
use crate::base::timing::{
    CHANNEL_STUCK, HANDSHAKE_STUCK, QUEUE_DELAY_MAX, RECONNECT, TRANSFER_LOOK,
};
use crate::layout::{FORMAT_WORD, PAGE_SIZE};
use crate::lease::{SerialCheck, WriteSerial, WriteSerials};
use crate::{Instant, planted};

/// A job fails when this many channels have broken under it in a row, while their session lasted.
/// A channel that was idle may have been reset long ago, so the first says nothing.
const BREAKS_MAX: u8 = 2;

/// Nothing wakes a transfer when a renewal succeeds, because the background thread has enough to
/// do. The transfer looks for one this often at first, and then ever more seldom.
const RENEWAL_POLL: Duration = Duration::from_millis(1);

/// Nor does the end of another thread's write wake a job that waits for one of that write's pages.
const CLAIM_POLL: Duration = Duration::from_micros(20);

/// What a pipeline waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaited {
    /// The pipeline has no jobs, and waits for nothing.
    Idle,
    /// The pipeline waits for a free slot in its pool of channels.
    Slot,
    /// The pipeline waits for a renewal that opens a validity window, in this session or the next.
    Renewal,
    /// The pipeline waits for its channel.
    Channel,
    /// Each job waits for another pipeline's write, which has claimed one of that job's pages.
    Claim,
}

/// A job in a pipeline's queue.
struct Queued<'a, T> {
    job: Job,
    unwritten: Unwritten<'a>,
    /// Whose job it is. A job that has failed has no owner, and stays while its READs drain.
    owner: Option<T>,
    queued_at: Instant,
    /// How many of its extents have got how far.
    posted: usize,
    completed: usize,
    breaks: u8,
    /// The session in which the job last posted.
    session: Option<Instant>,
    /// Whether the job has lost its lists to the failure of another.
    was_displaced: bool,
    /// Whether the job has shared a list that was refused, and so shares no other.
    goes_alone: bool,
}

impl<T> Queued<'_, T> {
    fn is_outstanding(&self) -> bool {
        self.completed < self.posted
    }

    /// Whether the job has not begun, and has waited for over half of the time that it could spare.
    /// A job that has time for a full channel's lists is never late.
    fn is_late(&self, now: Instant, round_trip: Duration) -> bool {
        let (waited, left) = (now - self.queued_at, self.job.deadline - now);
        // A job that never had time for a round trip is tried, since that figure may be out of date.
        let needed = if round_trip < waited + left { round_trip } else { Duration::ZERO };
        self.posted == 0 && left < needed + waited.min(LISTS_MAX as u32 * QUEUE_DELAY_MAX)
    }
}

/// A job that has not joined its pipeline's queue, because another write has claimed one of its pages.
struct Blocked<T> {
    job: Job,
    owner: T,
    since: Instant,
}

/// A queue of jobs for one server. `T` tells the pipeline's owner whose job has ended.
pub struct Pipeline<'a, H: TransferHost, T> {
    host: &'a H,
    pool: &'a ChannelPool<H>,
    borrowed: Option<Borrowed<'a, H>>,
    queue: VecDeque<Queued<'a, T>>,
    blocked: Vec<Blocked<T>>,
    /// No queued job's deadline is earlier than this.
    deadline: Instant,
    /// When the first job gives up for the sake of another copy, unless there is progress.
    hedge_at: Instant,
    /// The bytes that were posted since the slot was borrowed.
    turn_bytes: usize,
    /// When the pipeline last made progress, or began to wait.
    moved_at: Instant,
    /// When it last looked into the lack of progress, and when it will next.
    looked_at: Option<Instant>,
    look_at: Instant,
    /// No channel is opened before this, because the last ones broke.
    reopen_at: Instant,
    /// Since when the pipeline has waited for room on the link.
    refused_at: Option<Instant>,
    /// The list that is being put together.
    list: Vec<Extent>,
    waiting: Awaited,
}

/// Hears how each job ended.
pub trait Finish<T>: FnMut(T, Result<(), JobError>) {}
impl<T, F: FnMut(T, Result<(), JobError>)> Finish<T> for F {}

/// The calls of the pipeline's owner.
impl<'a, H: TransferHost, T> Pipeline<'a, H, T> {
    /// A pipeline that has no jobs.
    pub fn new(host: &'a H, pool: &'a ChannelPool<H>) -> Self {
        Pipeline {
            host,
            pool,
            borrowed: None,
            queue: VecDeque::new(),
            blocked: Vec::new(),
            deadline: Instant::NEVER,
            hedge_at: Instant::NEVER,
            turn_bytes: 0,
            moved_at: Instant::NEVER,
            looked_at: None,
            look_at: Instant::NEVER,
            reopen_at: Instant::default(),
            refused_at: None,
            list: Vec::new(),
            waiting: Awaited::Idle,
        }
    }

    /// Queues a job that has at least one extent or piece. Its local memory may be in a channel's hands
    /// until the job is finished or the pipeline is dropped.
    pub fn push(&mut self, job: Job, owner: T) {
        self.admit(Blocked { job, owner, since: self.host.now() });
    }

    /// Puts a job in the queue, or else among the blocked jobs.
    fn admit(&mut self, Blocked { mut job, owner, since }: Blocked<T>) {
        let unwritten = Unwritten::begin(self.host, &mut job);
        let Some(unwritten) = unwritten.filter(|_| !job.extents.is_empty()) else {
            return self.blocked.push(Blocked { job, owner, since });
        };
        if planted!("wrong-page-without-the-keep-alive")
            && job.direction == Direction::Read
            && self.host.path().is_some_and(|path| !path.fences_earlier)
        {
            job.extents[0].address = 0;
        }
        self.deadline = self.deadline.min(job.deadline);
        let (posted, completed, breaks, session, was_displaced, goes_alone) = Default::default();
        self.queue.push_back(Queued {
            job,
            unwritten,
            owner: Some(owner),
            queued_at: since,
            posted,
            completed,
            breaks,
            session,
            was_displaced,
            goes_alone,
        });
    }

    /// Takes all the jobs of a pipeline that waits for a slot, and so has nothing outstanding.
    pub fn take_over(&mut self, other: &mut Self) {
        assert_eq!(other.waiting, Awaited::Slot);
        self.deadline = self.deadline.min(std::mem::replace(&mut other.deadline, Instant::NEVER));
        self.queue.append(&mut other.queue);
        self.blocked.append(&mut other.blocked);
        other.waiting = Awaited::Idle;
    }

    /// Forgets whatever has not been posted yet, so that the jobs end soon.
    pub fn cut_short(&mut self) {
        self.blocked.clear();
        self.queue.retain_mut(|queued| {
            queued.unwritten.cut_short();
            queued.job.extents.truncate(queued.posted);
            if !queued.is_outstanding() && !planted!("cut-read-shows-old-bytes") {
                std::mem::take(&mut queued.unwritten).end(self.host, false);
            }
            queued.is_outstanding()
        });
    }

    /// Makes the deadline of every job pass.
    pub fn expire(&mut self) {
        self.deadline = self.host.now();
        self.queue.iter_mut().for_each(|queued| queued.job.deadline = self.deadline);
        self.blocked.iter_mut().for_each(|blocked| blocked.job.deadline = self.deadline);
    }

    /// Does all that can be done without waiting, and notes what to wait for.
    pub fn advance(&mut self, finish: &mut impl Finish<T>) {
        if self.waiting != Awaited::Idle || self.jobs() > 0 {
            self.waiting = std::iter::repeat_with(|| self.step(finish)).flatten().next().unwrap();
        }
    }

    /// What the last [`advance`](Self::advance) left the pipeline waiting for.
    pub fn waiting(&self) -> Awaited {
        self.waiting
    }

    /// When to advance again at the latest, unless the pipeline is in the queue for a slot.
    pub fn wake_at(&self, now: Instant) -> Instant {
        let ask_at = self.refused_at.map_or(Instant::NEVER, |at| LinkWindow::poll_at(at, now));
        let look_at = self.look_at.min(ask_at);
        let poll = |at: &Blocked<T>| now + ((now - at.since) / 4).clamp(CLAIM_POLL, TRANSFER_LOOK);
        self.blocked.iter().map(poll).fold(self.deadline(), Instant::min).min(match self.waiting {
            Awaited::Idle | Awaited::Claim => Instant::NEVER,
            Awaited::Slot => now + TRANSFER_LOOK,
            Awaited::Renewal => look_at.min(now + RENEWAL_POLL.max((now - self.moved_at) / 4)),
            Awaited::Channel => look_at,
        })
    }

    /// When the earliest job must end.
    pub fn deadline(&self) -> Instant {
        self.blocked
            .iter()
            .map(|at| at.job.deadline)
            .fold(self.deadline.min(self.hedge_at), Instant::min)
    }

    /// Takes a slot, or else joins the pool's queue and says so. The owner then sleeps in that
    /// queue, and calls [`leave_queue`](Self::leave_queue).
    pub fn join_queue(&mut self) -> bool {
        !self.begin_turn(self.pool.borrow(Slots::join), self.host.now())
    }

    /// Leaves the pool's queue, with a slot if there is one.
    pub fn leave_queue(&mut self, was_woken: bool) {
        let borrowed = self.pool.borrow(|slots, choice| slots.leave(was_woken, choice));
        self.begin_turn(borrowed, self.host.now());
    }

    /// The borrowed channel, and when the pipeline last made progress.
    pub fn wire(&mut self) -> Option<(&mut H::Wire, Instant)> {
        Some((&mut self.borrowed.as_mut()?.open.as_mut()?.wire, self.moved_at))
    }

    /// The pool that the pipeline borrows from.
    pub fn pool(&self) -> &'a ChannelPool<H> {
        self.pool
    }

    /// How many jobs the pipeline has.
    pub fn jobs(&self) -> usize {
        self.queue.len() + self.blocked.len()
    }
}

impl<'a, H: TransferHost, T> Pipeline<'a, H, T> {
    /// `None` means that another step may do more.
    fn step(&mut self, finish: &mut impl Finish<T>) -> Option<Awaited> {
        let now = self.collect(finish);
        self.unblock(now, finish);
        self.hedge(now, finish);
        if self.queue.iter().all(|queued| queued.owner.is_none()) {
            // What is still outstanding only drains, and the channel's next borrower sees to that.
            self.open().into_iter().flat_map(|open| &mut open.lists).for_each(|at| at.extents = 0);
            self.queue.clear();
            (self.borrowed, self.deadline) = (None, Instant::NEVER);
            (self.moved_at, self.looked_at, self.refused_at) = (Instant::NEVER, None, None);
            return Some(if self.blocked.is_empty() { Awaited::Idle } else { Awaited::Claim });
        }
        // The path is loaded before any lease is checked. A path that is newer than a job's lease
        // was attached after that lease was lost, so the check then fails.
        let Some(path) = self.path() else {
            self.fail(finish, |_| Some(JobError::Unreachable));
            return None;
        };
        let (is_valid, is_silent) = (path.is_valid(now), path.is_silent());
        let is_usable = is_valid && !is_silent;
        if now >= self.deadline || !is_usable {
            let host = self.host;
            let late = if is_usable { JobError::TimedOut } else { JobError::Unreachable };
            let verdict = |Queued { job, .. }: &Queued<T>| {
                let is_hopeless = !host.holds(job.lease) || job.is_turned_away(&path, || now);
                is_hopeless
                    .then_some(JobError::Unreachable)
                    .or((now >= job.deadline).then_some(late))
            };
            if self.fail(finish, verdict) {
                return None;
            }
        }
        if self.lists() == 0 && (is_silent || self.is_turn_over()) {
            self.borrowed = None;
        }
        if is_silent && self.pool.has_waiters() {
            // Our jobs are patient. Those of the threads that wait for our slot may not be.
            self.pool.queue().wake(i32::MAX as u32);
        }
        let needs_slot = self.borrowed.is_none() && !is_silent;
        if needs_slot && !self.begin_turn(self.pool.try_borrow(now), now) {
            return Some(Awaited::Slot);
        }
        if is_usable && self.post(&path, now, finish) {
            return None;
        }
        let is_busy = self.open().is_some_and(|at| !at.lists.is_empty() || !at.wire.is_connected());
        let waiting = if is_busy { Awaited::Channel } else { Awaited::Renewal };
        self.watch(&path, is_busy, now, finish).then_some(waiting)
    }

    /// Fails the jobs whose bytes another server has, once they have stalled. The longer they have made
    /// progress, the more would be wasted.
    fn hedge(&mut self, now: Instant, finish: &mut impl Finish<T>) {
        let stall = |first: &Queued<T>| {
            let since = if self.moved_at > now { first.queued_at } else { self.moved_at };
            Some(since + first.job.hedge_after?.max(since - first.queued_at))
        };
        let first = self.queue.iter().find(|queued| queued.owner.is_some());
        self.hedge_at = first
            .and_then(stall)
            .filter(|_| !planted!("read-is-not-hedged"))
            .unwrap_or(Instant::NEVER);
        if now >= self.hedge_at {
            self.fail(finish, |queued| queued.job.hedge_after.map(|_| JobError::Unreachable));
        }
    }

    /// Ends the blocked jobs that need not or must not wait any longer, and lets the others try again.
    fn unblock(&mut self, now: Instant, finish: &mut impl Finish<T>) {
        for blocked in std::mem::take(&mut self.blocked) {
            let (job, path) = (&blocked.job, self.host.path());
            let is_turned_away = path.map_or(!job.is_patient, |at| job.is_turned_away(&at, || now));
            if !self.host.holds(job.lease) || is_turned_away {
                finish(blocked.owner, Err(JobError::Unreachable));
            } else if job.is_empty() {
                // It was only to pad pages, and another write has done that.
                finish(blocked.owner, Ok(()));
            } else if now >= job.deadline && !planted!("write-waits-for-a-stalled-worker") {
                finish(blocked.owner, Err(JobError::TimedOut));
            } else {
                self.admit(blocked);
            }
        }
    }

    fn open(&mut self) -> Option<&mut Open<H::Wire>> {
        self.borrowed.as_mut()?.open.as_mut()
    }

    fn lists(&mut self) -> usize {
        self.open().map_or(0, |open| open.lists.len())
    }

    /// The path of the borrowed channel while its session lasts, and otherwise the newest.
    fn path(&mut self) -> Option<Arc<DataPath>> {
        match self.open() {
            Some(open) if !open.path.has_ended() => return Some(open.path.clone()),
            Some(_) => self.drop_channel(),
            None => {}
        }
        self.host.path()
    }

    fn begin_turn(&mut self, borrowed: Option<Borrowed<'a, H>>, now: Instant) -> bool {
        (self.borrowed, self.turn_bytes) = (borrowed, 0);
        self.note_progress(now);
        self.borrowed.is_some()
    }

    fn note_progress(&mut self, now: Instant) {
        (self.moved_at, self.looked_at) = (now, None);
    }

    /// A long transfer shares the channel with those that wait, a full list's worth at a time.
    fn is_turn_over(&self) -> bool {
        self.turn_bytes >= LIST_BYTES_MAX && self.pool.has_waiters()
    }

    /// Looks into a lack of progress when that is due, and says whether to go on waiting.
    fn watch(
        &mut self,
        path: &Arc<DataPath>,
        is_busy: bool,
        now: Instant,
        finish: &mut impl Finish<T>,
    ) -> bool {
        self.moved_at = self.moved_at.min(now);
        let first = self.moved_at + path.probe_after();
        self.look_at = self.looked_at.map_or(first, |at| at + TRANSFER_LOOK);
        if now < self.look_at {
            return true;
        }
        (self.looked_at, self.look_at) = (Some(now), now + TRANSFER_LOOK);
        if let Some(open) = self.open().filter(|_| is_busy) {
            let limit = if open.wire.is_connected() { CHANNEL_STUCK } else { HANDSHAKE_STUCK };
            if open.wire.is_delivering() {
                open.silence.reset(now);
                path.hear();
                return true;
            } else if open.silence.look(now) >= limit && !planted!("stuck-channel-is-kept") {
                self.drop_channel();
                let moves = |job: &Job| job.can_move && !planted!("chunk-stays-on-stuck-channels");
                self.fail(finish, |queued| moves(&queued.job).then_some(JobError::Unreachable));
                return false;
            }
        }
        if path.doubt() {
            self.host.ask_for_probe();
        }
        is_busy
            || path.has_ended()
            || planted!("late-session-is-a-silence")
            || !self.probe(path, now)
    }

    /// Asks the server on a channel too, and says whether it could. The session alone may be late,
    /// since one lost packet can hold up a renewal and every probe behind it.
    fn probe(&mut self, path: &Arc<DataPath>, now: Instant) -> bool {
        let Some(Borrowed { open, .. }) = &mut self.borrowed else { return false };
        let len = if open.is_some() { 8 } else { HANDSHAKE_LEN };
        let Some(room) = path.window.reserve_for_probe(len, now) else { return false };
        match open {
            Some(open) => {
                open.lists.push_back(Posted {
                    permit: None,
                    serial: None,
                    check: None,
                    extents: 0,
                    bytes: 8,
                    room: Some(room),
                    at: now,
                });
                open.silence.reset(now);
                open.wire.probe(FORMAT_WORD);
            }
            None => {
                let wire = self.host.open(path, self.pool.class()).ok();
                *open = wire.map(|wire| Open::new(wire, path.clone(), room, now));
            }
        }
        open.is_some()
    }

    /// Opens a channel or posts the next list, and says whether anything changed.
    fn post(&mut self, path: &Arc<DataPath>, now: Instant, finish: &mut impl Finish<T>) -> bool {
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
        let fits = self.list.len() < LIST_EXTENTS_MAX && bytes + SerialCheck::LEN <= LIST_BYTES_MAX;
        let serials = path.serials.as_ref().filter(|_| fits);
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

    /// Polls the channel, and finishes the jobs whose last list has completed. It gives the time.
    fn collect(&mut self, finish: &mut impl Finish<T>) -> Instant {
        let open = self.borrowed.as_mut().and_then(|borrowed| borrowed.open.as_mut());
        let Some(open) = open.filter(|open| !open.lists.is_empty() || !open.wire.is_connected())
        else {
            return self.host.now();
        };
        let polled = open.wire.poll();
        // The clock is read after the poll, so that the lease is checked after the verbs ran.
        let now = self.host.now();
        let progress = match polled {
            Ok(progress) => progress,
            Err(error) => {
                let path = open.path.clone();
                self.broke(&error, &path, now, finish);
                return now;
            }
        };
        open.has_worked |= progress.completed > 0;
        if progress.moved || progress.completed > 0 {
            open.silence.reset(now);
            open.path.hear();
            open.handshake
                .take_if(|_| open.wire.is_connected())
                .inspect(|room| open.path.window.answered(*room));
            (self.moved_at, self.looked_at) = (now, None);
        }
        for _ in 0..progress.completed {
            if open.lists[0].permit.as_ref().is_some_and(|permit| !permit.is_still_leased(now)) {
                // The list does not count. It is posted again if the lease turns out to have held.
                self.drop_channel();
                break;
            }
            if let (Some(check), Some(serials)) = (&open.lists[0].check, &open.path.serials)
                && serials.fails(check, &open.wire.checked())
            {
                // The server has gone back in time. The driver gives the lease up at its next renewal.
                open.path.end();
                self.drop_channel();
                break;
            }
            let Posted { extents: mut left, bytes, at, serial, room, .. } =
                open.lists.pop_front().unwrap();
            serial.into_iter().for_each(WriteSerial::complete);
            room.inspect(|room| open.path.window.answered(*room));
            if let Some(room) = room.filter(|_| left > 0) {
                open.window.completed(bytes, at, now, open.path.least_round_trip());
                open.path.window.completed(room, bytes, at, now, open.path.least_round_trip());
            }
            while left > 0 {
                let first = &mut self.queue[0];
                let count = left.min(first.posted - first.completed);
                (first.completed, first.breaks, left) = (first.completed + count, 0, left - count);
                let done =
                    self.queue.pop_front_if(|first| first.completed == first.job.extents.len());
                if let Some(Queued { owner: Some(owner), unwritten, .. }) = done {
                    unwritten.end(self.host, true);
                    finish(owner, Ok(()));
                }
            }
        }
        now
    }

    /// Handles a channel that could not be opened, or has failed.
    fn broke(
        &mut self,
        error: &ChannelError,
        path: &DataPath,
        now: Instant,
        finish: &mut impl Finish<T>,
    ) {
        if let ChannelError::NoSpace = error {
            // The oldest list was refused. Jobs behind it may write pages that do have memory.
            let lists = self.open().map(|open| &open.lists).into_iter().flatten();
            let mut left = lists.map(|list| list.extents).next().unwrap_or(0);
            let was_in_it = |queued: &&Queued<T>| {
                let is_reached = left > 0;
                left = left.saturating_sub(queued.posted - queued.completed);
                is_reached
            };
            let jobs = self.queue.iter().take_while(was_in_it).count();
            // So may jobs in it. The node does not say which, so each of them is tried alone.
            self.queue.iter_mut().take(jobs).for_each(|queued| queued.goes_alone = true);
            if jobs == 1 {
                let mut failure = Some(JobError::NoSpace);
                self.fail(finish, |_| failure.take());
            }
            return self.drop_channel();
        }
        if let ChannelError::SessionEnded = error {
            // The driver will soon know too, and begin another.
            path.end();
            return self.drop_channel();
        }
        let is_new = !self.open().is_some_and(|open| open.has_worked);
        self.drop_channel();
        if is_new && self.borrowed.take().is_some_and(|borrowed| borrowed.suspend(now)) {
            return;
        }
        let Some(first) = self.queue.front_mut() else { return };
        first.breaks = first.breaks.saturating_add(1);
        if first.breaks < BREAKS_MAX {
            return;
        }
        self.fail(finish, |queued| match error {
            ChannelError::Resources(error) => Some(JobError::Resources(error.raw_os_error())),
            _ => (!queued.job.is_patient).then_some(JobError::Unreachable),
        });
        if !self.queue.is_empty() {
            self.reopen_at = now + RECONNECT;
        }
    }

    /// Finishes the jobs for which `verdict` has a failure, and says whether there were any.
    fn fail(
        &mut self,
        finish: &mut impl Finish<T>,
        mut verdict: impl FnMut(&Queued<T>) -> Option<JobError>,
    ) -> bool {
        let mut open = self.borrowed.as_mut().and_then(|borrowed| borrowed.open.as_mut());
        let lists = open.iter().flat_map(|open| &open.lists);
        let mut offset = lists.filter(|list| list.extents == 0).map(|list| list.bytes).sum();
        let (mut failed, mut is_released) = (Vec::new(), true);
        self.deadline = Instant::NEVER;
        for queued in &mut self.queue {
            let outstanding = &queued.job.extents[queued.completed..queued.posted];
            let bytes = offset..offset + outstanding.iter().map(|at| at.len).sum::<usize>();
            offset = bytes.end;
            match verdict(queued).filter(|_| queued.owner.is_some()) {
                Some(failure) => {
                    let can_drain = match queued.job.direction {
                        Direction::Read => !planted!("expired-read-costs-its-channel"),
                        Direction::Write => planted!("failed-write-is-not-revoked"),
                    };
                    let is_free = bytes.is_empty()
                        || can_drain && open.as_mut().is_some_and(|open| open.release(bytes));
                    if !is_free && failure == JobError::TimedOut {
                        self.pool.begin_shedding(queued.job.direction, self.host.now());
                    }
                    if let Some(path) = queued.job.hedge_after.and_then(|_| self.host.path()) {
                        path.is_late.store(true, std::sync::atomic::Ordering::Relaxed);
                    }
                    is_released &= is_free;
                    queued.job.extents.truncate(queued.posted);
                    let unwritten = std::mem::take(&mut queued.unwritten);
                    failed.extend(queued.owner.take().map(|owner| (unwritten, owner, failure)));
                }
                None if queued.owner.is_none() => {}
                None => self.deadline = self.deadline.min(queued.job.deadline),
            }
        }
        if !is_released {
            self.queue.iter_mut().for_each(|at| at.was_displaced |= at.is_outstanding());
            self.drop_channel();
        }
        self.queue.retain(|queued| queued.owner.is_some() || queued.is_outstanding());
        let has_failed = !failed.is_empty();
        for (unwritten, owner, failure) in failed {
            unwritten.end(self.host, false);
            finish(owner, Err(failure));
        }
        has_failed
    }

    /// Revokes the outstanding lists, which the jobs that are left will post again.
    fn drop_channel(&mut self) {
        if let Some(borrowed) = &mut self.borrowed {
            borrowed.open = None;
        }
        self.queue.retain(|queued| queued.owner.is_some());
        self.queue.iter_mut().for_each(|queued| queued.posted = queued.completed);
    }
}

impl<W> Open<W> {
    fn new(wire: W, path: Arc<DataPath>, handshake: Room, now: Instant) -> Self {
        let (window, silence) = (SendWindow::new(now), Silence::new(now, 2 * TRANSFER_LOOK));
        Open {
            wire,
            path,
            lists: VecDeque::new(),
            window,
            silence,
            has_worked: false,
            handshake: Some(handshake),
        }
    }
}

impl<W: Wire> Open<W> {
    /// Lets go of some READs' memory. Unlike `bytes`, the channel counts the serials and checks before them.
    fn release(&mut self, bytes: Range<usize>) -> bool {
        let (mut end, mut shift, mut is_released) = (0, 0, true);
        for list in &self.lists {
            end += list.bytes;
            let (start, stop) = (bytes.start.max(end - list.bytes), bytes.end.min(end));
            is_released &= start >= stop
                || planted!("drained-read-keeps-its-buffer")
                || self.wire.release(start + shift..stop + shift);
            shift += if list.serial.is_some() { WriteSerial::LEN } else { 0 };
            shift += if list.check.is_some() { SerialCheck::LEN } else { 0 };
        }
        is_released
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
    mut room: usize,
    path: &DataPath,
    list: &mut Vec<Extent>,
) -> Option<usize> {
    let (mut bytes, kind) = (0, (queue[first].job.direction, queue[first].job.lease));
    // A job that was displaced is followed only by jobs that cannot expire before it does.
    let mut not_before = Instant::default();
    let mut extents_max = LIST_EXTENTS_MAX;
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
            // A job's last list must have room for a serial or a check.
            if *posted + 1 == job.extents.len() && path.serials.is_some() {
                (room, extents_max) = (room.min(LIST_BYTES_MAX - PAGE_SIZE), LIST_EXTENTS_MAX - 1);
            }
            let must_wait = is_fenced || list.len() >= extents_max || bytes + len > room;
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

impl<H: TransferHost, T> Drop for Pipeline<'_, H, T> {
    /// The channel lets go of the jobs' memory before their owners are dropped.
    fn drop(&mut self) {
        self.borrowed = None;
    }
}
