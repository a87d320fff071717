//! How pages and wake-ups pass between workers and the background thread.
//!
//! Nothing here has a lock or a claimed cell, so a thread that stalls at any instruction holds up
//! no other. That rules out the usual queues, whose consumers wait for a producer that has claimed
//! a cell and not yet filled it.
//!
//! `malloc` has locks too. So a block is only ever freed by the side that made it: to free a worker's
//! block, the background thread would wait for any `malloc` in which that worker has lost its core.

mod bell;
mod bin;
mod chute;
mod flushes;
mod leases;
mod per_thread;
mod reserve;
mod signal;

pub(crate) use bell::Bell;
pub(crate) use bin::Bin;
pub(crate) use chute::{ChuteEnd, ChuteTop, chute};
pub(crate) use flushes::Flushes;
pub(crate) use leases::Leases;
pub(crate) use per_thread::PerThread;
pub use reserve::Reserve;
pub use signal::Signal;

/// `tests/handoff` compiles our files against a model checker's versions of these.
mod sync {
    pub use std::sync::OnceLock;
    pub use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize, fence};

    pub use rustix::thread::futex;
}
