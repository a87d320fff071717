//! The emulated server: its memory, its NIC, and the barrier that orders the end of a session.

use crate::barrier::ExecutionBarrier;
use crate::nic::Nic;
use crate::region::Region;

/// What all workers share.
pub(crate) struct Machine {
    pub(crate) region: Region,
    pub(crate) nic: Nic,
    pub(crate) barrier: ExecutionBarrier,
}
