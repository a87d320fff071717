//! A run of a stream's bytes, in pages that are written once.

use std::sync::Arc;

use keelring_protocol::client::store::StoreError;
use keelring_verbs::channel::Direction;

use crate::data::store::{BlockingStore, classify, plan};
use crate::data::transfer::attempt;
use crate::{Client, Error, PAGE_SIZE, Page, Result, Transfer};

/// Consecutive bytes of a stream that are in the pool, in whole pages.
pub(super) struct Chunk {
    pub start: u64,
    pages: Vec<Page>,
    /// Kept here and not in the pages, where another holder's would be as valid as ours.
    checksum: u32,
}

impl Chunk {
    pub fn end(&self) -> u64 {
        self.start + self.len() as u64
    }

    pub fn first_server(&self) -> usize {
        self.pages[0].server()
    }

    fn len(&self) -> usize {
        self.pages.len() * PAGE_SIZE
    }

    /// Reads the chunk, and checks it.
    pub fn read(&self, client: &Client, mut store: BlockingStore<'_>) -> Result<Vec<u8>> {
        let (shared, mut bytes) = (client.shared()?, vec![0; self.len()]);
        store.persist(async |deadline| {
            let held = self.pages.iter().try_for_each(|page| shared.check(page.lease()));
            let plan =
                held.and_then(|()| plan(Direction::Read, &self.pages, &mut *bytes, deadline, true));
            // SAFETY: `bytes` is borrowed for the call.
            unsafe { attempt(shared, &mut plan.map_err(StoreError::Final)?) }.map_err(classify)
        })?;
        match crc32fast::hash(&bytes) == self.checksum {
            true => Ok(bytes),
            false => Err(Error::Corrupt { offset: self.start }),
        }
    }
}

/// What a write owns while it runs.
type Owned = (Vec<Page>, Arc<Vec<u8>>);

/// A chunk on its way to the pool. It keeps its bytes until they are there.
pub(super) struct Writing {
    pub start: u64,
    pub bytes: Arc<Vec<u8>>,
    /// The first attempt, until somebody has waited for it.
    transfer: Option<Transfer<Owned>>,
}

impl Writing {
    /// Starts to write bytes that fill the pages.
    pub fn start(
        client: &Client,
        store: &BlockingStore<'_>,
        (start, bytes): (u64, Vec<u8>),
        pages: Vec<Page>,
    ) -> Writing {
        let bytes = Arc::new(bytes);
        let lay_out = |(pages, bytes): &mut Owned| {
            let bytes = std::ptr::from_ref(bytes.as_slice()).cast_mut();
            plan(Direction::Write, &*pages, bytes, store.time_left(), false)
        };
        // SAFETY: the plan's memory is borrowed from what the transfer owns, and is only read.
        let transfer = unsafe { Transfer::start(client, (pages, bytes.clone()), lay_out) };
        Writing { start, bytes, transfer: Some(transfer) }
    }

    /// Waits for the write, and repeats it on other pages if it has failed. After an error this
    /// can be called again.
    pub fn finish(&mut self, store: &mut BlockingStore<'_>) -> Result<Chunk> {
        let pages = match self.transfer.take().map(Transfer::end) {
            Some((Ok(()), (pages, _))) => pages,
            Some((Err(failure), pages)) => {
                drop(pages);
                store.recover(classify(failure))?;
                store.write(&self.bytes)?
            }
            None => store.write(&self.bytes)?,
        };
        Ok(Chunk { start: self.start, pages, checksum: crc32fast::hash(&self.bytes) })
    }

    /// Returns the pages before this call does.
    pub fn discard(self) {
        self.transfer.map(Transfer::discard);
    }
}

/// A chunk on its way from the pool.
pub(super) struct Reading {
    pub chunk: Arc<Chunk>,
    transfer: Transfer<(Arc<Chunk>, Vec<u8>)>,
}

impl Reading {
    /// Starts to read a chunk into `buffer`, whatever that holds.
    pub fn start(
        client: &Client,
        store: &BlockingStore<'_>,
        chunk: Arc<Chunk>,
        mut buffer: Vec<u8>,
    ) -> Self {
        buffer.resize(chunk.len(), 0);
        let lay_out = |(chunk, buffer): &mut (Arc<Chunk>, Vec<u8>)| {
            plan(Direction::Read, &chunk.pages, buffer.as_mut_slice(), store.time_left(), true)
        };
        // SAFETY: the plan's memory is borrowed from what the transfer owns.
        let transfer = unsafe { Transfer::start(client, (chunk.clone(), buffer), lay_out) };
        Reading { chunk, transfer }
    }

    pub fn is_finished(&self) -> bool {
        self.transfer.is_finished()
    }

    /// The chunk's bytes, if the read worked and they are right. It does not try again.
    pub fn finish(self) -> Option<Vec<u8>> {
        let (outcome, (_, bytes)) = self.transfer.end();
        (outcome.is_ok() && crc32fast::hash(&bytes) == self.chunk.checksum).then_some(bytes)
    }
}
