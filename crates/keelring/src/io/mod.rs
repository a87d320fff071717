//! Moves the bytes of pages over channels. The background thread takes no part in that.
//!
//! The protocol's [`Pipeline`] makes every decision. This module gives it a clock and real channels,
//! and sleeps for it. The bytes move straight between a channel and the caller's memory.
//!
//! A blocking call drives its own pipelines. A submitted transfer has no thread of its own to do
//! that, so its jobs go to an [I/O thread](io_thread), which exists only while it has work.

mod counters;
mod disposer;
mod futex_queue;
mod io_thread;
mod route;
mod share;
mod sleep;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use keelring_protocol::ServerTable;
use keelring_protocol::client::cache::Cache;
use keelring_protocol::client::transfer::{
    Awaited, ChannelPool, DataPath, Job, JobError, Pipeline,
};
use keelring_verbs::channel::{Class, Direction};

use counters::TransferCounters;
pub use counters::TransferStats;
use disposer::Disposer;
pub(crate) use io_thread::is_io_thread;
use io_thread::{BlockingPools, IoThread};
use route::Route;
pub(crate) use share::JobListener;
use share::Share;

use crate::os::clock;
use crate::os::platform::Os;
use crate::os::waits;
use crate::{Busy, Error, Invalid, Options, ServerSet};

/// The most channels of one class that a client may keep to one server.
pub(crate) const CHANNELS_MAX: usize = 24;

/// A client's means of moving page data.
pub(crate) struct Io {
    cache: Arc<Cache<Os>>,
    servers: ServerTable<OnceLock<ServerIo>>,
    channels: Option<usize>,
    deadline: Duration,
    /// Whether the user's transfers wait for a silent server.
    pub is_patient: bool,
    /// For reads and for writes.
    counters: [TransferCounters; 2],
    pub disposer: Arc<Disposer>,
}

struct ServerIo {
    route: Arc<Route>,
    pools: BlockingPools,
    thread: Arc<IoThread>,
}

impl Io {
    /// For the client that has this cache.
    pub fn new(cache: &Arc<Cache<Os>>, options: &Options) -> Io {
        Io {
            servers: ServerTable::default(),
            cache: cache.clone(),
            channels: options.channels,
            deadline: options.transfer_deadline,
            is_patient: options.patient_transfers,
            counters: Default::default(),
            disposer: Arc::default(),
        }
    }

    /// The deadline of the calls that take none.
    pub fn deadline(&self) -> Duration {
        waits::time_left().unwrap_or(self.deadline)
    }

    /// A server's pages come after its first session, so it is [`attach`](Self::attach) that makes this.
    fn server(&self, server: usize) -> &ServerIo {
        self.servers[server].get_or_init(|| {
            let route = Arc::new(Route::new(server, self.cache.clone()));
            let pools = BlockingPools::default();
            let thread = Arc::new(IoThread::new(route.clone(), pools.clone()));
            ServerIo { route, pools, thread }
        })
    }

    /// Takes over the path of a session that has just begun. Only the background thread calls this.
    pub fn attach(&self, server: usize, path: Arc<DataPath>) {
        let pool = |class| {
            let suggested = path.channels().map(|opener| opener.suggested(class));
            ChannelPool::new(class, self.channels.or(suggested).unwrap_or(1).clamp(1, CHANNELS_MAX))
        };
        self.server(server).pools.get_or_init(|| Class::ALL.map(pool));
        self.server(server).route.path.store(Some(path));
    }

    /// Closes the idle channels to a server that the client has left.
    pub fn detach(&self, server: usize) {
        let pools = self.servers.get(server).and_then(|io| io.get()?.pools.get());
        pools.into_iter().flatten().for_each(ChannelPool::close_idle);
    }

