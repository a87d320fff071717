//! How a thread waits for several pipelines at once.

use std::os::fd::BorrowedFd;
use std::time::Duration;

use keelring_protocol::Instant;
use keelring_protocol::client::transfer::{Awaited, Pipeline};
use rustix::event::{PollFd, PollFlags};

use super::route::Route;
use crate::os::{clock, waits};

/// A thread in a pool's queue wakes this often, in case all the borrowers are stalled and the
/// server has meanwhile become unreachable. It loses its place in the queue then.
const SLOT_POLL: Duration = Duration::from_secs(5);
const IO_SLOT_POLL: Duration = Duration::from_millis(50);

/// Waits until some pipeline may be able to advance, or `also` is readable. Some pipeline is busy.
pub(super) fn until_ready<T>(
    pipelines: &mut [Pipeline<'_, Route, T>],
    also: Option<BorrowedFd<'_>>,
) {
    let now = clock::now();
    let any = |waiting| pipelines.iter().any(|pipeline| pipeline.waiting() == waiting);
    // A thread queues for a slot only while it has borrowed none, so no two can deadlock.
    if !any(Awaited::Channel) && !any(Awaited::Renewal) && !any(Awaited::Claim) {
        let deadline = pipelines.iter().map(Pipeline::deadline).min().unwrap_or(Instant::NEVER);
        // An I/O thread would never get a slot that blocking calls queue for. It must soon look at `also` again.
        let poll = if also.is_some() { IO_SLOT_POLL } else { SLOT_POLL };
        let limit = waits::slice(poll.min(deadline - now));
        let first = pipelines.iter_mut().find(|pipeline| pipeline.waiting() == Awaited::Slot);
        let Some(first) = first else { return };
        let slept = first.pool().queue().sleep_if(|| first.join_queue(), limit);
        return slept.map_or((), |was_woken| first.leave_queue(was_woken));
    }

    let wake_at = pipelines.iter().map(|pipeline| pipeline.wake_at(now)).min().unwrap_or(now);
    let is_polled = |pipeline: &&mut Pipeline<'_, _, _>| pipeline.waiting() == Awaited::Channel;
    let mut wires = pipelines.iter_mut().filter(is_polled).filter_map(Pipeline::wire);
    if wires.any(|(wire, moved_at)| now < moved_at + wire.channel.spin()) {
        // A list is expected to complete so soon that sleeping would cost more.
        return std::hint::spin_loop();
    }
    let mut descriptors = Vec::with_capacity(pipelines.len() + 1);
    descriptors.extend(also.map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN)));
    for (wire, _) in pipelines.iter_mut().filter(is_polled).filter_map(Pipeline::wire) {
        let Some(readiness) = wire.channel.arm() else { return };
        let writable = if readiness.or_writable { PollFlags::OUT } else { PollFlags::empty() };
        descriptors.push(PollFd::from_borrowed_fd(readiness.fd, PollFlags::IN | writable));
    }
    // Every error, such as a signal, means "look again".
    _ = rustix::event::poll(&mut descriptors, waits::slice(wake_at - now).try_into().ok().as_ref());
}
