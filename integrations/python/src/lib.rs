//! The native half of the Python package `keelring`.
//!
//! The other half is in `python/keelring`. It has the exceptions, the file objects, and the stubs
//! that document each call of this module.

mod buffer;
mod client;
mod command;
mod convert;
mod error;
mod exit;
mod handle;
mod local_pool;
mod pages;
mod parcel;
mod reader;
mod signals;
mod stream;

use pyo3::prelude::*;

#[pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        client::Client,
        command::run_command,
        local_pool::LocalPool,
        pages::Pages,
        parcel::{Group, ParcelRef, RawParcelWriter},
        reader::RawReader,
        stream::RawStream,
    };

    #[pymodule_export]
    const PAGE_SIZE: usize = keelring::PAGE_SIZE;
}
