//! Format 11 did not mark the guests that its indexes lead to.

use std::collections::{BTreeMap, BTreeSet};

use crate::admin::guests::{PARTS_AT_ONCE, name_guests, read_index, spot_of};
use crate::admin::upgrade::survey::Member;
use crate::admin::upgrade::{ChangeError, on_each};
use crate::connection::steps;
use crate::layout::{Spot, short_format};
use crate::map::Map;
use crate::{Connection, Fault, planted};

fn has(conn: &Connection, spot: Spot) -> bool {
    spot.server() == conn.server && spot.format == short_format(conn.layout.format_id)
}

/// A server's guests from some shelves.
async fn guests_from(conn: &Connection, shelves: &BTreeSet<usize>) -> Result<Vec<Spot>, Fault> {
    let (mut table, mut guests) = (conn.read_table(steps::ORPHANS).await?, Vec::new());
    table.retain(|at| !at.word.is_filling());
    for slots in table.chunks(PARTS_AT_ONCE) {
        for (&at, part) in slots.iter().zip(conn.read_parts(steps::ORPHANS, slots).await?) {
            let birth = part.and_then(|it| it.birth).filter(|it| shelves.contains(&it.server()));
            guests.extend(birth.map(|_| spot_of(conn, at)));
        }
    }
    Ok(guests)
}

/// Marks them, so that they outlast a loss of their index before the first leader has read it.
/// If an index cannot be read, nothing proves that any guest of its shelf is garbage. So all those are marked.
pub(super) async fn mark(
    due: &mut [Member],
    done: &mut [Member],
    map: &Map,
) -> Result<(), ChangeError> {
    let read = async |it: &mut Member| {
        let (conn, mut indexes) = (it.reader().await?, Vec::new());
        for (&number, shelf) in map.shelves() {
            for &copy in shelf.latest().iter().filter(|it| has(&conn, it.root)) {
                indexes.extend(read_index(&conn, number, copy).await?.map(|it| (number, it.0)));
            }
        }
        Ok(indexes)
    };
    let indexes = [on_each(due, usize::MAX, &read).await?, on_each(done, usize::MAX, &read).await?];
    let indexes = BTreeMap::from_iter(indexes.into_iter().flatten().flatten());
    let unread =
        map.shelves().iter().filter(|(at, it)| !it.index.is_empty() && !indexes.contains_key(at));
    let unread = BTreeSet::from_iter(unread.map(|(&at, _)| at));
    let name = async |it: &mut Member| {
        let (conn, guests) = (it.reader().await?, indexes.values().flat_map(BTreeMap::values));
        let mut guests = Vec::from_iter(guests.copied().filter(|&it| has(&conn, it)));
        if !unread.is_empty() && !planted!("upgrade-needs-the-index") {
            guests.extend(guests_from(&conn, &unread).await?);
        }
        name_guests(&conn, &guests).await
    };
    on_each(due, usize::MAX, name).await.map(drop)
}
