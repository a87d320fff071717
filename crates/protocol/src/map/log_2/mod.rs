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

use std::collections::BTreeMap;

use groups::Groups;
use serde::Serialize;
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

/// A struct is encoded as the tuple of its fields. The lifetimes are new, and the leader fills them in.
fn convert(state: &State) -> Vec<u8> {
    let State { map, groups, geometries, runs, era, done } = state;
    let lifetimes = BTreeMap::<usize, keelring_verbs::Lifetime>::new();
    let geometries = geometries.iter().map(|(at, it)| {
        // An upgrade sets the last seat aside.
        let (has_wardens_seat, has_grown_groups) = (it.counts[3] > 1, false);
        (at, (it.counts, has_wardens_seat, has_grown_groups, it.areas, it.periods))
    });
    let geometries = BTreeMap::from_iter(geometries);
    let (base, superseded) = (None::<super::Revision>, Vec::<super::RegionRun>::new());
    let map = (map, base, superseded, super::toll::Toll::default());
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
        (living, &old.names, &old.shadowed, &old.remnants, &old.bygones, clients, &old.servers),
        (&old.unsurveyed, old.started_at, old.serial, old.has_forgotten, &old.unproven),
        (
            &old.inherited,
            comebacks,
            old.clock,
            // The jobs have been stopped for the upgrade, and need time to return.
            old.grace.max(super::groups::LONG_GRACE.as_millis() as i64),
            old.serial,
            old.relabelled,
            old.uncoverings,
            forgotten_loss,
            emptied,
        ),
    )
}
