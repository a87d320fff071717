//! The native part of `keelring.Stream`.

use std::sync::Arc;

use keelring::stream::Stream;
use pyo3::prelude::*;
use pyo3::types::PyList;

use crate::buffer::Source;
use crate::handle::{Dependents, Handle};
use crate::reader::RawReader;
use crate::signals::noting;

#[pyclass(frozen, module = "keelring._native")]
pub struct RawStream {
    stream: Arc<Handle<Stream>>,
    dependents: Dependents,
}

impl RawStream {
    pub fn new(stream: Stream, dependents: &Dependents) -> Self {
        let stream = dependents.add("stream", stream);
        RawStream { stream, dependents: dependents.clone() }
    }
}

#[pymethods]
impl RawStream {
    fn write(
        &self,
        py: Python<'_>,
        data: Source<'_>,
        moved: &Bound<'_, PyList>,
    ) -> PyResult<usize> {
        let bytes = data.bytes();
        noting(moved, |len| {
            self.stream.call(py, |stream| Ok(stream.append(bytes).map(|()| *len = bytes.len())?))
        })?;
        Ok(bytes.len())
    }

    fn tell(&self, py: Python<'_>) -> PyResult<u64> {
        self.stream.call(py, |stream| Ok(stream.len()))
    }

    fn trim(&self, py: Python<'_>) -> PyResult<()> {
        self.stream.call(py, |stream| Ok(stream.trim()?))
    }

    fn reader(&self, py: Python<'_>) -> PyResult<RawReader> {
        self.stream.call(py, |stream| Ok(RawReader::new(stream.reader(), None, &self.dependents)))
    }

    fn close(&self, py: Python<'_>) -> PyResult<()> {
        self.stream.discard(py)
    }
}
