//! `keelring.Client`

use std::io::BufReader;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use keelring::stream::{Overflow, Stream};
use keelring::{Options, ParcelRead, Pool};
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyTuple};

use crate::buffer::{Target, Unfilled, check_range, read_new};
use crate::convert::{PathArgument, file_object, report, seconds, store_options};
use crate::error::Failure;
use crate::handle::{Dependents, Handle, KeptPool, SharedClient};
use crate::pages::Pages;
use crate::parcel::{Group, ParcelRef};
use crate::reader::RawReader;
use crate::signals::apart;
use crate::stream::RawStream;

/// A file's small reads come from a buffer of this size, which saves a round trip for each of them.
const READ_BUFFER_LEN: usize = 256 * 1024;

/// A connection to a pool, for all the threads of a process.
#[pyclass(frozen, module = "keelring")]
pub struct Client {
    client: SharedClient,
    dependents: Dependents,
    timeout: Duration,
}

impl Client {
    pub fn connect(
        py: Python<'_>,
        pool_file: PathBuf,
        name: Option<String>,
        (timeout, lease, patient_transfers): (f64, f64, bool),
        pool: KeptPool,
    ) -> PyResult<Self> {
        let timeout = seconds("timeout", timeout)?;
        let mut options = Options::default().with_deadline(timeout).with_transfer_deadline(timeout);
        (options.lease, options.patient_transfers) = (seconds("lease", lease)?, patient_transfers);
        options.name = name.unwrap_or(options.name);
        let connect = move || Ok(keelring::Client::connect(&Pool::load(pool_file)?, options)?);
        let client = Arc::new(apart(py, connect)?);
        let client = Arc::new(Handle::keeping("client", client, pool.clone()));
        Ok(Client { client, dependents: Dependents::new(pool), timeout })
    }
}

#[pymethods]
impl Client {
    // A longer `lease` outlasts a breakpoint, and `patient_transfers` a node's crash. Both are off by default,
    // since a crashed client's pages then stay out of use, and a lost rack blocks workers. Turn the first on
    // under a debugger, and the second if the job could only fail without its pages.
    // See journal/591-a-goodbye-and-a-chosen-lease.md.
    #[new]
    #[pyo3(signature = (pool_file, *, name = None, timeout = 30.0, lease = 0.0, patient_transfers = false))]
    fn new(
        py: Python<'_>,
        pool_file: PathArgument,
        name: Option<String>,
        timeout: f64,
        lease: f64,
        patient_transfers: bool,
    ) -> PyResult<Self> {
        Client::connect(py, pool_file.0, name, (timeout, lease, patient_transfers), None)
    }

    /// Borrows `count` pages of 4 KiB, or none.
    #[pyo3(signature = (count = 1, *, timeout = None))]
    fn grab(&self, py: Python<'_>, count: usize, timeout: Option<f64>) -> PyResult<Pages> {
        let deadline = timeout.map_or(Ok(self.timeout), |timeout| seconds("timeout", timeout))?;
        let mut pages = Vec::new();
        self.client.call(py, |client| Ok(client.grab_exact(count, deadline, &mut pages)?))?;
        Ok(Pages::new(pages, self.client.clone(), self.timeout))
    }

