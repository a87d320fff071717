//! The promises under faults, with real processes and real signals. Each scenario has a file.
//!
//! A scenario is either a workload, which is checked from what clients saw, or a script that stops
//! a [`fixture::ScriptedClient`] between two verbs. Either way it also shows that the fault struck
//! where it was aimed. Only that, and the final audit, look at the allocator's own records.

#[allow(dead_code, unused_imports)]
#[path = "../../../../crates/cli/tests/commands/fixture.rs"]
mod commands;
mod fixture;

mod corrupt_state;
mod crash_loop;
mod exhaustion;
mod few_excuses;
mod half_the_fleet;
mod hostile_peers;
mod kept_out;
mod kept_pages;
mod late_writer;
mod long_outage;
mod nearly_empty;
mod one_head_counter;
mod operations;
mod parcels;
mod reclaimer_dies;
mod removed_server;
mod server_restarts;
mod slow_links;
mod stale_client;
mod stalled_claimer;
mod whole_fleet;

/// The program that runs the memory nodes and the operator's commands.
pub const KEELRING: &str = env!("CARGO_BIN_EXE_keelring-lab");
mod wrapping;
