//! Runs workloads and faults against real processes, and reports what happened.
//!
//! A [`Workload`] says what to do. [`run()`] starts a [`Cluster`] of memory nodes and a fleet of
//! [`agent`]s, with one process for each client. It then injects the workload's
//! faults, and drains the
//! pool. What the agents saw adds up to a [`Record`], and a [`Report`] measures and checks that.
//! [`machines`] does the same with the clients spread over many machines.
//!
//! [`data`] is a benchmark of its own, of reading and writing the contents of pages.
//! [`parcels`] measures and checks the handing of pages between clients.
//!
//! Clients are driven and checked only through the library's public interface, so that no verdict
//! trusts the allocator's records.

pub mod agent;
mod allocator;
mod calls;
mod clock;
mod cluster;
pub mod cold_grab;
pub mod data;
mod distribution;
mod fleet;
mod freezes;
mod lines;
pub mod machines;
mod nemesis;
pub mod parcels;
pub mod plot;
mod process;
mod record;
mod recovery;
mod redis;
mod report;
pub mod restart;
mod run;
mod samples;
mod server_cpu;
mod service;
mod summary;
mod table;
pub mod workload;

pub use cluster::Cluster;
pub use distribution::Distribution;
pub use nemesis::relay;
pub use process::{catch_interrupts, check_interrupt};
pub use record::{Mark, Record};
pub use report::{Percentiles, Report, Second};
pub use run::{Progress, run};
pub use samples::{Footprint, MetadataUse, Sample};
pub use workload::Workload;
