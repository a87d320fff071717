//! Clients that a process has inherited through `fork`.
//!
//! The child gets a copy of each client's reserves, but not its background thread. A grab there
//! would give out a page that the parent also gives out, and a read would wait for ever. So a
//! handler that runs in the child marks every open client as inherited, and each call first looks
//! at that mark. The fast paths are spared even that. The handler stops the cache's fast grabs and ends
//! the child's copies of the leases, and only a background thread could undo either.
//!
//! An inherited client is never stopped or freed. Its descriptors are shared with the parent, and
//! its locks may belong to threads that the child does not have. It keeps its number, so that its
//! pages are never mistaken for those of a client that the child opens.

use std::os::fd::RawFd;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicPtr, AtomicU8, AtomicU32};

use keelring_protocol::client::cache::Cache;

use crate::os::platform::Os;
use crate::{Error, LeaseId, Result};

const CLOSED: u8 = 0;
const OPEN: u8 = 1;
const INHERITED: u8 = 2;

/// The state of each client number. It becomes `INHERITED` only in a child that has one thread so
/// far, so no access needs an ordering.
static STATES: [AtomicU8; LeaseId::CLIENTS_MAX] = [const { AtomicU8::new(CLOSED) }; _];

/// The cache of each client that is `OPEN`.
static CACHES: [AtomicPtr<Cache<Os>>; LeaseId::CLIENTS_MAX] =
    [const { AtomicPtr::new(std::ptr::null_mut()) }; _];

/// The sockets that a child closes, each plus one. A socket for which there is no room stays open there.
static SOCKETS: [AtomicI32; 1024] = [const { AtomicI32::new(0) }; _];

/// Rises before and after each fork.
static FORKS: AtomicU32 = AtomicU32::new(0);

/// A number that is the same at two times only if this process has not forked in between, while a client was open.
pub(crate) fn count() -> u32 {
    FORKS.load(SeqCst)
}

extern "C" fn count_fork() {
    FORKS.fetch_add(1, SeqCst);
}

/// Has every child close a socket that only a background thread uses, until this is dropped. The wardens learn of a
/// process's end by such a socket, which a child's copy would keep open.
pub(crate) struct ClosedInChildren(Option<&'static AtomicI32>);

impl ClosedInChildren {
    /// The socket must outlive the result.
    pub fn new(socket: RawFd) -> ClosedInChildren {
        let is_ours = |it: &&AtomicI32| it.compare_exchange(0, socket + 1, SeqCst, SeqCst).is_ok();
        ClosedInChildren(SOCKETS.iter().find(is_ours))
    }
}

impl Drop for ClosedInChildren {
    fn drop(&mut self) {
        self.0.inspect(|place| place.store(0, SeqCst));
    }
}

/// Fails if the client with this number was opened by an ancestor of this process.
#[inline]
pub(crate) fn check(client: usize) -> Result<()> {
    if is_inherited(client) { Err(Error::Forked) } else { Ok(()) }
}

#[inline]
pub(crate) fn is_inherited(client: usize) -> bool {
    STATES[client].load(Relaxed) == INHERITED
}

/// Records that a client is open, so that a later child will refuse it.
///
/// # Safety
///
/// The cache must live until [`closed`] has been called with this number.
pub(crate) unsafe fn opened(client: usize, cache: &Cache<Os>) -> Result<()> {
    static IS_INSTALLED: AtomicBool = AtomicBool::new(false);
    // SAFETY: the handler only touches atomics, and closes sockets.
    unsafe { install(&IS_INSTALLED, mark_inherited) }?;
    CACHES[client].store(std::ptr::from_ref(cache).cast_mut(), Relaxed);
    STATES[client].store(OPEN, Release);
    Ok(())
}

/// Has every later child run `handler`, unless the flag says that this is arranged.
///
/// # Safety
///
/// The handler must do only what is allowed in a forked child, and may be run more than once.
pub(crate) unsafe fn install(is_installed: &AtomicBool, handler: extern "C" fn()) -> Result<()> {
    // A `Once` could be forked while another thread runs it, and would then block in the child.
    // Racing threads may each install the handler, which does no harm.
    if !is_installed.load(Acquire) {
        // SAFETY: the caller vouches for the handler.
        match unsafe { libc::pthread_atfork(Some(count_fork), Some(count_fork), Some(handler)) } {
            0 => is_installed.store(true, Release),
            code => {
                let error = std::io::Error::from_raw_os_error(code);
                return Err(Error::io("install a handler for fork")(error));
            }
        }
    }
    Ok(())
}

/// Records that a client of this process has closed. Call this before its number is freed.
pub(crate) fn closed(client: usize) {
    STATES[client].store(CLOSED, Relaxed);
}

extern "C" fn mark_inherited() {
    for socket in SOCKETS.iter().map(|place| place.swap(0, SeqCst)).filter(|&it| it != 0) {
        // SAFETY: the socket belongs to a thread that the child does not have, and is never dropped here.
        unsafe { libc::close(socket - 1) };
    }
    for (state, cache) in STATES.iter().zip(&CACHES).filter(|it| it.0.load(Acquire) == OPEN) {
        state.store(INHERITED, Relaxed);
        // SAFETY: the client was open at the fork, so its cache lives, as `opened` demands.
        let cache = unsafe { &*cache.load(Relaxed) };
        cache.stop_fast_grabs();
        cache.platform().registration.end_leases();
    }
}
