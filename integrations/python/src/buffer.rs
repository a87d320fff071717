//! The bytes of any Python object that has the buffer protocol, borrowed without a copy.
//!
//! PyO3's own `PyBuffer<u8>` refuses arrays of floats and Arrow's buffers, because their item type
//! is not `u8`. This module asks for plain bytes, as `write` and `readinto` of a file do.

use std::ffi::c_int;
use std::marker::PhantomData;
use std::ptr::NonNull;

use pyo3::exceptions::PyMemoryError;
use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::PyBytes;

/// Bytes that will be read.
pub type Source<'py> = View<'py, { ffi::PyBUF_SIMPLE }>;

/// Bytes that will be overwritten.
pub type Target<'py> = View<'py, { ffi::PyBUF_WRITABLE }>;

/// An exported buffer. Its owner can neither resize nor free the memory while this value exists.
///
/// Another Python thread can still change the contents during a call, as it can during a file's
/// `write`. The library only copies these bytes, so such a race garbles nothing but that data.
pub struct View<'py, const FLAGS: c_int> {
    /// Boxed because an exporter may point into the structure.
    raw: Box<ffi::Py_buffer>,
    /// Keeps the value on a thread that is attached to the interpreter, which releasing needs.
    attached: PhantomData<Python<'py>>,
}

impl<'py, const FLAGS: c_int> FromPyObject<'_, 'py> for View<'py, FLAGS> {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, 'py, PyAny>) -> PyResult<Self> {
        let mut raw = Box::new(ffi::Py_buffer::new());
        // SAFETY: the thread is attached, and both pointers are valid.
        match unsafe { ffi::PyObject_GetBuffer(object.as_ptr(), &mut *raw, FLAGS) } {
            0 => Ok(View { raw, attached: PhantomData }),
            _ => Err(PyErr::fetch(object.py())),
        }
    }
}

impl<const FLAGS: c_int> View<'_, FLAGS> {
    /// An empty buffer may have a null address, which a slice must not have.
    fn memory(&self) -> NonNull<[u8]> {
        let start = NonNull::new(self.raw.buf.cast()).unwrap_or(NonNull::dangling());
        NonNull::slice_from_raw_parts(start, self.raw.len as usize)
    }
}

impl Source<'_> {
    pub fn bytes(&self) -> &[u8] {
        // SAFETY: both requests yield contiguous memory, which stays valid until it is released.
        unsafe { self.memory().as_ref() }
    }
}

impl Target<'_> {
    pub fn bytes_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `bytes`, and the exporter has agreed that the memory is writable.
        unsafe { self.memory().as_mut() }
    }
}

impl<const FLAGS: c_int> Drop for View<'_, FLAGS> {
    fn drop(&mut self) {
        // SAFETY: the buffer was exported, is released once, and the thread is attached.
        unsafe { ffi::PyBuffer_Release(&mut *self.raw) }
    }
}

/// Reads `size` bytes from `offset` on into a new `bytes` object, or else all that follow `offset`.
/// The range is checked against `total` first, so that a wrong size allocates nothing.
pub fn read_new<'py>(
    py: Python<'py>,
    (offset, size): (u64, Option<u64>),
    total: u64,
    read: impl FnOnce(&mut [u8]) -> PyResult<()>,
) -> PyResult<Bound<'py, PyBytes>> {
    let size = size.unwrap_or(total.saturating_sub(offset));
    check_range(offset, size, total)?;
    let mut new = Unfilled::new(py, size as usize)?;
    read(new.bytes_mut()).map(|()| new.filled())
}

/// A new `bytes` object of zeros that nobody else has.
pub struct Unfilled<'py> {
    object: Bound<'py, PyBytes>,
    len: usize,
}

impl<'py> Unfilled<'py> {
    /// `bytes(len)` uses `calloc`, which leaves the clearing of a large object to the kernel.
    /// `PyBytes::new_with` would touch every page, while it holds the GIL.
    pub fn new(py: Python<'py>, len: usize) -> PyResult<Self> {
        let size = isize::try_from(len).map_err(|_| PyMemoryError::new_err("too many bytes"))?;
        let object = py.get_type::<PyBytes>().call1((size,))?.cast_into::<PyBytes>()?;
        // SAFETY: we have a reference to the object.
        let references = unsafe { ffi::Py_REFCNT(object.as_ptr()) };
        assert!(len == 0 || references == 1, "the bytes are shared");
        Ok(Unfilled { object, len })
    }

    pub fn bytes_mut(&mut self) -> &mut [u8] {
        // SAFETY: the object has so many initialised bytes, and nobody else has seen or hashed them.
        unsafe {
            std::slice::from_raw_parts_mut(
                ffi::PyBytes_AsString(self.object.as_ptr()).cast(),
                self.len,
            )
        }
    }

    /// The object, once all its bytes have been written.
    pub fn filled(self) -> Bound<'py, PyBytes> {
        self.object
    }
}

/// A shorter copy keeps the GIL, since getting it back may take longer than the copy.
const DETACHED_COPY_LEN_MIN: usize = 1 << 20;

/// Raises `MemoryError` where `PyBytes::new` would panic.
pub fn copy_of<'py>(py: Python<'py>, bytes: &[u8]) -> PyResult<Bound<'py, PyBytes>> {
    let mut new = Unfilled::new(py, bytes.len())?;
    let into = new.bytes_mut();
    match bytes.len() {
        ..DETACHED_COPY_LEN_MIN => into.copy_from_slice(bytes),
        _ => py.detach(|| into.copy_from_slice(bytes)),
    }
    Ok(new.filled())
}

/// Fails unless `size` bytes from `offset` on lie within `total` bytes.
pub fn check_range(offset: u64, size: u64, total: u64) -> PyResult<()> {
    if offset.checked_add(size).is_some_and(|end| end <= total) {
        return Ok(());
    }
    let why =
        format!("{size} bytes at offset {offset} run past the end; stay within {total} bytes");
    Err(crate::error::InvalidError::new_err(why))
}
