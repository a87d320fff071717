//! In format 11, only an index said which copies of a moved part count. Today the parts say that themselves, so that
//! a lost index can be rebuilt. So an upgrade marks the guests that the indexes lead to, and the roots that a free
//! has left behind on a silent server.

use std::collections::{BTreeMap, BTreeSet};

use crate::survey::Member;
use crate::{ChangeError, Unindexed, on_each};
use keelring_control::guests::{PARTS_AT_ONCE, name_guests, read_index, slot_of, spot_of};
use keelring_protocol::client::parcels::read_place;
use keelring_protocol::connection::{CasOp, steps};
use keelring_protocol::layout::{Index, Part, SlotState, Spot, short_format};
use keelring_protocol::map::{self, Map};
use keelring_protocol::{Connection, Fault, Unusable, planted};

/// The parts that are to be marked.
pub(super) struct Marks {
    guests: Vec<Spot>,
    /// Roots that still lie where they were sealed, although their parcels have been freed.
    freed: Vec<Spot>,
}

fn has(conn: &Connection, spot: Spot) -> bool {
    spot.server() == conn.server && spot.format == short_format(conn.layout.format_id)
}

/// Those of a server's parts that are wanted.
async fn scan(
    conn: &Connection,
    is_wanted: impl Fn(Spot, &Part) -> bool,
) -> Result<Vec<(Spot, Part)>, Fault> {
    let (mut table, mut found) = (conn.read_table(steps::ORPHANS).await?, Vec::new());
    table.retain(|at| !at.word.is_filling());
    for slots in table.chunks(PARTS_AT_ONCE) {
        let parts = slots.iter().zip(conn.read_parts(steps::ORPHANS, slots).await?);
        let parts = parts.filter_map(|(&at, part)| Some((spot_of(conn, at), part?)));
        found.extend(parts.filter(|(spot, part)| is_wanted(*spot, part)));
    }
    Ok(found)
}

/// Runs a step on the servers of both kinds, and gathers what it finds.
async fn gather<T>(
    servers: [&mut [Member]; 2],
    step: impl AsyncFn(&Connection) -> Result<Vec<T>, Fault>,
) -> Result<Vec<T>, ChangeError> {
    let mut found = Vec::new();
    for members in servers {
        let each = on_each(members, usize::MAX, async |it| step(&it.reader().await?).await);
        found.extend(each.await?.into_iter().flatten());
    }
    Ok(found)
}

impl Marks {
    /// Finds them on the servers that are `due`, and changes nothing.
    pub async fn find(
        (due, done): (&mut [Member], &mut [Member]),
        map: &Map,
        unindexed: Unindexed,
    ) -> Result<Marks, ChangeError> {
        let indexes = gather([due, done], async |conn| {
            let mut indexes = Vec::new();
            for (&number, shelf) in map.shelves() {
                for &copy in shelf.latest().iter().filter(|it| has(conn, it.root)) {
                    indexes.extend(read_index(conn, number, copy).await?.map(|it| (number, it.0)));
                }
            }
            Ok(indexes)
        });
        let indexes = BTreeMap::from_iter(indexes.await?);
        let is_unread =
            |at: &usize| !map.shelves()[at].index.is_empty() && !indexes.contains_key(at);
        let unread = BTreeSet::from_iter(map.shelves().keys().copied().filter(is_unread));
        let places = Index::from_iter(indexes.into_values().flatten());

        // Without its index, nothing tells a guest from garbage, nor a root from one that was replaced and freed.
        let is_doubtful = |spot: Spot, part: &Part| match part.birth {
            Some(birth) => unread.contains(&birth.server()),
            None => unread.contains(&spot.server()) && map.shelves()[&spot.server()].has_strays,
        };
        let is_replaced = |spot: Spot, part: &Part| {
            part.birth.is_none()
                && part.key.is_some()
                && places.contains_key(&part.head().name(spot))
        };
        let parts = gather([due, &mut []], async |conn| match map.shelves().is_empty() {
            true => Ok(Vec::new()),
            false => scan(conn, |at, it| is_doubtful(at, it) || is_replaced(at, it)).await,
        });
        let (doubtful, replaced): (Vec<_>, Vec<_>) =
            parts.await?.into_iter().partition(|(spot, part)| is_doubtful(*spot, part));
        if !doubtful.is_empty() && unindexed == Unindexed::Refuse && !planted!("upgrade-guesses") {
            return Err(refusal(map, &unread));
        }
        let kept = doubtful.iter().filter(|_| !planted!("upgrade-needs-the-index"));
        let guests = kept.map(|(spot, _)| spot).chain(places.values()).copied().collect();
        let freed = gather([due, done], async |conn| freed(conn, map, &places, &replaced).await);
        Ok(Marks { guests, freed: freed.await? })
    }

