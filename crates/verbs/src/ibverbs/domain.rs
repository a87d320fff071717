//! What a client keeps in a device for one server, from one session to the next.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, PoisonError};

use super::completion::EventChannel;
use super::error::Error;
use super::memory_region::{Access, BounceBuffer, MemoryRegion};
use super::nic::Nic;
use super::send_queue::SendQueue;
use super::wire::Traffic;
use super::{requester, transfers, work_lists};
use crate::channel::Class;
use crate::memory::KeyTable;

/// The rings of the channels to one server share this many bytes. With the sessions' own buffers,
/// four servers then take 6 MiB of the usual limit of 8 MiB on locked memory.
const RINGS_LEN: usize = 1280 << 10;

/// No ring is smaller than this, even if the shared bytes have run out.
const RING_LEN_MIN: usize = 16 << 10;

/// A protection domain, and the memory that is pinned in it.
pub(super) struct Domain {
    pub nic: Arc<Nic>,
    /// The user's buffers.
    pub buffers: Arc<KeyTable>,
    /// The latest session's descriptor and pinned memory. The next session takes them over, so that
    /// a process at its limit on files or on locked memory can still come back to its lease.
    session_parts: Mutex<Option<(Arc<EventChannel>, Arc<BounceBuffer>)>>,
    ring_bytes: Arc<AtomicUsize>,
}

impl Domain {
    pub fn new(nic: Arc<Nic>) -> Self {
        let device = nic.clone();
        let buffers = KeyTable::new(move |buffer| {
            // SAFETY: whoever declared the buffer keeps it mapped until the table has released it.
            let region = unsafe { MemoryRegion::new(&device, buffer, Access::Local) }
                .inspect_err(|error| {
                    crate::shield_log(|| log::warn!("a buffer's transfers will be copied: {error}"))
                })
                .ok()?;
            Some((region.local_key(), Box::new(region)))
        });
        Self { nic, buffers, session_parts: Mutex::default(), ring_bytes: Arc::default() }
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
        let len = ring_len(class, self.ring_bytes.load(Relaxed));
        let ring = BounceBuffer::new(&self.nic, len, self.ring_bytes.clone())?;
        SendQueue::new(events, ring, Traffic::Data, transfers::DEPTH)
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

    /// These are the figures of docs/rdma.md.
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
