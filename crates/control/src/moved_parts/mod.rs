//! Reading moved parts and their indexes, and marking those parts, for the leader and for an upgrade.

mod naming;

use keelring_verbs::WorkList;

use keelring_protocol::connection::steps;
use keelring_protocol::layout::{
    Forwarding, Index, IndexCopy, Link, PAGE_SIZE, Part, Spot, Strays, short_format,
};
use keelring_protocol::ring::SlotRef;
use keelring_protocol::{Connection, Fault};
pub use naming::name_moved_parts;

/// The most parts that are read in one round trip.
pub const PARTS_AT_ONCE: usize = 512;

pub fn slot_of(spot: Spot) -> SlotRef {
    SlotRef { slot: spot.link.slot, word: spot.link.sealed() }
}

pub fn spot_of(conn: &Connection, at: SlotRef) -> Spot {
    let link = Link { server: conn.server as u16, slot: at.slot, stamp: at.word.stamp.0 };
    Spot { link, format: short_format(conn.layout.format_id) }
}

/// Reads the parts that have these places and nonces. Each is `None` unless it is whole, and still FULL afterwards.
pub async fn fetch(conn: &Connection, wanted: &[(Spot, u64)]) -> Result<Vec<Option<Part>>, Fault> {
    let mut found = Vec::new();
    for wanted in wanted.chunks(PARTS_AT_ONCE) {
        let slots = Vec::from_iter(wanted.iter().map(|(spot, _)| slot_of(*spot)));
        let parts = conn.read_parts(steps::PARCEL_READ, &slots).await?;
        let now = conn.reread_slots(steps::PARCEL_READ, &slots).await?;
        found.extend(parts.into_iter().zip(now).zip(wanted).map(
            |((part, now), &(spot, nonce))| {
                part.filter(|it| it.nonce == nonce && now == slot_of(spot))
            },
        ));
    }
    Ok(found)
}

/// The parts of a copy of an index that are still there, each level before the next.
pub async fn parts_of(conn: &Connection, copy: IndexCopy) -> Result<Vec<(Spot, Part)>, Fault> {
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
pub async fn read_pages(conn: &Connection, pages: &[u32]) -> Result<Vec<u8>, Fault> {
    let mut work = WorkList::labelled(steps::PARCEL_READ);
    work.read_all(pages.iter().map(|&page| (conn.layout.page(page), PAGE_SIZE)));
    Ok(conn.post(work).await?.0)
}

/// Reads one copy, which is `None` if it is damaged.
pub async fn read_index(
    conn: &Connection,
    number: usize,
    copy: IndexCopy,
) -> Result<Option<(Index, Strays)>, Fault> {
    let (parts, mut buckets) = (parts_of(conn, copy).await?, Vec::new());
    let Some((_, root)) = parts.first() else { return Ok(None) };
    for (_, part) in parts.iter().filter(|(_, it)| !it.pages.is_empty()) {
        let bytes = read_pages(conn, &part.pages).await?;
        let decode = |(at, bytes)| Forwarding::decode(number as u16, copy.nonce, at, bytes);
        buckets.extend((buckets.len()..).zip(bytes.chunks(Forwarding::BUCKET_LEN)).map(decode));
    }
    buckets.resize(root.len as usize / Forwarding::BUCKET_LEN, None);
    Ok(buckets
        .into_iter()
        .collect::<Option<Vec<_>>>()
        .map(|it| Forwarding::sort(it.into_iter().flatten())))
}