    /// Starts a temporary file that lives in the pool.
    // `overflow` lets the file outgrow a full pool. It is off by default, since only the caller knows of a disk
    // with room. Give one if the job must not fail for that. See journal/540-streams-for-c-and-an-external-sort.md.
    #[pyo3(signature = (*, full_wait = 1.5, one_server = false, copies = 1, overflow = None))]
    fn stream<'py>(
        &self,
        py: Python<'py>,
        full_wait: f64,
        one_server: bool,
        copies: i64,
        overflow: Option<PathArgument>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let options =
            store_options(full_wait, one_server)?.with_copies(copies.try_into().unwrap_or(0));
        let start = |client: &Arc<keelring::Client>| {
            let overflow = overflow.map(|it| Overflow::directory(it.0)).transpose()?;
            let stream = Stream::with_overflow(client.clone(), options, overflow);
            // This checks the options.
            stream.append(&[])?;
            Ok(RawStream::new(stream, &self.dependents))
        };
        file_object(py, c"Stream", self.client.call(py, start)?)
    }

    /// Joins a group, and creates it if it does not exist.
    #[pyo3(signature = (name, *, keep = 0.0, timeout = None))]
    fn join_group(
        &self,
        py: Python<'_>,
        name: String,
        keep: f64,
        timeout: Option<f64>,
    ) -> PyResult<Group> {
        let keep = seconds("keep", keep)?;
        let group =
            self.client.call_within(py, timeout, |client| Ok(client.join_group(&name, keep)?))?;
        Ok(Group::new(group, self.client.clone()))
    }

    /// Reads a parcel, or `size` bytes of it from `offset` on.
    #[pyo3(signature = (reference, *, offset = 0, size = None, timeout = None))]
    fn read_parcel<'py>(
        &self,
        py: Python<'py>,
        reference: ParcelRef,
        offset: u64,
        size: Option<u64>,
        timeout: Option<f64>,
    ) -> PyResult<Bound<'py, PyBytes>> {
        read_new(py, (offset, size), reference.0.len(), |into| {
            self.client.call_within(py, timeout, |client| {
                Ok(client.read_parcel(&reference.0, offset, into)?)
            })
        })
    }

    /// Fills a buffer with the bytes of a parcel from `offset` on.
    #[pyo3(signature = (reference, buffer, *, offset = 0, timeout = None))]
    fn read_parcel_into(
        &self,
        py: Python<'_>,
        reference: ParcelRef,
        buffer: Target<'_>,
        offset: u64,
        timeout: Option<f64>,
    ) -> PyResult<()> {
        self.read_parcels_into(py, vec![(reference, buffer, offset)], timeout)
    }

    /// Fills a buffer for each `(reference, buffer, offset)`. The reads share their round trips.
    #[pyo3(signature = (reads, *, timeout = None))]
    fn read_parcels_into(
        &self,
        py: Python<'_>,
        mut reads: Vec<(ParcelRef, Target<'_>, u64)>,
        timeout: Option<f64>,
    ) -> PyResult<()> {
        let reads =
            reads.iter_mut().map(|(it, into, at)| ParcelRead::new(it.0, *at, into.bytes_mut()));
        let reads: Vec<_> = reads.collect();
        let results = |client: &Arc<keelring::Client>| client.read_parcels(reads).into_iter();
        self.client
            .call_within(py, timeout, |client| Ok(results(client).collect::<Result<(), _>>()?))
    }

    /// Reads each `(reference, offset, size)`. The reads share their round trips. With
    /// `return_exceptions`, a read that fails gives its exception in place of its bytes.
    #[pyo3(signature = (reads, *, return_exceptions = false, timeout = None))]
    fn read_parcels(
        &self,
        py: Python<'_>,
        reads: Vec<(ParcelRef, u64, u64)>,
        return_exceptions: bool,
        timeout: Option<f64>,
    ) -> PyResult<Vec<Py<PyAny>>> {
        reads.iter().try_for_each(|(it, offset, size)| check_range(*offset, *size, it.0.len()))?;
        let buffers = reads.iter().map(|(.., size)| Unfilled::new(py, *size as usize));
        let mut buffers = buffers.collect::<PyResult<Vec<_>>>()?;
        let reads = reads.iter().zip(&mut buffers);
        let reads =
            reads.map(|((it, offset, _), into)| ParcelRead::new(it.0, *offset, into.bytes_mut()));
        let reads: Vec<_> = reads.collect();
        let results =
            self.client.call_within(py, timeout, |client| Ok(client.read_parcels(reads)))?;
        let object = |(result, bytes): (keelring::Result<()>, Unfilled)| match result
            .map_err(|error| PyErr::from(Failure::from(error)))
        {
            Ok(()) => Ok(bytes.filled().into_any().unbind()),
            Err(error) if return_exceptions => Ok(error.into_value(py).into_any()),
            Err(error) => Err(error),
        };
        results.into_iter().zip(buffers).map(object).collect()
    }

    /// Opens a parcel as a seekable binary file.
    #[pyo3(signature = (reference, *, timeout = None))]
    fn open_parcel<'py>(
        &self,
        py: Python<'py>,
        reference: ParcelRef,
        timeout: Option<f64>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let reader = self.client.call_within(py, timeout, |client| {
            let parcel = client.open_parcel(&reference.0)?;
            Ok(RawReader::new(
                BufReader::with_capacity(READ_BUFFER_LEN, parcel),
                Some(client.clone()),
                &self.dependents,
            ))
        })?;
        file_object(py, c"Reader", reader)
    }

    /// Frees parcels. Freeing one twice is harmless.
    #[pyo3(signature = (*references, timeout = None))]
    fn free_parcels(
        &self,
        py: Python<'_>,
        references: Vec<ParcelRef>,
        timeout: Option<f64>,
    ) -> PyResult<()> {
        let references: Vec<_> = references.iter().map(|reference| reference.0).collect();
        self.client.call_within(py, timeout, |client| Ok(client.free_parcels(&references)?))
    }

    /// Returns this client's counters.
    fn stats<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        report(py, &self.client.call(py, |client| Ok(client.stats()))?)
    }

    /// Asks every server how many of its pages are free.
    fn space<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let client = self.client.clone();
        report(py, &apart(py, move || client.call_detached(|client| Ok(client.space()?)))?)
    }

    /// Waits up to `timeout` seconds for an operator to drain a server, and returns its number.
    #[pyo3(signature = (*, timeout = 0.0))]
    fn next_drain(&self, py: Python<'_>, timeout: f64) -> PyResult<Option<usize>> {
        let mut left = seconds("timeout", timeout)?;
        loop {
            // Short waits let Ctrl-C through, and another thread's `close`.
            let wait = left.min(Duration::from_millis(100));
            left -= wait;
            let server = self.client.call(py, |client| Ok(client.next_drain(wait)?))?;
            if server.is_some() || left.is_zero() {
                return Ok(server);
            }
            py.check_signals()?;
        }
    }

    /// Gives back all pages and streams, and leaves the pool. Parcels stay with their groups.
    fn close(&self, py: Python<'_>) -> PyResult<()> {
        let dependents = self.dependents.clone();
        self.client.close(py, move |client| {
            dependents.close_all();
            // A dependent that another thread is dropping right now closes the client when it ends.
            Ok(Arc::into_inner(client).map_or(Ok(()), keelring::Client::close)?)
        })
    }

    fn __enter__(this: Py<Self>) -> Py<Self> {
        this
    }

    #[pyo3(signature = (*_exception))]
    fn __exit__(&self, py: Python<'_>, _exception: &Bound<'_, PyTuple>) -> PyResult<()> {
        // A job that has survived the loss of a server must not fail at its end.
        let unreachable = py.import("keelring.errors")?.getattr("UnreachableError")?;
        self.close(py)
            .or_else(|error| error.is_instance(py, &unreachable).then_some(()).ok_or(error))
    }
}
