//! Joining, listing and closing groups.

use std::ffi::{c_char, c_void};
use std::time::Duration;

use keelring::{Error, Invalid};

use super::{Group, ParcelVisitor};
use crate::Client;
use crate::args::{self, borrow, release};
use crate::status::{Result, Status, call};

/// Joins the group of this name, and creates it if there is none. The name is 1 to 64 bytes of
/// printable UTF-8. The group outlasts its last member by `keep_us`, which is raised to one lease
/// and may be up to 7 days. A new group needs more than half of the servers, and a longer keep time
/// needs all that have the group. Without them, the status is `KEELRING_UNREACHABLE`.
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
/// no harm. Call keelring_leave_group() afterwards. KEELRING_GONE means that the group has ended, but
/// what is left of an earlier group still has its name, so the next join gets that one.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_close_group(group: *const Group) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| Ok(unsafe { borrow(group, "group") }?.0.close()?))
}

/// Calls `visit` for each of the group's parcels, in the order of their keys. It fails, and visits
/// none, unless every server answers. It gives KEELRING_GONE once a server has lost its share of the group.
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
