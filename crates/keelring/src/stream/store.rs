//! Chunks of pages that are written once, and the waiting that it takes to write and read them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use super::{Error, Result};
use crate::retry::{FULL_AFTER, GRAB_DEADLINE, RETRY};
use crate::{Busy, Client, PAGE_SIZE, Page, Transfer};

/// Consecutive bytes of a stream, in whole pages.
pub(super) struct Chunk {
    pub start: u64,
    pages: Arc<[Page]>,
    /// Kept here and not in the pages, where another holder's would be as valid as ours.
    checksum: u32,
}

impl Chunk {
    pub fn end(&self) -> u64 {
        self.start + self.len() as u64
    }

    fn len(&self) -> usize {
        self.pages.len() * PAGE_SIZE
    }
}

type ChunkTransfer = Transfer<(Arc<[Page]>, Vec<u8>)>;

/// A chunk on its way to the pool. It keeps the bytes, so that a failed write can be repeated.
pub(super) struct Writing {
    pub start: u64,
    checksum: u32,
    transfer: ChunkTransfer,
}

impl Writing {
    /// Returns the pages before this call does.
    pub fn discard(self) {
        drop(self.transfer.wait());
    }
}

/// A chunk on its way from the pool.
pub(super) struct Reading {
    pub chunk: Arc<Chunk>,
    transfer: ChunkTransfer,
}

impl Reading {
    pub fn is_finished(&self) -> bool {
        self.transfer.is_finished()
    }

    /// The chunk's bytes, if the read worked and they are right. It does not try again.
    pub fn finish(self) -> Option<Vec<u8>> {
        let (result, (_, bytes)) = self.transfer.wait();
        (result.is_ok() && crc32fast::hash(&bytes) == self.chunk.checksum).then_some(bytes)
    }
}

/// Where chunks go.
pub(super) struct Store {
    pub client: Arc<Client>,
    pub patience: Duration,
}

impl Store {
    /// Grabs pages for bytes that fill them, and starts to write.
    pub fn start_write(&self, start: u64, bytes: Vec<u8>) -> Result<Writing> {
        let pages = self.persist(|| self.grab(bytes.len()), passes_for_a_write)?;
        let (checksum, all) = (crc32fast::hash(&bytes), Some(0..bytes.len()));
        let transfer = self.client.submit_write(pages.into(), all, bytes, self.patience);
        Ok(Writing { start, checksum, transfer })
    }

    /// Waits for a write, and gives its buffer back. Each further attempt grabs afresh, so it gets
    /// around a server that went away.
    pub fn finish_write(&self, writing: Writing) -> Result<(Chunk, Vec<u8>)> {
        let Writing { start, checksum, transfer } = writing;
        let (result, (pages, bytes)) = transfer.wait();
        let again = || {
            let mut pages = self.grab(bytes.len())?;
            self.client.write_pages(&mut pages, &bytes).map(|()| pages.into())
        };
        let pages = match result.map(|()| pages) {
            Ok(pages) => pages,
            Err(_) => self.persist(again, passes_for_a_write)?,
        };
        Ok((Chunk { start, pages, checksum }, bytes))
    }

    /// Starts to read a chunk into `buffer`, whatever that holds.
    pub fn start_read(&self, chunk: Arc<Chunk>, mut buffer: Vec<u8>) -> Reading {
        buffer.resize(chunk.len(), 0);
        let (pages, all) = (chunk.pages.clone(), Some(0..chunk.len()));
        Reading { chunk, transfer: self.client.submit_read(pages, all, buffer, self.patience) }
    }

    /// Reads a chunk, and checks it.
    pub fn read(&self, chunk: &Chunk) -> Result<Vec<u8>> {
        let mut bytes = vec![0; chunk.len()];
        let attempt = || self.client.read_pages(&chunk.pages, &mut bytes);
        self.persist(attempt, |error| matches!(error, crate::Error::Busy(_)))?;
        if crc32fast::hash(&bytes) != chunk.checksum {
            return Err(Error::Corrupt { offset: chunk.start });
        }
        Ok(bytes)
    }

    fn grab(&self, len: usize) -> crate::Result<Vec<Page>> {
        let mut pages = Vec::new();
        self.client.grab_exact(len / PAGE_SIZE, GRAB_DEADLINE, &mut pages).map(|()| pages)
    }

    /// Repeats an attempt until it succeeds, it fails with an error for which `passes` is false, or
    /// the time is up.
    fn persist<T>(
        &self,
        mut attempt: impl FnMut() -> crate::Result<T>,
        passes: impl Fn(&crate::Error) -> bool,
    ) -> Result<T> {
        let began = Instant::now();
        loop {
            match attempt() {
                Ok(outcome) => return Ok(outcome),
                Err(crate::Error::Empty | crate::Error::Busy(Busy::TooFew)) => {
                    if began.elapsed() >= FULL_AFTER.min(self.patience) {
                        return Err(Error::Full);
                    }
                }
                Err(error) if passes(&error) && began.elapsed() < self.patience => {}
                Err(crate::Error::Busy(why)) => {
                    return Err(Error::Stalled { waited: began.elapsed(), why });
                }
                Err(crate::Error::LeaseLost { server, .. }) => {
                    return Err(Error::LeaseLost { server });
                }
                Err(error) => return Err(Error::Pool(Arc::new(error))),
            }
            std::thread::sleep(RETRY);
        }
    }
}

/// A lost lease costs the bytes in hand nothing. If it took earlier ones, their reader finds out.
/// A server that lost its memory is unusable only until it has been formatted.
fn passes_for_a_write(error: &crate::Error) -> bool {
    use crate::Error::{Busy, LeaseLost, Unusable};
    matches!(error, Busy(_) | LeaseLost { .. } | Unusable { .. })
}
