//! Virtual time and a hostile fabric around the protocol that ships.
//!
//! A run has a memory server or several, a few clients and wardens, and their workers, on one thread.
//! The clients are the real [`Link`](keelring_protocol::Link); only its host, its fabric and its
//! desk are simulated. Every choice comes from one seed, so a failure can be replayed and read.
//!
//! ```
//! let outcome = keelring_sim::Suite::Storms.run(7, true);
//! assert_eq!(outcome.violation, None);
//! assert!(outcome.trace.iter().any(|line| line.contains("take.commit")));
//! ```
//!
//! # The modules, from the bottom up
//!
//! | module              | idea |
//! |---------------------|------|
//! | `executor`, `dice`  | virtual time, and chance |
//! | `process`           | a machine with a drifting clock, which can freeze or die |
//! | `fabric`            | sessions that tear, reorder and delay verbs; the memory node |
//! | `client`, `worker`  | the link's desk, and the threads at it |
//! | `faults`, `traps`   | what can go wrong, and aiming it between two verbs |
//! | `judge`             | the promises, checked after every step |
//! | `story`             | how a run ends: healing, a drain, and a search for leaks |
//! | `suites`            | the kinds of run |
//! | `cold`              | no faults, but a full-size pool and a stopwatch |

mod client;
mod cold;
mod dice;
mod executor;
mod fabric;
mod faults;
mod fleet;
mod judge;
mod process;
mod report;
mod scenario;
mod story;
mod suites;
mod trace;
mod traps;
mod worker;
mod world;

pub use cold::{ColdGrabs, Load};
pub use report::Report;
pub use suites::{Suite, fuzz};
pub use traps::STEPS;
pub use world::{Counts, Outcome, Violation};
