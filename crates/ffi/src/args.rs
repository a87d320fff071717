//! Checking what C passes. Whether a pointer that is not null is valid, only the caller knows.

use std::ffi::{CStr, c_char, c_void};
use std::ptr::NonNull;

use crate::status::Status::KEELRING_INVALID;
use crate::status::{Failure, Result};

#[cold]
pub(crate) fn null(name: &str) -> Failure {
    KEELRING_INVALID.because(format_args!("`{name}` is null; give a valid pointer"))
}

#[inline]
pub(crate) fn not_null<T>(pointer: *const T, name: &str) -> Result<NonNull<T>> {
    NonNull::new(pointer.cast_mut()).ok_or_else(|| null(name))
}

/// An array, which may be null if it is empty.
#[inline]
pub(crate) fn array<T>(first: *const T, len: usize, name: &str) -> Result<NonNull<[T]>> {
    if len > isize::MAX as usize / size_of::<T>() {
        let why = format_args!("`{name}` cannot have {len} elements; was the length negative?");
        return Err(KEELRING_INVALID.because(why));
    }
    let first = if len == 0 { NonNull::dangling() } else { not_null(first, name)? };
    Ok(NonNull::slice_from_raw_parts(first, len))
}

/// # Safety
///
/// `text` is null or ends in a zero.
pub(crate) unsafe fn text<'a>(text: *const c_char, name: &str) -> Result<&'a [u8]> {
    // SAFETY: the caller's promise.
    Ok(unsafe { CStr::from_ptr(not_null(text, name)?.as_ptr()) }.to_bytes())
}

/// A struct that only ever grows at its end, so that a program and a library may differ in age.
///
/// # Safety
///
/// It is `repr(C)` without padding, begins with its size as a `usize`, and any bytes are valid.
pub(crate) unsafe trait Versioned: Sized {
    /// The struct's size in the first version of the library that had the struct.
    const SIZE_MIN: usize;

    /// Replaces the fields that the caller knows with the caller's.
    ///
    /// # Safety
    ///
    /// `from` is null or valid for the size that it states.
    unsafe fn overlay(mut self, from: *const Self, name: &str) -> Result<Self> {
        // SAFETY: the caller's promise, and any bytes are valid for `Self`.
        unsafe {
            let theirs = bytes_of(from, name)?.as_ref();
            let (known, unknown) = theirs.split_at(theirs.len().min(size_of::<Self>()));
            if unknown.iter().any(|&byte| byte != 0) {
                let why =
                    format_args!("`{name}` sets a field that is too new; upgrade libkeelring");
                return Err(KEELRING_INVALID.because(why));
            }
            (&raw mut self).cast::<u8>().copy_from(known.as_ptr(), known.len());
        }
        Ok(self)
    }

    /// Fills in the caller's struct, but for its size. Fields that we do not know become zero.
    ///
    /// # Safety
    ///
    /// `to` is null or valid for the size that it states.
    unsafe fn store(self, to: *mut Self, name: &str) -> Result {
        // SAFETY: the caller's promise, and `Self` has no padding.
        unsafe {
            let size = bytes_of(to, name)?.len();
            to.cast::<u8>().write_bytes(0, size);
            to.cast::<u8>().copy_from((&raw const self).cast(), size.min(size_of::<Self>()));
            to.cast::<usize>().write(size);
        }
        Ok(())
    }
}

/// No version of a struct will be larger. It catches most sizes that were never set.
const VERSIONED_SIZE_MAX: usize = 1024;

/// # Safety
///
/// `pointer` is null or points to a size.
unsafe fn bytes_of<T: Versioned>(pointer: *const T, name: &str) -> Result<NonNull<[u8]>> {
    // SAFETY: the caller's promise.
    let size = unsafe { not_null(pointer, name)?.cast::<usize>().read() };
    if !(T::SIZE_MIN..=VERSIONED_SIZE_MAX).contains(&size) {
        let why = format_args!("`{name}->size` is {size}; set it to the struct's sizeof first");
        return Err(KEELRING_INVALID.because(why));
    }
    array(pointer.cast(), size, name)
}

/// # Safety
///
/// `pointer` is null, or valid for `'a`.
pub(crate) unsafe fn borrow<'a, T>(pointer: *const T, name: &str) -> Result<&'a T> {
    // SAFETY: the caller's promise.
    Ok(unsafe { not_null(pointer, name)?.as_ref() })
}

/// # Safety
///
/// `first` is null, or valid for `len` bytes and for `'a`.
pub(crate) unsafe fn bytes<'a>(first: *const c_void, len: usize, name: &str) -> Result<&'a [u8]> {
    // SAFETY: the caller's promise.
    Ok(unsafe { array(first.cast::<u8>(), len, name)?.as_ref() })
}

/// # Safety
///
/// `pointer` is null, or came from `Box::into_raw` and is not used again.
pub(crate) unsafe fn release<T>(pointer: *mut T, name: &str) -> Result<T> {
    // SAFETY: the caller's promise.
    Ok(*unsafe { Box::from_raw(not_null(pointer, name)?.as_ptr()) })
}
