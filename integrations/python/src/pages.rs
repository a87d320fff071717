//! `keelring.Pages`

use std::ops::Range;
use std::time::Duration;

use keelring::{PAGE_SIZE, Page, ReadRange, WriteRange};
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyTuple};

use crate::buffer::{Source, Target, check_range, read_new};
use crate::handle::{Handle, SharedClient};

/// Borrowed pages, addressed as one run of bytes.
#[pyclass(frozen, module = "keelring")]
pub struct Pages {
    /// Comes first, so that the pages are dropped while their client is open.
    pub pages: Handle<Vec<Page>>,
    pub client: SharedClient,
    count: usize,
    pub timeout: Duration,
}

impl Pages {
    pub fn new(pages: Vec<Page>, client: SharedClient, timeout: Duration) -> Pages {
        Pages { count: pages.len(), pages: Handle::new("set of pages", pages), client, timeout }
    }

    fn read_at(&self, py: Python<'_>, offset: u64, mut into: &mut [u8]) -> PyResult<()> {
        let pieces = self.pieces(offset, into.len())?;
        self.pages.call(py, |pages| {
            let range = |(page, bytes): (usize, Range<usize>)| {
                let piece = into.split_off_mut(..bytes.len()).expect("the pieces fill the buffer");
                ReadRange::new(&pages[page], bytes.start, piece)
            };
            let mut ranges: Vec<_> = pieces.map(range).collect();
            self.client.call_detached(|client| Ok(client.read_ranges(&mut ranges, self.timeout)?))
        })
    }

    /// Cuts a range at the page boundaries. Each piece is a page's position and bytes of that page.
    fn pieces(
        &self,
        offset: u64,
        len: usize,
    ) -> PyResult<impl Iterator<Item = (usize, Range<usize>)> + use<>> {
        check_range(offset, len as u64, self.nbytes())?;
        let (start, end) = (offset as usize, offset as usize + len);
        Ok((start / PAGE_SIZE..end.div_ceil(PAGE_SIZE)).map(move |page| {
            let base = page * PAGE_SIZE;
            (page, start.saturating_sub(base)..PAGE_SIZE.min(end - base))
        }))
    }
}

#[pymethods]
impl Pages {
    fn __len__(&self) -> usize {
        self.count
    }

    /// How many bytes the pages have.
    #[getter]
    pub fn nbytes(&self) -> u64 {
        (self.count * PAGE_SIZE) as u64
    }

    /// Whether an operator is draining a server that has some of these pages.
    #[getter]
    fn draining(&self, py: Python<'_>) -> PyResult<bool> {
        self.pages.call(py, |pages| Ok(pages.iter().any(Page::is_draining)))
    }

    /// Writes a buffer at `offset`.
    #[pyo3(signature = (data, *, offset = 0))]
    fn write(&self, py: Python<'_>, data: Source<'_>, offset: u64) -> PyResult<()> {
        let mut from = data.bytes();
        let pieces = self.pieces(offset, from.len())?;
        self.pages.call(py, |pages| {
            let range = |(page, bytes): (usize, Range<usize>)| {
                let piece = from.split_off(..bytes.len()).expect("the pieces fill the buffer");
                WriteRange::new(&pages[page], bytes.start, piece)
            };
            let ranges: Vec<_> = pieces.map(range).collect();
            self.client.call_detached(|client| Ok(client.write_ranges(&ranges, self.timeout)?))
        })
    }

    /// Reads all the pages, or `size` bytes from `offset` on.
    #[pyo3(signature = (*, offset = 0, size = None))]
    fn read<'py>(
        &self,
        py: Python<'py>,
        offset: u64,
        size: Option<u64>,
    ) -> PyResult<Bound<'py, PyBytes>> {
        read_new(py, (offset, size), self.nbytes(), |into| self.read_at(py, offset, into))
    }

    /// Fills a buffer with the bytes from `offset` on.
    #[pyo3(signature = (buffer, *, offset = 0))]
    fn read_into(&self, py: Python<'_>, mut buffer: Target<'_>, offset: u64) -> PyResult<()> {
        self.read_at(py, offset, buffer.bytes_mut())
    }

    /// Returns the pages without waiting for the servers.
    fn close(&self, py: Python<'_>) -> PyResult<()> {
        self.pages.discard(py)
    }

    /// Returns the pages, and waits until the servers have them.
    fn return_confirmed(&self, py: Python<'_>) -> PyResult<()> {
        self.pages.consume(py, |pages| {
            self.client.call_detached(|client| Ok(client.return_confirmed(pages, self.timeout)?))
        })
    }

    fn __enter__(this: Py<Self>) -> Py<Self> {
        this
    }

    #[pyo3(signature = (*_exception))]
    fn __exit__(&self, py: Python<'_>, _exception: &Bound<'_, PyTuple>) -> PyResult<()> {
        self.close(py)
    }
}
