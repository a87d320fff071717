//! The thread that drives the submitted transfers of one server.
//!
//! A future must make progress while nobody polls it, and must not keep a borrowed channel from
//! other threads meanwhile. So this thread does the posting, on a few channels of its own. It starts
//! with the first submitted transfer and ends when it has been idle for a moment, so an idle client
//! has no thread but its background thread.

use std::cell::Cell;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use keelring_protocol::client::transfer::{Awaited, ChannelPool, Job, JobError, Pipeline};
use keelring_verbs::channel::Class;
use rustix::event::{EventfdFlags, PollFd, PollFlags, eventfd};

use super::route::Route;
use super::share::Share;
use super::sleep;
use crate::os::clock;
use crate::os::lock::lock;

/// Starting a thread takes about as long as one transfer, so a short wait is enough to spread that.
pub(super) const IDLE_MAX: Duration = Duration::from_millis(200);

thread_local! {
    static IS_IO_THREAD: Cell<bool> = const { Cell::new(false) };
}

/// Whether the caller is an I/O thread, which must never block.
pub(crate) fn is_io_thread() -> bool {
    IS_IO_THREAD.get()
}

/// Small jobs leave together in one list, so one channel carries them all. A node serves each
/// channel on one thread, and that thread is the limit for bulk writes to memory that is still cold.
fn channels(class: Class) -> usize {
    match class {
        Class::Small => 1,
        Class::Bulk => 4,
    }
}

/// The channels for blocking calls, by class. They are sized when the first session begins.
pub(super) type BlockingPools = Arc<OnceLock<[ChannelPool<Route>; 2]>>;

pub(super) struct IoThread {
    route: Arc<Route>,
    inbox: Mutex<Inbox>,
    pub pools: [ChannelPool<Route>; 2],
    spares: BlockingPools,
}

#[derive(Default)]
struct Inbox {
    jobs: Vec<(Class, Job, Share)>,
    running: Option<Running>,
    /// Whether the eventfd has been written, and not read since.
    is_signalled: bool,
    is_closed: bool,
}

struct Running {
    eventfd: Arc<OwnedFd>,
    /// The thread's handle, which is missing while somebody joins the thread.
    handle: Option<JoinHandle<()>>,
}

impl IoThread {
    /// The thread itself starts with the first job.
    pub fn new(route: Arc<Route>, spares: BlockingPools) -> IoThread {
        let pools = Class::ALL.map(|class| ChannelPool::new(class, channels(class)));
        IoThread { route, inbox: Mutex::default(), pools, spares }
    }

    /// Hands a job over.
    ///
    /// # Safety
    ///
    /// The job's local memory may be transferred until `share` is finished or dropped.
    pub unsafe fn submit(self: &Arc<Self>, class: Class, job: Job, share: Share) {
        let mut inbox = self.inbox();
        let started = match &inbox.running {
            _ if inbox.is_closed => Err(JobError::Unreachable),
            Some(_) => Ok(()),
            None => start(self.clone())
                .map(|running| (inbox.running, inbox.is_signalled) = (Some(running), false))
                .map_err(|error| JobError::Resources(error.raw_os_error())),
        };
        if let Err(failure) = started {
            drop(inbox);
            return share.finish(Err(failure));
        }
        inbox.jobs.push((class, job, share));
        inbox.signal();
    }

    /// Waits for the thread to end, which it does as soon as its jobs have failed.
    pub fn close(&self) {
        let mut inbox = self.inbox();
        inbox.is_closed = true;
        inbox.signal();
        let handle = inbox.running.as_mut().and_then(|running| running.handle.take());
        drop(inbox);
        // If the machine refuses the disposer a thread, a client may be dropped on this very thread.
        if let Some(handle) = handle.filter(|at| at.thread().id() != thread::current().id()) {
            _ = handle.join();
        }
        self.pools.iter().for_each(ChannelPool::close_idle);
    }

