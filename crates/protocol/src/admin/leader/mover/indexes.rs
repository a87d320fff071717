//! The shelves' indexes, as the leader keeps them in its memory.

use std::collections::{BTreeMap, BTreeSet};

use keelring_verbs::WorkList;

use super::sight::{Sight, fetch, slot_of};
use crate::connection::steps;
use crate::layout::{Index, IndexCopy, Name, PAGE_SIZE, Part, ServerState, Shelf, SlotState, Spot};
use crate::{Connection, Fault, planted};

#[derive(Default)]
pub(super) struct Indexes {
    /// The index of each shelf that could be read, and how many entries its stored copies have.
    pub loaded: BTreeMap<usize, (Index, usize)>,
    /// The shelves that have a damaged copy, and those that have no other left.
    pub damaged: BTreeSet<usize>,
    lost: BTreeSet<usize>,
}

/// A shelf's index has only silent copies.
pub(super) struct Unread;

/// The parts of a copy of an index that are still there, each level before the next.
pub(super) async fn parts_of(
    conn: &Connection,
    copy: IndexCopy,
) -> Result<Vec<(Spot, Part)>, Fault> {
    let (mut parts, mut level) = (Vec::new(), vec![(copy.root, copy.nonce)]);
    while !level.is_empty() {
        let found = fetch(conn, &level).await?.into_iter().zip(std::mem::take(&mut level));
        for (part, spot) in found.filter_map(|(part, (spot, _))| Some((part?, spot))) {
            level.extend(part.links.iter().map(|&link| (Spot { link, ..spot }, copy.nonce)));
            parts.push((spot, part));
        }
    }
    Ok(parts)
}

/// Reads up to a part's worth of pages.
pub(super) async fn read_pages(conn: &Connection, pages: &[u32]) -> Result<Vec<u8>, Fault> {
    let mut work = WorkList::labelled(steps::PARCEL_READ);
    work.read_all(pages.iter().map(|&page| (conn.layout.page(page), PAGE_SIZE)));
    Ok(conn.post(work).await?.0)
}

/// Reads one copy, which is `None` if it is damaged.
async fn read(
    conn: &Connection,
    (number, shelf): (usize, &Shelf),
    copy: IndexCopy,
) -> Result<Option<Index>, Fault> {
    let mut buckets = Vec::new();
    for (_, part) in parts_of(conn, copy).await?.iter().filter(|(_, it)| !it.pages.is_empty()) {
        let bytes = read_pages(conn, &part.pages).await?;
        let decode = |(at, bytes)| Shelf::decode(number as u16, copy.nonce, at, bytes);
        buckets.extend((buckets.len()..).zip(bytes.chunks(Shelf::BUCKET_LEN)).map(decode));
    }
    buckets.resize(shelf.buckets as usize, None);
    Ok(buckets.into_iter().collect::<Option<Vec<_>>>().map(|it| it.into_iter().flatten().collect()))
}

impl Indexes {
    /// Where a part is, or `None` if it has not moved.
    pub fn find(&self, sight: &Sight, name: Name) -> Result<Option<Spot>, Unread> {
        match self.loaded.get(&name.shelf.into()) {
            None if sight.map.shelves().contains_key(&name.shelf.into()) => Err(Unread),
            loaded => Ok(loaded.and_then(|(index, _)| index.get(&name).copied())),
        }
    }

    /// Reads the indexes that earlier leaders have written.
    pub async fn load(&mut self, sight: &Sight) {
        for (&number, shelf) in sight.map.shelves() {
            if self.loaded.contains_key(&number) {
                continue;
            }
            let (mut found, mut is_silent) = (shelf.index.is_empty().then(Index::new), false);
            for &copy in shelf.index.iter().filter(|it| !sight.is_lost(it.root)) {
                match async { read(sight.conn(copy.root)?, (number, shelf), copy).await.ok() }.await
                {
                    None => is_silent = true,
                    Some(None) => _ = self.damaged.insert(number),
                    Some(index) => found = index,
                }
            }
            self.lost.extend((found.is_none() && !is_silent).then_some(number));
            self.loaded.extend(
                found.map(|index| (index.len(), index)).map(|(len, index)| (number, (index, len))),
            );
        }
    }

    pub fn entries(&self) -> usize {
        self.loaded.values().map(|(index, _)| index.len()).sum()
    }

    pub fn take_lost(&mut self) -> BTreeSet<usize> {
        std::mem::take(&mut self.lost)
    }

    /// Forgets the guests that have gone. While a stray may bear its name, a freed guest's entry must stay.
    pub async fn prune(&mut self, sight: &Sight, keeps_lost: bool) {
        for (number, (index, _)) in &mut self.loaded {
            if sight.map.shelves().get(number).is_some_and(|it| it.has_strays) {
                continue;
            }
            index.retain(|_, spot| keeps_lost || !sight.is_lost(*spot));
            let mut guests = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
            for (&name, &spot) in index.iter().filter(|(_, spot)| sight.conn(**spot).is_some()) {
                guests
                    .entry(usize::from(spot.link.server))
                    .or_default()
                    .extend([(name, slot_of(spot))]);
            }
            for (server, (names, slots)) in guests {
                let now = sight.conns[&server].reread_slots(steps::ORPHANS, &slots).await;
                for ((name, before), now) in names.iter().zip(slots).zip(now.unwrap_or_default()) {
                    if now.word.stamp != before.word.stamp || now.word.state == SlotState::Empty {
                        index.remove(name);
                    }
                }
            }
        }
    }

    /// The shelves whose indexes are mostly of freed guests, or could lie on better servers.
    pub fn outdated(&self, sight: &Sight) -> BTreeSet<usize> {
        let hosts = sight.index_hosts();
        let best = sight.spread_of(&hosts);
        let must_leave = |it: &IndexCopy| {
            let server = it.root.server();
            sight.map.server_state(server) == ServerState::Draining && !hosts.contains(&server)
        };
        let is_due = |(number, shelf): &(&usize, &Shelf)| {
            self.loaded.get(number).filter(|_| !shelf.has_only_doubts()).is_some_and(
                |(index, stored)| {
                    2 * index.len() <= *stored
                        || self.damaged.contains(number)
                        || shelf.index.iter().any(must_leave)
                        || sight.spread(shelf) < best && !planted!("index-is-never-repaired")
                },
            )
        };
        sight.map.shelves().iter().filter(is_due).map(|(number, _)| *number).collect()
    }
}
