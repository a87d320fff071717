//! Runs the user's destructors for the I/O threads.
//!
//! A destructor may take any time, or wait for a transfer, as that of a client does. On an I/O
//! thread it would hold up every transfer to that server beyond its deadline.

use std::sync::{Arc, Condvar, Mutex, PoisonError};

use super::io_thread::IDLE_MAX;
use crate::os::lock::lock;

/// A thread that drops things in order. It exists only while it has work.
#[derive(Default)]
pub(crate) struct Disposer {
    /// What is still to be dropped, or `None` while there is no thread.
    queue: Mutex<Option<Vec<Box<dyn Send>>>>,
    arrived: Condvar,
}

impl Disposer {
    /// Drops `garbage` on the disposer's thread, or here if the machine refuses that thread.
    pub fn dispose(self: &Arc<Self>, garbage: Box<dyn Send>) {
        let mut queue = lock(&self.queue);
        if queue.is_none() {
            let (this, builder) = (self.clone(), keelring_verbs::threads::builder());
            let thread = builder.name("keelring-drop".into()).spawn(move || this.run());
            *queue = thread.is_ok().then(Vec::new);
        }
        if let Some(queue) = &mut *queue {
            queue.push(garbage);
            self.arrived.notify_one();
        }
    }

    fn run(&self) {
        loop {
            let is_idle = |queue: &mut Option<Vec<_>>| queue.as_ref().is_some_and(Vec::is_empty);
            let waited = self.arrived.wait_timeout_while(lock(&self.queue), IDLE_MAX, is_idle);
            let mut queue = waited.unwrap_or_else(PoisonError::into_inner).0;
            let Some(batch) = queue.take().filter(|batch| !batch.is_empty()) else { return };
            *queue = Some(Vec::new());
            drop(queue);
            for garbage in batch {
                _ = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| drop(garbage)));
            }
        }
    }
}
