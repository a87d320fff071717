//! What the product's tests and the lab need to stage a pool on this machine.
//!
//! A [`Launcher`] starts, kills and restarts memory nodes. The lab runs each node as a [`Process`],
//! and the library's tests run them inside their own process, in a [`fixture::Fixture`]. A [`Relay`]
//! delays, holds, refuses or resets the connections to a node, and [`intercept`] injects faults between two verbs.
//!
//! The outsider's check uses none of this, so that a mistake here cannot blind both checks.

pub mod fixture;
pub mod intercept;
mod launcher;
mod pleas;
mod process;
mod relay;
mod warden;

pub use keelring_node::local::{Scratch, free_address};
pub use launcher::{Launcher, Site};
pub use pleas::drop_pleas_while;
pub use process::{Process, SERVER_PRIORITY, promote};
pub use relay::Relay;
pub use warden::{InstrumentedWarden, VOTERS_MAX, Warden, await_wardens};

/// A file for `--ends-with-pod` that makes each start a new pod, so that a deleted region is known to be gone.
pub const NEW_POD: &str = "/proc/sys/kernel/random/uuid";

/// Tells scripts/test that the machine cannot run the calling test. Rust's test runner would hide `eprintln!`.
pub fn skip(why: &str) {
    let note = format!("SKIPPED: {}: {why}\n", std::thread::current().name().unwrap_or("a test"));
    std::io::Write::write_all(&mut std::io::stderr(), note.as_bytes()).unwrap();
}
