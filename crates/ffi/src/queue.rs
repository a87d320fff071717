//! Many transfers in flight from one thread: submit them to a queue, and collect their completions.

use std::collections::VecDeque;
use std::ffi::c_void;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use keelring::Transfer;
use slab::Slab;

use crate::handle::PinGuard;
use crate::ranges::{Range, Ranges};
use crate::status::{Result, Status, call};
use crate::{Client, args};

/// Holds submitted transfers until their completions are collected. Any threads may share a queue,
/// and it may serve any clients.
pub struct Queue {
    shared: Arc<QueueCore>,
    /// The process that opened it. A forked child has none of the threads that finish transfers.
    process: u32,
}

/// How a submitted transfer ended.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct Completion {
    /// What was passed when it was submitted.
    pub user_data: *mut c_void,
    /// What keelring_read_ranges() or keelring_write_ranges() would have returned.
    pub status: Status,
}

#[derive(Default)]
struct QueueCore {
    state: Mutex<QueueState>,
    changed: Condvar,
}

#[derive(Default)]
struct QueueState {
    /// Each transfer that has not been collected, with the address in its user data.
    transfers: Slab<(Transfer<PinGuard>, usize)>,
    /// The keys of those that have ended, oldest first.
    ended: VecDeque<usize>,
    sleepers: usize,
}

/// Tells a queue that one of its transfers has ended.
struct Notifier {
    shared: Arc<QueueCore>,
    key: usize,
}

impl Wake for Notifier {
    fn wake(self: Arc<Self>) {
        let mut state = self.shared.lock();
        state.ended.push_back(self.key);
        self.shared.notify(state);
    }
}

impl QueueCore {
    fn lock(&self) -> MutexGuard<'_, QueueState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn notify(&self, state: MutexGuard<'_, QueueState>) {
        let has_sleepers = state.sleepers > 0;
        drop(state);
        if has_sleepers {
            self.changed.notify_all();
        }
    }

    fn add(self: &Arc<Self>, transfer: Transfer<PinGuard>, user_data: *mut c_void) {
        let (mut state, user_data) = (self.lock(), user_data.expose_provenance());
        let key = state.transfers.vacant_key();
        let waker = Waker::from(Arc::new(Notifier { shared: self.clone(), key }));
        let has_ended = transfer.poll_finished(&mut Context::from_waker(&waker)).is_ready();
        state.transfers.insert((transfer, user_data));
        if has_ended {
            state.ended.push_back(key);
            self.notify(state);
        }
    }
}

impl QueueState {
    /// Collects one completion, which unpins the transfer's pages.
    fn collect(&mut self) -> Option<Completion> {
        let (transfer, user_data) = self.transfers.remove(self.ended.pop_front()?);
        let (result, _guard) = transfer.wait();
        let user_data = std::ptr::with_exposed_provenance_mut(user_data);
        Some(Completion { user_data, status: call(|| Ok(result?)) })
    }
}

impl Queue {
    /// # Safety
    ///
    /// `queue` is null, or came from `keelring_queue_open` and stays open for `'a`.
    unsafe fn open<'a>(queue: *const Queue) -> Result<&'a Arc<QueueCore>> {
        // SAFETY: the caller's promise.
        let queue = unsafe { args::not_null(queue, "queue")?.as_ref() };
        if queue.process != std::process::id() {
            return Err(keelring::Error::Forked.into());
        }
        Ok(&queue.shared)
    }
}

/// Makes an empty queue.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_queue_open(queue: *mut *mut Queue) -> Status {
    call(|| {
        let out = args::not_null(queue, "queue")?;
        let queue = Queue { shared: Arc::default(), process: std::process::id() };
        // SAFETY: the header's rules for pointers.
        unsafe { out.write(Box::into_raw(Box::new(queue))) };
        Ok(())
    })
}

/// Starts keelring_read_ranges(), and returns at once. The array of ranges may then be reused.
///
/// If this succeeds, the queue gets exactly one completion for the transfer, by its deadline at the
/// latest. Until that has been collected, leave the buffers alone. A return of one of the pages
/// fails with KEELRING_IN_USE meanwhile. Transfers that are in flight together are not ordered.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_submit_read(
    client: *const Client,
    queue: *const Queue,
    deadline_us: u64,
    ranges: *const Range,
    count: usize,
    user_data: *mut c_void,
) -> Status {
    // SAFETY: the header's rules for pointers and for this call. The guard keeps the pages.
    call(|| unsafe {
        let (client, queue) = (Client::open(client)?, Queue::open(queue)?);
        let (ranges, guard) = Ranges::pin(client, ranges, count)?;
        let deadline = Duration::from_micros(deadline_us);
        queue
            .add(client.submit_read_ranges(&mut ranges.for_reading()?, guard, deadline), user_data);
        Ok(())
    })
}

/// Starts keelring_write_ranges(), and returns at once, as keelring_submit_read() does. The buffers
/// may be read, but not changed, until the completion has been collected.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_submit_write(
    client: *const Client,
    queue: *const Queue,
    deadline_us: u64,
    ranges: *const Range,
    count: usize,
    user_data: *mut c_void,
) -> Status {
    // SAFETY: the header's rules for pointers and for this call. The guard keeps the pages.
    call(|| unsafe {
        let (client, queue) = (Client::open(client)?, Queue::open(queue)?);
        let (ranges, guard) = Ranges::pin(client, ranges, count)?;
        let deadline = Duration::from_micros(deadline_us);
        queue.add(client.submit_write_ranges(&ranges.for_writing()?, guard, deadline), user_data);
        Ok(())
    })
}

/// Collects up to `count` completions, and sets `*got` to how many. If there are none yet, it waits
/// up to `wait_us` for the first. Finding none is not a failure. If any of the transfers failed,
/// keelring_last_error() describes the last that did.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_complete(
    queue: *const Queue,
    wait_us: u64,
    completions: *mut Completion,
    count: usize,
    got: *mut usize,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let (queue, got) = (Queue::open(queue)?, args::not_null(got, "got")?);
        let out = args::array(completions, count, "completions")?.cast::<Completion>();
        let mut state = queue.lock();
        if count > 0 && wait_us > 0 {
            state.sleepers += 1;
            let limit = Duration::from_micros(wait_us);
            let waited =
                queue.changed.wait_timeout_while(state, limit, |state| state.ended.is_empty());
            state = waited.unwrap_or_else(PoisonError::into_inner).0;
            state.sleepers -= 1;
        }
        let collected = std::iter::from_fn(|| state.collect()).take(count).enumerate();
        got.write(collected.map(|(at, completion)| out.add(at).write(completion)).count());
        Ok(())
    })
}

/// Waits for the transfers that are still in flight, discards all completions, and frees the queue.
/// No other call that was given this queue may be running.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_queue_close(queue: *mut Queue) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let state = std::mem::take(&mut *Queue::open(queue)?.lock());
        state.transfers.into_iter().for_each(|(_, (transfer, _))| drop(transfer.discard()));
        drop(Box::from_raw(queue));
        Ok(())
    })
}
