//! What stands in the way of a drain, and what a drain stands in the way of.

use keelring::admin::{ServerState, Settings};

use crate::output::pages_text;
use crate::view::PoolView;

/// Whether a parcel can get two copies on the servers that lend, apart from one that is `leaving`.
pub fn lends_two_racks(settings: &Settings, leaving: Option<usize>) -> bool {
    let lends =
        |&it: &usize| settings.server_state(it) == ServerState::Active && Some(it) != leaving;
    let mut lenders = settings.members().filter(lends);
    lenders.next().is_some_and(|first| lenders.any(|other| settings.are_apart(first, other)))
}

/// What the drains that are under way have led to or wait for, each with its remedy.
pub fn troubles(settings: &Settings, view: &PoolView) -> Vec<(String, &'static str)> {
    let mut troubles = Vec::new();
    let is_parted = |one| settings.members().any(|other| settings.are_apart(one, other));
    if !lends_two_racks(settings, None) && settings.members().next().is_some_and(is_parted) {
        troubles.push((
            "a drain has left only one rack that lends, so no parcel gets two copies, and pairs cannot move".into(),
            "add a server in another rack, or call the drain off with `keelring server add`",
        ));
    }
    let (draining, lending): (Vec<_>, Vec<_>) =
        view.usages().map(|it| it.1).partition(|usage| usage.draining);
    let sealed: u64 = draining.iter().map(|it| it.sealed).sum();
    let free: u64 = lending.iter().map(|it| it.free).sum();
    if sealed > free {
        troubles.push((
            format!(
                "the draining servers' parcels take {}, and the other servers that answer have room for {}",
                pages_text(sealed),
                pages_text(free)
            ),
            "add a server, wait for jobs to end, or call the drain off with `keelring server add`",
        ));
    }
    troubles
}
