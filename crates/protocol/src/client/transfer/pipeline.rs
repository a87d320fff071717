//! Runs a queue of jobs for one server over one borrowed channel, without ever blocking.
//!
//! A job is finished only when the channel has let go of its memory: each of its lists has
//! completed or is being drained, or the channel has been dropped. Dropping a channel also revokes
//! its WRITEs. So the caller may then reuse its buffer and return its pages, and the jobs that
//! shared the channel can safely post their lists again.

mod endings;
mod posting;
mod stalls;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use keelring_verbs::channel::{Direction, Extent, LIST_BYTES_MAX, LISTS_MAX};

use super::host::{TransferHost, Wire};
use super::job::{Job, JobError};
use super::link_window::LinkWindow;
use super::path::DataPath;
use super::pool::{Borrowed, ChannelPool, Open};
use super::slots::{Slots, WaitQueue};
use super::unwritten::Unwritten;
use crate::base::timing::{QUEUE_DELAY_MAX, TRANSFER_LOOK};
use crate::{Instant, planted};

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
    /// When the first of the channels broke that have broken under the job since its last progress.
    broken_since: Option<Instant>,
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
    /// The pool to turn to if `pool` can get no channel at all.
    spare: Option<&'a ChannelPool<H>>,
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
            spare: None,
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

    /// Names another pool of the same class and server. A crowded node gives a session few
    /// channels, and that pool may have them all.
    pub fn with_spare(mut self, spare: Option<&'a ChannelPool<H>>) -> Self {
        self.spare = spare;
        self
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
        let (posted, completed, broken_since, session, was_displaced, goes_alone) =
            Default::default();
        self.queue.push_back(Queued {
            job,
            unwritten,
            owner: Some(owner),
            queued_at: since,
            posted,
            completed,
            broken_since,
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
}

impl<H: TransferHost, T> Drop for Pipeline<'_, H, T> {
    /// The channel lets go of the jobs' memory before their owners are dropped.
    fn drop(&mut self) {
        self.borrowed = None;
    }
}
