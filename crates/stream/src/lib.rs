//! An append-only byte stream over borrowed pages: a temporary file that lives in the pool.
//!
//! ```no_run
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! use std::{io::Read, sync::Arc};
//! use keelring_stream::{PATIENCE, Stream};
//!
//! let client = Arc::new(keelring::Client::open("pool.toml")?);
//! let stream = Stream::new(client, PATIENCE);
//! stream.append(b"spilled rows")?;
//!
//! let mut rows = Vec::new();
//! stream.reader().read_to_end(&mut rows)?;
//! drop(stream); // Its pages go back to the pool.
//! # Ok(()) }
//! ```
//!
//! A reader gets exactly the bytes that were appended, or an error. It never gets other bytes, and
//! never takes a failed stream for a short one.

mod error;
mod extent;
mod reader;

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

pub use error::{Error, Result};
use extent::{Extent, Store};
use keelring::{Client, PAGE_SIZE};
pub use reader::Reader;

/// A patience that suits most streams: it outlasts the restart of a memory node.
pub const PATIENCE: Duration = Duration::from_secs(30);

/// The most bytes in one transfer, and so the most that a stream or a reader keeps in local memory.
pub const CHUNK_LEN: usize = 128 * PAGE_SIZE;

/// A handle to a stream. Its pages are returned when the last handle and the last reader are gone.
#[derive(Clone)]
pub struct Stream(Arc<Inner>);

struct Inner {
    /// Locked while an append waits for the pool, but not while a reader does.
    contents: Mutex<Contents>,
    len: AtomicU64,
    /// Comes last, so that the pages are dropped while their client is open.
    store: Store,
}

#[derive(Default)]
struct Contents {
    extents: Vec<Arc<Extent>>,
    /// The bytes after the last extent. Readers are served from here, so no page is written twice.
    tail: Vec<u8>,
    /// Why an append failed. Part of it is missing, so everything after that fails too.
    failure: Option<Error>,
}

impl Stream {
    /// An empty stream. Each transfer waits up to `patience` for a pool that is busy.
    pub fn new(client: Arc<Client>, patience: Duration) -> Stream {
        let store = Store { client, patience };
        Stream(Arc::new(Inner { contents: Mutex::default(), len: 0.into(), store }))
    }

    /// Appends bytes, which readers see at once. If this fails, so does all later use.
    pub fn append(&self, mut bytes: &[u8]) -> Result<()> {
        let mut contents = self.contents()?;
        while !bytes.is_empty() {
            let (part, rest) = bytes.split_at(bytes.len().min(CHUNK_LEN - contents.tail.len()));
            contents.tail.extend_from_slice(part);
            self.0.len.fetch_add(part.len() as u64, Relaxed);
            if contents.tail.len() == CHUNK_LEN {
                contents.store_tail(&self.0.store)?;
            }
            bytes = rest;
        }
        Ok(())
    }

    /// Moves every whole page to the pool, which leaves less than a page in local memory. Call it
    /// when nothing will be appended for a while.
    pub fn trim(&self) -> Result<()> {
        let mut contents = self.contents()?;
        contents.store_tail(&self.0.store)?;
        contents.tail.shrink_to_fit();
        Ok(())
    }

    /// How many bytes have been appended.
    pub fn len(&self) -> u64 {
        self.0.len.load(Relaxed)
    }

    /// Whether nothing has been appended.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// A reader at the start of the stream.
    pub fn reader(&self) -> Reader {
        Reader::new(self.clone())
    }

    /// Up to [`CHUNK_LEN`] bytes from `offset` on; none only at the end.
    fn chunk_at(&self, offset: u64) -> Result<Vec<u8>> {
        let contents = self.contents()?;
        let passed = contents.extents.partition_point(|extent| extent.end() <= offset);
        let Some(extent) = contents.extents.get(passed).cloned() else {
            return Ok(contents.tail[(offset - contents.tail_start()) as usize..].to_vec());
        };
        drop(contents);
        let mut bytes = self.0.store.read(&extent)?;
        bytes.drain(..(offset - extent.start) as usize);
        Ok(bytes)
    }

    fn contents(&self) -> Result<MutexGuard<'_, Contents>> {
        let contents = self.0.contents.lock().expect("nobody panics under this lock");
        contents.failure.clone().map_or(Ok(contents), Err)
    }
}

impl Contents {
    fn tail_start(&self) -> u64 {
        self.extents.last().map_or(0, |extent| extent.end())
    }

    /// Makes an extent of the tail's whole pages. On failure, lets go of all pages at once.
    fn store_tail(&mut self, store: &Store) -> Result<()> {
        let whole = self.tail.len() - self.tail.len() % PAGE_SIZE;
        if whole > 0 {
            let extent =
                store.write(self.tail_start(), &self.tail[..whole]).inspect_err(|why| {
                    *self = Contents { failure: Some(why.clone()), ..Contents::default() };
                })?;
            self.extents.push(Arc::new(extent));
            self.tail.drain(..whole);
        }
        Ok(())
    }
}

impl io::Write for Stream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.append(bytes)?;
        Ok(bytes.len())
    }

    /// Readers see every append already, so this only reports an earlier failure.
    fn flush(&mut self) -> io::Result<()> {
        Ok(self.contents().map(drop)?)
    }
}
