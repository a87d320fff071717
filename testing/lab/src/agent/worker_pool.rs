//! What the workers of one client share, and how a worker's thread is started.

use std::sync::Mutex;
use std::thread;

use anyhow::Context;

use super::Site;
use crate::Workload;

/// Thirty thousand threads must fit in memory, and a worker calls nothing deep.
const STACK_BYTES: usize = 256 << 10;

/// What the workers of one client share.
pub(super) struct WorkerPool<P> {
    /// The client's number in the workload.
    pub(super) number: u32,
    /// The sizes of grabs.
    pub(super) deck: Vec<u16>,
    /// Pages that one worker has left for another to return.
    pub(super) handed_over: Mutex<Vec<P>>,
}

impl<P> WorkerPool<P> {
    pub(super) fn new(workload: &Workload, number: u32) -> Self {
        Self { number, deck: workload.load.deck(workload.seed), handed_over: Mutex::default() }
    }
}

/// Starts a worker's thread, or ends the process.
pub(super) fn spawn<'scope, A, T: Send + 'scope>(
    site: Site<'_, A>,
    scope: &'scope thread::Scope<'scope, '_>,
    body: impl FnOnce() -> T + Send + 'scope,
) -> thread::ScopedJoinHandle<'scope, T> {
    let spawned = thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, body);
    let remedy = "cannot start a worker thread; use fewer, or see kernel.pid_max and `ulimit -u`";
    spawned.context(remedy).unwrap_or_else(|error| site.agent.fail(&error))
}
