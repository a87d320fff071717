//! Reading a stream from its start.

use std::io::{self, Cursor, Read};

use crate::{Result, Stream};

/// A position in a [`Stream`]. As with a file, the end is not final: a later call sees what has
/// been appended since. A call that fails does not move it.
pub struct Reader {
    stream: Stream,
    /// Where the next chunk starts.
    offset: u64,
    /// What [`Read::read`] has fetched.
    fetched: Cursor<Vec<u8>>,
}

impl Reader {
    pub(crate) fn new(stream: Stream) -> Reader {
        Reader { stream, offset: 0, fetched: Cursor::default() }
    }

    /// The next bytes, at most [`CHUNK_LEN`](crate::CHUNK_LEN), or `None` at the end. This saves
    /// the copy that [`Read`] makes.
    pub fn next_chunk(&mut self) -> Result<Option<Vec<u8>>> {
        let fetched = std::mem::take(&mut self.fetched);
        let mut chunk = fetched.get_ref()[fetched.position() as usize..].to_vec();
        if chunk.is_empty() {
            chunk = self.stream.chunk_at(self.offset)?;
            self.offset += chunk.len() as u64;
        }
        Ok((!chunk.is_empty()).then_some(chunk))
    }
}

impl Read for Reader {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        if self.fetched.position() == self.fetched.get_ref().len() as u64 {
            self.fetched = Cursor::new(self.next_chunk()?.unwrap_or_default());
        }
        self.fetched.read(into)
    }
}
