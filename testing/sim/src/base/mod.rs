//! Virtual time, chance, and the parameters and results of a run.

pub mod orders;
pub mod outage;
pub mod outcome;
pub mod rng;
pub mod scenario;
pub mod trace;

pub use keelring_executor as executor;
