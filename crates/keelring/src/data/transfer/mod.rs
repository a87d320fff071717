//! The calls that read and write pages.
//!
//! Each call becomes a [`TransferPlan`], which has one job for each server that the call touches. The
//! [`io`](crate::io) module then runs those jobs. A [blocking] call runs its jobs on the caller's
//! thread, and a [submitted] transfer hands them to an I/O thread.

mod blocking;
mod buffer;
mod methods;
mod parallel;
mod plan;
mod range;
mod submitted;

pub(crate) use blocking::{attempt, run};
pub use buffer::{Buffer, RegisteredMemory};
pub(crate) use parallel::attempt_in_parallel;
pub(crate) use plan::TransferPlan;
pub use range::{ReadRange, WriteRange};
pub use submitted::Transfer;
pub(crate) use submitted::lay_out;
