//! The client's side of the device: posts pieces, and collects their completions.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::ptr::{self, NonNull};
use std::sync::Arc;

use keelring_verbs::{Op, Queue, Replies, WorkList};
use rdma_mummy_sys::{ibv_ack_cq_events, ibv_get_cq_event, ibv_req_notify_cq};
use sideway::ibverbs::AccessFlags;
use sideway::ibverbs::completion::{
    BasicCompletionQueue, CompletionChannel, CompletionQueue, PollCompletionQueueError,
    WorkCompletionStatus,
};
use sideway::ibverbs::memory_region::MemoryRegion;
use sideway::ibverbs::queue_pair::{
    PostSendGuard, QueuePair, SetScatterGatherEntry, WorkRequestFlags,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::oneshot;

use super::nic::{Nic, failed};
use super::pairs::Pairs;
use super::pipeline::{DEPTH, PIECE_LEN_MAX, Pipeline};
use super::wire::Window;
use crate::Error;

/// Both queues of a session. The fields drop in the order that is safe: the queue pairs stop
/// before their buffers are unpinned and freed.
pub struct Requester {
    pub pairs: Pairs,
    /// Where the verbs go.
    pub window: Window,
    pipelines: [Pipeline; 2],
    completions: Arc<BasicCompletionQueue>,
    channel: Arc<CompletionChannel>,
    incarnation: Arc<MemoryRegion>,
    buffers: Buffers,
}

impl Requester {
    /// Makes queue pairs that are ready to be connected.
    pub fn new(nic: &Nic) -> Result<Self, Error> {
        let buffers = Buffers::new();
        // SAFETY: the registration drops first, here and in `Self`. Only `buffer` makes references.
        let incarnation = unsafe { nic.register(buffers.bytes(), AccessFlags::LocalWrite) }?;
        let channel = nic.context.create_comp_channel().map_err(failed)?;
        channel.set_nonblocking(true).map_err(failed)?;
        let completions = (nic.context.create_cq_builder())
            .setup_cqe(2 * DEPTH as u32)
            .setup_comp_channel(&channel, 0)
            .build()
            .map_err(failed)?;
        let pairs = Pairs::new(nic, &completions, DEPTH as u32, AccessFlags::none())?;
        let (window, pipelines) = Default::default();
        let requester =
            Self { pairs, window, pipelines, completions, channel, incarnation, buffers };
        requester.arm()?;
        Ok(requester)
    }

    /// A descriptor that becomes readable when there is something to [`Self::collect`].
    pub fn events(&self) -> io::Result<AsyncFd<OwnedFd>> {
        // SAFETY: the channel keeps its descriptor open.
        let copy =
            unsafe { BorrowedFd::borrow_raw(self.channel.as_raw_fd()) }.try_clone_to_owned()?;
        // SAFETY: an `OwnedFd` stays open, and the same, until it is dropped.
        Ok(unsafe { AsyncFd::register_with_interest(copy, Interest::READABLE) }?)
    }

    /// Queues a work list for the next [`Self::post`].
    pub fn push(&mut self, queue: Queue, work: &WorkList) -> oneshot::Receiver<Replies> {
        self.pipelines[queue as usize].push(work)
    }

    /// Which queues have unfinished work lists.
    pub fn busy(&self) -> [bool; 2] {
        self.pipelines.each_ref().map(|pipeline| !pipeline.is_idle())
    }

    /// Hands the device as many pieces as there are buffers for.
    pub fn post(&mut self) -> Result<(), Error> {
        let (key, local_key) = (self.window.key.get(), self.incarnation.lkey());
        for (queue, pipeline) in self.pipelines.iter_mut().enumerate() {
            let mut list = self.pairs.pairs[queue].start_post_send();
            let mut any = false;
            while let Some((piece, number)) = pipeline.next() {
                any = true;
                let id = queue * DEPTH + number;
                let address = self.window.address.get() + piece.address;
                let fence =
                    if piece.fenced { WorkRequestFlags::Fence } else { WorkRequestFlags::none() };
                let request = list.construct_wr(id as u64, WorkRequestFlags::Signaled | fence);
                // SAFETY: the pipeline gives out a buffer only when its last piece has completed.
                let buffer = unsafe { self.buffers.get(id) };
                pipeline.fill(piece, buffer);
                let (request, len) = match piece.op {
                    Op::Read { len } => (request.setup_read(key, address), len),
                    Op::Write { len } => (request.setup_write(key, address), len),
                    Op::Cas { expect, swap } => {
                        (request.setup_atomic_compare_swap(key, address, expect, swap), 8)
                    }
                    Op::Faa { add } => (request.setup_atomic_fetch_add(key, address, add), 8),
                };
                // Some devices read a length of zero as 2 GiB.
                if len > 0 {
                    // SAFETY: the buffer is registered, holds `len` bytes, and outlives the pair.
                    unsafe { request.setup_sge(local_key, buffer.as_mut_ptr() as u64, len) };
                }
            }
            if any {
                list.post().map_err(failed)?;
            }
        }
        Ok(())
    }

    /// Retires the pieces that have completed, and says which queues had any. An error means that
    /// the outstanding verbs are in doubt, whatever the device calls it.
    pub fn collect(&mut self) -> Result<[bool; 2], Error> {
        // Arming before polling leaves no gap in which a completion wakes nobody.
        if self.take_events() {
            self.arm()?;
        }
        let mut progressed = [false; 2];
        let completions = match self.completions.start_poll() {
            Ok(completions) => completions,
            Err(PollCompletionQueueError::CompletionQueueEmpty) => return Ok(progressed),
            Err(error) => return Err(failed(error)),
        };
        for completion in completions {
            if completion.status() != WorkCompletionStatus::Success as u32 {
                let status = WorkCompletionStatus::from(completion.status());
                return Err(Error::Verbs(format!("a verb ended with {status:?}")));
            }
            let id = completion.wr_id() as usize;
            // SAFETY: the device is done with this buffer.
            self.pipelines[id / DEPTH].complete(unsafe { self.buffers.get(id) })?;
            progressed[id / DEPTH] = true;
        }
        Ok(progressed)
    }

    /// Empties the channel. Each event is acknowledged at once, or destroying the queue would hang.
    fn take_events(&self) -> bool {
        let (mut queue, mut context) = (ptr::null_mut(), ptr::null_mut());
        let mut any = false;
        // SAFETY: the channel is open and does not block, and an event names our one live queue.
        unsafe {
            let channel = self.channel.comp_channel().as_ptr();
            while ibv_get_cq_event(channel, &mut queue, &mut context) == 0 {
                ibv_ack_cq_events(queue, 1);
                any = true;
            }
        }
        any
    }

    /// Asks for one event on the channel, at the next completion.
    fn arm(&self) -> Result<(), Error> {
        // SAFETY: the queue is live.
        match unsafe { ibv_req_notify_cq(self.completions.cq().as_ptr(), 0) } {
            0 => Ok(()),
            code => Err(failed(io::Error::from_raw_os_error(code))),
        }
    }
}

/// Page-aligned, so that pinning them pins nothing else.
#[derive(Clone)]
#[repr(align(4096))]
struct Buffer([u8; PIECE_LEN_MAX]);

/// The buffers of both queues. The device writes some while we use others, so they are held by a
/// raw pointer: a `Box` would claim all of them as ours alone.
struct Buffers(NonNull<[Buffer]>);

impl Buffers {
    fn new() -> Self {
        Self(Box::leak(vec![Buffer([0; PIECE_LEN_MAX]); 2 * DEPTH].into_boxed_slice()).into())
    }

    fn bytes(&self) -> NonNull<[u8]> {
        NonNull::slice_from_raw_parts(self.0.cast(), self.0.len() * PIECE_LEN_MAX)
    }

    /// # Safety
    ///
    /// No posted verb may be using this buffer.
    unsafe fn get(&mut self, id: usize) -> &mut [u8] {
        assert!(id < self.0.len());
        // SAFETY: it is in bounds, and the caller answers for the device.
        unsafe { &mut self.0.cast::<Buffer>().add(id).as_mut().0 }
    }
}

impl Drop for Buffers {
    fn drop(&mut self) {
        // SAFETY: this is the box that `new` leaked.
        drop(unsafe { Box::from_raw(self.0.as_ptr()) });
    }
}
