//! Runs a queue of jobs for one server over one borrowed channel, without ever blocking.
//!
//! A job is finished only when none of its lists is outstanding: each has completed, or its channel
//! has been dropped. Dropping a channel releases the caller's memory and revokes the channel's
//! WRITEs. So the caller may then reuse its buffer and return its pages, and the jobs that shared
//! the channel can safely post their lists again.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use keelring_protocol::{Closed, DataPath, Instant, Permit, Stall};
use keelring_verbs::channel::{
    ChannelError, Class, Direction, Extent, LIST_BYTES_MAX, LIST_EXTENTS_MAX, LISTS_MAX, Readiness,
};

use super::job::{Failure, Job};
use super::pool::{Borrowed, ChannelPool, Open};
use super::route::Route;
use crate::clock;

/// A job fails when this many channels have broken under it in a row. A channel that was idle may
/// have been reset long ago, so the first says nothing about the server.
const BREAKS_MAX: u8 = 2;

/// What a pipeline waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Waiting {
    /// The pipeline has no jobs, and waits for nothing.
    Idle,
    /// The pipeline waits for a free slot in its pool of channels.
    Slot,
    /// A renewal that opens the validity window again.
    Renewal,
    /// The pipeline waits for its channel.
    Channel,
}

/// A job in a pipeline's queue. `T` tells the pipeline's owner whose job it is.
struct Queued<T> {
    job: Job,
    owner: T,
    /// How many of its extents have got how far.
    posted: usize,
    completed: usize,
    breaks: u8,
}

/// An outstanding list. It has the next so many extents of the queue.
struct Posted {
    permit: Permit,
    extents: usize,
}

pub(super) struct Pipeline<'a, T> {
    route: &'a Route,
    pool: &'a ChannelPool,
    borrowed: Option<Borrowed<'a>>,
    lists: VecDeque<Posted>,
    queue: VecDeque<Queued<T>>,
    /// No job's deadline is earlier than this.
    deadline: Instant,
    /// The bytes that were posted since the slot was borrowed.
    turn_bytes: usize,
    stall: Stall,
    moved_at: Instant,
    /// The list that is being put together.
    list: Vec<Extent>,
    pub waiting: Waiting,
}

/// Hears how each job ended.
pub(super) trait Finish<T>: FnMut(T, Result<(), Failure>) {}
impl<T, F: FnMut(T, Result<(), Failure>)> Finish<T> for F {}

impl<'a, T> Pipeline<'a, T> {
    pub fn new(route: &'a Route, pool: &'a ChannelPool, now: Instant) -> Self {
        Pipeline {
            route,
            pool,
            borrowed: None,
            lists: VecDeque::new(),
            queue: VecDeque::new(),
            deadline: Instant::NEVER,
            turn_bytes: 0,
            stall: Stall::new(now),
            moved_at: now,
            list: Vec::new(),
            waiting: Waiting::Idle,
        }
    }

    /// Queues a job that has at least one extent.
    ///
    /// # Safety
    ///
    /// The job's local memory is as [`Channel::post`](keelring_verbs::channel::Channel::post) needs
    /// it, until the job is finished or the pipeline is dropped.
    pub unsafe fn push(&mut self, job: Job, owner: T) {
        self.deadline = self.deadline.min(job.deadline);
        self.queue.push_back(Queued { job, owner, posted: 0, completed: 0, breaks: 0 });
    }

    /// Takes all the jobs of a pipeline that waits for a slot, and so has nothing outstanding.
    pub fn take_over(&mut self, other: &mut Self) {
        assert_eq!(other.waiting, Waiting::Slot);
        self.deadline = self.deadline.min(std::mem::replace(&mut other.deadline, Instant::NEVER));
        self.queue.append(&mut other.queue);
        other.waiting = Waiting::Idle;
    }

    pub fn class(&self) -> Class {
        self.pool.class
    }

    pub fn jobs(&self) -> usize {
        self.queue.len()
    }

