//! The native part of a file object that reads a stream or a parcel.

use std::io::{Read, Seek, SeekFrom};
use std::sync::Arc;

use pyo3::prelude::*;

use crate::buffer::Target;
use crate::error::InvalidError;
use crate::handle::{Dependents, Handle};

trait Seekable: Read + Seek + Send + Sync {}

impl<T: Read + Seek + Send + Sync> Seekable for T {}

struct Open {
    source: Box<dyn Seekable>,
    /// Keeps the client open for a source that does not do so itself.
    _client: Option<Arc<keelring::Client>>,
}

#[pyclass(frozen, module = "keelring._native")]
pub struct RawReader(Arc<Handle<Open>>);

impl RawReader {
    pub fn new(
        source: impl Read + Seek + Send + Sync + 'static,
        client: Option<Arc<keelring::Client>>,
        dependents: &Dependents,
    ) -> RawReader {
        RawReader(dependents.add("reader", Open { source: Box::new(source), _client: client }))
    }
}

#[pymethods]
impl RawReader {
    fn readinto(&self, py: Python<'_>, mut buffer: Target<'_>) -> PyResult<usize> {
        let into = buffer.bytes_mut();
        self.0.call_mut(py, |open| Ok(open.source.read(into)?))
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
        self.0.call_mut(py, |open| Ok(open.source.seek(to)?))
    }

    fn close(&self, py: Python<'_>) -> PyResult<()> {
        self.0.discard(py)
    }
}
