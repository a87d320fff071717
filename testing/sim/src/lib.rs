//! Virtual time and a hostile fabric around the protocol that ships.
//!
//! A run has a memory server or several, a few clients and wardens, and their workers, on one
//! thread. The clients are the real [`Background`](keelring_protocol::Background); only its runtime, its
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
//! | Modules | Idea |
//! |---|---|
//! | `base` | virtual time, chance, and the parameters and results of a run |
//! | `machines` | a memory node, its network, and machines that drift, freeze and die |
//! | `checker` | the promises, which are checked after every step |
//! | `world` | one server with its processes, its checker, and the faults that wait between two verbs |
//! | `fabric` | sessions and channels that tear, reorder and delay verbs |
//! | `actors` | the shipped client, the threads that call it, and an operator |
//! | `run` | how a run begins and ends, and what each fault does |
//! | `suites` | the kinds of run |
//! | `model` | full-size pools without a checker, which measure the policy and the failure detector |

mod actors;
mod base;
mod checker;
mod fabric;
mod machines;
mod model;
mod run;
mod suites;
mod world;

pub use base::outcome::{Counts, Outcome, Violation};
pub use model::full_pool::{FullPoolCase, FullPoolRow};
pub use model::watching::{IdleFleet, WatchingCost};
pub use model::{Figures, Model, Second, Traffic};
pub use run::report::Report;
pub use suites::{Scene, Suite, fuzz};
pub use world::failpoints::{PARCEL_STEPS, STEPS};