    /// Marks those of one server.
    pub async fn make(&self, conn: &Connection) -> Result<(), Fault> {
        let own = |all: &[Spot]| Vec::from_iter(all.iter().copied().filter(|&it| has(conn, it)));
        name_guests(conn, &own(&self.guests)).await?;
        for roots in own(&self.freed).chunks(PARTS_AT_ONCE) {
            let slots = Vec::from_iter(roots.iter().copied().map(slot_of));
            let addresses = conn.locate_parts(steps::ORPHANS, &slots).await?;
            let parts = slots.iter().zip(conn.read_parts(steps::ORPHANS, &slots).await?);
            let marks = parts.zip(addresses).filter_map(|((at, part), address)| {
                let part = part.filter(|it| !it.is_abandoned)?;
                let body = conn.layout.encode_part(at.slot, at.word.stamp, &part);
                let from = u64::from_le_bytes(*body.first_chunk()?);
                Some(CasOp { step: "root.mark", address, from, to: Part::abandoned(from) })
            });
            conn.cas_all(&Vec::from_iter(marks)).await?;
        }
        Ok(())
    }
}

/// Those of the `replaced` roots whose guests have been freed on this server.
async fn freed(
    conn: &Connection,
    map: &Map,
    places: &Index,
    replaced: &[(Spot, Part)],
) -> Result<Vec<Spot>, Fault> {
    let guest = |(root, part): &(Spot, Part)| places[&part.head().name(*root)];
    let replaced = Vec::from_iter(replaced.iter().filter(|it| has(conn, guest(it))));
    if replaced.is_empty() || planted!("upgrade-leaves-freed-roots") {
        return Ok(Vec::new());
    }
    let slots = Vec::from_iter(replaced.iter().map(|it| slot_of(guest(it))));
    let (now, mut freed) = (conn.reread_slots(steps::ORPHANS, &slots).await?, Vec::new());
    for ((&(root, part), then), now) in replaced.iter().zip(slots).zip(now) {
        let is_gone = now.word.stamp != then.word.stamp || now.word.state == SlotState::Empty;
        // A repair may have discarded the guest. A mark would then free its twin.
        let place = then.word.stamp.group();
        if is_gone && (part.pair.is_none() || !read_place(conn, place).await?.word.is_damaged) {
            freed.push(*root);
        }
    }
    // Today's wardens may be at work here. They publish a new index before they free a guest that they have moved.
    conn.read_counters().await?;
    let now = map::load(conn).await?.map;
    match now.revision() > map.revision() && now.shelves() != map.shelves() {
        true => Err(Unusable::Contested.into()),
        false => Ok(freed),
    }
}

fn refusal(map: &Map, unread: &BTreeSet<usize>) -> ChangeError {
    let copies = unread.iter().flat_map(|at| map.shelves()[at].latest());
    let hosts = BTreeSet::from_iter(copies.map(|it| it.root.server()));
    let [unread, hosts] = [unread, &hosts].map(Vec::from_iter);
    ChangeError::Refused(format!(
        "no copy can be read of the index of the parcels that were moved off servers {unread:?}, so \
         nothing says which of those were freed. Nothing was changed. The copies were on servers \
         {hosts:?}; start their nodes, and leave out --lost. If the copies are gone for good, add \
         --without-indexes, which keeps every moved parcel and may bring back a freed one"
    ))
}
