//! How workers and the background thread wake each other. Neither way has a lock, so a thread that
//! stalls at any instruction holds up no other.

mod event_count;
mod event_fd;

pub use event_count::EventCount;
pub(crate) use event_fd::EventFd;

/// The model-checking tests compile our files against other versions of these.
#[allow(clippy::module_inception, reason = "the tests give their version this name")]
mod sync {
    pub use std::sync::atomic::{AtomicU32, fence};

    pub use rustix::thread::futex;
}
