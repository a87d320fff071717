//! The C calls that grab pages.

use std::ptr::NonNull;
use std::time::Duration;

use keelring::Page;

use crate::handle::Handle;
use crate::status::{Result, Status, call};
use crate::{Client, args};

/// Grabs a page, within the deadline in the options. It holds whatever its last holder left there.
///
/// After a lease is lost, one call fails with KEELRING_LEASE_LOST before any further page of that
/// server is given out.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_grab(client: *const Client, page: *mut Handle) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let (client, page) = (Client::open(client)?, args::not_null(page, "page")?);
        page.write(Handle::issue(client.grab()?)?);
        Ok(())
    })
}

/// Grabs a page, within `deadline_us`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_grab_within(
    client: *const Client,
    deadline_us: u64,
    page: *mut Handle,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let (client, page) = (Client::open(client)?, args::not_null(page, "page")?);
        let grabbed = client.grab_within(Duration::from_micros(deadline_us));
        page.write(Handle::issue(grabbed?)?);
        Ok(())
    })
}

/// Grabs `count` pages, or none. The array is the call's working space, so a grab that is refused
/// after a race with other threads may have overwritten it. It leaves no new handle there.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_grab_exact(
    client: *const Client,
    deadline_us: u64,
    pages: *mut Handle,
    count: usize,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let (client, pages) = (Client::open(client)?, args::array(pages, count, "pages")?);
        grab_array(client, count, deadline_us, pages).map(drop)
    })
}

/// Grabs as many of `count` pages as are at hand, and says how many in `got`. It waits only if
/// there are none.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_grab_up_to(
    client: *const Client,
    deadline_us: u64,
    pages: *mut Handle,
    count: usize,
    got: *mut usize,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let (client, pages) = (Client::open(client)?, args::array(pages, count, "pages")?);
        let got = args::not_null(got, "got")?;
        grab_array(client, count.min(1), deadline_us, pages).map(|count| got.write(count))
    })
}

/// Grabs at least `least` pages, and at most as many as `out` has room for. A page is smaller than
/// its handle, so the pages are grabbed into `out` itself and then turned into handles in place.
///
/// # Safety
///
/// `out` is valid for writes.
unsafe fn grab_array(
    client: &keelring::Client,
    least: usize,
    deadline_us: u64,
    out: NonNull<[Handle]>,
) -> Result<usize> {
    let (most, out) = (out.len(), out.as_ptr().cast::<Handle>());
    let pages = out.map_addr(|start| start.next_multiple_of(align_of::<Page>())).cast::<Page>();
    // SAFETY: the caller's promise. Aligning skips at most 4 bytes, and each handle has 12 to spare.
    unsafe {
        let room = std::slice::from_raw_parts_mut(pages.cast(), most);
        let count = client.grab_into(least, Duration::from_micros(deadline_us), room)?;
        Handle::issue_all(pages, count, out).map(|()| count)
    }
}
