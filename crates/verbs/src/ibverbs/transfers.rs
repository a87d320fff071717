//! Turns a channel's lists into verbs.
//!
//! Registered memory is handed to the device as it is. Other memory is copied through the
//! channel's bounce buffer, which is used as a ring: a reliable connection completes in the order
//! of posting, so the oldest piece always frees the oldest bytes.
//!
//! A WRITE completes when the node's device has it, which may be before the node's memory has it. Only a
//! later READ or atomic of the same queue pair waits for that. So a list of WRITEs ends with a READ of one
//! byte, the *flush*, and is visible to every other queue pair once it has completed.

use std::collections::VecDeque;
use std::ptr;

use super::error::Error;
use super::send_queue::SendQueue;
use super::wire::RemoteMemory;
use crate::channel::{Direction, Extent, LIST_EXTENTS_MAX};
use crate::{Op, Verb};

/// The most verbs that a channel has on the wire.
pub(super) const DEPTH: usize = LIST_EXTENTS_MAX;

/// A completion is asked for after each such part of the ring, so that the device and the copying
/// overlap.
const RING_PARTS: usize = 4;

/// An extent, or a part of one.
#[derive(Clone, Copy, Debug)]
struct Piece {
    extent: Extent,
    direction: Direction,
    /// `None` if the bytes pass through the ring.
    local_key: Option<u32>,
    ends_list: bool,
    /// Whether this is the READ behind a list of WRITEs. It counts as one of those, and nobody gets its byte.
    is_flush: bool,
}

/// A channel's unfinished lists.
#[derive(Debug, Default)]
pub(super) struct TransferLists {
    waiting: VecDeque<Piece>,
    posted: VecDeque<Piece>,
    /// Where the ring's oldest byte is, and how many bytes the posted pieces have in the ring.
    ring_start: usize,
    ring_used: usize,
}

impl TransferLists {
    /// Queues a list. Extents that continue each other, both here and at the node, become one.
    /// `key_of` gives the local key of bytes that the device may use in place.
    pub fn push(
        &mut self,
        direction: Direction,
        list: &[Extent],
        key_of: impl Fn(*const u8, usize) -> Option<u32>,
    ) {
        // A list usually lies within one registered buffer, so that one look-up serves all of it.
        let first = list.iter().map(|extent| extent.local).min().expect("a list is not empty");
        let end = list.iter().fold(0, |end, extent| end.max(extent.local.addr() + extent.len));
        let common_key = key_of(first, end - first.addr());
        for &extent in list {
            let own_key = || key_of(extent.local, extent.len);
            let local_key = if list.len() > 1 { common_key.or_else(own_key) } else { common_key };
            match self.waiting.back_mut() {
                Some(last) if last.is_continued_by(&extent, local_key) => {
                    last.extent.len += extent.len
                }
                _ => self.waiting.push_back(Piece {
                    extent,
                    direction,
                    local_key,
                    ends_list: false,
                    is_flush: false,
                }),
            }
        }
        if let Some(&last) = self.waiting.back().filter(|_| direction == Direction::Write) {
            let extent = Extent { len: 1, ..last.extent };
            self.waiting.push_back(Piece { extent, local_key: None, is_flush: true, ..last });
        }
        self.waiting.back_mut().expect("a list is not empty").ends_list = true;
    }

