//! Version 3 of the wardens' log: its state, its commands, and what each command did. Servers of formats 11 and 12
//! store this version's [`Map`].

mod adoption;
mod codec;
mod command;
pub mod groups;
mod inherited;
mod region_run;
pub mod rules;
pub mod servers;
mod state;
mod superseded;
pub mod teams;
mod toll;
mod tolling;
mod view;

pub use command::{Command, Order, Proof};
pub use region_run::RegionRun;
pub use servers::{FormatRecord, Revision};
pub use state::State;
pub use toll::Toll;
pub use view::Map;

use crate::old::bytes::decode;

/// Applies commands to a saved state.
pub fn fold(saved: Option<&[u8]>, commands: &[Vec<u8>]) -> Option<State> {
    let mut state = saved.map_or_else(|| Some(State::default()), decode)?;
    for command in commands {
        _ = state.apply(decode(command)?);
    }
    Some(state)
}