    /// Runs jobs on the calling thread, and takes their extents. It fails with the first server on
    /// which a job failed, and returns only when each list has completed or been revoked.
    ///
    /// # Safety
    ///
    /// The jobs' local memory is the caller's to transfer in the jobs' direction.
    pub unsafe fn run(&self, class: Class, jobs: &mut [Job]) -> Result<(), (usize, JobError)> {
        let mut pipelines = Vec::with_capacity(jobs.len());
        for job in jobs.iter_mut().filter(|job| !job.is_empty()) {
            let (server, extents) = (job.lease.server(), std::mem::take(&mut job.extents));
            let io = self.server(server);
            // Nothing is posted to any server if one of them is already known to be unreachable.
            let is_worth_trying = io
                .route
                .path
                .load()
                .as_ref()
                .is_some_and(|path| !job.is_turned_away(path, clock::now));
            let pools = io.pools.get().filter(|_| is_worth_trying);
            let pools = pools.ok_or((server, JobError::Unreachable))?;
            let mut pipeline = Pipeline::new(&*io.route, &pools[class as usize])
                .with_spare(Some(&io.thread.pools[class as usize]));
            // The caller's promise lasts for this call, and so does the pipeline.
            pipeline.push(Job { extents, pieces: std::mem::take(&mut job.pieces), ..*job }, server);
            pipelines.push(pipeline);
        }

        let mut outcome = Ok(());
        loop {
            let had_failed = outcome.is_err();
            for pipeline in &mut pipelines {
                pipeline.advance(&mut |server, result: Result<(), JobError>| {
                    outcome = outcome.and(result.map_err(|failure| (server, failure)));
                });
            }
            pipelines.retain(|pipeline| pipeline.waiting() != Awaited::Idle);
            if pipelines.is_empty() {
                return outcome;
            } else if outcome.is_err() && !had_failed {
                // The outstanding lists may finish, which is cheaper than dropping their channels.
                pipelines.iter_mut().for_each(Pipeline::cut_short);
            } else if waits::is_interrupted() {
                pipelines.iter_mut().for_each(Pipeline::expire);
            } else {
                sleep::until_ready(&mut pipelines, None);
            }
        }
    }

    /// Hands a job to its server's I/O thread. `transfer` hears exactly once how the job ended.
    ///
    /// # Safety
    ///
    /// The job's local memory may be transferred until `transfer` has heard of the job's end.
    pub unsafe fn submit(&self, class: Class, job: Job, transfer: Arc<dyn JobListener>) {
        let server = job.lease.server();
        // SAFETY: the caller's promise.
        unsafe { self.server(server).thread.submit(class, job, Share::new(transfer, server)) };
    }

    /// Closes the channels and ends the I/O threads. Every path has ended by now.
    pub fn close(&self) {
        for server in self.servers.values().filter_map(OnceLock::get) {
            server.thread.close();
            server.pools.get().into_iter().flatten().for_each(ChannelPool::close_idle);
        }
    }

    /// Where the transfers in one direction are counted.
    pub fn counters(&self, direction: Direction) -> &TransferCounters {
        &self.counters[direction as usize]
    }

    /// The figures for reads and for writes.
    pub fn stats(&self) -> [TransferStats; 2] {
        self.counters.each_ref().map(TransferCounters::snapshot)
    }

    /// The path of the newest session with a server, if there has been one.
    pub fn path(&self, server: usize) -> Option<Arc<DataPath>> {
        self.servers.get(server)?.get()?.route.path.load_full()
    }
}

/// The error for a job that failed on a server.
pub(crate) fn explain(server: usize, failure: JobError) -> Error {
    match failure {
        JobError::Unreachable => Busy::Unreachable(ServerSet::only(server)).into(),
        JobError::TimedOut => Busy::TimedOut.into(),
        JobError::NoSpace => Error::NoSpace { server },
        JobError::NoSuchPage => Invalid::ForeignPage.into(),
        JobError::Resources(errno) => Error::io(format!("transfer pages of server {server}"))(
            std::io::Error::from_raw_os_error(errno.unwrap_or(libc::ENOMEM)),
        ),
    }
}
