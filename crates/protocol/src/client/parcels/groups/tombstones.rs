//! Clearing away the tombstones of entries that expired with parcels.
//!
//! Such a tombstone matters only to a group of the same name that was made before the expiry, without
//! this server. Once every server has been asked, and each such group has noted the loss, it can go.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::try_join_all;

use super::directory::{look_up, note};
use super::entries::{Entry, read_names, update};
use super::removals::drop_retired;
use super::survey::{Found, Survey};
use crate::layout::{Facts, GroupState, GroupWord};
use crate::map::Map;
use crate::{Connection, Fault};

/// Frees some tombstones of one server. `all` must have a session with every server of the pool. The losses
/// are noted first, so a crash or a fault leaves the tombstones.
pub(super) async fn clear_away(
    conn: &Connection,
    tombstones: &[Entry],
    (settings, all): (&Map, &[Rc<Connection>]),
) -> Result<(), Fault> {
    let names = read_names(conn, tombstones).await?;
    try_join_all(names.iter().flatten().map(|name| tell_namesakes(name, settings, all))).await?;
    let ids = Vec::from_iter(tombstones.iter().map(Entry::id));
    let free = |word: GroupWord| word.becoming(GroupState::Free, Duration::ZERO);
    update(conn, "group.clean", (&ids, GroupState::Quarantined), free).await.map(drop)
}

/// Notes a loss in each open group of this name that has a rival, as its next member would.
async fn tell_namesakes(name: &str, settings: &Map, all: &[Rc<Connection>]) -> Result<(), Fault> {
    let mut survey = Survey { answered: all.to_vec(), ..Survey::default() };
    let lookups = try_join_all(all.iter().map(|conn| look_up(conn, name))).await?;
    for (conn, lookup) in all.iter().zip(lookups) {
        for mut namesake in lookup.namesakes {
            drop_retired(settings, all, &mut namesake.record);
            survey.found.push(Found { conn: conn.clone(), namesake });
        }
    }
    for at in Vec::from_iter(survey.open().cloned()) {
        survey.record = survey.complete(at.identity());
        if let Some(server) = survey.rival() {
            note(&at.conn, at.namesake.entry, Facts::lost_on(server)).await?;
        }
    }
    Ok(())
}
