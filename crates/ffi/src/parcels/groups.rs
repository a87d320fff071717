//! Joining, listing and closing groups.

use std::ffi::{c_char, c_void};
use std::time::Duration;

use keelring::{Error, Invalid};

use super::{Group, ParcelVisitor};
use crate::Client;
use crate::args::{self, borrow, release};
use crate::status::{Result, Status, call};

/// Joins the group of this name, and creates it if there is none. The name is 1 to 64 bytes of
/// printable UTF-8. The group outlasts its last member by `keep_us`, which is raised to 4 s
/// and may be up to 7 days. If the members choose different times, the longest counts.
///
/// Joining, listing, closing and a group's first seal on each server need a majority of the pool's
/// wardens. Without one they give KEELRING_BUSY, after the client's transfer deadline.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_join_group(
    client: *const Client,
    name: *const c_char,
    keep_us: u64,
    group: *mut *mut Group,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let (client, group) = (Client::open(client)?, args::not_null(group, "group")?);
        let name = str::from_utf8(args::text(name, "name")?);
        let name = name.map_err(|_| Error::from(Invalid::GroupName))?;
        let joined = client.join_group(name, Duration::from_micros(keep_us))?;
        group.write(Box::into_raw(Box::new(Group(joined))));
        Ok(())
    })
}

/// Ends this membership, and frees `group`. The parcels stay until the group's keep time is up. No
/// other call that was given this group may be running.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_leave_group(group: *mut Group) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe { release(group, "group") }.map(drop))
}

/// Ends the group for all its members, and gives every parcel's pages back. Closing it again does
/// no harm. Call keelring_leave_group() afterwards. Joining the name again makes a new group.
///
/// If one of the group's servers is silent, the status is KEELRING_UNREACHABLE. The group has ended all
/// the same, and its pages there come back with the server.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_close_group(group: *const Group) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| Ok(unsafe { borrow(group, "group") }?.0.close()?))
}

/// Calls `visit` for each of the group's parcels, in the order of their keys. It fails, and visits
/// none, while a server is silent that may have a parcel's only copy. It gives KEELRING_GONE once
/// the group may have lost a parcel, as when a server has lost its memory or the wardens their disks.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_list_parcels(
    group: *const Group,
    visit: ParcelVisitor,
    context: *mut c_void,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe { visit_all(group, keelring::Group::list, visit, context) })
}

/// The same, but leaves out the parcels that were lost with a server.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_list_surviving_parcels(
    group: *const Group,
    visit: ParcelVisitor,
    context: *mut c_void,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe { visit_all(group, keelring::Group::list_surviving, visit, context) })
}

/// # Safety
///
/// The header's rules for pointers hold.
unsafe fn visit_all(
    group: *const Group,
    list: fn(&keelring::Group) -> keelring::Result<Vec<keelring::ListedParcel>>,
    visit: ParcelVisitor,
    context: *mut c_void,
) -> Result {
    let visit = visit.ok_or_else(|| args::null("visit"))?;
    // SAFETY: the caller's promise.
    unsafe {
        for listed in list(&borrow(group, "group")?.0)? {
            visit(context, listed.key.as_ptr().cast(), listed.key.len(), &listed.reference.into());
        }
    }
    Ok(())
}
