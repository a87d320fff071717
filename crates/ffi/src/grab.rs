//! Grabs.

use std::time::Duration;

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

/// Grabs `count` pages, or none.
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
        let (deadline, mut grabbed) = (Duration::from_micros(deadline_us), Vec::new());
        client.grab_exact(count, deadline, &mut grabbed)?;
        issue(grabbed, pages.as_ptr().cast())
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
        let (deadline, mut grabbed) = (Duration::from_micros(deadline_us), Vec::new());
        let count = client.grab_up_to(count, deadline, &mut grabbed)?;
        issue(grabbed, pages.as_ptr().cast()).map(|()| got.write(count))
    })
}

/// # Safety
///
/// `out` has room for a handle for each page.
unsafe fn issue(mut pages: Vec<keelring::Page>, out: *mut Handle) -> Result {
    let count = pages.len();
    // SAFETY: the caller's promise, and the vector no longer owns the pages.
    unsafe {
        pages.set_len(0);
        Handle::issue_all(pages.as_mut_ptr(), count, out)
    }
}
