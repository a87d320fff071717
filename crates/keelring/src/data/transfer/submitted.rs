//! Transfers that go on while their caller does something else.

use std::fmt;
use std::ops::Range;
use std::pin::Pin;
use std::sync::{Arc, Condvar, Mutex};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use keelring_protocol::Instant;
use keelring_protocol::client::transfer::JobError;
use keelring_verbs::channel::Direction;

use super::plan::TransferPlan;
use crate::io::{self, JobListener};
use crate::os::lock::lock;
use crate::os::{clock, fork, waits};
use crate::shared::Shared;
use crate::{Client, Error, Invalid, LeaseId, PAGE_SIZE, Page, Result};

/// A read or a write in flight. It is a [`Future`] for any executor, and can be
/// [waited for](Self::wait) without one.
///
/// A transfer begins when it is submitted, and goes on whether or not it is polled. It owns a `T`,
/// usually its pages and its buffer, and gives that back with the result. Dropping the transfer
/// does not cancel it: the `T` is then dropped on another thread, when the transfer has ended. So a
/// page is never returned while a write to it may still land.
///
/// ```no_run
/// # async fn spill(client: &keelring::Client, rows: Vec<u8>) -> keelring::Result<()> {
/// let deadline = std::time::Duration::from_secs(1);
/// let (mut pages, bytes) = (Vec::new(), 0..rows.len());
/// client.grab_exact(rows.len().div_ceil(keelring::PAGE_SIZE), deadline, &mut pages)?;
///
/// let (written, (pages, rows)) = client.submit_write(pages, [bytes.clone()], rows, deadline).await;
/// written?;
/// let (read, (pages, rows)) = client.submit_read(pages, [bytes], rows, deadline).await;
/// read
/// # }
/// ```
#[must_use = "a transfer's result, and its pages, come only from awaiting it"]
pub struct Transfer<T> {
    state: Arc<TransferState<T>>,
    /// Why the transfer never began.
    refusal: Option<Error>,
    leases: Vec<LeaseId>,
    /// The client's number in the process.
    client: usize,
}

struct TransferState<T> {
    shared: Arc<Shared>,
    status: Mutex<JobTally>,
    ended: Condvar,
    /// Jobs point into this. It is not touched, and does not move, until they have all ended.
    owned: Mutex<Option<T>>,
}

struct JobTally {
    jobs_left: usize,
    outcome: Result<(), (usize, JobError)>,
    /// The direction, the length and the start, for the statistics.
    summary: Option<(Direction, usize, Instant)>,
    waker: Option<Waker>,
    has_sleeper: bool,
    /// Whether the transfer was dropped before it had ended.
    is_abandoned: bool,
}

/// Adds ranges of the pages, laid end to end, with consecutive parts of `buffer`.
pub(crate) fn lay_out(
    mut plan: TransferPlan,
    pages: &[Page],
    ranges: impl IntoIterator<Item = Range<usize>>,
    buffer: *mut [u8],
) -> Result<TransferPlan> {
    for Range { mut start, end } in ranges {
        if start > end || end > pages.len() * PAGE_SIZE {
            return Err(Invalid::OutsidePages { start, end, pages: pages.len() }.into());
        }
        while start < end {
            let offset = start % PAGE_SIZE;
            let (local, len) = (buffer.cast::<u8>(), (end - start).min(PAGE_SIZE - offset));
            plan.add(&pages[start / PAGE_SIZE], offset, local.wrapping_add(plan.len), len)?;
            start += len;
        }
    }
    if plan.len > buffer.len() {
        return Err(Invalid::BufferLength { expected: plan.len, actual: buffer.len() }.into());
    }
    Ok(plan)
}

impl<T: Send + 'static> Transfer<T> {
    /// # Safety
    ///
    /// The plan's local memory may be transferred for as long as `owned` is alive and untouched.
    pub(crate) unsafe fn start(
        client: &Client,
        owned: T,
        plan: impl FnOnce(&mut T) -> Result<TransferPlan>,
    ) -> Transfer<T> {
        let shared = client.shared_unchecked();
        let plan = |owned: &mut T| Ok(plan(owned)?.wait_as_chosen(shared));
        // SAFETY: the caller's promise.
        unsafe { Transfer::start_on(shared, owned, plan) }
    }

    /// # Safety
    ///
    /// The same as for [`start`](Self::start).
    pub(crate) unsafe fn start_on(
        shared: &Arc<Shared>,
        owned: T,
        plan: impl FnOnce(&mut T) -> Result<TransferPlan>,
    ) -> Transfer<T> {
        let status = JobTally {
            jobs_left: 0,
            outcome: Ok(()),
            summary: None,
            waker: None,
            has_sleeper: false,
            is_abandoned: false,
        };
        let state = Arc::new(TransferState {
            shared: shared.clone(),
            status: Mutex::new(status),
            ended: Condvar::new(),
            owned: Mutex::new(Some(owned)),
        });
        let planned = fork::check(shared.number())
            .and_then(|_| plan(lock(&state.owned).as_mut().expect("it was just put there")));
        let client = shared.number();
        let mut plan = match planned {
            Ok(plan) => plan,
            Err(error) => {
                return Transfer { state, refusal: Some(error), leases: Vec::new(), client };
            }
        };
        let leases = plan.jobs.iter().map(|job| job.lease).collect();
        if let Err(failure) = plan.check_quietly(shared) {
            lock(&state.status).outcome = Err(failure);
            return Transfer { state, refusal: None, leases, client };
        }
        plan.jobs.retain(|job| !job.is_empty());
        let class = plan.class(shared);
        {
            let mut status = lock(&state.status);
            status.jobs_left = plan.jobs.len();
            status.summary = Some((plan.direction, plan.len, plan.began));
        }
        for job in plan.jobs {
            // SAFETY: the state keeps `owned` alive, and nobody touches it until all jobs have ended.
            unsafe { shared.io.submit(class, job, state.clone()) };
        }
        Transfer { state, refusal: None, leases, client }
    }
}

