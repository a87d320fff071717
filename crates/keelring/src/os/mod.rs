//! What the client needs from the operating system: clocks, locks, wake-ups and `fork`.

pub mod ahead;
pub mod block;
pub mod clock;
pub mod fork;
pub mod lock;
pub mod platform;
pub mod registry;
pub mod sync;
pub mod waits;

pub use keelring_verbs::log_queue;
