//! An append-only byte stream over borrowed pages: a temporary file that lives in the pool.
//!
//! ```
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! # let (_running, _, pool_file) = include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/doc/pool.rs"));
//! use std::io::{Read, Seek, SeekFrom};
//! use std::sync::Arc;
//! use keelring::StoreOptions;
//! use keelring::stream::Stream;
//!
//! let client = Arc::new(keelring::Client::open(pool_file)?);
//! let stream = Stream::new(client, StoreOptions::default());
//! stream.append(b"spilled rows")?;
//!
//! let (mut reader, mut rows) = (stream.reader(), Vec::new());
//! reader.seek(SeekFrom::Start(8))?;
//! reader.read_to_end(&mut rows)?;
//! assert_eq!(rows, b"rows");
//! drop((stream, reader)); // The stream's pages go back to the pool.
//! # Ok(()) }
//! ```
//!
//! A stream is stored in chunks. An append returns while earlier chunks are still being written,
//! and a reader that moves forward fetches the next chunks ahead of need.
//!
//! A reader gets exactly the bytes that were appended, or an error. An append that fails has
//! appended nothing, so it can be repeated, or its bytes can be kept elsewhere.

mod chunk;
mod contents;
mod reader;

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::{fmt, io};

use contents::{Contents, Target};
pub use reader::Reader;

use crate::os::lock::lock;
use crate::{Client, PAGE_SIZE, Result, StoreOptions};

/// The most bytes in one chunk. A stream that is being written keeps up to three chunks in local
/// memory, and so does each reader.
pub const CHUNK_LEN: usize = 128 * PAGE_SIZE;

/// How many chunks a stream writes behind, and a reader reads ahead.
const IN_FLIGHT_MAX: usize = 2;

/// A handle to a stream. Its pages are returned when the last handle and the last reader are gone.
#[derive(Clone)]
pub struct Stream(Arc<StreamInner>);

struct StreamInner {
    /// Locked while an append waits for the pool, but not while a reader fetches a chunk.
    contents: Mutex<Contents>,
    len: AtomicU64,
    /// Comes last, so that the pages are dropped while their client is open.
    target: Target,
}

impl Stream {
    /// An empty stream.
    pub fn new(client: Arc<Client>, options: StoreOptions) -> Stream {
        let target = Target { client, options };
        Stream(Arc::new(StreamInner { contents: Mutex::default(), len: 0.into(), target }))
    }

    /// Appends bytes, which readers see at once.
    ///
    /// # Errors
    ///
    /// The same as for [`ParcelWriter::append`](crate::ParcelWriter::append). Nothing has then been
    /// appended, and the stream can still be used.
    pub fn append(&self, bytes: &[u8]) -> Result<()> {
        let mut contents = self.contents()?;
        contents.append(bytes, &self.0.target)?;
        self.0.len.fetch_add(bytes.len() as u64, Relaxed);
        Ok(())
    }

    /// Moves every whole page to the pool and waits until it is there, which leaves less than a
    /// page in local memory. Call this when nothing will be appended for a while.
    ///
    /// # Errors
    ///
    /// The same as for [`append`](Self::append).
    pub fn trim(&self) -> Result<()> {
        self.contents()?.trim(&self.0.target)
    }

    /// Moves the stream's last bytes, which are not in the pool yet, to `into`. A program that
    /// carries on elsewhere after a failed append calls this to free its local memory. The stream
    /// gets shorter, as a truncated file does, and a reader may have been served those bytes already.
    ///
    /// # Errors
    ///
    /// The writer has failed. The stream is then unchanged.
    pub fn drain_local(&self, into: &mut impl io::Write) -> io::Result<()> {
        let mut contents = self.contents()?;
        self.0.len.store(contents.drain_local(into)?, Relaxed);
        Ok(())
    }

    /// How many bytes the stream has.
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

    fn contents(&self) -> Result<MutexGuard<'_, Contents>> {
        // In a forked child, the lock may belong to a thread of the parent.
        self.0.target.client.shared()?;
        Ok(lock(&self.0.contents))
    }
}

impl io::Write for Stream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.append(bytes)?;
        Ok(bytes.len())
    }

    /// Waits for the chunks that are being written. Readers see every append without this.
    fn flush(&mut self) -> io::Result<()> {
        Ok(self.contents()?.settle(0, &self.0.target)?)
    }
}

impl fmt::Debug for Stream {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Stream").field("len", &self.len()).finish_non_exhaustive()
    }
}
