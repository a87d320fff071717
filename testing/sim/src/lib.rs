//! Virtual time and a hostile fabric around the protocol that ships.
//!
//! A run has a memory server or several, a few clients and wardens, and their workers, on one
//! thread. The clients are the real [`Driver`](keelring_protocol::Driver); only its runtime, its
//! fabric and its wake-ups are simulated. Every choice comes from one seed, so a failure can be
//! replayed and read.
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
//! | `executor`, `rng`  | virtual time, and chance |
//! | `process`           | a machine with a drifting clock, which can freeze or die |
//! | `fabric`            | sessions that tear, reorder and delay verbs; the memory node |
//! | `client`, `worker`  | the shipped cache on virtual time, and the threads that call it |
//! | `faults`, `failpoints`   | what can go wrong, and aiming it between two verbs |
//! | `checker`             | the promises, checked after every step |
//! | `lifecycle`             | how a run ends: healing, a drain, and a search for leaks |
//! | `suites`            | the kinds of run |
//! | `model`             | no checker, but a full-size pool under traffic, to measure the policy |
//! | `watching`          | what a fleet of idle clients costs, and how soon it reclaims its dead |

mod checker;
mod client;
mod executor;
mod fabric;
mod failpoints;
mod faults;
mod fleet;
mod lifecycle;
mod model;
mod operator;
mod process;
mod report;
mod rng;
mod scenario;
mod shipper;
mod suites;
mod trace;
mod transfer;
mod watching;
mod worker;
mod world;

pub use failpoints::{PARCEL_STEPS, STEPS};
pub use model::{Figures, Model, Second, Traffic};
pub use report::Report;
pub use suites::{Suite, fuzz};
pub use watching::{IdleFleet, WatchingCost};
pub use world::{Counts, Outcome, Violation};
