//! The C calls that grab pages.

use std::ptr::NonNull;
use std::time::Duration;

use keelring::parts::prefetch;

use crate::copies::Copies;
use crate::handle::{Handle, table_for};
use crate::status::{Result, Status, call, call_briefly};
use crate::{Client, args};

// A thread that has just woken walks the page tables for each page of code. So the fast grabs share a section,
// which begins a page and should fit in it.
std::arch::global_asm!(
    ".pushsection .text.keelring_grabs, \"ax\", %progbits",
    ".balign 4096",
    ".popsection"
);

/// Grabs a page, within the deadline in the options. Its bytes read as zeros until written.
///
/// After a lease is lost, one call fails with KEELRING_LEASE_LOST before any further page of that
/// server is given out.
#[unsafe(no_mangle)]
#[unsafe(link_section = ".text.keelring_grabs")]
pub unsafe extern "C" fn keelring_grab(client: *const Client, page: *mut Handle) -> Status {
    // SAFETY: the header's rules for pointers.
    unsafe { grab_one(client, None, page) }
}

/// Grabs a page, within `deadline_us`.
#[unsafe(no_mangle)]
#[unsafe(link_section = ".text.keelring_grabs")]
pub unsafe extern "C" fn keelring_grab_within(
    client: *const Client,
    deadline_us: u64,
    page: *mut Handle,
) -> Status {
    // SAFETY: the header's rules for pointers.
    unsafe { grab_one(client, Some(deadline_us), page) }
}

/// Grabs `count` pages, or none. The array is the call's working space, so a grab that is refused
/// after a race with other threads may have overwritten it. It leaves no new handle there.
#[unsafe(no_mangle)]
#[unsafe(link_section = ".text.keelring_grabs")]
pub unsafe extern "C" fn keelring_grab_exact(
    client: *const Client,
    deadline_us: u64,
    pages: *mut Handle,
    count: usize,
) -> Status {
    // SAFETY: the header's rules for pointers.
    unsafe {
        let mut is_done = true;
        let status = call_briefly(|| try_grab_all(client, pages, count).map(|has| is_done = has));
        if is_done { status } else { grab_all_slowly(client, deadline_us, pages, count) }
    }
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

/// A thread that has just woken waits for each line of memory that it touches, code included. So the
/// warm grab is one short run of code, which reads no static and asks for its data early.
///
/// # Safety
///
/// The header's rules for pointers.
#[inline(never)]
#[unsafe(link_section = ".text.keelring_grabs")]
#[allow(improper_ctypes_definitions, reason = "it cannot unwind, so its callers jump to it")]
unsafe extern "C" fn grab_one(
    client: *const Client,
    deadline_us: Option<u64>,
    out: *mut Handle,
) -> Status {
    // SAFETY: the caller's promise, throughout.
    call_briefly(|| unsafe {
        if let Some(Client(reserves)) = client.as_ref()
            && !out.is_null()
        {
            prefetch(out.addr());
            if let Some((page, serial)) = reserves.try_grab() {
                if serial == 0 {
                    return Err(Handle::abandon_tagged(&mut [Handle::tagged(page, 0)]));
                }
                out.write(Handle::tagged(page, serial));
                return Ok(());
            }
        }
        grab_one_slowly(client, deadline_us, out)
    })
}

/// # Safety
///
/// The header's rules for pointers.
#[cold]
#[inline(never)]
unsafe fn grab_one_slowly(
    client: *const Client,
    deadline_us: Option<u64>,
    out: *mut Handle,
) -> Result {
    // SAFETY: the caller's promise.
    let (client, out) = (unsafe { Client::open(client)? }, args::not_null(out, "page")?);
    let page = match deadline_us {
        Some(deadline_us) => client.grab_within(Duration::from_micros(deadline_us))?,
        None => client.grab()?,
    };
    let table = table_for(page.lease());
    // SAFETY: the caller's promise.
    unsafe { out.write(Handle::issue(page, table)?) };
    Ok(())
}

/// Copies finished handles out of a reserve and then claims their pages, unless that reserve has too few.
///
/// # Safety
///
/// The header's rules for pointers.
#[inline(always)]
unsafe fn try_grab_all(client: *const Client, pages: *mut Handle, count: usize) -> Result<bool> {
    // SAFETY: the caller's promise, throughout. A grab that succeeds has filled every place.
    unsafe {
        let Client(reserves) = args::not_null(client, "client")?.as_ref();
        let out = args::array(pages, count, "pages")?;
        let places = std::slice::from_raw_parts_mut(out.as_ptr().cast(), count);
        let mut copies = Copies::none();
        let has_grabbed = reserves.try_grab_all(places, |page, serial| copies.add(page, serial));
        copies.settle(places, has_grabbed).map(|()| has_grabbed)
    }
}

/// # Safety
///
/// The header's rules for pointers.
#[cold]
#[inline(never)]
unsafe fn grab_all_slowly(
    client: *const Client,
    deadline_us: u64,
    pages: *mut Handle,
    count: usize,
) -> Status {
    // SAFETY: the caller's promise.
    call(|| unsafe {
        let (client, pages) = (Client::open(client)?, args::array(pages, count, "pages")?);
        grab_array(client, count, deadline_us, pages).map(drop)
    })
}

/// Grabs at least `least` pages, and at most as many as `out` has room for. A page is smaller than
/// its handle, so the pages are grabbed into `out` itself and then turned into handles in place.
///
/// # Safety
///
/// `out` is valid for writes.
#[inline(never)]
unsafe fn grab_array(
    client: &keelring::Client,
    least: usize,
    deadline_us: u64,
    out: NonNull<[Handle]>,
) -> Result<usize> {
    let first = |count| NonNull::slice_from_raw_parts(out.cast::<Handle>(), count);
    let pages = Handle::room(first(least)).cast();
    // SAFETY: the caller's promise. However many pages come, they lie within as many handles.
    unsafe {
        let room = std::slice::from_raw_parts_mut(pages, out.len());
        let count = client.grab_into(least, Duration::from_micros(deadline_us), room)?;
        if count > least {
            pages.copy_to(Handle::room(first(count)).cast(), count);
        }
        Handle::issue_all(first(count)).map(|()| count)
    }
}