    /// Forgets whatever has not been posted yet, so that the jobs end soon.
    pub fn cut_short(&mut self) {
        self.queue.retain_mut(|queued| {
            queued.job.extents.truncate(queued.posted);
            queued.completed < queued.posted
        });
    }

    /// Does all that can be done without waiting, and notes what to wait for.
    pub fn advance(&mut self, finish: &mut impl Finish<T>) {
        if self.waiting == Waiting::Idle && self.queue.is_empty() {
            return;
        }
        self.waiting = loop {
            match self.step(finish) {
                Ok(Some(waiting)) => break waiting,
                Ok(None) => {}
                Err(failure) => self.fail(finish, |_| Some(failure)),
            }
        };
    }

    /// Sleeps in the pool's queue for a slot.
    pub fn wait_for_slot(&mut self, until: Instant) {
        let borrowed = self.pool.borrow(until - clock::now());
        self.begin_turn(borrowed, clock::now());
    }

    /// When the earliest job must end.
    pub fn deadline(&self) -> Instant {
        self.deadline
    }

    /// Whether its channel is expected to complete a list so soon that sleeping would cost more.
    pub fn should_spin(&self, now: Instant) -> bool {
        let open = self.borrowed.as_ref().and_then(|borrowed| borrowed.open.as_ref());
        let spin = open.map_or(Duration::ZERO, |open| open.channel.spin());
        self.waiting == Waiting::Channel && now < self.moved_at + spin
    }

