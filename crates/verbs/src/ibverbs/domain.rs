//! What a client keeps in a device for one server, from one session to the next.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use rustix::process::{Resource, getrlimit};

use super::completion::EventChannel;
use super::error::Error;
use super::memory_region::{Access, BounceBuffer, MemoryRegion};
use super::nic::Nic;
use super::send_queue::SendQueue;
use super::wire::Traffic;
use super::{requester, transfers, work_lists};
use crate::channel::Class;
use crate::memory::KeyTable;

/// The rings of the channels to one server share this many bytes.
const RINGS_LEN: usize = 1280 << 10;

/// No ring is smaller than this, even if the shared bytes have run out.
const RING_LEN_MIN: usize = 16 << 10;

/// With the default options, a client has at most so many channels to a server.
const CHANNELS: usize = 11;

/// How many domains share this process's limit on locked memory.
static DOMAINS: AtomicUsize = AtomicUsize::new(0);

/// A protection domain, and the memory that is pinned in it.
pub(super) struct Domain {
    pub nic: Arc<Nic>,
    /// The user's buffers.
    pub buffers: Arc<KeyTable>,
    /// The latest session's descriptor and pinned memory. The next session takes them over, so that
    /// a process at its limit on files or on locked memory can still come back to its lease.
    session_parts: Mutex<Option<(Arc<EventChannel>, Arc<BounceBuffer>)>>,
    ring_bytes: Arc<AtomicUsize>,
    /// Each channel's ring, and all that the channel pins.
    channels: Mutex<Vec<(Weak<BounceBuffer>, usize)>>,
}

impl Domain {
    pub fn new(nic: Arc<Nic>) -> Self {
        let device = nic.clone();
        let buffers = KeyTable::new(move |buffer| {
            // SAFETY: whoever declared the buffer keeps it mapped until the table has released it.
            let region = unsafe { MemoryRegion::new(&device, buffer, Access::Local) }
                .inspect_err(|error| {
                    crate::relay_log!(Warn, "a buffer's transfers will be copied: {error}")
                })
                .ok()?;
            Some((region.local_key(), Box::new(region)))
        });
        DOMAINS.fetch_add(1, Relaxed);
        let (session_parts, ring_bytes, channels) = Default::default();
        Self { nic, buffers, session_parts, ring_bytes, channels }
    }

    /// Creates a session's send queue. This calls the driver.
    pub fn session_queue(&self) -> Result<SendQueue, Error> {
        let mut kept = self.session_parts.lock().unwrap_or_else(PoisonError::into_inner);
        let is_free = kept.as_mut().is_some_and(|(events, buffer)| {
            Arc::get_mut(events).is_some() && Arc::get_mut(buffer).is_some()
        });
        let (events, buffer) = match &mut *kept {
            Some(parts) if is_free => parts.clone(),
            _ => {
                let buffer = BounceBuffer::new(&self.nic, requester::BUFFER_LEN, Arc::default())?;
                kept.insert((EventChannel::new(&self.nic)?, buffer)).clone()
            }
        };
        SendQueue::new(events, buffer, Traffic::Control, work_lists::DEPTH)
    }

    /// Creates a channel's send queue. This calls the driver.
    pub fn channel_queue(&self, class: Class) -> Result<SendQueue, Error> {
        let events = EventChannel::new(&self.nic)?;
        let mut channels = self.channels.lock().unwrap_or_else(PoisonError::into_inner);
        channels.retain(|(ring, _)| ring.strong_count() > 0);
        let limit = getrlimit(Resource::Memlock).current.unwrap_or(u64::MAX) as usize;
        let pinned = channels.iter().map(|(_, pinned)| pinned).sum();
        let size = Size::of_channel(class, self.ring_bytes.load(Relaxed))
            .within(limit / DOMAINS.load(Relaxed), pinned);
        let ring = BounceBuffer::new(&self.nic, size.buffer_len, self.ring_bytes.clone())?;
        channels.push((Arc::downgrade(&ring), size.pinned()));
        SendQueue::new(events, ring, Traffic::Data, size.depth)
    }
}

