//! How a submitted transfer hears that its jobs have ended.

use std::sync::Arc;

use keelring_protocol::client::transfer::JobError;

/// A transfer whose jobs run on I/O threads.
pub(crate) trait JobListener: Send + Sync {
    /// The job on this server has ended, and no longer touches its local memory.
    fn job_ended(&self, server: usize, result: Result<(), JobError>);
}

/// One job's claim on its transfer. Dropping an unfinished share fails the transfer.
pub(super) struct Share {
    transfer: Arc<dyn JobListener>,
    server: usize,
    result: Result<(), JobError>,
}

impl Share {
    pub fn new(transfer: Arc<dyn JobListener>, server: usize) -> Share {
        Share { transfer, server, result: Err(JobError::Unreachable) }
    }

    pub fn finish(mut self, result: Result<(), JobError>) {
        self.result = result;
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.transfer.job_ended(self.server, self.result);
    }
}
