//! `keelring.Group`, `keelring.ParcelRef`, and the native part of `keelring.ParcelWriter`.

use std::fmt::Display;
use std::sync::Arc;

use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyList, PyTuple, PyType};

use crate::buffer::{Source, check_range};
use crate::convert::{file_object, seconds, store_options};
use crate::error::{InvalidError, of_seal, with_doubt};
use crate::handle::{Handle, SharedClient};
use crate::pages::Pages;
use crate::signals::{noting, unless_signalled};

/// Names a parcel. It is plain data, which may be pickled and sent anywhere.
#[pyclass(frozen, eq, ord, hash, from_py_object, module = "keelring")]
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ParcelRef(pub keelring::ParcelRef);

impl ParcelRef {
    fn checked(parsed: Result<keelring::ParcelRef, impl Display>) -> PyResult<ParcelRef> {
        parsed.map(ParcelRef).map_err(|why| InvalidError::new_err(why.to_string()))
    }
}

#[pymethods]
impl ParcelRef {
    #[new]
    fn new(value: &Bound<'_, PyAny>) -> PyResult<ParcelRef> {
        match value.extract::<&str>() {
            Ok(text) => Self::checked(text.parse()),
            Err(_) => {
                Self::checked(keelring::ParcelRef::from_bytes(value.extract::<Source>()?.bytes()))
            }
        }
    }

    /// How many bytes the parcel has.
    #[getter]
    fn nbytes(&self) -> u64 {
        self.0.len()
    }

    /// The number of the server where the parcel's root, or the whole of a one-server parcel, was put.
    /// A drain or a repair may have moved it since.
    #[getter]
    fn server(&self) -> usize {
        self.0.server()
    }

    fn __bytes__<'py>(&self, py: Python<'py>) -> Bound<'py, PyBytes> {
        PyBytes::new(py, &self.0.to_bytes())
    }

    fn __str__(&self) -> String {
        self.0.to_string()
    }

    fn __repr__(&self) -> String {
        format!("ParcelRef('{}')", self.0)
    }

    fn __reduce__<'py>(&self, py: Python<'py>) -> (Bound<'py, PyType>, (Bound<'py, PyBytes>,)) {
        (py.get_type::<Self>(), (self.__bytes__(py),))
    }
}

/// This process's membership of a group, which owns parcels for a job.
#[pyclass(frozen, module = "keelring")]
pub struct Group {
    /// The group's name.
    #[pyo3(get)]
    name: String,
    group: Handle<keelring::Group>,
    client: SharedClient,
}

impl Group {
    pub fn new(group: keelring::Group, client: SharedClient) -> Group {
        Group { name: group.name().into(), group: Handle::new("membership", group), client }
    }
}

