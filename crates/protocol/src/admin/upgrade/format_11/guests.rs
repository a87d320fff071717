//! Format 11 did not mark the guests that its indexes lead to.

use std::collections::BTreeMap;

use crate::Connection;
use crate::admin::guests::{name_guests, read_index};
use crate::admin::upgrade::survey::Member;
use crate::admin::upgrade::{ChangeError, on_each};
use crate::layout::{Spot, short_format};
use crate::map::Map;

fn has(conn: &Connection, spot: Spot) -> bool {
    spot.server() == conn.server && spot.format == short_format(conn.layout.format_id)
}

/// Marks them, so that they outlast a loss of their index before the first leader has read it.
pub(super) async fn mark(servers: &mut [Member], map: &Map) -> Result<(), ChangeError> {
    let read = async |it: &mut Member| {
        let (conn, mut indexes) = (it.reader().await?, Vec::new());
        for (&number, shelf) in map.shelves() {
            for &copy in shelf.latest().iter().filter(|it| has(&conn, it.root)) {
                indexes.extend(
                    read_index(&conn, (number, shelf), copy).await?.map(|it| (number, it.0)),
                );
            }
        }
        Ok(indexes)
    };
    let indexes =
        BTreeMap::from_iter(on_each(servers, usize::MAX, read).await?.into_iter().flatten());
    let name = async |it: &mut Member| {
        let (conn, guests) = (it.reader().await?, indexes.values().flat_map(BTreeMap::values));
        name_guests(&conn, &Vec::from_iter(guests.copied().filter(|&it| has(&conn, it)))).await
    };
    on_each(servers, usize::MAX, name).await.map(drop)
}
