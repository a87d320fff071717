//! The counter between a driver and the client's workers.

use std::sync::Arc;

use keelring_verbs::Pending;

use crate::{CacheLevels, DataPath, Fault, Instant};

/// One server's reserve and outbox, as the driver sees them. The workers are on the other side.
pub trait Desk {
    /// How things stand.
    fn levels(&self) -> CacheLevels;

    /// Whether the outbox has pages, counting every return up to this moment. A tally may lag.
    fn has_returns(&self) -> bool;

    /// Waits until the tally may have changed in a way that matters: a worker is waiting, the
    /// reserves have fallen below [`RefillHint::refill_below`], or returns should be given.
    fn bell(&self) -> Pending<'_, ()>;

    /// Rings the bells of the client's other drivers.
    fn rouse_others(&self);

    /// Adds pages to the reserve. They fit in [`CacheLevels::room`].
    fn stock(&self, pages: &[u32]);

    /// Moves up to `count` pages from the reserve to `out`.
    fn unstock(&self, count: usize, out: &mut Vec<u32>);

    /// Moves the oldest `count` pages from the outbox to `out`.
    fn collect(&self, count: usize, out: &mut Vec<u32>);

    /// Moves the oldest `count` pages from the outbox to the reserve. No collected page is on its
    /// way to the ring.
    fn reuse(&self, count: usize) {
        let mut pages = Vec::new();
        self.collect(count, &mut pages);
        self.stock(&pages);
        self.delivered(0);
    }

    /// Hears that the pages collected so far are in the ring, but for the last `except`.
    fn delivered(&self, except: usize);

    /// Hears what workers can expect.
    fn publish(&self, hint: RefillHint);

    /// Hears that the seat is ours under a new session, and how to reach pages through it.
    fn open(&self, path: Arc<DataPath>);

    /// Hears that workers may be given this server's pages until then.
    fn extend_validity(&self, until: Instant);

    /// Hears that the server cannot be used for now. The validity window ends at once.
    fn shut(&self, why: &Fault);

    /// Hears that every page of this server is gone: held, reserved and returned ones alike.
    fn lose_lease(&self);
}

/// What a driver tells the workers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RefillHint {
    /// Whether waiting for this server's pages is worth while.
    pub availability: Availability,
    /// Ring the bell when [`CacheLevels::reserves`] falls below this.
    pub refill_below: usize,
    /// Ring the bell when the outbox has this many pages.
    pub give_at: usize,
    /// When the driver goes for pages, if no wish could make that sooner. A worker that waits then
    /// need not ring. This holds until the next [`Desk::levels`].
    pub takes_at: Option<Instant>,
}

/// Whether a server has free pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Availability {
    /// Its ring had batches when last seen.
    Available,
    /// It had none, but pages may be on their way there.
    Dry,
    /// No page was free at some moment after this. Workers may be told so for
    /// [`EMPTY_AGE_MAX`](crate::timing::EMPTY_AGE_MAX).
    Empty(Instant),
    /// The same, but for batches that fail their checksums.
    Corrupt(Instant),
}
