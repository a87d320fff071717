//! Reading and writing the contents of pages.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use keelring_verbs::{Queue, Replies, Session, WorkList};

use crate::layout::{Layout, PAGE_SIZE};
use crate::timing::VALIDITY_WINDOW;
use crate::{Connection, Instant, Runtime};

/// Why a transfer failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DataError {
    /// The lease has not been renewed lately. Nothing was changed, and it may work again soon.
    ValidityExpired,
    /// The session broke, or the lease may have ended. A write may or may not have happened.
    InDoubt,
}

/// The way to a seat's pages under one session.
///
/// A WRITE goes out only on the session under which the lease was checked. The keep-alive ends
/// that session before the lease ends, and before a later session of ours can give the page away.
pub struct DataPath {
    session: Rc<dyn Session>,
    runtime: Rc<dyn Runtime>,
    layout: Layout,
    renewed_at: Cell<Option<Instant>>,
    in_flight: Cell<usize>,
}

impl DataPath {
    /// The most pages in one transfer.
    pub const PAGES_MAX: usize = 64;

    pub(super) fn new(conn: &Connection) -> DataPath {
        DataPath {
            session: conn.session.clone(),
            runtime: conn.runtime.clone(),
            layout: conn.layout,
            renewed_at: Cell::new(None),
            in_flight: Cell::new(0),
        }
    }

    /// Reads the same range of each page.
    pub async fn read(&self, pages: &[u32], range: Range<usize>) -> Result<Vec<u8>, DataError> {
        let mut work = WorkList::new();
        work.label("page.read");
        for &page in pages {
            work.read(self.address(page, &range), range.len());
        }
        let replies = self.post(work).await?;
        // Had we been frozen for a lease, these might be the next holder's bytes.
        if self.is_leased() { Ok(replies.0) } else { Err(DataError::ValidityExpired) }
    }

    /// Writes the same range of each page, from consecutive parts of `bytes`.
    pub async fn write(
        &self,
        pages: &[u32],
        range: Range<usize>,
        bytes: &[u8],
    ) -> Result<(), DataError> {
        let mut work = WorkList::new();
        work.label("page.write");
        for (&page, bytes) in pages.iter().zip(bytes.chunks_exact(range.len())) {
            work.write(self.address(page, &range), bytes);
        }
        self.post(work).await?;
        // Had we been frozen for a lease, it may have landed on pages that are no longer ours.
        if self.is_leased() { Ok(()) } else { Err(DataError::InDoubt) }
    }

    fn is_leased(&self) -> bool {
        let lease = self.layout.geometry.lease;
        self.renewed_at.get().is_some_and(|at| self.runtime.now() < at + (lease - VALIDITY_WINDOW))
    }

    fn address(&self, page: u32, range: &Range<usize>) -> u64 {
        assert!(page < self.layout.geometry.pages && !range.is_empty() && range.end <= PAGE_SIZE);
        self.layout.page(page) + range.start as u64
    }

    async fn post(&self, work: WorkList) -> Result<Replies, DataError> {
        if self.renewed_at.get().is_none_or(|at| self.runtime.now() >= at + VALIDITY_WINDOW) {
            return Err(DataError::ValidityExpired);
        }
        self.in_flight.update(|count| count + 1);
        let replies = self.session.post(Queue::Data, work).await;
        self.in_flight.update(|count| count - 1);
        replies.map_err(|_| DataError::InDoubt)
    }

    /// Notes when the last successful renewal was posted, or with `None`, ends all transfers.
    pub(super) fn set_renewed_at(&self, at: Option<Instant>) {
        self.renewed_at.set(at);
    }

    pub(super) fn is_idle(&self) -> bool {
        self.in_flight.get() == 0
    }
}
