//! A cheap summary of a server that is in use. The counts of pages are those that the clients wrote
//! with their last commits, so they may lag.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::client::parcels::{Place, read_labels, read_places};
use crate::connection::CHUNK;
use crate::layout::{
    ClientId, ClientInfo, EXTENSION_LEN, Geometry, GroupId, GroupState, Label, LeaseWord,
    LevelWord, OwnerTag, Part, SeatState, ServerState, Slot, SlotState,
};
use crate::ring::SlotRef;
use crate::{Connection, Fault};

/// The state of one server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct Snapshot {
    /// The server's geometry.
    pub geometry: Geometry,
    /// Whether the server lends pages.
    pub state: ServerState,
    /// Pages that no seat and no group holds.
    pub free: u64,
    /// Pages that seats hold, reserves and outboxes included.
    pub held: u64,
    /// Pages that groups hold.
    pub sealed: u64,
    /// The most slots that the parcel table can grow to.
    pub parcel_slots: u32,
    /// Slots of the parcel table that are not empty.
    pub parcel_slots_used: u32,
    /// Clients can seal into no further group once the server has so many. Repairs and drains can add more.
    pub groups_max: u32,
    /// Slots that a closed generation left tagged.
    #[serde(rename = "slots_set_aside")]
    pub slots_quarantined: u32,
    /// The number of ledger segments.
    pub segments: u32,
    /// The number of segments that a seat owns.
    pub segments_used: u32,
    /// The seats that are not free.
    pub seats: Vec<SeatSnapshot>,
    /// The groups that are live, or whose pages are being given back.
    pub groups: Vec<GroupSnapshot>,
}

/// The state of a group on one server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct GroupSnapshot {
    /// The group's name.
    pub name: String,
    /// Where the group is in its life.
    pub state: GroupState,
    /// The number of the group's parts.
    pub parts: u32,
    /// The pages in those parts. A client that dies while it seals or frees can leave this too low.
    pub pages: u64,
    /// The group's keep time, in seconds. Only the wardens know how much of that has run.
    pub seconds_left: u64,
    /// The name of the client that made the group.
    pub owner: String,
    /// Tells the group from others of its name.
    #[serde(skip)]
    pub id: GroupId,
}

/// The state of one seat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct SeatSnapshot {
    /// The seat's number.
    pub seat: u16,
    /// Where the seat is in its life.
    pub state: SeatState,
    /// A number that rises each time that the seat changes hands or sessions.
    #[serde(rename = "tenure")]
    pub generation: u16,
    /// A number that rises with each renewal.
    #[serde(rename = "beat")]
    pub heartbeat: u16,
    /// The name that the seat's client chose.
    pub name: String,
    /// The id that tells the seat's client from others of the same name.
    pub id: ClientId,
    /// The highest level of the region's format that the seat's client understands, unless it has yet to say.
    pub level: Option<u8>,
    /// The pages that the seat holds.
    pub held: u64,
    /// The pages that the seat's holder has taken from the ring.
    pub took: u64,
    /// The pages that the seat's holder has given to the ring.
    pub gave: u64,
}

/// Reads a server's words and client infos, and the parts of groups that are ending, but no batches or ledgers.
pub async fn snapshot(conn: &Connection) -> Result<Snapshot, Fault> {
    let (layout, geometry) = (&conn.layout, conn.layout.geometry);
    let slots = conn.read_words("survey", layout.slot(0), conn.slots_in_use()).await?;
    let owners = conn.read_words("survey", layout.owner(0), layout.segments).await?;
    let lease_words = conn.read_lease_words("survey").await?;
    let seats = seats(conn, &lease_words).await?;

    let lease_word = |owner_tag: &OwnerTag| lease_words.get(usize::from(owner_tag.seat));
    let closed = |owner_tag: &OwnerTag| {
        lease_word(owner_tag).is_some_and(|lease_word| lease_word.has_closed(owner_tag.generation))
    };
    let slots = slots.into_iter().map(Slot::from_word);
    let owners = owners.into_iter().filter_map(OwnerTag::from_owner);
    let table = (0..).zip(slots.clone()).skip(layout.slots() as usize);
    let table = table.filter(|(_, word)| word.state != SlotState::Empty);
    let mut table: Vec<_> = table.map(|(slot, word)| SlotRef { slot, word }).collect();
    let (mut extended, mut parcel_slots) = (Vec::new(), geometry.parts_max());
    if conn.groups_used() > 0 {
        extended = conn.read_extended("survey", |word| word.state != SlotState::Empty).await?;
        // After an upgrade, old parts may lie where extensions would be.
        let marked = conn.read_marks("survey", geometry.extensions).await?.len() as u32;
        parcel_slots -= EXTENSION_LEN * (geometry.extensions - marked);
        parcel_slots += table.iter().filter(|at| at.slot >= layout.host(0)).count() as u32;
    }
    table.extend(&extended);
    let slots = slots.chain(extended.iter().map(|at| at.word));
    let groups = groups(conn, &table).await?;
    let sealed = groups.iter().map(|group| group.pages).sum();
    let held = seats.iter().map(|seat| seat.held).sum();
    Ok(Snapshot {
        geometry,
        state: conn.settings_word().state(),
        free: u64::from(geometry.pages).saturating_sub(held).saturating_sub(sealed),
        held,
        sealed,
        parcel_slots,
        parcel_slots_used: table.len() as u32,
        groups_max: layout.client_groups,
        slots_quarantined: slots.filter_map(Slot::owner_tag).filter(closed).count() as u32,
        segments: layout.segments,
        segments_used: owners.count() as u32,
        seats,
        groups,
    })
}

