//! How a thread waits for several pipelines at once.

use std::os::fd::BorrowedFd;
use std::time::Duration;

use keelring_protocol::{Instant, Stall};
use rustix::event::{PollFd, PollFlags};

use super::pipeline::{Pipeline, Waiting};
use crate::clock;

/// Nothing wakes a transfer when a renewal succeeds, because the background thread has enough to
/// do. Only threads that have borrowed a slot look for one, so this often costs little.
const RENEWAL_POLL: Duration = Duration::from_millis(1);

/// A thread in a pool's queue wakes this often, in case all the borrowers are stalled and the
/// server has meanwhile become unreachable. It loses its place in the queue then.
const SLOT_POLL: Duration = Duration::from_secs(5);

/// Waits until some pipeline may be able to advance, or `also` is readable. Some pipeline is busy.
pub(super) fn until_ready<T>(pipelines: &mut [Pipeline<'_, T>], also: Option<BorrowedFd<'_>>) {
    let now = clock::now();
    if pipelines.iter().any(|pipeline| pipeline.should_spin(now)) {
        return std::hint::spin_loop();
    }
    let deadline = pipelines.iter().map(Pipeline::deadline).min().unwrap_or(Instant::NEVER);
    let any = |waiting| pipelines.iter().any(|pipeline| pipeline.waiting == waiting);
    // A thread queues for a slot only while it has borrowed none, so no two can deadlock.
    if also.is_none() && !any(Waiting::Channel) && !any(Waiting::Renewal) {
        let first = pipelines.iter_mut().find(|pipeline| pipeline.waiting == Waiting::Slot);
        return first.map_or((), |pipeline| pipeline.wait_for_slot(deadline.min(now + SLOT_POLL)));
    }

    let period = if any(Waiting::Renewal) { RENEWAL_POLL } else { Stall::PERIOD };
    let mut descriptors = Vec::with_capacity(pipelines.len() + 1);
    descriptors.extend(also.map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN)));
    for pipeline in pipelines.iter_mut().filter(|pipeline| pipeline.waiting == Waiting::Channel) {
        let Some(readiness) = pipeline.arm() else { return };
        let writable = if readiness.or_writable { PollFlags::OUT } else { PollFlags::empty() };
        descriptors.push(PollFd::from_borrowed_fd(readiness.fd, PollFlags::IN | writable));
    }
    // Every error, such as a signal, means "look again".
    _ = rustix::event::poll(&mut descriptors, period.min(deadline - now).try_into().ok().as_ref());
}