impl Drop for Domain {
    fn drop(&mut self) {
        DOMAINS.fetch_sub(1, Relaxed);
    }
}

/// How large a connection is. A smaller one carries the same lists, in more round trips.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Size {
    buffer_len: usize,
    depth: usize,
}

impl Size {
    const SESSION: Size = Size { buffer_len: requester::BUFFER_LEN, depth: work_lists::DEPTH };
    const SMALLEST: Size = Size { buffer_len: RING_LEN_MIN, depth: 16 };

    fn of_channel(class: Class, ring_bytes: usize) -> Size {
        Size { buffer_len: ring_len(class, ring_bytes), depth: transfers::DEPTH }
    }

    /// A ConnectX pins its queues too. It has 256 bytes for a request and 64 for a completion, rounds one
    /// completion more than it was asked for up to a power of two, and needs a page for the rest.
    fn pinned(self) -> usize {
        let queues = [256 * self.depth, 64 * (self.depth + 1).next_power_of_two(), 1];
        self.buffer_len + queues.iter().map(|len| len.next_multiple_of(4096)).sum::<usize>()
    }

    /// Shrinks a channel to half of what is left of its server's `share` of the limit, of which the other
    /// channels have `pinned`. Otherwise the first servers could leave no channel to the last.
    fn within(mut self, share: usize, pinned: usize) -> Size {
        let kept = Size::SESSION.pinned() + CHANNELS * Size::SMALLEST.pinned();
        while self.pinned() > share.saturating_sub(kept + pinned) / 2 && self != Size::SMALLEST {
            self.buffer_len = (self.buffer_len / 2).max(Size::SMALLEST.buffer_len);
            self.depth = (self.depth / 2).max(Size::SMALLEST.depth);
        }
        self
    }
}

/// A full bulk ring holds what a port of 200 Gb/s moves in three round trips. A ring takes at most
/// half of the bytes that are left. A smaller ring carries the same lists, in more pieces.
fn ring_len(class: Class, used: usize) -> usize {
    let full = match class {
        Class::Small => 64 << 10,
        Class::Bulk => 256 << 10,
    };
    1 << (RINGS_LEN.saturating_sub(used) / 2).clamp(RING_LEN_MIN, full).ilog2()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::channel::CHANNELS_MAX;

    #[test]
    fn the_channels_of_each_server_fit_its_share_of_the_usual_limit() {
        let total = |share, are_bulk: u32| {
            let class = |at| if are_bulk >> at & 1 == 1 { Class::Bulk } else { Class::Small };
            let (_, pinned) = (0..CHANNELS).fold((0, 0), |(rings, pinned), at| {
                let size = Size::of_channel(class(at), rings).within(share, pinned);
                (rings + size.buffer_len, pinned + size.pinned())
            });
            Size::SESSION.pinned() + pinned
        };
        for are_bulk in 0..1 << CHANNELS {
            for share in (1..=13).map(|servers| (8 << 20) / servers) {
                assert!(total(share, are_bulk) <= share, "{share} bytes, {are_bulk:b}");
            }
            assert!((2 << 20..2700 << 10).contains(&total(usize::MAX, are_bulk)));
        }
    }

    /// The bound on pinned memory in docs/rdma.md rests on these.
    #[test]
    fn the_rings_of_one_server_are_bounded() {
        let total = |classes: &[(Class, usize)]| {
            let each = classes.iter().flat_map(|&(class, count)| vec![class; count]);
            each.fold(0, |used, class| used + ring_len(class, used))
        };
        assert_eq!(total(&[(Class::Small, 4), (Class::Bulk, 2)]), 768 << 10);
        assert!(total(&[(Class::Bulk, 9)]) <= RINGS_LEN);
        assert!(total(&[(Class::Small, 5), (Class::Bulk, 6)]) <= RINGS_LEN);
        assert!(total(&[(Class::Bulk, CHANNELS_MAX)]) <= RINGS_LEN + CHANNELS_MAX * RING_LEN_MIN);
    }
}
