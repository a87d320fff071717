//! The C calls that read and write pages.

use std::ffi::c_void;

use crate::handle::{self, Handle, PinGuard};
use crate::status::{Status, call};
use crate::{Client, KEELRING_PAGE_SIZE, args};

/// Says whether a handle is good, without a round trip. From 3 s after the last renewal of its lease, as
/// just after a long pause, nobody can tell. The call then gives `KEELRING_UNREACHABLE`.
#[unsafe(no_mangle)]
pub extern "C" fn keelring_check(page: Handle) -> Status {
    call(|| {
        handle::vet(None, &[page])?;
        Ok(keelring::parts::check_renewed(keelring::LeaseId::from_raw(page.lease))?)
    })
}

/// Copies `len` bytes at `offset` of a page to `into`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_read(
    page: Handle,
    offset: usize,
    into: *mut c_void,
    len: usize,
) -> Status {
    call(|| {
        // SAFETY: the header's rules for pointers.
        let into = unsafe { args::array(into.cast(), len, "into")?.as_mut() };
        Ok(PinGuard::new(None, &[page])?.pages()[0].read(offset, into)?)
    })
}

/// Copies `len` bytes from `from` to `offset` of a page. If the server fails meanwhile, any part of
/// the write may have happened.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_write(
    page: Handle,
    offset: usize,
    from: *const c_void,
    len: usize,
) -> Status {
    call(|| {
        // SAFETY: the header's rules for pointers.
        let from = unsafe { args::array(from.cast(), len, "from")?.as_ref() };
        Ok(PinGuard::new(None, &[page])?.pages()[0].write(offset, from)?)
    })
}

/// Reads whole pages, many at a time, to the `count * KEELRING_PAGE_SIZE` bytes at `into`. If a
/// server fails meanwhile, some of them may have been filled in.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_read_pages(
    client: *const Client,
    pages: *const Handle,
    count: usize,
    into: *mut c_void,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let (client, pages) = (Client::open(client)?, args::array(pages, count, "pages")?);
        let mut into = args::array(into.cast::<[u8; KEELRING_PAGE_SIZE]>(), count, "into")?;
        let mut guard = PinGuard::new(Some(client), pages.as_ref())?;
        Ok(client.read_pages(guard.pages(), into.as_mut().as_flattened_mut())?)
    })
}

/// Writes whole pages, many at a time, from the `count * KEELRING_PAGE_SIZE` bytes at `from`. If a
/// server fails meanwhile, any part of the write may have happened.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_write_pages(
    client: *const Client,
    pages: *const Handle,
    count: usize,
    from: *const c_void,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let (client, pages) = (Client::open(client)?, args::array(pages, count, "pages")?);
        let from = args::array(from.cast::<[u8; KEELRING_PAGE_SIZE]>(), count, "from")?;
        let mut guard = PinGuard::new(Some(client), pages.as_ref())?;
        Ok(client.write_pages(guard.pages(), from.as_ref().as_flattened())?)
    })
}
