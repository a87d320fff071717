//! Notices when the node keeps new sessions out, although its device serves the old ones.
//!
//! A client that must connect again cannot renew meanwhile, and a failure detector with an old
//! session would take that client for dead. So the node tells all sessions that it is behind. A
//! client's own troubles, such as an address that does not resolve, do not count.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use tokio::time::timeout;

/// A step of an admission that takes longer than this keeps its client out.
const STEP_MAX: Duration = Duration::from_millis(150);

/// Whether the node has kept a client out since it last told its sessions.
#[derive(Default)]
pub(super) struct KeptOut(Cell<bool>);

impl KeptOut {
    pub fn take(&self) -> bool {
        self.0.take()
    }

    /// Runs a step that a new session waits for.
    pub async fn during<T>(&self, step: impl Future<Output = T>) -> T {
        let mut step = pin!(step);
        loop {
            match timeout(STEP_MAX, &mut step).await {
                Ok(outcome) => return outcome,
                Err(_) => self.0.set(true),
            }
        }
    }
}
