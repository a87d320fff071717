//! Streams.

use std::ptr;
use std::sync::Arc;

use keelring::{Result, StoreOptions};

use super::sys::*;
use super::{Client, answer, store_options};

pub struct Stream(
    *mut keelring_stream,
    #[expect(dead_code, reason = "it keeps the client open")] Arc<Client>,
);

unsafe impl Send for Stream {}
unsafe impl Sync for Stream {}

pub struct Reader(*mut keelring_reader);

impl Stream {
    /// If it cannot be opened, the stream is null, and the judge hears of its first append.
    pub fn new(client: Arc<Client>, options: StoreOptions) -> Stream {
        let mut stream = ptr::null_mut();
        unsafe {
            keelring_open_stream(client.0, &store_options(options), ptr::null(), &mut stream)
        };
        Stream(stream, client)
    }

    pub fn append(&self, from: &[u8]) -> Result<()> {
        answer(unsafe { keelring_append_to_stream(self.0, from.as_ptr().cast(), from.len()) }, &[])
    }

    pub fn trim(&self) -> Result<()> {
        answer(unsafe { keelring_trim_stream(self.0) }, &[])
    }

    pub fn reader(&self) -> Reader {
        let mut reader = ptr::null_mut();
        unsafe { keelring_open_reader(self.0, &mut reader) };
        Reader(reader)
    }
}

impl Reader {
    pub fn next_chunk(&mut self) -> Result<Option<Vec<u8>>> {
        let (mut bytes, mut got) = (vec![0u8; 300_000], 0);
        let (len, into) = (bytes.len(), bytes.as_mut_ptr().cast());
        answer(unsafe { keelring_read_stream(self.0, into, len, &mut got) }, &[])?;
        bytes.truncate(got);
        Ok((got > 0).then_some(bytes))
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        unsafe { keelring_close_stream(self.0) };
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        unsafe { keelring_close_reader(self.0) };
    }
}
