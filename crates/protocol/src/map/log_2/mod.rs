//! Version 2 of the wardens' log: its state, its commands, and what each command did.
//!
//! A log means what the code that wrote it made of it, so the modules below are frozen. Fix no bug in them.
//! Only [`convert`] follows today's state. Before you change a type of `layout` that they use, copy it here.

mod command;
mod groups;
mod inherited;
mod rules;
mod servers;
mod state;
mod teams;
mod view;

use state::State;

use crate::council::{decode, encode};

/// Applies commands to a saved state, and gives the bytes of today's state.
pub(super) fn fold(saved: Option<&[u8]>, commands: &[Vec<u8>]) -> Option<Vec<u8>> {
    let mut state = saved.map_or_else(|| Some(State::default()), decode)?;
    for command in commands {
        _ = state.apply(decode(command)?);
    }
    Some(convert(&state))
}

/// A struct is encoded as the tuple of its fields. Today's state has the same fields.
fn convert(state: &State) -> Vec<u8> {
    let State { map, groups, geometries, runs, era, done } = state;
    encode(&(map, groups, geometries, runs, era, done))
}
