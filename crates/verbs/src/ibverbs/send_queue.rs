//! A client's end of one connection: a queue pair, its completion queue and a bounce buffer.

use std::mem::zeroed;
use std::ptr;
use std::sync::Arc;

use rdma_mummy_sys::{self as sys, ibv_send_flags as Flags, ibv_wr_opcode as Opcode};

use super::completion::{CompletionQueue, EventChannel};
use super::error::{Error, status};
use super::memory_region::BounceBuffer;
use super::queue_pair::QueuePair;
use super::wire::{RemoteMemory, Traffic};
use crate::{Op, Verb};

/// With the default timeout, seven tries take 0.94 s on a device that does as it is asked.
/// Soft-RoCE reads a count of 7 as "for ever".
pub(super) const RETRIES: u8 = 6;

/// Builds lists of work requests without allocating, posts them, and counts their completions.
/// The fields drop in the order that is safe: the queue pair stops before its buffer goes.
pub(super) struct SendQueue {
    pub pair: QueuePair,
    pub buffer: Arc<BounceBuffer>,
    /// The most verbs that may be outstanding.
    pub depth: usize,
    /// The list that is being built, and each request's local memory.
    requests: Vec<(sys::ibv_send_wr, sys::ibv_sge)>,
    /// How many requests have been added since the last one that will have a completion.
    unsignalled: u64,
}

// SAFETY: the requests' pointers are set and used only within `post`.
unsafe impl Send for SendQueue {}

impl SendQueue {
    /// Creates a queue for `depth` outstanding verbs. Its queue pair is not yet connected.
    pub fn new(
        events: Arc<EventChannel>,
        buffer: Arc<BounceBuffer>,
        traffic: Traffic,
        depth: usize,
    ) -> Result<Self, Error> {
        let pair = QueuePair::for_requests(&CompletionQueue::on(events, depth)?, traffic, depth)?;
        Ok(Self { pair, buffer, depth, requests: Vec::with_capacity(depth), unsignalled: 0 })
    }

    pub fn completions(&self) -> &Arc<CompletionQueue> {
        &self.pair.completions
    }

    /// Adds a verb on `window` to the next [`post`](Self::post).
    ///
    /// # Safety
    ///
    /// `local` has room for the verb's bytes and is registered under `local_key`. It stays so, and
    /// is left alone, until the verb has been [collected](Self::collect) or the queue pair is gone.
    pub unsafe fn add(&mut self, verb: Verb, window: RemoteMemory, local: *mut u8, local_key: u32) {
        let (remote_addr, rkey) = (window.address.get() + verb.address, window.key.get());
        let transfer = sys::wr_t { rdma: sys::rdma_t { remote_addr, rkey } };
        let atomic = |compare_add, swap| sys::wr_t {
            atomic: sys::atomic_t { remote_addr, compare_add, swap, rkey },
        };
        let (opcode, length, wr) = match verb.op {
            Op::Read { len } => (Opcode::IBV_WR_RDMA_READ, len, transfer),
            Op::Write { len } => (Opcode::IBV_WR_RDMA_WRITE, len, transfer),
            Op::Cas { expect, swap } => {
                (Opcode::IBV_WR_ATOMIC_CMP_AND_SWP, 8, atomic(expect, swap))
            }
            Op::Faa { add } => (Opcode::IBV_WR_ATOMIC_FETCH_AND_ADD, 8, atomic(add, 0)),
        };
        let mut send_flags = if verb.fenced { Flags::IBV_SEND_FENCE.0 } else { 0 };
        if opcode == Opcode::IBV_WR_RDMA_WRITE && (1..=self.pair.inline_max).contains(&length) {
            send_flags |= Flags::IBV_SEND_INLINE.0;
        }
        // Some devices read a length of zero as 2 GiB, so an empty verb names no memory.
        let num_sge = (length > 0).into();
        // SAFETY: a request is plain numbers and pointers.
        let request = sys::ibv_send_wr { opcode, send_flags, num_sge, wr, ..unsafe { zeroed() } };
        let memory =
            sys::ibv_sge { addr: local.expose_provenance() as u64, length, lkey: local_key };
        self.requests.push((request, memory));
        self.unsignalled += 1;
    }

    /// Asks for a completion of the verb that was added last. A reliable connection completes in
    /// order, so that completion stands for the verbs before it too, and its id counts them.
    pub fn signal(&mut self) {
        if let Some((request, _)) = self.requests.last_mut().filter(|_| self.unsignalled > 0) {
            request.send_flags |= Flags::IBV_SEND_SIGNALED.0;
            request.wr_id = std::mem::take(&mut self.unsignalled);
        }
    }

    /// Hands the device the verbs that were added, with one doorbell.
    pub fn post(&mut self) -> Result<(), Error> {
        self.signal();
        let mut first = ptr::null_mut();
        for (request, memory) in self.requests.iter_mut().rev() {
            (request.sg_list, request.next) = (memory, first);
            first = request;
        }
        if first.is_null() {
            return Ok(());
        }
        let mut refused = ptr::null_mut();
        // SAFETY: the list is linked, and the callers of `add` answer for its memory.
        let code = unsafe { sys::ibv_post_send(self.pair.pair.as_ptr(), first, &mut refused) };
        self.requests.clear();
        status("post verbs", code)
    }

    /// How many of the oldest outstanding verbs have completed since the last call.
    pub fn collect(&mut self) -> Result<usize, Error> {
        let mut verbs = 0;
        while let Some(count) = self.completions().poll()? {
            verbs += count as usize;
        }
        Ok(verbs)
    }
}
