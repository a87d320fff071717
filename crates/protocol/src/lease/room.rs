//! The FILLING slots that a seat has claimed for its next commits. No WRITE has been aimed at them.

use std::collections::VecDeque;

use crate::Instant;
use crate::ring::SlotRef;

struct Claimed {
    slot_ref: SlotRef,
    at: Instant,
    /// Whether its lane was shallow enough for a short batch.
    fits_short: bool,
}

/// The slots, oldest first.
#[derive(Default)]
pub(super) struct Room {
    slots: VecDeque<Claimed>,
    /// Whether one of them is for a [crumb](crate::ring::Waiting::wants_crumb).
    pub has_crumb: bool,
}

impl Room {
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    pub fn push(&mut self, slot_ref: SlotRef, at: Instant, fits_short: bool) {
        self.slots.push_back(Claimed { slot_ref, at, fits_short });
    }

    /// Hands over the oldest slots.
    pub fn pop(&mut self, count: usize) -> impl Iterator<Item = SlotRef> {
        self.slots.drain(..count.min(self.slots.len())).map(|claimed| claimed.slot_ref)
    }

    /// When the oldest slot was claimed.
    pub fn claimed_at(&self) -> Option<Instant> {
        self.slots.front().map(|claimed| claimed.at)
    }

    /// How many slots were claimed after this time.
    pub fn claimed_since(&self, time: Instant) -> usize {
        self.slots.iter().filter(|claimed| claimed.at > time).count()
    }

    /// Whether there is a slot, and the oldest may get a short batch.
    pub fn fits_short(&self) -> bool {
        self.slots.front().is_some_and(|claimed| claimed.fits_short)
    }
}
