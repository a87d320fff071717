//! Lets workers wake the background thread.

use std::io;
use std::os::fd::OwnedFd;

use rustix::event::{EventfdFlags, eventfd};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// An eventfd. The runtime's own wakers take a lock, which a stalled worker could be holding.
#[derive(Debug)]
pub(crate) struct EventFd(OwnedFd);

impl EventFd {
    pub fn new() -> io::Result<EventFd> {
        Ok(EventFd(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?))
    }

    #[cold]
    pub fn notify(&self) {
        // It fails only after 2^64 calls.
        _ = rustix::io::write(&self.0, &1u64.to_ne_bytes());
    }

    /// Registers with the event loop. Each notification is an edge, so the counter is never read.
    pub fn listen(&self) -> io::Result<AsyncFd<OwnedFd>> {
        let copy = self.0.try_clone()?;
        // SAFETY: an `OwnedFd` keeps the same descriptor open for as long as it lives.
        Ok(unsafe { AsyncFd::register_with_interest(copy, Interest::READABLE) }?)
    }
}
