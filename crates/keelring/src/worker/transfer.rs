//! Reads and writes of pages: the worker hands them to the background thread, and sleeps.

use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, Mutex};
use std::thread::Thread;
use std::time::Duration;

use keelring_protocol::DataPath;

use crate::shared::Shared;
use crate::{Error, LeaseId, PAGE_SIZE, Page, Result};

/// The most pages that one worker has in flight.
const WINDOW: usize = 256;

/// A sleeping worker checks this often that the background thread is still there.
const NAP: Duration = Duration::from_millis(100);

/// One worker's reads or writes.
pub(crate) struct Transfer {
    /// The bytes of each page that are meant.
    pub range: Range<usize>,
    pub parts: Vec<Part>,
    /// What each part read. The worker locks this only once it is `done`.
    outcome: Mutex<Result<Vec<Vec<u8>>>>,
    done: AtomicBool,
    worker: Thread,
}

/// Pages of one lease, for one batch of verbs.
pub(crate) struct Part {
    pub lease: LeaseId,
    pub pages: Vec<u32>,
    /// What to write, or `None` to read.
    pub bytes: Option<Vec<u8>>,
}

impl Transfer {
    /// Wakes the worker with the outcome.
    pub fn complete(&self, outcome: Result<Vec<Vec<u8>>>) {
        *self.outcome.lock().expect("nobody panics under this lock") = outcome;
        self.done.store(true, Release);
        self.worker.unpark();
    }
}

impl Shared {
    /// Reads `len` bytes at `offset` of each page into consecutive parts of `into`.
    pub fn read(&self, pages: &[Page], offset: usize, len: usize, into: &mut [u8]) -> Result<()> {
        let Some(range) = self.admit(pages, offset, len, into.len())? else { return Ok(()) };
        for (pages, mut into) in pages.chunks(WINDOW).zip(into.chunks_mut(WINDOW * len)) {
            for bytes in self.transfer(pages, range.clone(), None)? {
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
            let why =
                format!("{len} bytes at offset {offset} overrun a page; stay within {PAGE_SIZE}");
            return Err(Error::Invalid(why));
        }
        if buffer_len != pages.len() * len {
            let why = format!("the buffer has {buffer_len} bytes; give {}", pages.len() * len);
            return Err(Error::Invalid(why));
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
    ) -> Result<Vec<Vec<u8>>> {
        let runs = pages.chunk_by(|a, b| a.lease() == b.lease());
        let parts = runs.flat_map(|run| run.chunks(DataPath::PAGES_MAX)).map(|pages| Part {
            lease: pages[0].lease(),
            pages: pages.iter().map(Page::index).collect(),
            bytes: (from.as_mut()).map(|from| {
                from.split_off(..pages.len() * range.len()).expect("admitted").to_vec()
            }),
        });
        let transfer = Arc::new(Transfer {
            parts: parts.collect(),
            range,
            outcome: Mutex::new(Err(Error::Closed)),
            done: false.into(),
            worker: std::thread::current(),
        });
        self.as_worker(|_, tray| {
            *tray.transfer.lock().expect("nobody panics under this lock") = Some(transfer.clone());
            self.transfer_bell.ring();
            while !transfer.done.load(Acquire) && !self.stopped.load(Acquire) {
                std::thread::park_timeout(NAP);
            }
        });
        let mut outcome = transfer.outcome.lock().expect("nobody panics under this lock");
        std::mem::replace(&mut *outcome, Err(Error::Closed)).or_else(|error| {
            // A lost lease or a closed client is the better reason, if there is one.
            transfer.parts.iter().try_for_each(|part| self.check(part.lease)).and(Err(error))
        })
    }
}
