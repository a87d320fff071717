//! Conversions between Python's values and Rust's that several classes need.

use std::time::Duration;

use pyo3::prelude::*;

use crate::error::InvalidError;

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

/// Converts a report to dictionaries and lists, with the keys that the `keelring` command prints.
pub fn report<'py>(py: Python<'py>, value: &impl serde::Serialize) -> PyResult<Bound<'py, PyAny>> {
    let text = serde_json::to_string(value).expect("a report is plain data");
    py.import("json")?.call_method1("loads", (text,))
}

/// Wraps a raw object in one of the file objects of `keelring/files.py`.
pub fn file_object<'py>(
    py: Python<'py>,
    maker: &str,
    raw: impl IntoPyObject<'py>,
) -> PyResult<Bound<'py, PyAny>> {
    py.import("keelring.files")?.call_method1(maker, (raw,))
}
