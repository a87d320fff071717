//! Reads and writes of pages: the worker hands them to the background thread, and sleeps.

use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Acquire;
use std::time::Duration;

use keelring_protocol::DataPath;

use crate::handoff::Signal;
use crate::shared::{Shared, Tray};
use crate::{Busy, Error, Invalid, LeaseId, PAGE_SIZE, Page, Result, ServerSet};

/// The most pages that one worker has in flight.
const WINDOW: usize = 256;

/// A sleeping worker checks this often that the background thread is still there.
const NAP: Duration = Duration::from_millis(100);

/// One worker's reads or writes. It goes to the background thread and comes back, so that the worker
/// frees what it made.
pub(crate) struct Transfer {
    /// The bytes of each page that are meant.
    pub range: Range<usize>,
    pub is_write: bool,
    pub parts: Vec<Part>,
    /// The server of a part that failed.
    pub failed: Option<usize>,
}

/// Pages of one lease, for one batch of verbs.
pub(crate) struct Part {
    pub lease: LeaseId,
    pub pages: Vec<u32>,
    /// What to write, or room for what is read.
    pub bytes: Vec<u8>,
}

/// Where one worker's transfer changes hands. The background thread never waits for these locks.
#[derive(Default)]
pub(crate) struct Hatch {
    asked: Mutex<Option<Transfer>>,
    /// The worker locks this only after the signal.
    done: Mutex<Option<Transfer>>,
    signal: Signal,
}

impl Hatch {
    /// The transfer that is waiting. A worker that is still leaving one will ring again.
    pub fn take(&self) -> Option<Transfer> {
        self.asked.try_lock().ok()?.take()
    }

    /// Gives a transfer back, and wakes its worker.
    pub fn complete(&self, transfer: Transfer) {
        *self.done.lock().expect("nobody panics under this lock") = Some(transfer);
        self.signal.notify();
    }
}

impl Shared {
    /// Reads `len` bytes at `offset` of each page into consecutive parts of `into`.
    pub fn read(&self, pages: &[Page], offset: usize, len: usize, into: &mut [u8]) -> Result<()> {
        let Some(range) = self.admit(pages, offset, len, into.len())? else { return Ok(()) };
        for (pages, mut into) in pages.chunks(WINDOW).zip(into.chunks_mut(WINDOW * len)) {
            for Part { bytes, .. } in self.transfer(pages, range.clone(), None)? {
                into.split_off_mut(..bytes.len()).expect("admitted").copy_from_slice(&bytes);
            }
        }
        Ok(())
    }

    /// Writes consecutive parts of `from` to `len` bytes at `offset` of each page.
    pub fn write(&self, pages: &[Page], offset: usize, len: usize, from: &[u8]) -> Result<()> {
        let Some(range) = self.admit(pages, offset, len, from.len())? else { return Ok(()) };
        for (pages, from) in pages.chunks(WINDOW).zip(from.chunks(WINDOW * len)) {
            self.transfer(pages, range.clone(), Some(from))?;
        }
        Ok(())
    }

    /// Checks a call's arguments, and gives the range of each page unless it is empty.
    fn admit(
        &self,
        pages: &[Page],
        offset: usize,
        len: usize,
        buffer_len: usize,
    ) -> Result<Option<Range<usize>>> {
        if offset.saturating_add(len) > PAGE_SIZE {
            return Err(Invalid::PageOverrun { offset, len }.into());
        }
        if buffer_len != pages.len() * len {
            return Err(
                Invalid::BufferLength { expected: pages.len() * len, actual: buffer_len }.into()
            );
        }
        pages.iter().try_for_each(|page| self.check(page.lease()))?;
        Ok((len > 0).then_some(offset..offset + len))
    }

    /// Returns only when no WRITE of this call can land on a page that has changed hands: each has
    /// completed, or its session has ended.
    fn transfer(
        &self,
        pages: &[Page],
        range: Range<usize>,
        mut from: Option<&[u8]>,
    ) -> Result<Vec<Part>> {
        let is_write = from.is_some();
        let runs = pages.chunk_by(|a, b| a.lease() == b.lease());
        let parts = runs.flat_map(|run| run.chunks(DataPath::PAGES_MAX)).map(|pages| {
            let len = pages.len() * range.len();
            let bytes = match &mut from {
                Some(from) => from.split_off(..len).expect("admitted").to_vec(),
                None => Vec::with_capacity(len),
            };
            Part { lease: pages[0].lease(), pages: pages.iter().map(Page::index).collect(), bytes }
        });
        let transfer = Transfer { parts: parts.collect(), range, is_write, failed: None };
        let done = self.as_worker(|_, Tray { hatch, .. }| {
            let seen = hatch.signal.count();
            *hatch.asked.lock().expect("nobody panics under this lock") = Some(transfer);
            self.transfer_bell.ring();
            while hatch.signal.count() == seen && !self.stopped.load(Acquire) {
                hatch.signal.wait(seen, NAP);
            }
            hatch.done.lock().expect("nobody panics under this lock").take()
        });
        let error = match done {
            Some(Transfer { failed: None, parts, .. }) => return Ok(parts),
            Some(Transfer { failed: Some(at), .. }) => {
                Error::Busy(Busy::Unreachable(ServerSet::only(at)))
            }
            None => Error::Closed,
        };
        // A lost lease or a closed client is the better reason, if there is one.
        pages.iter().try_for_each(|page| self.check(page.lease())).and(Err(error))
    }
}
