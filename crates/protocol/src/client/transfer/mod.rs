//! Every decision about reading and writing the contents of pages.
//!
//! A [`Job`] is the part of a transfer that concerns one server. A [`Pipeline`] runs jobs over a
//! channel that it borrows from a [`ChannelPool`], under the rules of the session's [`DataPath`].
//! The worker that owns the pipeline supplies the clock and the channels, as a [`TransferHost`], and does
//! the sleeping. Nothing here touches the memory that a job names. `unwritten` has the rules by which
//! a fresh page reads as zeros.
//!
//! Three rules keep an overload from feeding itself:
//!
//! - **A caller's deadline destroys no shared progress.** A handshake goes on after its caller has
//!   left, and the reply to an expired READ is drained. Only a WRITE that has left costs its channel.
//!   For a second after that, WRITEs that have waited away most of their time fail without leaving.
//! - **While anything is heard from a server, only the deadline ends a transfer.**
//! - **A channel has no more in flight than it can move promptly,** so renewals meet short queues.
//!   So do all the channels of a session together, and those of a client.

mod hedge;
mod host;
mod job;
mod link_window;
mod path;
mod piece;
mod pipeline;
mod pool;
mod slots;
mod unwritten;
mod window;

pub use crate::lease::{SerialCheck, WriteSerial};
pub use hedge::Delay;
pub use host::{TransferHost, Wire};
pub use job::{Job, JobError};
pub use path::DataPath;
pub(crate) use path::Liveness;
pub use piece::Piece;
pub use pipeline::{Awaited, Pipeline};
pub use pool::ChannelPool;
pub use slots::{Choice, Slots, WaitQueue};

/// The model-checking tests compile `slots` against another version of this.
mod sync {
    pub use std::sync::atomic::AtomicU64;
}
