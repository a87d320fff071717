//! The native part of a file object that reads a stream or a parcel.
//!
//! A call that fails leaves the position where it was, so a program may simply call again.
//! If it fails after its read, `files.py` seeks back by what the call has put in `moved`.
//! `io.BufferedReader` cannot be used for that reason: it drops what it has gathered when a read raises.

use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::sync::Arc;

use keelring::{Parcel, stream};
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyList};

use crate::buffer::{Target, Unfilled, copy_of};
use crate::error::InvalidError;
use crate::handle::{Dependents, Handle};
use crate::signals::noting;

pub trait Seekable: BufRead + Seek + Send + Sync {
    fn total_len(&self) -> u64;
}

impl Seekable for BufReader<Parcel> {
    fn total_len(&self) -> u64 {
        self.get_ref().len()
    }
}

impl Seekable for stream::Reader {
    fn total_len(&self) -> u64 {
        self.stream().len()
    }
}

struct Open {
    source: Box<dyn Seekable>,
    /// Keeps the client open for a source that does not do so itself.
    _client: Option<Arc<keelring::Client>>,
}

#[pyclass(frozen, module = "keelring._native")]
pub struct RawReader(Arc<Handle<Open>>);

impl RawReader {
    pub fn new(
        source: impl Seekable + 'static,
        client: Option<Arc<keelring::Client>>,
        dependents: &Dependents,
    ) -> RawReader {
        RawReader(dependents.add("reader", Open { source: Box::new(source), _client: client }))
    }
}

impl RawReader {
    /// Runs a read that may take several steps, and goes back to its start if one of them fails.
    fn whole<T: Send>(
        &self,
        py: Python<'_>,
        read: impl FnOnce(&mut dyn Seekable) -> io::Result<T> + Send,
    ) -> PyResult<T> {
        self.0.call_mut(py, |Open { source, .. }| {
            let start = source.stream_position()?;
            Ok(read(&mut **source)
                .or_else(|error| source.seek(SeekFrom::Start(start)).and(Err(error)))?)
        })
    }

    fn fill(&self, into: &mut [u8], moved: &Bound<'_, PyList>) -> PyResult<usize> {
        noting(moved, |len| {
            self.whole(moved.py(), |source| fill(source, into).inspect(|&it| *len = it))
        })
    }
}

/// How many bytes follow the position. It leaves the position and the buffer as they were.
fn remaining(source: &mut dyn Seekable) -> io::Result<u64> {
    Ok(source.total_len().saturating_sub(source.stream_position()?))
}

fn fill(source: &mut dyn Seekable, into: &mut [u8]) -> io::Result<usize> {
    let len = remaining(source)?.min(into.len() as u64) as usize;
    source.read_exact(&mut into[..len]).map(|()| len)
}

/// Fails where `read_until` would abort the interpreter, because a line does not fit in memory.
fn read_line(mut source: impl BufRead) -> io::Result<Vec<u8>> {
    let mut line = Vec::new();
    while line.last() != Some(&b'\n') {
        let len = source.fill_buf()?.len();
        line.try_reserve(len)?;
        if source.by_ref().take(len as u64).read_until(b'\n', &mut line)? == 0 {
            break;
        }
    }
    Ok(line)
}

#[pymethods]
impl RawReader {
    fn readinto(&self, mut buffer: Target<'_>, moved: &Bound<'_, PyList>) -> PyResult<usize> {
        let into = buffer.bytes_mut();
        self.fill(into, moved)
    }

    /// A negative size means all that is left.
    fn read<'py>(
        &self,
        py: Python<'py>,
        size: i64,
        moved: &Bound<'_, PyList>,
    ) -> PyResult<Bound<'py, PyBytes>> {
        let len = self.whole(py, remaining)?.min(size.cast_unsigned()) as usize;
        let mut new = Unfilled::new(py, len)?;
        let into = new.bytes_mut();
        let filled = self.fill(into, moved)?;
        // Another thread may have moved the position in between.
        if filled == len { Ok(new.filled()) } else { copy_of(py, &into[..filled]) }
    }

    fn readline<'py>(
        &self,
        py: Python<'py>,
        size: i64,
        moved: &Bound<'_, PyList>,
    ) -> PyResult<Bound<'py, PyBytes>> {
        let line = noting(moved, |len| {
            self.whole(py, |source| {
                read_line(source.take(size.cast_unsigned())).inspect(|line| *len = line.len())
            })
        })?;
        copy_of(py, &line)
    }

    fn peek(&self, py: Python<'_>, size: usize) -> PyResult<Vec<u8>> {
        self.whole(py, |source| {
            source.fill_buf().map(|bytes| bytes[..size.min(bytes.len())].into())
        })
    }

    fn tell(&self, py: Python<'_>) -> PyResult<u64> {
        self.whole(py, |source| source.stream_position())
    }

    fn seek(&self, py: Python<'_>, offset: i64, whence: i32) -> PyResult<u64> {
        let to = match (whence, u64::try_from(offset)) {
            (0, Ok(position)) => SeekFrom::Start(position),
            (1, _) => SeekFrom::Current(offset),
            (2, _) => SeekFrom::End(offset),
            _ => {
                return Err(InvalidError::new_err(
                    "seek to a position >= 0, with whence 0, 1 or 2",
                ));
            }
        };
        self.whole(py, |source| {
            // Only a relative seek keeps the buffer.
            let distance = match to {
                SeekFrom::Start(position) => {
                    position.checked_signed_diff(source.stream_position()?)
                }
                SeekFrom::Current(distance) => Some(distance),
                SeekFrom::End(_) => None,
            };
            match distance {
                Some(distance) => source.seek_relative(distance).and(source.stream_position()),
                None => source.seek(to),
            }
        })
    }

    fn close(&self, py: Python<'_>) -> PyResult<()> {
        self.0.discard(py)
    }
}