    pub fn has_backlog(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// The direction of the verbs that the device has and has not completed, if there are any.
    pub fn outstanding(&self) -> Option<Direction> {
        self.posted.front().map(|piece| piece.direction)
    }

    /// How many verbs are outstanding, if all of them use only the ring.
    pub fn outstanding_in_ring(&self) -> Option<usize> {
        self.posted.iter().all(|piece| piece.local_key.is_none()).then_some(self.posted.len())
    }

    /// Hands the device as many pieces as the send queue and the ring have room for.
    ///
    /// # Safety
    ///
    /// The lists' memory is valid, as [`Channel::post`](crate::channel::Channel::post) requires,
    /// and `queue` is the same in every call.
    pub unsafe fn post(
        &mut self,
        queue: &mut SendQueue,
        window: RemoteMemory,
    ) -> Result<(), Error> {
        let (ring, ring_len) = (queue.buffer.memory.as_mut_ptr(), queue.buffer.memory.len());
        let (ring_key, mut unsignalled_bytes) = (queue.buffer.region.local_key(), 0);
        while let Some((piece, ring_at)) = self.next_piece(ring_len, queue.depth) {
            let Extent { address, mut local, len } = piece.extent;
            if piece.local_key.is_none() {
                // SAFETY: these bytes of the ring are in bounds, and no posted verb has them.
                unsafe {
                    if piece.direction == Direction::Write && !piece.is_flush {
                        ptr::copy_nonoverlapping(local, ring.add(ring_at), len);
                    }
                    local = ring.add(ring_at);
                }
                unsignalled_bytes += len;
            }
            let op = match piece.direction {
                Direction::Write if !piece.is_flush => Op::Write { len: len as u32 },
                _ => Op::Read { len: len as u32 },
            };
            let (verb, key) =
                (Verb { address, op, fenced: false }, piece.local_key.unwrap_or(ring_key));
            // SAFETY: the memory is the ring's or the caller's, and is left alone until `collect`.
            unsafe { queue.add(verb, window, local, key) };
            if unsignalled_bytes >= ring_len / RING_PARTS {
                unsignalled_bytes = 0;
                queue.post()?;
            } else if piece.ends_list {
                queue.signal();
            }
        }
        queue.post()
    }

    /// Takes as much of the first waiting piece as can be posted now. Gives its place in the ring.
    fn next_piece(&mut self, ring_len: usize, depth: usize) -> Option<(Piece, usize)> {
        let outstanding = self.outstanding();
        let first = self.waiting.front_mut().filter(|_| self.posted.len() < depth)?;
        // Soft-RoCE can take the acknowledgement of a resent WRITE for that of a later READ, and
        // report success with nothing fetched. So the two directions are never in flight together.
        // A flush needs no byte, and that device acknowledges only what is in memory.
        if outstanding.is_some_and(|direction| direction != first.direction) {
            return None;
        }
        let (mut piece, ring_at) = (*first, (self.ring_start + self.ring_used) % ring_len);
        if piece.local_key.is_none() {
            let room =
                (ring_len - self.ring_used).min(ring_len - ring_at).min(ring_len / RING_PARTS);
            piece.extent.len = Some(piece.extent.len.min(room)).filter(|len| *len > 0)?;
            self.ring_used += in_ring(piece.extent.len);
        }
        if piece.extent.len < first.extent.len {
            piece.ends_list = false;
            first.extent.address += piece.extent.len as u64;
            first.extent.local = first.extent.local.wrapping_add(piece.extent.len);
            first.extent.len -= piece.extent.len;
        } else {
            self.waiting.pop_front();
        }
        self.posted.push_back(piece);
        Some((piece, ring_at))
    }

    /// Retires the pieces that have completed. Gives their number, and that of the finished lists.
    ///
    /// # Safety
    ///
    /// As for [`post`](Self::post).
    pub unsafe fn collect(&mut self, queue: &mut SendQueue) -> Result<(usize, usize), Error> {
        let (pieces, mut lists) = (queue.collect()?, 0);
        let (ring, ring_len) = (queue.buffer.memory.as_ptr(), queue.buffer.memory.len());
        for Piece { extent, direction, local_key, ends_list, .. } in self.posted.drain(..pieces) {
            if local_key.is_none() {
                if direction == Direction::Read {
                    // SAFETY: the device is done with these bytes of the ring.
                    unsafe {
                        ptr::copy_nonoverlapping(
                            ring.add(self.ring_start),
                            extent.local,
                            extent.len,
                        )
                    };
                }
                self.ring_start = (self.ring_start + in_ring(extent.len)) % ring_len;
                self.ring_used -= in_ring(extent.len);
            }
            lists += usize::from(ends_list);
        }
        // An empty ring starts again at its first bytes, which are still in the processor's cache.
        if self.ring_used == 0 {
            self.ring_start = 0;
        }
        Ok((pieces, lists))
    }
}

impl Piece {
    fn is_continued_by(&self, next: &Extent, local_key: Option<u32>) -> bool {
        let Extent { address, local, len } = self.extent;
        !self.ends_list
            && self.local_key == local_key
            && (address + len as u64, local.wrapping_add(len)) == (next.address, next.local)
    }
}

/// Each piece has whole cache lines of the ring, so a single word is never cut in two.
fn in_ring(len: usize) -> usize {
    len.next_multiple_of(64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_read_behind_them_completes_a_list_of_writes() {
        let (mut lists, mut page) = (TransferLists::default(), [0; 4096]);
        let list = [0, 8192].map(|address| Extent { address, local: page.as_mut_ptr(), len: 4096 });
        let mut pieces = |direction, count| {
            (0..count).for_each(|_| lists.push(direction, &list, |_, _| Some(1)));
            while lists.next_piece(64 << 10, DEPTH).is_some() {}
            Vec::from_iter(lists.posted.drain(..).map(|piece| (piece.is_flush, piece.ends_list)))
        };
        let writes = [(false, false), (false, false), (true, true)];
        assert_eq!(pieces(Direction::Write, 2), [writes, writes].concat());
        assert_eq!(pieces(Direction::Read, 1), [(false, false), (false, true)]);
    }
}
