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
//! | `executor`, `rng`, `scenario` | virtual time, chance, and the parameters of a run |
//! | `node`, `network`, `environment` | a memory node, its link, and all else that surrounds the processes |
//! | `process`, `platform` | a machine that has a drifting clock, and can freeze or die |
//! | `checker` | the promises, which are checked after every step |
//! | `injection`, `failpoints` | the kinds of fault, and how a fault is aimed between two verbs |
//! | `world` | one server with its processes, its checker and its failpoints |
//! | `fabric` | sessions that tear, reorder and delay verbs |
//! | `channel`, `route` | channels, and the shipped pipeline that workers run over them |
//! | `client`, `worker`, `shipper` | the shipped client, and the threads that call it |
//! | `fleet`, `faults`, `operator` | how processes start, what faults do, and an operator's commands |
//! | `lifecycle`, `run` | how a run begins and ends: a format, healing, and a search for leaks |
//! | `suites` | the kinds of run |
//! | `model` | a full-size pool under traffic, without a checker, which measures the policy |
//! | `watching` | what a fleet of idle clients costs, and how soon it reclaims its dead |

mod channel;
mod checker;
mod client;
mod client_view;
mod direct;
mod environment;
mod executor;
mod fabric;
mod failpoints;
mod faults;
mod fleet;
mod injection;
mod lifecycle;
mod link;
mod model;
mod network;
mod node;
mod operator;
mod orders;
mod outage;
mod outcome;
mod platform;
mod process;
mod report;
mod rng;
mod route;
mod run;
mod scenario;
mod shipper;
mod suites;
mod trace;
mod watching;
mod worker;
mod world;

pub use failpoints::{PARCEL_STEPS, STEPS};
pub use model::{Figures, Model, Second, Traffic};
pub use outcome::{Counts, Outcome, Violation};
pub use report::Report;
pub use suites::{Suite, fuzz};
pub use watching::{IdleFleet, WatchingCost};
