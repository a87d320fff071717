//! A session's own connection: posts the pieces of its work lists, and collects their completions.

use std::slice;

use super::driver_thread::DriverOwned;
use super::error::Error;
use super::send_queue::SendQueue;
use super::wire::RemoteMemory;
use super::work_lists::{DEPTH, PIECE_LEN_MAX, WorkLists};
use crate::Verb;

/// Marks an address of the scratch memory. No region is that large.
pub(super) const IN_SCRATCH: u64 = 1 << 63;

/// The size of the bounce buffer that a [`Requester`]'s send queue must have.
pub(super) const BUFFER_LEN: usize = DEPTH * PIECE_LEN_MAX;

pub(super) struct Requester {
    pub queue: DriverOwned<SendQueue>,
    /// Where the verbs go.
    pub window: RemoteMemory,
    scratch: RemoteMemory,
    /// How many pieces have completed in all.
    pub progress: usize,
    /// What [`post`](Self::post) has yet to hand to the device, and what has not completed.
    pub lists: WorkLists,
}

impl Requester {
    /// Takes over a connected send queue of [`DEPTH`] verbs and [`BUFFER_LEN`] bytes. Its verbs go to `scratch` at first.
    pub fn new(queue: DriverOwned<SendQueue>, scratch: RemoteMemory) -> Self {
        assert_eq!(queue.buffer.memory.len(), BUFFER_LEN);
        Self { queue, window: scratch, scratch, progress: 0, lists: WorkLists::default() }
    }

    /// Hands the device as many pieces as there are buffers for.
    pub fn post(&mut self) -> Result<(), Error> {
        let local_key = self.queue.buffer.region.local_key();
        let can_fence = self.queue.completions().channel.nic.resends_fenced;
        while let Some((piece, number)) = self.lists.next(can_fence) {
            let buffer = self.buffer(number);
            let window = if piece.address & IN_SCRATCH == 0 { self.window } else { self.scratch };
            let piece = Verb { address: piece.address & !IN_SCRATCH, ..piece };
            // SAFETY: `lists` gives out a buffer only when its last piece has completed, and
            // leaves the buffer alone until this piece has.
            unsafe {
                self.lists.fill(piece, slice::from_raw_parts_mut(buffer, PIECE_LEN_MAX));
                self.queue.add(piece, window, buffer, local_key);
            }
        }
        self.queue.post()
    }

    /// Retires the pieces that have completed. After an error the others are in doubt.
    pub fn collect(&mut self) -> Result<(), Error> {
        for _ in 0..self.queue.collect()? {
            let buffer = self.buffer(self.lists.oldest());
            // SAFETY: the device is done with this buffer.
            self.lists.complete(unsafe { slice::from_raw_parts(buffer, PIECE_LEN_MAX) })?;
            self.progress += 1;
        }
        Ok(())
    }

    fn buffer(&self, number: usize) -> *mut u8 {
        assert!(number < DEPTH);
        self.queue.buffer.memory.as_mut_ptr().wrapping_add(number * PIECE_LEN_MAX)
    }
}
