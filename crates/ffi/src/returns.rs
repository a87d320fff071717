//! The C calls that return pages.

use std::time::Duration;

use crate::handle::{self, Handle};
use crate::status::{Status, call, call_briefly};
use crate::{Client, args};

/// The deferred return. It costs no round trip, and the page is in the ring within a second.
#[unsafe(no_mangle)]
pub extern "C" fn keelring_return(page: Handle) -> Status {
    call_briefly(|| page.give_back())
}

/// The deferred return for a destructor, which fails only with KEELRING_IN_USE. It ignores a page that
/// has gone, and leaves the notice of a lost lease to another call.
#[unsafe(no_mangle)]
pub extern "C" fn keelring_drop(page: Handle) -> Status {
    call_briefly(|| page.drop_quietly())
}

/// The deferred return of `count` pages: all of them, or none if any handle is bad or repeated.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_return_pages(pages: *const Handle, count: usize) -> Status {
    call(|| {
        // SAFETY: the header's rules for pointers.
        let handles = unsafe { args::array(pages, count, "pages")?.as_ref() };
        handle::give_back_all(handles)
    })
}

/// Returns pages as keelring_return_pages() does, and waits until they are in the ring, where they
/// are safe whatever happens to this process.
///
/// After KEELRING_BUSY or KEELRING_UNREACHABLE the handles are spent, and the pages are still on
/// their way. So they are after a KEELRING_LEASE_LOST that struck during the wait; it does no harm
/// to return each again.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_return_confirmed(
    client: *const Client,
    deadline_us: u64,
    pages: *const Handle,
    count: usize,
) -> Status {
    call(|| {
        // SAFETY: the header's rules for pointers.
        let (client, handles) =
            unsafe { (Client::open(client)?, args::array(pages, count, "pages")?.as_ref()) };
        let pages = handle::redeem_all(Some(client), handles)?;
        Ok(client.return_confirmed(pages, Duration::from_micros(deadline_us))?)
    })
}

/// Waits until every page of this client that any thread returned before is in the ring.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_flush(client: *const Client, deadline_us: u64) -> Status {
    call(|| {
        // SAFETY: the header's rules for pointers.
        let client = unsafe { Client::open(client)? };
        Ok(client.flush(Duration::from_micros(deadline_us))?)
    })
}
