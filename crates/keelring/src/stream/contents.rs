//! Where each byte of a stream is: in the pool, on its way there, or still in local memory.

use std::collections::VecDeque;
use std::sync::Arc;

use super::store::{Chunk, Store, Writing};
use super::{CHUNK_LEN, Error, IN_FLIGHT_MAX, Result};
use crate::PAGE_SIZE;

/// The three parts follow one another in the stream.
#[derive(Default)]
pub(super) struct Contents {
    stored: Vec<Arc<Chunk>>,
    writing: VecDeque<Writing>,
    /// Readers are served from here, so no page is ever written twice.
    tail: Vec<u8>,
    tail_start: u64,
    /// The buffer of a write that has ended, for the next tail.
    spare: Vec<u8>,
    /// Why an append failed. Part of the stream is missing, so everything after that fails too.
    pub failure: Option<Error>,
}

/// Where the byte at some offset is.
pub(super) enum Found {
    Stored(Arc<Chunk>),
    /// A copy of the bytes from that offset to the end. It is empty at the end.
    Local(Vec<u8>),
}

impl Contents {
    pub fn append(&mut self, mut bytes: &[u8], store: &Store) -> Result<()> {
        while !bytes.is_empty() {
            let part;
            (part, bytes) = bytes.split_at(bytes.len().min(CHUNK_LEN - self.tail.len()));
            self.tail.extend_from_slice(part);
            if self.tail.len() == CHUNK_LEN {
                self.write_tail(store)?;
                self.tail.reserve_exact(CHUNK_LEN);
            }
        }
        Ok(())
    }

    pub fn trim(&mut self, store: &Store) -> Result<()> {
        self.write_tail(store)?;
        self.settle(0, store)?;
        self.tail.shrink_to_fit();
        self.spare = Vec::new();
        Ok(())
    }

    /// Waits until at most `in_flight` chunks are being written.
    pub fn settle(&mut self, in_flight: usize, store: &Store) -> Result<()> {
        while self.writing.len() > in_flight {
            let oldest = self.writing.pop_front().expect("it was just counted");
            let (chunk, buffer) = store.finish_write(oldest).inspect_err(|why| self.fail(why))?;
            self.stored.push(Arc::new(chunk));
            self.spare = buffer;
        }
        Ok(())
    }

    /// Finds a byte. If its chunk is being written, this waits for that.
    pub fn find(&mut self, offset: u64, store: &Store) -> Result<Found> {
        if let Some(into_tail) = offset.checked_sub(self.tail_start) {
            let rest = usize::try_from(into_tail).ok().and_then(|at| self.tail.get(at..));
            return Ok(Found::Local(rest.unwrap_or_default().to_vec()));
        }
        let later = self.writing.iter().filter(|writing| writing.start > offset).count();
        self.settle(later, store)?;
        Ok(Found::Stored(self.stored_from(offset)[0].clone()))
    }

    /// The chunks in the pool that end after `offset`.
    pub fn stored_from(&self, offset: u64) -> &[Arc<Chunk>] {
        &self.stored[self.stored.partition_point(|chunk| chunk.end() <= offset)..]
    }

    /// Starts to write the tail's whole pages.
    fn write_tail(&mut self, store: &Store) -> Result<()> {
        let whole = self.tail.len() - self.tail.len() % PAGE_SIZE;
        if whole == 0 {
            return Ok(());
        }
        self.settle(IN_FLIGHT_MAX - 1, store)?;
        let mut bytes = std::mem::replace(&mut self.tail, std::mem::take(&mut self.spare));
        self.tail.clear();
        self.tail.extend(bytes.drain(whole..));
        let writing =
            store.start_write(self.tail_start, bytes).inspect_err(|why| self.fail(why))?;
        self.writing.push_back(writing);
        self.tail_start += whole as u64;
        Ok(())
    }

    /// Lets go of all pages at once.
    fn fail(&mut self, why: &Error) {
        self.writing.drain(..).for_each(Writing::discard);
        *self = Contents { failure: Some(why.clone()), ..Contents::default() };
    }
}