    /// What to sleep on while it waits for its channel. `None` means "advance again".
    pub fn arm(&mut self) -> Option<Readiness<'_>> {
        self.borrowed.as_mut()?.open.as_mut()?.channel.arm()
    }

    /// `None` means that another step may do more. An error is one for all jobs.
    fn step(&mut self, finish: &mut impl Finish<T>) -> Result<Option<Waiting>, Failure> {
        let now = self.collect(finish)?;
        if self.queue.is_empty() {
            (self.borrowed, self.deadline) = (None, Instant::NEVER);
            return Ok(Some(Waiting::Idle));
        }
        // The path is loaded before any lease is checked. A path that is newer than a job's lease
        // was attached after that lease was lost, so the check below then fails.
        let path = self.path().ok_or(Failure::Unreachable)?;
        let window = path.check(now);
        if window == Err(Closed::Unreachable) {
            return Err(Failure::Unreachable);
        }
        if now >= self.deadline {
            let failure = if window.is_ok() { Failure::TimedOut } else { Failure::Unreachable };
            self.fail(finish, |queued| (now >= queued.job.deadline).then_some(failure));
            return Ok(None);
        }
        if self.lists.is_empty() && self.is_turn_over() {
            self.borrowed = None;
        }
        if self.borrowed.is_none() && !self.begin_turn(self.pool.try_borrow(now), now) {
            return Ok(Some(Waiting::Slot));
        }
        if self.stall.is_too_long(&path, now) {
            return Err(Failure::Unreachable);
        }
        if window.is_ok() && self.has_room() && self.post(&path, now, finish)? {
            return Ok(None);
        }
        Ok(Some(if self.lists.is_empty() { Waiting::Renewal } else { Waiting::Channel }))
    }

    /// The path of the borrowed channel while that is in use, and otherwise the newest.
    fn path(&mut self) -> Option<Arc<DataPath>> {
        if let Some(Borrowed { open, .. }) = &mut self.borrowed {
            open.take_if(|open| self.lists.is_empty() && open.path.has_ended());
            if let Some(open) = open {
                return Some(open.path.clone());
            }
        }
        self.route.path.load_full()
    }

    fn begin_turn(&mut self, borrowed: Option<Borrowed<'a>>, now: Instant) -> bool {
        (self.borrowed, self.turn_bytes, self.stall) = (borrowed, 0, Stall::new(now));
        self.borrowed.is_some()
    }

    /// A long transfer shares the channel with those that wait, a list's worth at a time.
    fn is_turn_over(&self) -> bool {
        self.turn_bytes >= LIST_BYTES_MAX && self.pool.has_waiters()
    }

    fn has_room(&self) -> bool {
        self.lists.len() < LISTS_MAX && (self.lists.is_empty() || !self.is_turn_over())
    }

    /// Posts the next list, and says whether anything changed.
    fn post(
        &mut self,
        path: &Arc<DataPath>,
        now: Instant,
        finish: &mut impl Finish<T>,
    ) -> Result<bool, Failure> {
        let is_unposted = |queued: &Queued<T>| queued.posted < queued.job.extents.len();
        let Some(first) = self.queue.iter().position(is_unposted) else { return Ok(false) };
        let (direction, lease) = (self.queue[first].job.direction, self.queue[first].job.lease);
        if !self.route.holds(lease) {
            self.fail(finish, |queued| (queued.job.lease == lease).then_some(Failure::Unreachable));
            return Ok(true);
        }
        if let Err(error) = self.open_channel(path) {
            return self.broke(&error, now, finish).map(|()| true);
        }
        if self.is_held_at_fence(&self.queue[first]) {
            return Ok(false);
        }
        let Ok(permit) = path.admit(direction, now) else { return Ok(true) };

        // Small jobs that are queued together leave as one list.
        let is_alike = |queued: &&mut Queued<T>| {
            (queued.job.direction, queued.job.lease) == (direction, lease)
        };
        let mut bytes = 0;
        self.list.clear();
        'full: for queued in self.queue.range_mut(first..).take_while(is_alike) {
            for extent in &queued.job.extents[queued.posted..] {
                let is_fenced = queued.job.fence == Some(queued.posted) && !self.list.is_empty();
                let is_full = self.list.len() == LIST_EXTENTS_MAX;
                if is_fenced || is_full || bytes + extent.len > LIST_BYTES_MAX {
                    break 'full;
                }
                let address = match direction {
                    Direction::Read => path.address_to_read(extent.address, extent.len),
                    Direction::Write => path.address(extent.address, extent.len),
                };
                let address = address.ok_or(Failure::NoSuchPage)?;
                self.list.push(Extent { address, ..*extent });
                bytes += extent.len;
                queued.posted += 1;
            }
        }
        self.turn_bytes += bytes;
        self.moved_at = now;
        self.lists.push_back(Posted { permit, extents: self.list.len() });
        let open = self.borrowed.as_mut().and_then(|borrowed| borrowed.open.as_mut());
        // SAFETY: `push`'s caller answers for the memory until a job is finished, and no job is
        // finished while one of its lists is outstanding.
        unsafe { open.expect("it was just opened").channel.post(direction, &self.list) };
        Ok(true)
    }

    /// Whether a job's next list could overtake one that it must follow.
    fn is_held_at_fence(&self, queued: &Queued<T>) -> bool {
        let open = self.borrowed.as_ref().and_then(|borrowed| borrowed.open.as_ref());
        queued
            .job
            .fence
            .is_some_and(|fence| (queued.completed + 1..=queued.posted).contains(&fence))
            && !open.is_some_and(|open| open.channel.is_ordered())
    }

    /// Makes sure that the borrowed slot has a channel of this path's session.
    fn open_channel(&mut self, path: &Arc<DataPath>) -> Result<(), ChannelError> {
        let open = &mut self.borrowed.as_mut().expect("a slot is borrowed").open;
        open.take_if(|open| !Arc::ptr_eq(&open.path, path));
        if open.is_none() {
            let opener = path.channels();
            let opener = opener.ok_or_else(|| ChannelError::Broken("no channels".into()))?;
            let channel = opener.open(self.pool.class)?;
            *open = Some(Open { channel, path: path.clone(), has_worked: false });
        }
        Ok(())
    }

    /// Polls the channel, and finishes the jobs whose last list has completed. It gives the time.
    fn collect(&mut self, finish: &mut impl Finish<T>) -> Result<Instant, Failure> {
        let open = self.borrowed.as_mut().and_then(|borrowed| borrowed.open.as_mut());
        let Some(open) = open.filter(|_| !self.lists.is_empty()) else { return Ok(clock::now()) };
        let polled = open.channel.poll();
        // The clock is read after the poll, so that the lease is checked after the verbs ran.
        let now = clock::now();
        let progress = match polled {
            Ok(progress) => progress,
            Err(error) => return self.broke(&error, now, finish).map(|()| now),
        };
        open.has_worked |= progress.completed > 0;
        if progress.moved || progress.completed > 0 {
            (self.stall, self.moved_at) = (Stall::new(now), now);
        }
        for _ in 0..progress.completed {
            if !self.lists[0].permit.is_still_leased(now) {
                return Err(Failure::Unreachable);
            }
            let mut left = self.lists.pop_front().expect("it was just seen").extents;
            while left > 0 {
                let first = &mut self.queue[0];
                let count = left.min(first.posted - first.completed);
                (first.completed, first.breaks, left) = (first.completed + count, 0, left - count);
                if first.completed == first.job.extents.len() {
                    finish(self.queue.pop_front().expect("it was just seen").owner, Ok(()));
                }
            }
        }
        Ok(now)
    }

    /// Handles a channel that could not be opened, or has failed. The session goes on.
    fn broke(
        &mut self,
        error: &ChannelError,
        now: Instant,
        finish: &mut impl Finish<T>,
    ) -> Result<(), Failure> {
        log::debug!("server {}: a channel failed: {error}", self.route.server);
        if let ChannelError::NoSpace = error {
            // The oldest list was refused. Jobs behind it may write pages that do have memory.
            let mut left = self.lists.front().map_or(0, |list| list.extents);
            self.fail(finish, |queued| {
                let was_in_it = left > 0;
                left = left.saturating_sub(queued.posted - queued.completed);
                was_in_it.then_some(Failure::NoSpace)
            });
            return Ok(());
        }
        let open = self.borrowed.as_ref().and_then(|borrowed| borrowed.open.as_ref());
        let is_new = !open.is_some_and(|open| open.has_worked);
        self.abandon_channel();
        if is_new && self.borrowed.take().is_some_and(|borrowed| borrowed.suspend(now)) {
            return Ok(());
        }
        let Some(first) = self.queue.front_mut() else { return Ok(()) };
        first.breaks += 1;
        match error {
            _ if first.breaks < BREAKS_MAX => Ok(()),
            ChannelError::Resources(error) => Err(Failure::resources(error)),
            _ => Err(Failure::Unreachable),
        }
    }

    /// Finishes the jobs for which `verdict` has a failure. The others carry on.
    fn fail(
        &mut self,
        finish: &mut impl Finish<T>,
        verdict: impl FnMut(&Queued<T>) -> Option<Failure>,
    ) {
        let verdicts: Vec<_> = self.queue.iter().map(verdict).collect();
        let mut failing = self.queue.iter().zip(&verdicts).filter(|(_, failure)| failure.is_some());
        if failing.any(|(queued, _)| queued.completed < queued.posted) {
            self.abandon_channel();
        }
        self.deadline = Instant::NEVER;
        for (queued, verdict) in std::mem::take(&mut self.queue).into_iter().zip(verdicts) {
            if let Some(failure) = verdict {
                finish(queued.owner, Err(failure));
            } else {
                self.deadline = self.deadline.min(queued.job.deadline);
                self.queue.push_back(queued);
            }
        }
    }

    /// Drops the channel, and only then the permits of its lists.
    fn abandon_channel(&mut self) {
        if let Some(borrowed) = &mut self.borrowed {
            borrowed.open = None;
        }
        self.lists.clear();
        self.queue.iter_mut().for_each(|queued| queued.posted = queued.completed);
    }
}

impl<T> Drop for Pipeline<'_, T> {
    /// Only a panic drops a pipeline that has lists outstanding.
    fn drop(&mut self) {
        if !self.lists.is_empty() {
            self.abandon_channel();
        }
    }
}
