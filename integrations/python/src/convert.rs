//! Conversions between Python's values and Rust's that several classes need.

use std::ffi::{CStr, c_char};
use std::path::{Path, PathBuf};
use std::time::Duration;

use pyo3::IntoPyObjectExt;
use pyo3::ffi::PyObject;
use pyo3::prelude::*;

use crate::error::InvalidError;
use crate::exit::stop_at_unwind;

/// Converts an argument that counts seconds. The limit keeps every deadline within the clock's range.
pub fn seconds(name: &str, value: f64) -> PyResult<Duration> {
    const YEAR: Duration = Duration::from_secs(365 * 24 * 60 * 60);
    let duration = Duration::try_from_secs_f64(value).ok().filter(|duration| *duration <= YEAR);
    duration.ok_or_else(|| {
        InvalidError::new_err(format!("`{name}` is {value}; give seconds, from 0 to a year"))
    })
}

/// Converts the arguments that say how to get pages.
pub fn store_options(full_wait: f64, one_server: bool) -> PyResult<keelring::StoreOptions> {
    // `one_server` is off by default, since that server can be full while others have room. Turn it on
    // so that the loss of another server spares the bytes, a gain that was not measured.
    // `StoreOptions::one_server` and journal/147-one-server-and-no-wait.md say more.
    // The callers add `copies`. Two survive the loss of a rack, but take twice the memory and the writes.
    // Choose two for data that is costly to make again. See journal/500-parts-keep-their-names.md.
    let options = keelring::StoreOptions::default().with_one_server(one_server);
    Ok(options.with_full_wait(seconds("full_wait", full_wait)?))
}

/// An argument that names a file. PyO3's own conversion would run `__fspath__` outside [`call_python`].
pub struct PathArgument(pub PathBuf);

impl<'py> FromPyObject<'_, 'py> for PathArgument {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, 'py, PyAny>) -> PyResult<Self> {
        call_python(c"os", c"fspath", &object)?.extract().map(PathArgument)
    }
}

/// Converts a path to a `pathlib.Path`.
pub fn path_object<'py>(py: Python<'py>, path: &Path) -> PyResult<Bound<'py, PyAny>> {
    call_python(c"pathlib", c"Path", &path.as_os_str().into_bound_py_any(py)?)
}

/// Converts a report to dictionaries and lists, with the keys that the `keelring` command prints.
pub fn report<'py>(py: Python<'py>, value: &impl serde::Serialize) -> PyResult<Bound<'py, PyAny>> {
    let text = serde_json::to_string(value).expect("a report is plain data");
    call_python(c"json", c"loads", &text.into_bound_py_any(py)?)
}

/// Wraps a raw object in one of the file objects of `keelring/files.py`.
pub fn file_object<'py>(
    py: Python<'py>,
    maker: &CStr,
    raw: impl IntoPyObject<'py>,
) -> PyResult<Bound<'py, PyAny>> {
    call_python(c"keelring.files", maker, &raw.into_bound_py_any(py)?)
}

/// Calls a function that is written in Python.
fn call_python<'py>(
    module: &CStr,
    function: &CStr,
    argument: &Bound<'py, PyAny>,
) -> PyResult<Bound<'py, PyAny>> {
    // PyO3 declares that these never unwind.
    unsafe extern "C-unwind" {
        fn PyImport_ImportModule(name: *const c_char) -> *mut PyObject;
        fn PyObject_CallMethod(
            object: *mut PyObject,
            name: *const c_char,
            format: *const c_char,
            ...
        ) -> *mut PyObject;
    }
    let (py, argument) = (argument.py(), argument.as_ptr());
    // SAFETY: The thread is attached, the strings end in zero, and the format names one live object.
    // Each call gives a new reference, or null with an exception set.
    unsafe {
        let module = stop_at_unwind(|| PyImport_ImportModule(module.as_ptr()));
        let module = Bound::from_owned_ptr_or_err(py, module)?;
        let result = stop_at_unwind(|| {
            PyObject_CallMethod(module.as_ptr(), function.as_ptr(), c"(O)".as_ptr(), argument)
        });
        Bound::from_owned_ptr_or_err(py, result)
    }
}
