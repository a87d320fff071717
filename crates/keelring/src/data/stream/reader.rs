//! Reading a stream from any position.

use std::collections::VecDeque;
use std::fmt;
use std::io::{self, BufRead, Read, Seek, SeekFrom};

use super::chunk::Reading;
use super::contents::{Contents, Location};
use super::{IN_FLIGHT_MAX, Stream};
use crate::Result;

/// A position in a [`Stream`]. As with a file, the end is not final: a later call sees what has
/// been appended since. A call that fails does not move the position.
///
/// A reader fetches and checks whole chunks, so a seek to another chunk costs one such fetch. It
/// reads ahead from its first call, and after a seek only once it has read past a chunk's end.
pub struct Reader {
    /// The chunks that follow `bytes`, in order. They come first, so that their pages are dropped
    /// while the stream keeps the client open.
    ahead: VecDeque<Reading>,
    stream: Stream,
    position: u64,
    /// The bytes that were fetched last, and where they start in the stream.
    bytes: Vec<u8>,
    start: u64,
}

impl Reader {
    pub(super) fn new(stream: Stream) -> Reader {
        Reader { ahead: VecDeque::new(), stream, position: 0, bytes: Vec::new(), start: 0 }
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
            let stream = self.stream.clone();
            let contents = stream.0.contents.try_lock().ok()?;
            let is_next = |next: &mut Reading| next.chunk.start == self.position;
            let next = self.ahead.pop_front_if(|next| is_next(next) && next.is_finished())?;
            self.read_ahead(&contents, next.chunk.end());
            drop(contents);
            (self.bytes, self.start) = (next.finish()?, self.position);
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
        let stream = self.stream.clone();
        let (contents, target) = (stream.contents()?, &stream.0.target);
        let store = target.store(None)?;
        let chunk = match contents.find(self.position) {
            Location::Stored(chunk) => chunk,
            Location::Local(bytes) => {
                (self.bytes, self.start) = (bytes, self.position);
                return Ok(());
            }
        };
        while self.ahead.pop_front_if(|next| next.chunk.start != chunk.start).is_some() {}
        let prefetched = self.ahead.pop_front();
        if is_sequential {
            self.read_ahead(&contents, chunk.end());
        }
        drop(contents);
        // If the read ahead failed, reading again finds out why, and waits if that may help.
        let read = || chunk.read(&target.client, store);
        let bytes = prefetched.and_then(Reading::finish).map_or_else(read, Ok)?;
        (self.bytes, self.start) = (bytes, chunk.start);
        Ok(())
    }

    /// Keeps the chunks from `offset` on in flight. The first new one reuses the spent buffer.
    fn read_ahead(&mut self, contents: &Contents, offset: u64) {
        let target = &self.stream.0.target;
        let Ok(store) = target.store(None) else { return };
        let wanted = contents.stored_from(offset).iter().take(IN_FLIGHT_MAX);
        for chunk in wanted.skip(self.ahead.len()) {
            let buffer = std::mem::take(&mut self.bytes);
            self.ahead.push_back(Reading::start(&target.client, &store, chunk.clone(), buffer));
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
