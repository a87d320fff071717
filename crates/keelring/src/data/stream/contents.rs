//! Where each byte of a stream is: in the pool, on its way there, or still in local memory.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::Arc;

use super::chunk::{Chunk, Writing};
use super::{CHUNK_LEN, IN_FLIGHT_MAX};
use crate::data::store::BlockingStore;
use crate::{Client, PAGE_SIZE, Result, StoreOptions};

/// The three parts follow one another in the stream. A byte leaves local memory only when it is in
/// the pool, so no failure loses one.
#[derive(Default)]
pub(super) struct Contents {
    stored: Vec<Arc<Chunk>>,
    writing: VecDeque<Writing>,
    /// Readers are served from here, so no page is ever written twice.
    tail: Vec<u8>,
    tail_start: u64,
    /// The buffer of a write that has ended, for the next tail.
    spare: Vec<u8>,
}

/// Where the byte at some offset is.
pub(super) enum Location {
    Stored(Arc<Chunk>),
    /// A copy of some bytes from that offset on. It is empty at the end.
    Local(Vec<u8>),
}

/// Where a stream's chunks go.
pub(super) struct Target {
    pub client: Arc<Client>,
    pub options: StoreOptions,
}

impl Target {
    pub fn store(&self, first_server: Option<usize>) -> Result<BlockingStore<'_>> {
        Ok(BlockingStore::new(self.client.shared()?, self.options, first_server))
    }
}

impl Contents {
    /// Appends all of the bytes, or none.
    pub fn append(&mut self, bytes: &[u8], target: &Target) -> Result<()> {
        if self.tail.len() + bytes.len() >= CHUNK_LEN {
            self.write_tail(target)?;
        }
        if self.tail.len() + bytes.len() < CHUNK_LEN {
            self.tail.extend_from_slice(bytes);
            return Ok(());
        }
        // The tail has less than a page now, and a chunk begins with it.
        let (tail_start, tail) = (self.tail_start, self.tail.clone());
        self.append_chunks(bytes, target).inspect_err(|_| {
            let kept = self.writing.partition_point(|writing| writing.start < tail_start);
            self.writing.drain(kept..).for_each(Writing::discard);
            self.stored.truncate(self.stored.partition_point(|chunk| chunk.start < tail_start));
            (self.tail_start, self.tail) = (tail_start, tail);
        })
    }

    fn append_chunks(&mut self, mut bytes: &[u8], target: &Target) -> Result<()> {
        while let Some(part) = bytes.split_off(..CHUNK_LEN - self.tail.len()) {
            self.tail.extend_from_slice(part);
            self.write_tail(target)?;
        }
        self.tail.extend_from_slice(bytes);
        Ok(())
    }

    pub fn trim(&mut self, target: &Target) -> Result<()> {
        self.write_tail(target)?;
        self.settle(0, target)?;
        self.tail.shrink_to_fit();
        self.spare = Vec::new();
        Ok(())
    }

    /// Waits until at most `in_flight` chunks are being written.
    pub fn settle(&mut self, in_flight: usize, target: &Target) -> Result<()> {
        while self.writing.len() > in_flight {
            let mut store = target.store(self.first_server())?;
            self.stored.push(Arc::new(self.writing[0].finish(&mut store)?));
            let written = self.writing.pop_front().expect("it was just counted");
            self.spare = Arc::into_inner(written.bytes).unwrap_or_default();
        }
        Ok(())
    }

    /// Moves out every byte that is not known to be in the pool, and says how many are left.
    pub fn drain_local(&mut self, into: &mut impl Write) -> io::Result<u64> {
        self.writing.iter().try_for_each(|writing| into.write_all(&writing.bytes))?;
        into.write_all(&self.tail)?;
        self.tail_start = self.writing.front().map_or(self.tail_start, |writing| writing.start);
        self.writing.drain(..).for_each(Writing::discard);
        (self.tail, self.spare) = Default::default();
        Ok(self.tail_start)
    }

    pub fn find(&self, offset: u64) -> Location {
        if let Some(chunk) = self.stored_from(offset).first() {
            return Location::Stored(chunk.clone());
        }
        let writing = self.writing.iter().map(|writing| (writing.start, &*writing.bytes));
        let mut local = writing.chain([(self.tail_start, &self.tail)]);
        let rest = local
            .rfind(|&(start, _)| start <= offset)
            .and_then(|(start, bytes)| bytes.get(usize::try_from(offset - start).ok()?..));
        Location::Local(rest.unwrap_or_default().to_vec())
    }

    /// The chunks in the pool that end after `offset`.
    pub fn stored_from(&self, offset: u64) -> &[Arc<Chunk>] {
        &self.stored[self.stored.partition_point(|chunk| chunk.end() <= offset)..]
    }

    fn first_server(&self) -> Option<usize> {
        self.stored.first().map(|chunk| chunk.first_server())
    }

    /// Starts to write the tail's whole pages.
    fn write_tail(&mut self, target: &Target) -> Result<()> {
        let whole = self.tail.len() - self.tail.len() % PAGE_SIZE;
        if whole == 0 {
            return Ok(());
        }
        // The first chunk may yet move, so the chunks that must follow it wait until it is stored.
        let must_follow = target.options.one_server && self.stored.is_empty();
        self.settle(if must_follow { 0 } else { IN_FLIGHT_MAX - 1 }, target)?;
        let mut store = target.store(self.first_server())?;
        let pages = store.grab(whole / PAGE_SIZE)?;
        let mut bytes = std::mem::replace(&mut self.tail, std::mem::take(&mut self.spare));
        self.tail.clear();
        self.tail.reserve_exact(CHUNK_LEN);
        self.tail.extend(bytes.drain(whole..));
        let writing = Writing::start(&target.client, &store, (self.tail_start, bytes), pages);
        self.writing.push_back(writing);
        self.tail_start += whole as u64;
        Ok(())
    }
}
