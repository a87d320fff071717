//! The native half of the Python package `keelring`.
//!
//! The other half is in `python/keelring`. It has the exceptions, the file objects, and the stubs
//! that document each call of this module.

mod buffer;
mod client;
mod error;
mod handle;
mod local_pool;
mod pages;
mod parcel;
mod reader;
mod stream;

use std::time::Duration;

use pyo3::prelude::*;

#[pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        client::Client,
        local_pool::LocalPool,
        pages::Pages,
        parcel::{Group, ParcelRef, RawParcelWriter},
        reader::RawReader,
        stream::RawStream,
    };

    #[pymodule_export]
    const PAGE_SIZE: usize = keelring::PAGE_SIZE;
}

/// Converts an argument that counts seconds. The limit keeps every deadline within the clock's range.
fn seconds(name: &str, value: f64) -> PyResult<Duration> {
    const YEAR: Duration = Duration::from_secs(365 * 24 * 60 * 60);
    let duration = Duration::try_from_secs_f64(value).ok().filter(|duration| *duration <= YEAR);
    duration.ok_or_else(|| {
        error::InvalidError::new_err(format!("`{name}` is {value}; give seconds, from 0 to a year"))
    })
}

/// Converts a report to dictionaries and lists, with the keys that the `keelring` command prints.
fn report<'py>(py: Python<'py>, value: &impl serde::Serialize) -> PyResult<Bound<'py, PyAny>> {
    let text = serde_json::to_string(value).expect("a report is plain data");
    py.import("json")?.call_method1("loads", (text,))
}
