//! The memory nodes and the agents of a run on this machine.

pub mod cluster;
pub mod fleet;
mod lines;
pub mod samples;
mod server_cpu;
