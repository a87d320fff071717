//! A borrowed page, and the deferred return.

use std::fmt;
use std::mem::ManuallyDrop;
use std::sync::atomic::Ordering::Acquire;

use keelring_protocol::client::cache::{Handle, Platform, Pushed, ReturnSet};
use keelring_protocol::{HeldPage, Instant, planted};
use keelring_verbs::KEEP_ALIVE;

use crate::os::platform::thread_hint;
use crate::os::{clock, fork, registry};
use crate::shared::Shared;
use crate::{Busy, Error, LeaseId, Result, ServerSet};

/// Says whether the pages of a lease can be used. An error counts as being told of a loss.
///
/// # Errors
///
/// [`Error::LeaseLost`], [`Error::Closed`] or [`Error::Forked`], as a read of such a page would.
#[inline]
pub fn check_lease(lease: LeaseId) -> Result<()> {
    fork::check(lease.client())?;
    if registry::is_current(lease) { Ok(()) } else { explain(lease) }
}

/// Fails if a lease may have run out, although its client has not learnt so.
///
/// # Errors
///
/// [`Busy::Unreachable`], or those of [`check_lease`].
pub fn check_renewed(lease: LeaseId) -> Result<()> {
    let renewed_at = Instant(client_of(lease)?.servers[lease.server_id()].renewed_at.load(Acquire));
    // That renewal may be the next lease's.
    check_lease(lease)?;
    // A pool's lease outlasts the keep-alive.
    let is_recent =
        clock::now() < renewed_at + KEEP_ALIVE || planted!("check-trusts-an-old-renewal");
    is_recent.then_some(()).ok_or_else(|| Busy::Unreachable(ServerSet::only(lease.server())).into())
}

#[cold]
fn explain(lease: LeaseId) -> Result<()> {
    Shared::of(lease).ok_or(Error::Closed)?.check(lease)
}

/// A 4 KiB page of remote memory that this process holds.
///
/// Any thread may use a page. Dropping the page is the *deferred* return. That costs no round trip,
/// and the page is in the ring within a second while this process runs and its server answers. See
/// also [`Client::return_confirmed`](crate::Client::return_confirmed).
///
/// Bytes that have not been written since the grab read as zeros.
#[repr(transparent)]
pub struct Page(pub(crate) Handle);

impl Page {
    /// The place of the page's server in the pool file.
    #[inline]
    pub fn server(&self) -> usize {
        self.lease().server()
    }

    /// The page's number on its server.
    #[inline]
    pub fn index(&self) -> u32 {
        self.0.index()
    }

    /// The lease under which the page is held.
    #[inline]
    pub fn lease(&self) -> LeaseId {
        self.0.lease()
    }

    /// Where the client has recorded this grab, for the C library.
    #[doc(hidden)]
    #[inline]
    pub fn position(&self) -> u32 {
        self.0.position()
    }

    /// Whether the page's client is open, and has not learnt that the lease is lost.
    pub fn is_held(&self) -> bool {
        registry::is_current(self.lease())
    }

    /// Whether an operator is draining the page's server, and so is waiting for this page. See
    /// [`Client::next_drain`](crate::Client::next_drain).
    pub fn is_draining(&self) -> bool {
        client_of(self.lease()).is_ok_and(|it| it.cache.sites().is_draining(self.0.server()))
    }

    /// Gives the page up without returning it.
    #[inline]
    pub(crate) fn into_handle(self) -> Handle {
        ManuallyDrop::new(self).0
    }

    /// Turns the page into a number, without returning it. The index is in bits 31..0, and the
    /// lease in 63..32. Bits 95..64 say where the client has recorded the grab, and the rest are zero.
    #[inline]
    pub fn into_raw(self) -> u128 {
        let page = self.into_handle();
        let [index, lease, position] =
            [page.index(), page.lease().to_raw(), page.position()].map(u128::from);
        position << 64 | lease << 32 | index
    }

    /// Turns a number back into its page.
    ///
    /// # Safety
    ///
    /// `raw` must come from [`into_raw`](Self::into_raw) in this process, and at most one of the
    /// pages made from it may be dropped or returned. Otherwise two holders get the same memory.
    #[inline]
    pub unsafe fn from_raw(raw: u128) -> Page {
        Page(handle(raw))
    }
}

#[inline(always)]
fn handle(raw: u128) -> Handle {
    let [index, lease, position] = [0, 32, 64].map(|shift| (raw >> shift) as u32);
    Handle::new(LeaseId::from_raw(lease), HeldPage::new(index, position))
}

pub(crate) fn client_of(lease: LeaseId) -> Result<std::sync::Arc<Shared>> {
    fork::check(lease.client())?;
    Shared::of(lease).ok_or(Error::Closed)
}

impl Drop for Page {
    #[inline]
    fn drop(&mut self) {
        if let Some(returns) = registry::return_set(self.lease()) {
            push(returns, self.0);
        }
    }
}

/// Returns the page that `raw` names, if its lease stands and `claim` then succeeds. Says whether
/// it did. This looks the lease up once, where [`check_lease`] and a drop would each do so.
///
/// # Safety
///
/// `claim` may succeed only if it gives the caller the right to [`Page::from_raw`].
#[inline(always)]
pub unsafe fn return_if(raw: u128, claim: impl FnOnce() -> bool) -> bool {
    let returns = registry::return_set(handle(raw).lease()).filter(|_| claim());
    returns.map(|returns| push(returns, handle(raw))).is_some()
}

#[inline(always)]
fn push(returns: &ReturnSet, page: Handle) {
    match returns.push(page, thread_hint()) {
        Pushed::Done => {}
        pushed => finish_return(page.split(), pushed),
    }
}

/// Does what a return needs the client for.
#[cold]
fn finish_return((lease, page): (LeaseId, HeldPage), pushed: Pushed) {
    match client_of(lease) {
        Ok(shared) if pushed == Pushed::Full => shared.cache.give_back(Handle::new(lease, page)),
        Ok(shared) => shared.cache.platform().wake_background(),
        Err(_) => {}
    }
}

impl fmt::Debug for Page {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Page({}:{})", self.server(), self.index())
    }
}
