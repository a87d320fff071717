//! Turning pages into handles, and only good handles back into pages.

use std::mem::ManuallyDrop;

use keelring::{Client, Error, LeaseId, Page};

use crate::status::Status::{KEELRING_BAD_HANDLE, KEELRING_IN_USE, KEELRING_SYSTEM};
use crate::status::{Failure, Result};
use crate::table::{self, Entry, Refusal};

const NOT_HELD: &str = "is not held: it was returned before, or never grabbed";

/// A page that this process holds. Copy it freely: once any copy has been returned, all are
/// refused. A handle of all zeros is never good.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Handle {
    /// Its server's place in the pool file.
    pub server: u32,
    /// Its number on that server.
    pub index: u32,
    /// The lease that it is held under. Pages of one lease are lost together.
    pub lease: u32,
    /// Private: where the library recorded this grab.
    pub entry: u32,
    /// Private: tells this grab from others that were recorded there.
    pub serial: u32,
}

impl Handle {
    /// Records a page as held. On failure it is returned.
    #[inline(always)]
    pub(crate) fn issue(page: Page) -> Result<Handle> {
        let (server, index, lease) = (page.server() as u32, page.index(), page.lease().0);
        let raw = page.into_raw();
        let Some((entry, serial)) = table::insert(raw) else {
            // SAFETY: it was a page a moment ago, and no copy has been recorded.
            drop(unsafe { Page::from_raw(raw) });
            return Err(KEELRING_SYSTEM.because("no memory for another handle; return some pages"));
        };
        Ok(Handle { server, index, lease, entry, serial: serial.get() })
    }

    /// Records all the pages as held, or returns all.
    ///
    /// # Safety
    ///
    /// `out` has room for them.
    pub(crate) unsafe fn issue_all(pages: Vec<Page>, out: *mut Handle) -> Result {
        for (done, page) in pages.into_iter().enumerate() {
            // SAFETY: the caller's promise.
            unsafe {
                let undo = |_: &Failure| {
                    for handle in std::slice::from_raw_parts(out, done) {
                        _ = redeem(None, &[*handle], drop);
                    }
                };
                out.add(done).write(Handle::issue(page).inspect_err(undo)?);
            }
        }
        Ok(())
    }

    /// What `Page::into_raw` gave.
    fn raw(&self) -> u64 {
        u64::from(self.lease) << 32 | u64::from(self.index)
    }

    /// Whether its entry still records this very grab.
    #[inline]
    fn is_recorded(&self) -> bool {
        table::entry(self.entry).and_then(Entry::contents) == Some((self.serial, self.raw()))
    }

    /// Changes its entry, which `vet` has found before.
    #[inline]
    fn claim(&self, how: fn(&Entry, u32) -> std::result::Result<(), Refusal>) -> Result {
        how(self.vetted(), self.serial).map_err(|refusal| match refusal {
            Refusal::Gone => self.bad(NOT_HELD),
            Refusal::InUse => KEELRING_IN_USE.because(format_args!(
                "another thread is in a call on page {}:{}; let that end first",
                self.server, self.index
            )),
        })
    }

    fn vetted(&self) -> &'static Entry {
        table::entry(self.entry).expect("entries stay mapped")
    }

    #[cold]
    fn bad(&self, why: &str) -> Failure {
        KEELRING_BAD_HANDLE.because(format_args!("page {}:{} {why}", self.server, self.index))
    }
}

/// A look at a recorded page, without its ownership.
fn view(raw: u64) -> ManuallyDrop<Page> {
    // SAFETY: `issue` gave up this page, and this copy is never dropped.
    ManuallyDrop::new(unsafe { Page::from_raw(raw) })
}

/// Checks that handles are good, and of `client` if one is given. Since this comes before any entry
/// is touched, a bad batch does not disturb other threads even for a moment.
#[inline]
pub(crate) fn vet(client: Option<&Client>, handles: &[Handle]) -> Result {
    let mut checked = None;
    for handle in handles {
        let lease = LeaseId(handle.lease);
        let is_recorded = handle.is_recorded();
        if handle.server as usize != lease.server()
            || !is_recorded && !table::may_have_issued(handle.entry, handle.serial)
        {
            return Err(handle.bad("was never grabbed; pass a handle on unchanged"));
        }
        if checked.replace(lease) != Some(lease) {
            let is_foreign = client.is_some_and(|client| !client.holds(lease));
            // The entries of a dead lease are cleared once, by whoever finds them.
            lease.check().map_err(|error| if is_recorded { heed(error) } else { error.into() })?;
            if is_foreign {
                return Err(handle.bad("is another client's; use the one that grabbed it"));
            }
        }
        if !is_recorded {
            return Err(handle.bad(NOT_HELD));
        }
    }
    Ok(())
}

/// Spends all the handles and gives their pages to `receive`, or spends none.
#[inline]
pub(crate) fn redeem(
    client: Option<&Client>,
    handles: &[Handle],
    mut receive: impl FnMut(Page),
) -> Result {
    vet(client, handles)?;
    for (at, handle) in handles.iter().enumerate() {
        if let Err(failure) = handle.claim(Entry::seize) {
            let seized = &handles[..at];
            seized.iter().for_each(|handle| handle.vetted().restore(handle.serial));
            let is_repeat = seized.contains(handle);
            return Err(if is_repeat {
                handle.bad("is listed twice; list it once")
            } else {
                failure
            });
        }
    }
    for handle in handles {
        table::remove(handle.entry);
        // SAFETY: `issue` gave up this page, and only one call can seize its entry.
        receive(unsafe { Page::from_raw(handle.raw()) });
    }
    Ok(())
}

/// Pages that cannot be returned for now, so that a write in flight cannot land on their next
/// holder.
pub(crate) struct PinGuard {
    entries: Vec<&'static Entry>,
    pages: Vec<ManuallyDrop<Page>>,
}

impl PinGuard {
    pub fn new(client: Option<&Client>, handles: &[Handle]) -> Result<PinGuard> {
        vet(client, handles)?;
        let mut guard = PinGuard { entries: Vec::new(), pages: Vec::new() };
        for handle in handles {
            handle.claim(Entry::pin)?;
            guard.entries.push(handle.vetted());
            guard.pages.push(view(handle.raw()));
        }
        Ok(guard)
    }

    pub fn pages(&mut self) -> &mut [Page] {
        // SAFETY: `ManuallyDrop` is transparent.
        unsafe { &mut *(&raw mut *self.pages as *mut [Page]) }
    }
}

impl Drop for PinGuard {
    fn drop(&mut self) {
        self.entries.iter().for_each(|entry| entry.unpin());
    }
}

/// Passes an error on. If it tells of a lost lease, that lease's entries are cleared, since callers
/// need not return its handles.
#[cold]
pub(crate) fn heed(error: Error) -> Failure {
    if let Error::LeaseLost { lease, .. } = error {
        table::remove_if(|raw| view(raw).lease() == lease);
    }
    error.into()
}

/// Clears the entries of closed clients.
pub(crate) fn forget_closed() {
    table::remove_if(|raw| !view(raw).is_held());
}
