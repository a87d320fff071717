//! The C calls that grab pages.

use std::ptr::{NonNull, from_ref};
use std::time::Duration;

use keelring::Page;
use keelring::parts::prefetch;

use crate::handle::{Handle, held_before_others, table_for};
use crate::status::{Result, Status, call, call_briefly};
use crate::{Client, args};

/// About one grab in so many brings the client's hint up to date.
const HINT_PERIOD: u32 = 64;

/// Grabs a page, within the deadline in the options. Its bytes read as zeros until written.
///
/// After a lease is lost, one call fails with KEELRING_LEASE_LOST before any further page of that
/// server is given out.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_grab(client: *const Client, page: *mut Handle) -> Status {
    // SAFETY: the header's rules for pointers.
    call_briefly(|| unsafe { grab_one(client, None, page) })
}

/// Grabs a page, within `deadline_us`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_grab_within(
    client: *const Client,
    deadline_us: u64,
    page: *mut Handle,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call_briefly(|| unsafe { grab_one(client, Some(deadline_us), page) })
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
        let client = args::not_null(client, "client")?.as_ref();
        let out = args::array(pages, count, "pages")?;
        if client.inner.try_grab_all(&mut *Handle::room(out)) {
            return Handle::issue_all(out, &client.first_tables);
        }
        grab_array(&client.inner, count, deadline_us, out).map(drop)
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

/// A thread that has just woken waits for each line of memory that it touches, code included. So the
/// warm grab is one short run of code, which reads no static and asks for its data early.
///
/// # Safety
///
/// The header's rules for pointers.
#[inline(always)]
unsafe fn grab_one(client: *const Client, deadline_us: Option<u64>, out: *mut Handle) -> Result {
    // SAFETY: the caller's promise, throughout.
    unsafe {
        let mut page = None;
        if let Some(Client { inner, first_tables, hint, .. }) = client.as_ref()
            && !out.is_null()
        {
            prefetch(out.addr());
            hint.prefetch();
            if let Some(grabbed) = inner.try_grab() {
                if let Some(&Some(table)) = first_tables.get(grabbed.server())
                    && let Some(word) = table.early_word(grabbed.position())
                    && let Some(generation) = held_before_others(word)
                {
                    let [word, key] = [from_ref(word).addr(), from_ref(&table.key).addr()];
                    [64, 128, 192].iter().for_each(|ahead| prefetch(word + ahead));
                    if grabbed.position().is_multiple_of(HINT_PERIOD) {
                        hint.note(inner.likely_addresses(), [word, key]);
                    }
                    let key = table.key.of(grabbed.lease().to_raw());
                    out.write(Handle::new(key, grabbed, generation));
                    return Ok(());
                }
                page = Some(grabbed);
            }
        }
        finish_grab(client, deadline_us, out, page)
    }
}

/// Does what a warm grab has left undone.
///
/// # Safety
///
/// The header's rules for pointers.
#[cold]
#[inline(never)]
unsafe fn finish_grab(
    client: *const Client,
    deadline_us: Option<u64>,
    out: *mut Handle,
    page: Option<Page>,
) -> Result {
    let (client, out) = (args::not_null(client, "client")?, args::not_null(out, "page")?);
    // SAFETY: the caller's promise.
    let client = unsafe { client.as_ref() };
    let page = match (page, deadline_us) {
        (Some(page), _) => page,
        (None, Some(deadline_us)) => {
            client.inner.grab_within(Duration::from_micros(deadline_us))?
        }
        (None, None) => client.inner.grab()?,
    };
    let table = table_for(page.lease());
    // SAFETY: the caller's promise.
    unsafe { out.write(Handle::issue(page, table)?) };
    Ok(())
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
        Handle::issue_all(first(count), &[]).map(|()| count)
    }
}
