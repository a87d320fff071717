//! The C calls on streams.

use std::ffi::{OsStr, c_char, c_void};
use std::io::{self, BufRead, Read, Seek, SeekFrom};
use std::os::unix::ffi::OsStrExt;

use keelring::stream::{self, Overflow};

use crate::Client;
use crate::args::{self, borrow, bytes, release};
use crate::parcels::StoreOptions;
use crate::status::{Failure, Result, Status, call};

/// A temporary file in the pool, which can only be appended to. It gathers small appends, writes behind
/// and checksums its bytes. Once the client has closed, calls that need the pool fail with KEELRING_CLOSED.
pub struct Stream(stream::Stream);

impl Stream {
    /// The stream, unless it is a parent process's.
    fn own(&self) -> Result<&stream::Stream> {
        Ok(self.0.check_process().map(|()| &self.0)?)
    }
}

/// A position in a stream, which reads ahead. One thread at a time may use it.
pub struct StreamReader {
    reader: stream::Reader,
    /// The bytes of a view that spans chunks.
    joined: Vec<u8>,
}

impl StreamReader {
    /// Runs some reads, and undoes them if one fails.
    fn all_or_none<T>(&mut self, reads: impl FnOnce(&mut Self) -> io::Result<T>) -> Result<T> {
        self.reader.begin_call()?;
        let start = self.reader.stream_position().map_err(unwrap)?;
        reads(self).inspect_err(|_| _ = self.reader.seek(SeekFrom::Start(start))).map_err(unwrap)
    }
}

fn unwrap(error: io::Error) -> Failure {
    let error = error.downcast::<keelring::Error>();
    error.map_or_else(|other| Status::KEELRING_SYSTEM.because(other), Failure::from)
}

/// Makes an empty stream. `options` may be null, for the defaults. Unless `overflow` is null, it names
/// a directory, in which the stream continues once the pool takes no more.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_open_stream(
    client: *const Client,
    options: *const StoreOptions,
    overflow: *const c_char,
    stream: *mut *mut Stream,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let (client, stream) = (Client::open(client)?, args::not_null(stream, "stream")?);
        let overflow = match overflow.is_null() {
            true => None,
            false => {
                Some(Overflow::directory(OsStr::from_bytes(args::text(overflow, "overflow")?))?)
            }
        };
        let opened = stream::Stream::detached(client, StoreOptions::load(options)?, overflow);
        // This checks the options.
        opened.append(&[])?;
        stream.write(Box::into_raw(Box::new(Stream(opened))));
        Ok(())
    })
}

/// Appends all of the bytes, or none. Readers see them at once.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_append_to_stream(
    stream: *const Stream,
    from: *const c_void,
    len: usize,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        Ok(borrow(stream, "stream")?.0.append_in_one_deadline(bytes(from, len, "from")?)?)
    })
}

/// Waits until all but the last partial page has left local memory, and frees the stream's buffers.
/// Call this when nothing will be appended for a while.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_trim_stream(stream: *const Stream) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| Ok(unsafe { borrow(stream, "stream") }?.0.trim()?))
}

/// Gives a stream's length in bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_stream_len(stream: *const Stream, len: *mut u64) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        args::not_null(len, "len")?.write(borrow(stream, "stream")?.own()?.len());
        Ok(())
    })
}

/// Frees `stream`. Its pages go back once its readers are closed too. No other call that was given
/// this stream may be running.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_close_stream(stream: *mut Stream) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe { release(stream, "stream") }.map(drop))
}

/// Makes a reader at the start of a stream. A stream may have any number of them.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_open_reader(
    stream: *const Stream,
    reader: *mut *mut StreamReader,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let (stream, reader) = (borrow(stream, "stream")?, args::not_null(reader, "reader")?);
        let opened = StreamReader { reader: stream.own()?.reader(), joined: Vec::new() };
        reader.write(Box::into_raw(Box::new(opened)));
        Ok(())
    })
}

/// Reads the next `len` bytes, and says in `got` how many there were. They are fewer only at the
/// stream's present end. A failure does not move the position, and the buffer may then hold anything.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_read_stream(
    reader: *mut StreamReader,
    into: *mut c_void,
    len: usize,
    got: *mut usize,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let (mut reader, got) = (args::not_null(reader, "reader")?, args::not_null(got, "got")?);
        let (into, mut done) = (args::array(into.cast::<u8>(), len, "into")?.cast::<u8>(), 0);
        reader.as_mut().all_or_none(|StreamReader { reader, .. }| {
            while done < len
                && let next @ [_, ..] = reader.fill_buf()?
            {
                let count = next.len().min(len - done);
                into.add(done).as_ptr().copy_from(next.as_ptr(), count);
                reader.consume(count);
                done += count;
            }
            Ok(())
        })?;
        got.write(done);
        Ok(())
    })
}

/// The same as keelring_read_stream(), but `bytes` gets the address of the reader's own bytes, which
/// usually saves a copy. They have no particular alignment, and are valid until the reader's next call.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_view_stream(
    reader: *mut StreamReader,
    len: usize,
    bytes: *mut *const c_void,
    got: *mut usize,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let this = args::not_null(reader, "reader")?.as_mut();
        let (bytes, got) = (args::not_null(bytes, "bytes")?, args::not_null(got, "got")?);
        let (first, len) = this.all_or_none(|StreamReader { reader, joined }| {
            if let Some(first) = reader.fill_buf()?.get(..len).map(<[u8]>::as_ptr) {
                reader.consume(len);
                return Ok((first, len));
            }
            joined.clear();
            reader.take(len as u64).read_to_end(joined).map(|len| (joined.as_ptr(), len))
        })?;
        bytes.write(first.cast());
        got.write(len);
        Ok(())
    })
}

/// Moves a reader to this offset. A position beyond the end reads as the end does.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_seek_reader(reader: *mut StreamReader, offset: u64) -> Status {
    call(|| {
        // SAFETY: the header's rules for pointers.
        let this = unsafe { args::not_null(reader, "reader")?.as_mut() };
        this.all_or_none(|this| this.reader.seek(SeekFrom::Start(offset)).map(drop))
    })
}

/// Frees `reader`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_close_reader(reader: *mut StreamReader) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe { release(reader, "reader") }.map(drop))
}
