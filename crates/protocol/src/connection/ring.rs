//! What a session has last seen of its server's ring.

use std::cell::{Cell, Ref, RefCell};

use super::Connection;
use crate::Instant;

/// A lane's counters, as last seen. They only say where to look, and safety never depends on them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Lane {
    pub head: u64,
    pub tail: u64,
}

impl Lane {
    /// About how many batches the lane has.
    pub fn depth(self) -> u64 {
        self.tail.saturating_sub(self.head).min(u32::MAX.into())
    }
}

pub(crate) struct SeenRing {
    lanes: RefCell<Vec<Lane>>,
    /// The words of the wait list, as last read.
    pub wait_list: Cell<[u64; 3]>,
    /// When a READ last found that the first lane's tail had moved, and had kept up with its head.
    pub given_at: Cell<Option<Instant>>,
    /// Whether this client has taken a batch since it last told the wait list of its distance.
    pub has_had_turn: Cell<bool>,
}

impl SeenRing {
    pub(super) fn new(lanes: u32) -> SeenRing {
        SeenRing {
            lanes: RefCell::new(vec![Lane::default(); lanes as usize]),
            wait_list: Cell::default(),
            given_at: Cell::new(None),
            has_had_turn: Cell::new(false),
        }
    }

    /// Hears of a READ of all lanes, whose words `next` gives in turn.
    pub(super) fn see_lanes(&self, mut next: impl FnMut() -> u64, now: impl FnOnce() -> Instant) {
        let mut lanes = self.lanes.borrow_mut();
        let before = lanes[0];
        lanes.fill_with(|| Lane { head: next(), tail: next() });
        // Our own draw may have passed the tail by one.
        let Lane { head, tail } = lanes[0];
        if tail != before.tail && head.saturating_sub(tail) <= 1 {
            self.given_at.set(Some(now()));
        }
    }
}

impl Connection {
    pub(crate) fn lanes(&self) -> Ref<'_, Vec<Lane>> {
        self.ring.lanes.borrow()
    }

    /// About how many batches the ring has.
    pub fn depth(&self) -> u64 {
        self.lanes().iter().map(|lane| lane.depth()).sum()
    }

    /// A count that rises by one for each batch that any client takes. It may wrap.
    pub(crate) fn taken(&self) -> u64 {
        self.lanes().iter().fold(0, |sum, lane| lane.head.wrapping_add(sum))
    }

    /// Whether a short batch has somewhere to go.
    pub(crate) fn has_shallow_lane(&self) -> bool {
        self.lanes().iter().any(|lane| lane.depth() < self.layout.shallow.into())
    }
}