impl<T> Transfer<T> {
    /// Whether the transfer has ended, so that [`wait`](Self::wait) would not block.
    pub fn is_finished(&self) -> bool {
        fork::is_inherited(self.client) || lock(&self.state.status).jobs_left == 0
    }

    /// Blocks until the transfer has ended, which is by its deadline at the latest. It gives the
    /// result, and what the transfer owned.
    pub fn wait(mut self) -> (Result<()>, T) {
        self.block();
        self.conclude()
    }

    /// Waits as [`wait`](Self::wait) does, for a caller that ignores the result. If a lease was
    /// lost, a later call still reports that.
    pub fn discard(self) -> T {
        self.end().1
    }

    /// Says whether the transfer has ended, and otherwise has the task woken when it does. Unlike
    /// polling the transfer itself, this leaves the result for [`wait`](Self::wait).
    pub fn poll_finished(&self, context: &mut Context<'_>) -> Poll<()> {
        if !fork::is_inherited(self.client) {
            let mut status = lock(&self.state.status);
            if status.jobs_left > 0 {
                status.waker = Some(context.waker().clone());
                return Poll::Pending;
            }
        }
        Poll::Ready(())
    }

    /// Waits, for a caller that may try again. It leaves the notice of a lost lease.
    pub(crate) fn end(self) -> (Result<(), (usize, JobError)>, T) {
        self.block();
        let outcome = match self.refusal.is_some() || fork::is_inherited(self.client) {
            true => Err((0, JobError::NoSuchPage)),
            false => lock(&self.state.status).outcome,
        };
        (outcome, self.take_owned())
    }

    /// Fails if this thread is interrupted before the transfer ends. A thread that cannot be does not wait here.
    pub(crate) fn heed_interrupt(&self) -> Result<()> {
        while waits::is_watched() && !self.is_finished() {
            if waits::is_interrupted() {
                return Err(crate::Busy::Interrupted.into());
            }
            let (mut status, limit) = (lock(&self.state.status), waits::slice(Duration::MAX));
            status.has_sleeper = true;
            drop(self.state.ended.wait_timeout_while(status, limit, |it| it.jobs_left > 0));
        }
        Ok(())
    }

    fn block(&self) {
        if !fork::is_inherited(self.client) {
            let mut status = lock(&self.state.status);
            status.has_sleeper = true;
            drop(self.state.ended.wait_while(status, |status| status.jobs_left > 0));
        }
    }

    /// Whether the transfer has ended well, and its leases still stand.
    pub(crate) fn has_succeeded(&self) -> bool {
        self.is_finished()
            && self.refusal.is_none()
            && lock(&self.state.status).outcome.is_ok()
            && self.leases.iter().all(|&lease| self.state.shared.holds(lease))
    }

    fn take_owned(&self) -> T {
        lock(&self.state.owned).take().expect("a transfer is not polled after its end")
    }

    /// The leases are checked only now, because that counts as telling the caller of a loss.
    fn conclude(&mut self) -> (Result<()>, T) {
        let result = fork::check(self.client).and_then(|()| {
            self.refusal.take().map_or(Ok(()), Err)?;
            let Err((server, failure)) = lock(&self.state.status).outcome else { return Ok(()) };
            self.leases.iter().try_for_each(|&lease| self.state.shared.check(lease))?;
            Err(io::explain(server, failure))
        });
        (result, self.take_owned())
    }
}

impl<T> Future for Transfer<T> {
    type Output = (Result<()>, T);

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.poll_finished(context).map(|()| self.conclude())
    }
}

impl<T> Drop for Transfer<T> {
    /// Sees to it that the I/O thread's reference to the state is never left with the user's values.
    fn drop(&mut self) {
        if fork::is_inherited(self.client) {
            return;
        }
        let mut status = lock(&self.state.status);
        status.is_abandoned = status.jobs_left > 0;
        let owned = (!status.is_abandoned).then(|| lock(&self.state.owned).take());
        let waker = status.waker.take();
        drop(status);
        drop((owned, waker));
    }
}

impl<T> fmt::Debug for Transfer<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Transfer").field("is_finished", &self.is_finished()).finish_non_exhaustive()
    }
}

impl<T: Send + 'static> JobListener for TransferState<T> {
    fn job_ended(&self, server: usize, result: Result<(), JobError>) {
        let mut status = lock(&self.status);
        status.outcome = status.outcome.and(result.map_err(|failure| (server, failure)));
        status.jobs_left -= 1;
        if status.jobs_left > 0 {
            return;
        }
        if let Some((direction, len, began)) = status.summary {
            let counters = self.shared.io.counters(direction);
            counters.record(status.outcome.is_ok(), len, clock::now() - began);
        }
        let (waker, has_sleeper) = (status.waker.take(), status.has_sleeper);
        let abandoned = status.is_abandoned.then(|| lock(&self.owned).take());
        drop(status);
        if let Some(owned) = abandoned {
            self.shared.io.disposer.dispose(Box::new(owned));
        }
        if has_sleeper {
            self.ended.notify_one();
        }
        if let Some(waker) = waker {
            waker.wake();
        }
    }
}
