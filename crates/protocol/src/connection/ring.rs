//! What a session has last seen of its server's ring.

use std::cell::{Cell, Ref, RefCell};
use std::collections::BTreeMap;

use super::Connection;
use crate::Instant;
use crate::layout::{SequenceWord, Slot};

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

/// A take that looked closed, while a running client may have made it.
pub(crate) struct Doubt {
    word: Slot,
    pub since: Instant,
    /// The sequence numbers that those clients' seats had at first.
    pub sequences: BTreeMap<u16, SequenceWord>,
}

/// The latest of each slot.
#[derive(Default)]
pub(crate) struct Doubts(BTreeMap<u32, Doubt>);

impl Doubts {
    /// The doubt about this word, which begins `now` if it is new.
    pub fn of(&mut self, slot: u32, word: Slot, now: Instant) -> &mut Doubt {
        if self.0.get(&slot).is_some_and(|doubt| doubt.word != word) {
            self.forget(slot);
        }
        self.0.entry(slot).or_insert(Doubt { word, since: now, sequences: BTreeMap::new() })
    }

    pub fn forget(&mut self, slot: u32) {
        self.0.remove(&slot);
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
    pub doubts: RefCell<Doubts>,
}

impl SeenRing {
    pub(super) fn new(lanes: u32) -> SeenRing {
        SeenRing {
            lanes: RefCell::new(vec![Lane::default(); lanes as usize]),
            wait_list: Cell::default(),
            given_at: Cell::new(None),
            has_had_turn: Cell::new(false),
            doubts: RefCell::default(),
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
