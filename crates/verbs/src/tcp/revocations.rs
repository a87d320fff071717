//! How a channel that was dropped in mid-WRITE is stopped without ending its session.
//!
//! The bytes of that WRITE may still be in the network. So every other connection of the session
//! sends a REVOKE ahead of its next request. A node executes a connection's requests in order, and
//! a REVOKE waits for whatever the revoked channel is executing. This costs no round trip.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use super::channel_wire::ChannelId;
use crate::channel::CHANNELS_MAX;

/// The revoked channels of one session. It has no lock, since the session's thread reads it.
pub(super) struct Revocations {
    /// For each slot, the id of the last channel that was revoked, or zero.
    newest: [AtomicU64; CHANNELS_MAX],
    count: AtomicU64,
}

impl Revocations {
    pub fn new() -> Self {
        Self { newest: [const { AtomicU64::new(0) }; _], count: AtomicU64::new(0) }
    }

    pub fn add(&self, channel: ChannelId) {
        self.newest[channel.slot()].store(channel.0, Relaxed);
        self.count.fetch_add(1, Release);
    }

    /// The channels that a connection must revoke before its next request. `sent` is that
    /// connection's own record of how far it has got, and starts at zero.
    pub fn unsent(&self, sent: &mut u64) -> impl Iterator<Item = ChannelId> + use<'_> {
        let count = self.count.load(Acquire);
        let slots = if std::mem::replace(sent, count) == count { &[][..] } else { &self.newest };
        slots.iter().map(|id| id.load(Relaxed)).filter(|&id| id != 0).map(ChannelId)
    }
}
