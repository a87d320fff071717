//! A completion queue, and the descriptor on which a thread can sleep until a completion arrives.

use std::ffi::CStr;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd};
use std::ptr::{self, NonNull};
use std::sync::Arc;
use std::time::Duration;

use rdma_mummy_sys as sys;

use super::error::{Error, destroyed, failed, object, status};
use super::nic::Nic;

/// How long a thread polls for a completion before it sleeps. A round trip takes a few
/// microseconds, and an interrupt and a wake-up take several times that.
pub(super) const SPIN: Duration = Duration::from_micros(20);

/// A completion queue, and the completion channel that announces its completions.
pub struct CompletionQueue {
    pub(super) queue: NonNull<sys::ibv_cq>,
    pub(super) channel: Arc<EventChannel>,
}

// SAFETY: libibverbs lets any threads use a completion queue and its channel at once.
unsafe impl Send for CompletionQueue {}
// SAFETY: as above.
unsafe impl Sync for CompletionQueue {}

impl CompletionQueue {
    /// Creates a queue with room for `capacity` completions.
    ///
    /// # Errors
    ///
    /// The device refused.
    pub fn new(nic: &Arc<Nic>, capacity: usize) -> Result<Arc<Self>, Error> {
        Self::on(EventChannel::new(nic)?, capacity)
    }

    /// Creates a queue on a channel that no other queue is using.
    pub(super) fn on(channel: Arc<EventChannel>, capacity: usize) -> Result<Arc<Self>, Error> {
        let context = channel.nic.context.as_ptr();
        // SAFETY: the context and the channel are open.
        let queue = unsafe {
            sys::ibv_create_cq(context, capacity as i32, ptr::null_mut(), channel.raw.as_ptr(), 0)
        };
        let queue = object("create a completion queue", queue)?;
        Ok(Arc::new(Self { queue, channel }))
    }

    /// Takes the oldest completion without waiting, and gives its request's id. An error means
    /// that all outstanding verbs are in doubt, whatever the device calls it.
    pub(super) fn poll(&self) -> Result<Option<u64>, Error> {
        let mut completion = MaybeUninit::<sys::ibv_wc>::zeroed();
        // SAFETY: the queue is live, and a completion is plain numbers.
        let (count, completion) = unsafe {
            let count = sys::ibv_poll_cq(self.queue.as_ptr(), 1, completion.as_mut_ptr());
            (count, completion.assume_init())
        };
        status("poll a completion queue", count.min(0))?;
        if completion.status != sys::ibv_wc_status::IBV_WC_SUCCESS {
            // SAFETY: the library has a static text for every status.
            let why = unsafe { CStr::from_ptr(sys::ibv_wc_status_str(completion.status)) };
            return Err(Error::Connection(format!("a verb failed: {}", why.to_string_lossy())));
        }
        Ok((count == 1).then_some(completion.wr_id))
    }

    /// Makes the descriptor readable at the next completion, and not before. One that arrived
    /// earlier wakes nobody, so the caller must poll once more before it sleeps.
    pub(super) fn arm(&self) -> Result<(), Error> {
        let (mut queue, mut context) = (ptr::null_mut(), ptr::null_mut());
        // SAFETY: the channel does not block, and its events name our one live queue. Each event is
        // acknowledged at once, or destroying the queue would hang.
        unsafe {
            while sys::ibv_get_cq_event(self.channel.raw.as_ptr(), &mut queue, &mut context) == 0 {
                sys::ibv_ack_cq_events(queue, 1);
            }
            status("arm a completion queue", sys::ibv_req_notify_cq(self.queue.as_ptr(), 0))
        }
    }
}

impl AsFd for CompletionQueue {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.channel.as_fd()
    }
}

impl Drop for CompletionQueue {
    fn drop(&mut self) {
        // SAFETY: the queue's queue pairs held this value, and so have been destroyed.
        destroyed("destroy a completion queue", unsafe {
            sys::ibv_destroy_cq(self.queue.as_ptr())
        });
    }
}

/// A completion channel, which is a descriptor.
pub(super) struct EventChannel {
    raw: NonNull<sys::ibv_comp_channel>,
    pub nic: Arc<Nic>,
}

// SAFETY: libibverbs lets any threads use a completion channel at once.
unsafe impl Send for EventChannel {}
// SAFETY: as above.
unsafe impl Sync for EventChannel {}

impl EventChannel {
    pub fn new(nic: &Arc<Nic>) -> Result<Arc<Self>, Error> {
        // SAFETY: the context is open.
        let raw = unsafe { sys::ibv_create_comp_channel(nic.context.as_ptr()) };
        let channel = Self { raw: object("create a completion channel", raw)?, nic: nic.clone() };
        rustix::io::ioctl_fionbio(&channel, true).map_err(failed("watch a completion channel"))?;
        Ok(Arc::new(channel))
    }
}

impl AsFd for EventChannel {
    fn as_fd(&self) -> BorrowedFd<'_> {
        // SAFETY: the channel keeps its descriptor open.
        unsafe { BorrowedFd::borrow_raw((*self.raw.as_ptr()).fd) }
    }
}

impl Drop for EventChannel {
    fn drop(&mut self) {
        // SAFETY: the channel is live, and is not used again.
        let code = unsafe { sys::ibv_destroy_comp_channel(self.raw.as_ptr()) };
        destroyed("destroy a completion channel", code);
    }
}
