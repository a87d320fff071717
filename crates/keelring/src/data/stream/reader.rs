//! Reading a stream from any position.

use std::collections::VecDeque;
use std::fmt;
use std::io::{self, BufRead, Read, Seek, SeekFrom};
use std::sync::Arc;

use keelring_protocol::Instant;

use super::Stream;
use super::chunk::Chunk;
use super::fetch::Fetch;
use crate::os::clock;
use crate::{Busy, Result};

/// How many chunks a reader reads ahead.
const AHEAD_MAX: usize = 2;

/// A position in a [`Stream`]. As with a file, the end is not final: a later call sees what has
/// been appended since. A call that fails does not move the position.
///
/// A reader fetches and checks whole chunks, so a seek to another chunk costs one such fetch. It
/// reads ahead from its first call, and after a seek only once it has read past a chunk's end.
pub struct Reader {
    /// The chunks that follow `bytes`, in order. They come first, so that their pages are dropped
    /// while the stream keeps the client open.
    ahead: VecDeque<Fetch>,
    stream: Stream,
    position: u64,
    /// The bytes that were fetched last, and where they start in the stream.
    bytes: Vec<u8>,
    start: u64,
    deadline: Deadline,
}

/// What a reader's deadline is for.
enum Deadline {
    EachChunk,
    /// All that is read until the next call begins. It is set at the first fetch.
    Call(Option<Instant>),
}

impl Reader {
    pub(super) fn new(stream: Stream) -> Reader {
        Reader {
            ahead: VecDeque::new(),
            stream,
            position: 0,
            bytes: Vec::new(),
            start: 0,
            deadline: Deadline::EachChunk,
        }
    }

    /// Begins a call of the C library, whose reads have one deadline between them.
    #[doc(hidden)]
    pub fn begin_call(&mut self) -> Result<()> {
        self.deadline = Deadline::Call(None);
        self.stream.check_process()
    }

    fn until(&mut self) -> Result<Instant> {
        let fresh = self.stream.body.target.until();
        match &mut self.deadline {
            Deadline::EachChunk => Ok(fresh),
            Deadline::Call(Some(until)) if clock::now() >= *until => Err(Busy::TimedOut.into()),
            Deadline::Call(until) => Ok(*until.get_or_insert(fresh)),
        }
    }

    /// The stream that this reads.
    pub fn stream(&self) -> &Stream {
        &self.stream
    }

    /// The next bytes, at most [`CHUNK_LEN`](super::CHUNK_LEN), or `None` at the end. This saves
    /// the copy that [`Read`] makes.
    ///
    /// # Errors
    ///
    /// These bytes are lost or corrupt, or their server was silent until the deadline.
    pub fn next_chunk(&mut self) -> Result<Option<Vec<u8>>> {
        if self.unread().is_empty() {
            self.fetch()?;
        }
        Ok(self.take_unread())
    }

    /// The next bytes if they have been read ahead already. It never waits for the pool, so an
    /// async task can try it before it calls [`next_chunk`](Self::next_chunk) on another thread.
    pub fn try_next_chunk(&mut self) -> Option<Vec<u8>> {
        if self.unread().is_empty() {
            self.stream.check().ok()?;
            let next = self.ahead.front_mut().filter(|next| next.chunk.start == self.position)?;
            let ((_, bytes), end) = (next.try_finish()?, next.chunk.end());
            self.ahead.pop_front();
            self.read_ahead(end);
            (self.bytes, self.start) = (bytes, self.position);
        }
        self.take_unread()
    }

    fn unread(&self) -> &[u8] {
        let passed = self.position.checked_sub(self.start).and_then(|at| usize::try_from(at).ok());
        passed.and_then(|at| self.bytes.get(at..)).unwrap_or_default()
    }

    fn take_unread(&mut self) -> Option<Vec<u8>> {
        let len = Some(self.unread().len()).filter(|&len| len > 0)?;
        let mut bytes = std::mem::take(&mut self.bytes);
        bytes.drain(..bytes.len() - len);
        self.position += len as u64;
        self.start = self.position;
        Some(bytes)
    }

    /// Replaces `bytes` with those around the position, or with none at the end.
    fn fetch(&mut self) -> Result<()> {
        let is_sequential = self.position == self.start + self.bytes.len() as u64;
        self.stream.check()?;
        let (body, until) = (self.stream.body.clone(), self.until()?);
        let chunk = loop {
            if let Some(chunk) = self.stored(self.position, 1).next() {
                break chunk;
            } else if let Some(bytes) = self.stream.contents(|| until)?.find(self.position) {
                (self.bytes, self.start) = (bytes, self.position);
                return Ok(());
            }
        };
        while self.ahead.pop_front_if(|next| next.chunk.start != chunk.start).is_some() {}
        let (store, mut begun) = (body.target.store(until)?, self.ahead.pop_front());
        if begun.is_none() && body.target.copies() > 1 {
            begun = Some(body.fetch(&chunk, std::mem::take(&mut self.bytes), store.time_left()));
        }
        if is_sequential {
            self.read_ahead(chunk.end());
        }
        // If that read fails, reading again finds out why, and waits if that may help.
        let read = || chunk.read(&body.target.shared, store);
        (self.bytes, self.start) =
            (begun.and_then(|it| it.finish(until)).map_or_else(read, Ok)?, chunk.start);
        Ok(())
    }

    /// Up to `count` chunks from `offset` on. Those of an append that may yet fail are left out.
    fn stored(&self, offset: u64, count: usize) -> impl Iterator<Item = Arc<Chunk>> + use<> {
        let len = self.stream.len();
        self.stream.body.chunks.from(offset, count).into_iter().filter(move |it| it.end() <= len)
    }

    /// Keeps the chunks from `offset` on in flight. The first new one reuses the spent buffer.
    fn read_ahead(&mut self, offset: u64) {
        let body = &self.stream.body;
        let Ok(store) = body.target.store(body.target.until()) else { return };
        for chunk in self.stored(offset, AHEAD_MAX).skip(self.ahead.len()) {
            let buffer = std::mem::take(&mut self.bytes);
            self.ahead.push_back(body.fetch(&chunk, buffer, store.time_left()));
        }
    }
}

impl BufRead for Reader {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.unread().is_empty() {
            self.fetch()?;
        }
        Ok(self.unread())
    }

    fn consume(&mut self, len: usize) {
        self.position += len.min(self.unread().len()) as u64;
    }
}

impl Read for Reader {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let len = self.fill_buf()?.read(into)?;
        self.consume(len);
        Ok(len)
    }
}

impl Seek for Reader {
    /// A position beyond the end is allowed, and reads as the end does.
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let position = match to {
            SeekFrom::Start(offset) => Some(offset),
            SeekFrom::Current(by) => self.position.checked_add_signed(by),
            SeekFrom::End(by) => self.stream.len().checked_add_signed(by),
        };
        let why = "a seek to before the start of the stream; give a smaller distance";
        self.position = position.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidInput, why))?;
        Ok(self.position)
    }
}

impl fmt::Debug for Reader {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Reader").field("position", &self.position).finish_non_exhaustive()
    }
}
