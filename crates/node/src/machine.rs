//! The emulated server: its memory, its NIC, and the barrier that orders the end of a session.

use crate::barrier::ExecutionBarrier;
use crate::lag::LagMonitor;
use crate::nic::EmulatedNic;
use crate::region::Region;

/// What all workers share.
pub(crate) struct Machine {
    pub(crate) region: Region,
    pub(crate) nic: EmulatedNic,
    pub(crate) barrier: ExecutionBarrier,
    /// Watches the workers that serve sessions, by their numbers, and then the listener.
    pub(crate) lag: LagMonitor,
}
