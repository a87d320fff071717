//! Version 2 of the wardens' log: its state, its commands, and what each command did.

mod command;
mod groups;
mod inherited;
mod state;
mod view;

use std::collections::BTreeMap;
use std::time::Duration;

use groups::Groups;
use serde::{Deserialize, Serialize};
use state::State;

use crate::old::bytes::{decode, encode};

use crate::old::log_3;
use crate::old::types::Lifetime;

/// The shape of one server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Geometry {
    /// Its pages, batch, lanes and seats.
    counts: [u32; 4],
    /// Its segment length, parcel slots and extensions.
    areas: [u32; 3],
    /// Its lease and quarantine.
    periods: [Duration; 2],
}

/// Applies commands to a saved state, and gives the result as a state of version 3.
pub fn fold(saved: Option<&[u8]>, commands: &[Vec<u8>]) -> Option<log_3::State> {
    let mut state = saved.map_or_else(|| Some(State::default()), decode)?;
    for command in commands {
        _ = state.apply(decode(command)?);
    }
    decode(&convert(&state))
}

/// A struct is encoded as the tuple of its fields.
fn convert(state: &State) -> Vec<u8> {
    let State { map, groups, geometries, runs, era, done } = state;
    let lifetimes = BTreeMap::<usize, Lifetime>::new();
    let geometries = geometries.iter().map(|(at, it)| {
        let (has_wardens_seat, has_grown_groups) = (false, false);
        (at, (it.counts, has_wardens_seat, has_grown_groups, it.areas, it.periods))
    });
    let geometries = BTreeMap::from_iter(geometries);
    let (base, superseded) = (None::<log_3::Revision>, Vec::<log_3::RegionRun>::new());
    let map = (map, base, superseded, log_3::Toll::default());
    let (starts, may_be_old) = (BTreeMap::<(), ()>::new(), false);
    encode(&(
        map,
        convert_groups(groups),
        geometries,
        runs,
        era,
        done,
        lifetimes,
        starts,
        may_be_old,
    ))
}

/// Leaves out the clients' homes, and the keep times of single shares. The start that follows begins each group's anew.
fn convert_groups(old: &Groups) -> impl Serialize {
    let living = BTreeMap::from_iter(old.living.iter().map(|(id, it)| {
        (id, (&it.label, &it.members, &it.shares, it.lost_on, &it.exposure, it.left))
    }));
    let clients =
        BTreeMap::from_iter(old.clients.iter().map(|(id, it)| {
            (id, (it.ticket, &it.groups, it.absent_since, None::<()>, it.heard_at))
        }));
    let (comebacks, forgotten_loss) = (BTreeMap::<(), ()>::new(), None::<()>);
    let emptied = BTreeMap::<(), ()>::new();
    (
        (
            living,
            &old.names,
            &old.shadowed,
            &old.remnants,
            &old.outdated_groups,
            clients,
            &old.servers,
        ),
        (&old.unsurveyed, old.started_at, old.serial, old.has_forgotten, &old.unproven),
        (
            &old.inherited,
            comebacks,
            old.clock,
            old.grace,
            old.serial,
            old.relabelled,
            old.uncoverings,
            forgotten_loss,
            emptied,
        ),
    )
}
