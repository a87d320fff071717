//! The C calls on runs of pages.

use std::ffi::c_void;
use std::time::Duration;

use keelring::{PAGE_SIZE, Page};

use crate::Client;
use crate::args::{self, borrow, bytes, release};
use crate::status::{Status, call};

/// Pages that are addressed as one run of bytes. Its pages have no handles.
pub struct Run(keelring::Run);

/// Grabs a run of `len` bytes, rounded up to whole pages. It fails as keelring_grab_exact() does.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_grab_run(
    client: *const Client,
    deadline_us: u64,
    len: usize,
    run: *mut *mut Run,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let (client, run) = (Client::open(client)?, args::not_null(run, "run")?);
        let (mut pages, deadline) = (Vec::new(), Duration::from_micros(deadline_us));
        client.grab_exact(len.div_ceil(PAGE_SIZE), deadline, &mut pages)?;
        run.write(Box::into_raw(Box::new(Run(keelring::Run { pages }))));
        Ok(())
    })
}

/// Reads `len` bytes of a run from `offset` on, from all their servers at once. After a failure the
/// buffer may hold anything.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_read_run(
    run: *const Run,
    offset: usize,
    into: *mut c_void,
    len: usize,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        Ok(borrow(run, "run")?
            .0
            .read_at(offset, args::array(into.cast(), len, "into")?.as_mut())?)
    })
}

/// Writes `len` bytes of a run from `offset` on. After a failure any part may have been written.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_write_run(
    run: *const Run,
    offset: usize,
    from: *const c_void,
    len: usize,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe { Ok(borrow(run, "run")?.0.write_at(offset, bytes(from, len, "from")?)?) })
}

/// Says whether an operator is draining a server that has some of a run's pages.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_run_is_draining(
    run: *const Run,
    is_draining: *mut bool,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let (run, is_draining) = (borrow(run, "run")?, args::not_null(is_draining, "is_draining")?);
        is_draining.write(run.0.pages.iter().any(Page::is_draining));
        Ok(())
    })
}

/// Returns a run's pages without waiting, and frees `run`. No other call that was given this run may
/// be running. The client may have closed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_return_run(run: *mut Run) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe { release(run, "run") }.map(drop))
}
