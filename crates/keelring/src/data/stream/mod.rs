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
//!
//! With [`StoreOptions::copies`], each chunk is stored twice, and an [`Overflow`] takes the chunks that the
//! pool has no room for. A thread of the client replaces lost copies, and moves chunks off draining servers.

mod body;
mod chunk;
mod contents;
mod fetch;
mod overflow;
mod reader;
mod target;
mod tending;
mod turns;

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::{Arc, MutexGuard};
use std::{fmt, io};

use keelring_protocol::Instant;

use body::Body;
use contents::Contents;
pub use overflow::Overflow;
pub use reader::Reader;

use crate::keeper::Keeper;
use crate::os::fork;
use crate::{Client, Error, PAGE_SIZE, Result, StoreOptions};

/// The most bytes in one chunk. A stream that is being written keeps up to three chunks in local
/// memory, and so does each reader. All the streams of a process may keep 32 more between them.
pub const CHUNK_LEN: usize = 128 * PAGE_SIZE;

/// A handle to a stream. Its pages are returned when the last handle and the last reader are gone.
#[derive(Clone)]
pub struct Stream {
    body: Arc<Body>,
    keeper: Arc<Keeper>,
    /// Comes last, so that the pages are dropped while their client is open.
    _client: Option<Arc<Client>>,
}

impl Stream {
    /// An empty stream.
    pub fn new(client: Arc<Client>, options: StoreOptions) -> Stream {
        Stream::with_overflow(client, options, None)
    }

    /// An empty stream that continues in the overflow once the pool has refused a chunk, because it was
    /// full for [`StoreOptions::full_wait`] or silent until the deadline.
    pub fn with_overflow(
        client: Arc<Client>,
        options: StoreOptions,
        overflow: impl Into<Option<Overflow>>,
    ) -> Stream {
        let stream = Stream::detached(&client, options, overflow.into());
        Stream { _client: Some(client), ..stream }
    }

    /// An empty stream that does not keep its client open, for the C library.
    #[doc(hidden)]
    pub fn detached(client: &Client, options: StoreOptions, overflow: Option<Overflow>) -> Stream {
        let body = Body::new(client.shared_unchecked().clone(), options, overflow);
        Stream { body: body.into(), keeper: client.keeper.clone(), _client: None }
    }

    /// Appends bytes, which readers see at once.
    ///
    /// # Errors
    ///
    /// The same as for [`ParcelWriter::append`](crate::ParcelWriter::append). Nothing has then been
    /// appended, and the stream can still be used. The first append checks the options, even if it is empty.
    pub fn append(&self, bytes: &[u8]) -> Result<()> {
        match bytes.len() {
            ..=CHUNK_LEN => self.append_in_one_deadline(bytes),
            _ => self.append_until(bytes, || self.body.target.until()),
        }
    }

    /// The same for the C library, whose deadline is for a whole call of any length.
    #[doc(hidden)]
    pub fn append_in_one_deadline(&self, bytes: &[u8]) -> Result<()> {
        let mut until = None;
        self.append_until(bytes, || *until.get_or_insert_with(|| self.body.target.until()))
    }

    /// Most appends only copy their bytes, so `until` is asked only before a wait.
    fn append_until(&self, bytes: &[u8], mut until: impl FnMut() -> Instant) -> Result<()> {
        let mut contents = self.contents_to_write(&mut until)?;
        if !self.body.is_adopted.load(Relaxed) {
            self.body.target.check()?;
            let (target, body) = (&self.body.target, Arc::<Body>::downgrade(&self.body));
            self.keeper.adopt(&target.shared, body, target.copies())?;
            self.body.is_adopted.store(true, Relaxed);
        }
        contents.append(bytes, &mut until)?;
        self.body.len.fetch_add(bytes.len() as u64, Release);
        Ok(())
    }

    /// Moves every whole page to the pool and waits until it is there, which leaves less than a
    /// page in local memory. Call this when nothing will be appended for a while.
    ///
    /// # Errors
    ///
    /// The same as for [`append`](Self::append).
    pub fn trim(&self) -> Result<()> {
        let until = self.body.target.until();
        self.contents_to_write(|| until)?.trim(until)
    }

    /// Moves the stream's last bytes, which are not in the pool yet, to `into`. A program that
    /// carries on elsewhere after a failed append calls this to free its local memory. The stream
    /// gets shorter, as a truncated file does, and a reader may have been served those bytes already.
    ///
    /// # Errors
    ///
    /// The writer has failed. The stream is then unchanged.
    pub fn drain_local(&self, into: &mut impl io::Write) -> io::Result<()> {
        let mut contents = self.contents(|| Instant::NEVER)?;
        self.body.len.store(contents.drain_local(into)?, Release);
        Ok(())
    }

    /// How many bytes the stream has.
    pub fn len(&self) -> u64 {
        self.body.len.load(Acquire)
    }

    /// Whether nothing has been appended.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// A reader at the start of the stream.
    pub fn reader(&self) -> Reader {
        Reader::new(self.clone())
    }

    /// Fails in a forked child, for the C library's calls that need no lock.
    #[doc(hidden)]
    pub fn check_process(&self) -> Result<()> {
        fork::check(self.body.target.shared.number())
    }

    /// In a forked child, any lock may belong to a thread of the parent.
    fn check(&self) -> Result<()> {
        self.check_process()?;
        if self.body.target.shared.cache.is_closing() { Err(Error::Closed) } else { Ok(()) }
    }

    fn contents(&self, until: impl FnOnce() -> Instant) -> Result<MutexGuard<'_, Contents>> {
        self.check()?;
        self.body.contents.try_take().map_or_else(|| self.body.contents.take(until()), Ok)
    }

    /// A write that can overflow does not fail at its deadline. The calls ahead of it turn to the disk at theirs.
    fn contents_to_write(
        &self,
        until: impl FnOnce() -> Instant,
    ) -> Result<MutexGuard<'_, Contents>> {
        self.contents(|| {
            Some(until()).filter(|_| !self.body.target.has_overflow()).unwrap_or(Instant::NEVER)
        })
    }
}

impl io::Write for Stream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.append(bytes)?;
        Ok(bytes.len())
    }

    /// Waits for the chunks that are being written. Readers see every append without this.
    fn flush(&mut self) -> io::Result<()> {
        let until = self.body.target.until();
        Ok(self.contents_to_write(|| until)?.settle(0, until)?)
    }
}

impl fmt::Debug for Stream {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Stream").field("len", &self.len()).finish_non_exhaustive()
    }
}
