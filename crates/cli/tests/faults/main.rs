//! The promises under faults, with real processes and real signals. Each scenario has a file.
//!
//! A scenario is either a workload, which the checker judges from what clients saw, or a script
//! that stops a [`rig::Puppet`] between two verbs. Either way it also shows that the fault struck
//! where it was aimed. Only that, and the final audit, look at the allocator's own books.

#[allow(dead_code)]
#[path = "../commands/rig.rs"]
mod commands;
mod rig;

mod adopter_dies;
mod half_the_fleet;
mod late_writer;
mod long_outage;
mod nearly_empty;
mod one_head_counter;
mod server_restarts;
mod spoiled_books;
mod stalled_claimer;
mod whole_fleet;