/// Brings the pages of seats and live groups up to date. That reads no slot words, of which a large server has megabytes.
pub async fn refresh(conn: &Connection, old: Snapshot) -> Result<Snapshot, Fault> {
    conn.read_counters().await?;
    let seats = seats(conn, &conn.read_lease_words("survey").await?).await?;
    let mut groups = groups(conn, &[]).await?;
    let before = BTreeMap::from_iter(old.groups.iter().map(|group| (group.id, group)));
    for (before, group) in groups.iter_mut().filter_map(|it| Some((before.get(&it.id)?, it))) {
        group.parts = before.parts;
        group.pages = if group.state == GroupState::Ending { before.pages } else { group.pages };
    }
    let held = seats.iter().map(|seat| seat.held).sum();
    let sealed = groups.iter().map(|group| group.pages).sum();
    let free = u64::from(old.geometry.pages).saturating_sub(held).saturating_sub(sealed);
    Ok(Snapshot { state: conn.settings_word().state(), free, held, sealed, seats, groups, ..old })
}

async fn seats(conn: &Connection, lease_words: &[LeaseWord]) -> Result<Vec<SeatSnapshot>, Fault> {
    let geometry = conn.layout.geometry;
    let in_use = lease_words
        .iter()
        .rposition(|lease_word| lease_word.state != SeatState::Free)
        .map_or(0, |i| i + 1);
    let infos = conn.read_client_infos("survey", in_use).await?;
    let holders = conn.read_holders("survey", in_use).await?;
    let levels = conn.read_words("survey", conn.layout.level(0), in_use as u32).await?;

    let mut seats = Vec::new();
    for ((seat, lease_word), info) in (0..).zip(lease_words).zip(infos) {
        let ClientInfo { held, took, gave, name, id } = info;
        let held = if lease_word.log_tail == 0 { 0 } else { held.min(geometry.pages.into()) };
        let (state, generation, heartbeat) =
            (lease_word.state, lease_word.generation, lease_word.heartbeat);
        if state != SeatState::Free {
            seats.push(SeatSnapshot {
                seat,
                state,
                generation,
                heartbeat,
                name,
                id,
                level: LevelWord(levels[usize::from(seat)]).level_of(holders[usize::from(seat)]),
                held,
                took,
                gave,
            });
        }
    }
    Ok(seats)
}

/// The groups of a server whose parcel table has these slots in use.
async fn groups(conn: &Connection, table: &[SlotRef]) -> Result<Vec<GroupSnapshot>, Fault> {
    let mut parts = BTreeMap::<u16, u32>::new();
    table.iter().for_each(|slot| *parts.entry(slot.word.stamp.group()).or_default() += 1);
    let mut places = read_places(conn).await?;
    places.retain(|place| place.word.state != GroupState::Free);
    // A free lowers a group's count before its commit, which may lose. So the pages of a group that is
    // ending are counted in its parts.
    let ending = places.iter().filter(|place| {
        place.word.state == GroupState::Ending && !crate::planted!("ending-counts-as-free")
    });
    let mut left: BTreeMap<u16, u64> = ending.map(|place| (place.number, 0)).collect();
    let ending = table.iter().filter(|at| left.contains_key(&at.word.stamp.group()));
    for slots in Vec::from_iter(ending.copied()).chunks(CHUNK / Part::LEN) {
        for (at, part) in slots.iter().zip(conn.read_parts("survey", slots).await?) {
            let body = u64::from(conn.layout.is_extended(at.slot));
            let pages = part.map_or(0, |part| part.pages.len() as u64 + body);
            *left.entry(at.word.stamp.group()).or_default() += pages;
        }
    }
    let group = |(place, label): (&Place, Option<Label>)| GroupSnapshot {
        name: label.as_ref().map(|it| it.name.clone()).unwrap_or_default(),
        state: place.word.state,
        parts: parts.get(&place.number).copied().unwrap_or(0),
        pages: left
            .get(&place.number)
            .copied()
            .unwrap_or(place.pages())
            .min(conn.layout.geometry.pages.into()),
        seconds_left: label.as_ref().map_or(0, |it| it.keep.as_secs()),
        owner: label.map(|it| it.owner).unwrap_or_default(),
        id: place.word.group,
    };
    Ok(places.iter().zip(read_labels(conn, &places).await?).map(group).collect())
}
