//! A blocking transfer whose bytes the servers' I/O threads move, side by side.

use std::sync::{Arc, mpsc};

use keelring_protocol::client::transfer::JobError;

use super::plan::TransferPlan;
use crate::io::JobListener;
use crate::os::clock;
use crate::shared::Shared;

type Outcome = Result<(), (usize, JobError)>;

impl JobListener for mpsc::Sender<Outcome> {
    fn job_ended(&self, server: usize, result: Result<(), JobError>) {
        _ = self.send(result.map_err(|failure| (server, failure)));
    }
}

/// Does what [`attempt`](super::attempt) does, with a thread for each server.
///
/// # Safety
///
/// The plan's local memory is the caller's to transfer in the plan's direction.
pub(crate) unsafe fn attempt_in_parallel(shared: &Shared, mut plan: TransferPlan) -> Outcome {
    plan.check_quietly(shared)?;
    plan.jobs.retain(|job| !job.is_empty());
    let ((sender, ends), class, jobs) = (mpsc::channel(), plan.class(shared), plan.jobs.len());
    let sender = Arc::new(sender);
    for job in plan.jobs {
        // SAFETY: the caller's promise lasts for this call, which waits for the end of every job.
        unsafe { shared.io.submit(class, job, sender.clone()) };
    }
    let outcome: Outcome = Vec::from_iter(ends.iter().take(jobs)).into_iter().collect();
    shared.io.counters(plan.direction).record(outcome.is_ok(), plan.len, clock::now() - plan.began);
    outcome
}
