//! What the planner knows of one server.

use std::time::Duration;

use super::backoff::Backoff;
use super::rate::Rate;
use crate::Instant;
use crate::layout::Geometry;
use crate::tuning::CLIENTS_PER_DRY_BATCH;

/// A server's ring, as its counters last showed it.
#[derive(Clone, Copy, Debug)]
pub struct RingView {
    /// The server's shape.
    pub geometry: Geometry,
    /// About how many batches the client could take by ticket.
    pub depth: usize,
    /// How many of those the client has drawn ahead. They say nothing of what is left for others.
    pub drawn_ahead: usize,
    /// About how many clients share the server.
    pub clients: usize,
    /// A count that rises by one for each batch that any client takes. It may wrap.
    pub taken: u64,
}

impl RingView {
    pub(super) fn batch(&self) -> usize {
        self.geometry.batch as usize
    }

    /// The batches beyond those of a dry ring.
    pub(super) fn spare_batches(&self) -> usize {
        let dry = self.geometry.lanes as usize + self.clients / CLIENTS_PER_DRY_BATCH;
        self.depth.saturating_sub(self.drawn_ahead + dry)
    }
}

/// Where one server's pages are in the client. The cache fills this in before each review.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Stock {
    /// The pages that were ever pushed to the reserve, and popped from it.
    pub pushed: u64,
    pub popped: u64,
    /// The pages that waiting grabs would like, if they take only this server's.
    pub wanted: usize,
    /// The returned pages that no transaction has collected.
    pub outbox: usize,
    /// The oldest of those pages was returned no earlier than this.
    pub outbox_since: Instant,
    /// Whether a worker is waiting for returned pages to reach the ring.
    pub is_flushing: bool,
    /// Whether the server has answered as soon as it should have.
    pub is_answering: bool,
    /// When the server becomes suspect, unless it answers before then.
    pub answers_until: Instant,
    /// Whether the server is being drained, and so lends no more pages.
    pub is_draining: bool,
}

impl Stock {
    pub fn reserved(&self) -> usize {
        (self.pushed - self.popped) as usize
    }
}

/// What a server's driver is to do next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Work {
    /// The batches to take, or that are being taken.
    pub quota: usize,
    /// Whether to give the outbox.
    pub gives: bool,
    /// The pages to give from the reserve.
    pub trim: usize,
}

impl Work {
    /// Whether this asks for something that `before` did not.
    pub fn exceeds(self, before: Work) -> bool {
        self.quota > before.quota
            || self.gives && !before.gives
            || self.trim > 0 && before.trim == 0
    }
}

/// A server with which the client has a session.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Source {
    pub ring: RingView,
    pub stock: Stock,
    pub work: Work,
    pub(super) backoff: Backoff,
    /// The batches that this client has taken, and the rate at which the other clients take.
    pub(super) own_takes: u64,
    pub(super) others: Rate,
    /// The values of `stock.pushed` at the last two agings. Pages before the older value have lain
    /// in the reserve for a whole period.
    pub(super) ages: [u64; 2],
}

impl Source {
    pub(super) fn new(ring: RingView) -> Source {
        let (stock, work, backoff, others) = Default::default();
        Source { ring, stock, work, backoff, own_takes: 0, others, ages: [0; 2] }
    }

    /// Whether the client can count on this server for pages.
    pub(super) fn lends(&self) -> bool {
        self.stock.is_answering && !self.stock.is_draining
    }

    /// The reserved pages that have lain unused for a whole period.
    pub(super) fn unused(&self) -> usize {
        self.ages[0].saturating_sub(self.stock.popped) as usize
    }

    /// About how many batches the other clients take in `span`.
    pub(super) fn taken_by_others_in(&self, span: Duration) -> usize {
        (self.others.per_second() * span.as_secs_f64()) as usize
    }
}
