//! Lets workers wake the background thread.

use std::io;
use std::os::fd::OwnedFd;

use rustix::event::{EventfdFlags, eventfd};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// An eventfd. The runtime's own wakers take a lock, which a stalled worker could be holding.
pub(crate) struct Bell(OwnedFd);

impl Bell {
    pub fn new() -> io::Result<Bell> {
        Ok(Bell(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?))
    }

    #[cold]
    pub fn ring(&self) {
        // It fails only after 2^64 rings.
        _ = rustix::io::write(&self.0, &1u64.to_ne_bytes());
    }

    /// The end that hears it. Each ring is an edge, so the counter is never read.
    pub fn ear(&self) -> io::Result<AsyncFd<OwnedFd>> {
        let copy = self.0.try_clone()?;
        // SAFETY: an `OwnedFd` keeps the same descriptor open for as long as it lives.
        Ok(unsafe { AsyncFd::register_with_interest(copy, Interest::READABLE) }?)
    }
}
