//! Making parcels.

use std::ffi::c_void;

use keelring::{Error, Invalid, LeaseId, PAGE_SIZE};

use super::{Group, KEELRING_KEY_MAX, ParcelRef, ParcelWriter, StoreOptions};
use crate::args::{self, Versioned, borrow, bytes, release};
use crate::handle::{self, Handle};
use crate::status::{Status, call};

/// Makes a parcel of `len` bytes. The key is for keelring_list_parcels(), has up to
/// KEELRING_KEY_MAX bytes, and need not be unique.
///
/// After KEELRING_BUSY or KEELRING_UNREACHABLE the parcel may exist all the same, and then goes
/// with its group. That also holds for the other two calls that seal.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_put_parcel(
    group: *const Group,
    key: *const c_void,
    key_len: usize,
    from: *const c_void,
    len: usize,
    reference: *mut ParcelRef,
) -> Status {
    // SAFETY: the header's rules for pointers.
    unsafe { keelring_put_parcel_with(group, std::ptr::null(), key, key_len, from, len, reference) }
}

/// Fills in the default options for storing a parcel.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_default_store_options(options: *mut StoreOptions) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe { StoreOptions::default().store(options, "options") })
}

/// The same as keelring_put_parcel(), with options. They may be null, for the defaults.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_put_parcel_with(
    group: *const Group,
    options: *const StoreOptions,
    key: *const c_void,
    key_len: usize,
    from: *const c_void,
    len: usize,
    reference: *mut ParcelRef,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let (group, reference) = (borrow(group, "group")?, args::not_null(reference, "reference")?);
        let (key, from) = (bytes(key, key_len, "key")?, bytes(from, len, "from")?);
        reference.write(group.0.put_with(key, from, StoreOptions::load(options)?)?.into());
        Ok(())
    })
}

/// Seals the first `len` bytes of `count` pages that the caller has written. They must end in the
/// last page. The pages are read once, for their checksums.
///
/// The handles are spent, unless one of them is bad or an argument is out of range. If the seal
/// fails, the pages are returned.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_seal_pages(
    group: *const Group,
    key: *const c_void,
    key_len: usize,
    pages: *const Handle,
    count: usize,
    len: u64,
    reference: *mut ParcelRef,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let (group, reference) = (borrow(group, "group")?, args::not_null(reference, "reference")?);
        let (key, handles) = (bytes(key, key_len, "key")?, args::array(pages, count, "pages")?);
        if key_len > KEELRING_KEY_MAX {
            return Err(Error::from(Invalid::ParcelKey { len: key_len }).into());
        } else if len.div_ceil(PAGE_SIZE as u64) != count as u64 {
            return Err(Error::from(Invalid::ParcelLength { len, pages: count }).into());
        }
        let is_foreign = |page: &&Handle| !group.0.can_seal(LeaseId::from_raw(page.lease));
        if let Some(page) = handles.as_ref().iter().find(is_foreign) {
            // A handle that is nobody's, or whose lease has ended, has a code of its own.
            handle::vet(None, &[*page])?;
            return Err(Status::KEELRING_BAD_HANDLE.because(format_args!(
                "page {}:{} is another client's; seal it in a group that its client has joined",
                page.server, page.index
            )));
        }
        let mut pages = handle::redeem_all(None, handles.as_ref())?.collect();
        reference.write(group.0.seal(key, &mut pages, len)?.into());
        Ok(())
    })
}

/// Begins a parcel whose bytes come bit by bit. End it with keelring_seal_parcel() or
/// keelring_discard_parcel(). Until then the process stays a member of the group.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_begin_parcel(
    group: *const Group,
    writer: *mut *mut ParcelWriter,
) -> Status {
    // SAFETY: the header's rules for pointers.
    unsafe { keelring_begin_parcel_with(group, std::ptr::null(), writer) }
}

/// The same as keelring_begin_parcel(), with options. They may be null, for the defaults.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_begin_parcel_with(
    group: *const Group,
    options: *const StoreOptions,
    writer: *mut *mut ParcelWriter,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let (group, writer) = (borrow(group, "group")?, args::not_null(writer, "writer")?);
        let begun = group.0.writer_with(StoreOptions::load(options)?);
        writer.write(Box::into_raw(Box::new(ParcelWriter(begun))));
        Ok(())
    })
}

/// Appends bytes to a parcel that has been begun.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_append_to_parcel(
    writer: *mut ParcelWriter,
    from: *const c_void,
    len: usize,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        Ok(args::not_null(writer, "writer")?.as_mut().0.append(bytes(from, len, "from")?)?)
    })
}

/// Seals what has been appended. It frees `writer` even if it fails.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_seal_parcel(
    writer: *mut ParcelWriter,
    key: *const c_void,
    key_len: usize,
    reference: *mut ParcelRef,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let (writer, reference) =
            (release(writer, "writer")?, args::not_null(reference, "reference")?);
        reference.write(writer.0.seal(bytes(key, key_len, "key")?)?.into());
        Ok(())
    })
}

/// Returns the pages of a parcel that has been begun, and frees `writer`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_discard_parcel(writer: *mut ParcelWriter) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe { release(writer, "writer") }.map(drop))
}