#[pymethods]
#[allow(clippy::too_many_arguments, reason = "they are keywords in Python")]
impl Group {
    /// Writes a buffer to the pool as a new parcel.
    #[pyo3(signature = (data, *, key = &b""[..], full_wait = 1.5, one_server = false, copies = 1, timeout = None))]
    #[pyo3(
        text_signature = "($self, data, *, key=b'', full_wait=1.5, one_server=False, copies=1, timeout=None)"
    )]
    fn put(
        &self,
        py: Python<'_>,
        data: Source<'_>,
        key: &[u8],
        full_wait: f64,
        one_server: bool,
        copies: i64,
        timeout: Option<f64>,
    ) -> PyResult<ParcelRef> {
        let (bytes, options) = (
            data.bytes(),
            store_options(full_wait, one_server)?.with_copies(copies.try_into().unwrap_or(0)),
        );
        self.group
            .call_within(py, timeout, |group| Ok(ParcelRef(group.put_with(key, bytes, options)?)))
            .and_then(|made| unless_signalled(py, made))
            .map_err(|error| with_doubt(py, error))
    }

    /// Writes each buffer to the pool as a new parcel. Small ones share their round trips.
    #[pyo3(signature = (buffers, *, keys = None, full_wait = 1.5, one_server = false, copies = 1, timeout = None))]
    fn put_many(
        &self,
        py: Python<'_>,
        buffers: Vec<Source<'_>>,
        keys: Option<Vec<Bound<'_, PyBytes>>>,
        full_wait: f64,
        one_server: bool,
        copies: i64,
        timeout: Option<f64>,
    ) -> PyResult<Vec<ParcelRef>> {
        if keys.as_ref().is_some_and(|keys| keys.len() != buffers.len()) {
            return Err(InvalidError::new_err("give as many keys as buffers"));
        }
        let keys =
            keys.iter().flatten().map(|key| key.as_bytes()).chain(std::iter::repeat(&[][..]));
        let parcels = Vec::from_iter(keys.zip(buffers.iter().map(Source::bytes)));
        let options =
            store_options(full_wait, one_server)?.with_copies(copies.try_into().unwrap_or(0));
        let mut made = vec![None; parcels.len()];
        let outcome = self.group.call_within(py, timeout, |group| {
            let outcome = group.put_many(&parcels, options);
            made = match &outcome {
                Ok(all) => all.iter().map(|&it| Some(ParcelRef(it))).collect(),
                Err(failure) => failure.made.iter().map(|it| it.map(ParcelRef)).collect(),
            };
            Ok(outcome.map(drop).map_err(|failure| failure.error)?)
        });
        let outcome = outcome.and_then(|()| unless_signalled(py, ()));
        let Err(error) = outcome else { return Ok(made.into_iter().flatten().collect()) };
        // A signal handler's exception may refuse these, and is raised all the same.
        if let count @ 1.. = made.iter().flatten().count() {
            let note = "stay until they are freed. This exception's `made` has their references.";
            _ = error.add_note(py, format!("{count} of the parcels were made, and {note}"));
        }
        _ = error.value(py).setattr("made", made);
        Err(with_doubt(py, error))
    }

    /// Starts a binary file that becomes a parcel when it is sealed.
    #[pyo3(signature = (*, full_wait = 1.5, one_server = false, copies = 1, timeout = None))]
    fn writer<'py>(
        &self,
        py: Python<'py>,
        full_wait: f64,
        one_server: bool,
        copies: i64,
        timeout: Option<f64>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let mut options =
            store_options(full_wait, one_server)?.with_copies(copies.try_into().unwrap_or(0));
        options.deadline = timeout.map(|timeout| seconds("timeout", timeout)).transpose()?;
        let writer =
            Handle::new("writer", self.group.call(py, |group| Ok(group.writer_with(options)))?);
        file_object(py, c"ParcelWriter", RawParcelWriter { writer, _client: self.client.clone() })
    }

    /// Makes a parcel of the first `size` bytes of pages, without a copy. The pages are used up.
    #[pyo3(signature = (pages, size, *, key = &b""[..], timeout = None))]
    #[pyo3(text_signature = "($self, pages, size, *, key=b'', timeout=None)")]
    fn seal(
        &self,
        py: Python<'_>,
        pages: &Pages,
        size: u64,
        key: &[u8],
        timeout: Option<f64>,
    ) -> PyResult<ParcelRef> {
        // The pages are used up even if the library refuses them, so mistakes are caught here.
        check_range(0, size, pages.nbytes())?;
        check_key(key)?;
        if !Arc::ptr_eq(&pages.client, &self.client) {
            return Err(InvalidError::new_err(
                "pages of another client; join the group with that one",
            ));
        }
        let deadline = timeout.map_or(Ok(pages.timeout), |timeout| seconds("timeout", timeout))?;
        let group = self.group.call(py, |group| Ok(group.clone()))?;
        pages
            .pages
            .consume(py, move |mut pages| {
                pages.truncate((size as usize).div_ceil(keelring::PAGE_SIZE));
                let sealed =
                    keelring::with_deadline(deadline, || group.seal(key, &mut pages, size));
                Ok(ParcelRef(sealed.map_err(of_seal)?))
            })
            .and_then(|made| unless_signalled(py, made))
            .map_err(|error| with_doubt(py, error))
    }

    /// Lists the key and the reference of each parcel.
    // With `surviving`, a group that has had a loss still gives a list. That is no gain in speed, and
    // nothing was measured. It is off by default, because a short list must not pass for a whole one.
    // Turn it on if the caller makes missing parcels again. See journal/110-a-group-is-its-record.md.
    #[pyo3(signature = (*, surviving = false, timeout = None))]
    fn parcels(
        &self,
        py: Python<'_>,
        surviving: bool,
        timeout: Option<f64>,
    ) -> PyResult<Vec<(Vec<u8>, ParcelRef)>> {
        let list = if surviving { keelring::Group::list_surviving } else { keelring::Group::list };
        let parcels = self.group.call_within(py, timeout, |group| Ok(list(group)?))?;
        Ok(parcels.into_iter().map(|parcel| (parcel.key, ParcelRef(parcel.reference))).collect())
    }

    /// Stops keeping the group alive. This frees nothing.
    fn leave(&self, py: Python<'_>) -> PyResult<()> {
        self.group.discard(py)
    }

    /// Ends the group for all its members, and frees every parcel.
    #[pyo3(signature = (*, timeout = None))]
    fn close(&self, py: Python<'_>, timeout: Option<f64>) -> PyResult<()> {
        self.group.call_within(py, timeout, |group| Ok(group.close()?))
    }

    fn __enter__(this: Py<Self>) -> Py<Self> {
        this
    }

    /// Leaves, and does not close: one member's exception must not destroy the others' data.
    #[pyo3(signature = (*_exception))]
    fn __exit__(&self, py: Python<'_>, _exception: &Bound<'_, PyTuple>) -> PyResult<()> {
        self.leave(py)
    }
}

#[pyclass(frozen, module = "keelring._native")]
pub struct RawParcelWriter {
    writer: Handle<keelring::ParcelWriter>,
    _client: SharedClient,
}

#[pymethods]
impl RawParcelWriter {
    fn write(
        &self,
        py: Python<'_>,
        data: Source<'_>,
        moved: &Bound<'_, PyList>,
    ) -> PyResult<usize> {
        let bytes = data.bytes();
        noting(moved, |len| {
            self.writer
                .call_mut(py, |writer| Ok(writer.append(bytes).map(|()| *len = bytes.len())?))
        })?;
        Ok(bytes.len())
    }

    fn tell(&self, py: Python<'_>) -> PyResult<u64> {
        self.writer.call(py, |writer| Ok(writer.len()))
    }

    fn seal(&self, py: Python<'_>, key: &[u8]) -> PyResult<ParcelRef> {
        check_key(key)?;
        self.writer.call(py, |writer| Ok(writer.check()?))?;
        self.writer
            .consume(py, |writer| Ok(ParcelRef(writer.seal(key).map_err(of_seal)?)))
            .and_then(|made| unless_signalled(py, made))
            .map_err(|error| with_doubt(py, error))
    }

    fn close(&self, py: Python<'_>) -> PyResult<()> {
        self.writer.discard(py)
    }
}

fn check_key(key: &[u8]) -> PyResult<()> {
    const KEY_LEN_MAX: usize = keelring::Group::KEY_LEN_MAX;
    if key.len() > KEY_LEN_MAX {
        return Err(InvalidError::new_err(format!("give a key of at most {KEY_LEN_MAX} bytes")));
    }
    Ok(())
}
