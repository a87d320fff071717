//! A quick look at a server in use. Its figures are the clients' own, and may lag.

use serde::Serialize;

use crate::layout::{ClientId, ClientInfo, Geometry, OwnerTag, SeatState, ServerState, Slot};
use crate::{Connection, Fault};

/// How a server stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct Snapshot {
    /// Its shape.
    pub geometry: Geometry,
    /// Whether it lends pages.
    pub state: ServerState,
    /// Pages that no seat holds.
    pub free: u64,
    /// Pages that seats hold, reserves and outboxes included.
    pub held: u64,
    /// Slots that a closed generation left tagged.
    #[serde(rename = "slots_set_aside")]
    pub slots_quarantined: u32,
    /// Ledger segments.
    pub segments: u32,
    /// Those that a seat owns.
    pub segments_used: u32,
    /// The seats that are not free.
    pub seats: Vec<SeatSnapshot>,
}

/// How a seat stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct SeatSnapshot {
    /// Its number.
    pub seat: u16,
    /// Where it is in its life.
    pub state: SeatState,
    /// Rises each time that it changes hands or sessions.
    #[serde(rename = "tenure")]
    pub generation: u16,
    /// Rises with each renewal.
    #[serde(rename = "beat")]
    pub heartbeat: u16,
    /// The name that its client chose.
    pub name: String,
    /// Tells its client from others of the same name.
    pub id: ClientId,
    /// Pages that it holds.
    pub held: u64,
    /// Pages that its holder has taken from the ring.
    pub took: u64,
    /// Pages that its holder has given to the ring.
    pub gave: u64,
}

/// Reads a server's words and client infos, but no batches or ledgers.
pub async fn snapshot(conn: &Connection) -> Result<Snapshot, Fault> {
    let (layout, geometry) = (&conn.layout, conn.layout.geometry);
    let slots = conn.read_words("survey", layout.slot(0), layout.slots()).await?;
    let owners = conn.read_words("survey", layout.owner(0), layout.segments).await?;
    let lease_words = conn.read_lease_words("survey").await?;
    let in_use = lease_words
        .iter()
        .rposition(|lease_word| lease_word.state != SeatState::Free)
        .map_or(0, |i| i + 1);
    let infos = conn.read_client_infos("survey", in_use).await?;

    let mut seats = Vec::new();
    for ((seat, lease_word), info) in (0..).zip(&lease_words).zip(infos) {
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
                held,
                took,
                gave,
            });
        }
    }

    let lease_word = |owner_tag: &OwnerTag| lease_words.get(usize::from(owner_tag.seat));
    let closed = |owner_tag: &OwnerTag| {
        lease_word(owner_tag).is_some_and(|lease_word| lease_word.has_closed(owner_tag.generation))
    };
    let slots = slots.into_iter().map(Slot::from_word);
    let owners = owners.into_iter().filter_map(OwnerTag::from_owner);
    let held = seats.iter().map(|seat| seat.held).sum();
    Ok(Snapshot {
        geometry,
        state: conn.settings_word().state(),
        free: u64::from(geometry.pages).saturating_sub(held),
        held,
        slots_quarantined: slots.filter_map(Slot::owner_tag).filter(closed).count() as u32,
        segments: layout.segments,
        segments_used: owners.count() as u32,
        seats,
    })
}
