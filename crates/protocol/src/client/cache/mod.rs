//! The cache between a client's worker threads and its background thread. The library, the
//! simulator and the benchmark's Redis peer all run this code, each with its own [`Platform`].
//!
//! ```text
//!           try_grab, Grab     +-----------+    refill
//! workers <------------------- |  reserves | <----------- drivers, one for each server,
//!                              +-----------+              as the Refiller plans
//!           give_back          +-----------+    gather    +----------+    plan
//! workers -------------------> | ReturnSet | -----------> | outboxes | ---------> drivers
//!                              +-----------+              +----------+
//! ```
//!
//! Two rules hold throughout, because any worker can lose its processor for seconds.
//!
//! - No thread waits for a worker. There is no lock, and no cell that is claimed but unfilled.
//! - A worker allocates nothing and keeps no state of its own. Only the background thread makes
//!   memory grow, and it does so before workers need the room.

mod cells;
mod counters;
mod cycles;
mod elsewhere;
mod errand;
mod errand_cell;
mod flush;
mod flushes;
mod grab;
mod handle;
mod health;
mod hint;
mod kept;
mod kit;
mod lease_state;
mod outbox;
mod overdraft;
mod platform;
mod reach;
mod refiller;
mod reserve;
mod return_set;
mod reused;
mod room;
mod server_cache;
mod shortage;
mod sites;
mod state;
mod sync;
mod waiters;
mod warm;

pub use cells::Cells;
pub(crate) use cells::{Claim, PageCell};
pub use counters::{Counter, Counters, ServerLevels};
pub use errand::Errand;
pub(crate) use errand_cell::{ERRAND_BATCH_MAX, Recalled};
pub use flush::Flush;
pub(crate) use grab::GiveUp;
pub use grab::{Grab, Refusal, Sink, Step};
pub use handle::Handle;
pub(crate) use health::REST;
pub use health::{Ailment, Health};
pub(crate) use kit::{Depot, ERRAND_PATIENCE, Kit};
pub use lease_state::Notices;
pub use platform::Platform;
pub(crate) use refiller::Limits;
pub use refiller::{PageListener, Plan, Refiller};
pub use reserve::RingCell;
pub use return_set::{Pushed, ReturnSet};
pub use server_cache::Availability;
pub use sites::Sites;
pub use state::{Cache, CacheState};
pub use warm::Warm;

#[cfg(test)]
mod tests;