    fn inbox(&self) -> MutexGuard<'_, Inbox> {
        lock(&self.inbox)
    }

    /// How many pipelines of a class may get jobs. A session whose node may not be running has one
    /// channel of each class for this thread, and the others are for blocking calls.
    fn pipelines_max(&self) -> usize {
        let path = self.route.path.load();
        let opener = path.as_ref().and_then(|path| path.channels());
        if opener.is_some_and(|opener| opener.is_prepared()) { 1 } else { usize::MAX }
    }

    fn run(&self, eventfd: &OwnedFd) {
        let pools =
            self.pools.iter().flat_map(|pool| std::iter::repeat_n(pool, channels(pool.class())));
        let spare = |class: Class| self.spares.get().map(|spares| &spares[class as usize]);
        let mut pipelines: Vec<_> = pools
            .map(|pool| Pipeline::new(&*self.route, pool).with_spare(spare(pool.class())))
            .collect();
        let (mut arrived, mut busy_at) = (Vec::new(), clock::now());
        loop {
            let is_idle = pipelines.iter().all(|pipeline| pipeline.waiting() == Awaited::Idle);
            let mut inbox = self.inbox();
            let may_end = inbox.is_closed || clock::now() >= busy_at + IDLE_MAX;
            if is_idle && may_end && inbox.jobs.is_empty() {
                inbox.running = None;
                return;
            }
            if std::mem::take(&mut inbox.is_signalled) {
                _ = rustix::io::read(eventfd, &mut [0; 8]);
            }
            std::mem::swap(&mut arrived, &mut inbox.jobs);
            let is_closed = inbox.is_closed;
            drop(inbox);

            let has_work = !is_idle || !arrived.is_empty();
            for (class, job, share) in arrived.drain(..) {
                let fitting =
                    pipelines.iter_mut().filter(|pipeline| pipeline.pool().class() == class);
                let shortest = fitting
                    .take(self.pipelines_max())
                    .min_by_key(|pipeline| pipeline.jobs())
                    .expect("there is one");
                // `submit`'s caller answers for the memory until the share is finished.
                shortest.push(job, share);
            }
            pipelines.iter_mut().for_each(|pipeline| pipeline.advance(&mut Share::finish));
            consolidate(&mut pipelines);
            if has_work {
                busy_at = clock::now();
            }
            if pipelines.iter().any(|pipeline| pipeline.waiting() != Awaited::Idle) {
                sleep::until_ready(&mut pipelines, Some(eventfd.as_fd()));
            } else if !is_closed {
                let limit = IDLE_MAX.try_into().ok();
                _ = rustix::event::poll(&mut [PollFd::new(eventfd, PollFlags::IN)], limit.as_ref());
            }
        }
    }
}

/// A pipeline lacks a slot only when its channel could not be opened. One that has a channel then
/// takes its jobs over, since it might never become idle and give that channel up.
fn consolidate(pipelines: &mut [Pipeline<'_, Route, Share>]) {
    let find = |pipelines: &[Pipeline<'_, Route, Share>], waiting| {
        pipelines.iter().position(|at| at.pool().class() == Class::Bulk && at.waiting() == waiting)
    };
    while let Some((from, to)) =
        find(pipelines, Awaited::Slot).zip(find(pipelines, Awaited::Channel))
    {
        let [from, to] = pipelines.get_disjoint_mut([from, to]).expect("they wait differently");
        to.take_over(from);
    }
}

impl Inbox {
    fn signal(&mut self) {
        if let Some(running) = &self.running
            && !std::mem::replace(&mut self.is_signalled, true)
        {
            _ = rustix::io::write(&running.eventfd, &1u64.to_ne_bytes());
        }
    }
}

fn start(this: Arc<IoThread>) -> std::io::Result<Running> {
    let eventfd = Arc::new(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?);
    let (ours, server) = (eventfd.clone(), this.route.server);
    let body = move || {
        IS_IO_THREAD.set(true);
        // A waker of the user's may panic here. That fails the jobs under way.
        let run = std::panic::AssertUnwindSafe(|| this.run(&ours));
        while std::panic::catch_unwind(std::panic::AssertUnwindSafe(&*run)).is_err() {}
    };
    let handle =
        keelring_verbs::threads::builder().name(format!("keelring-io-{server}")).spawn(body)?;
    Ok(Running { eventfd, handle: Some(handle) })
}
