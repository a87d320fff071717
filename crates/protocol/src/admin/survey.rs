//! A quick look at a server in use. Its figures are the clients' own, and may lag.

use serde::Serialize;

use crate::layout::{Geometry, Mark, Nameplate, SeatState, Slot};
use crate::{Fault, Remote};

/// How a server stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Survey {
    /// Its shape.
    pub geometry: Geometry,
    /// Pages that no seat holds.
    pub free: u64,
    /// Pages that seats hold, reserves and outboxes included.
    pub held: u64,
    /// Slots that a closed tenure left marked.
    pub slots_set_aside: u32,
    /// Ledger segments.
    pub segments: u32,
    /// Those that a seat owns.
    pub segments_used: u32,
    /// The seats that are not vacant.
    pub seats: Vec<SeatSurvey>,
}

/// How a seat stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SeatSurvey {
    /// Its number.
    pub seat: u16,
    /// Where it is in its life.
    pub state: SeatState,
    /// Rises each time that it changes hands or sessions.
    pub tenure: u16,
    /// Rises with each renewal.
    pub beat: u16,
    /// The name that its client chose.
    pub name: String,
    /// Pages that it holds.
    pub held: u64,
    /// Pages that its holder has taken from the ring.
    pub took: u64,
    /// Pages that its holder has given to the ring.
    pub gave: u64,
}

/// Reads a server's words and nameplates, but no batches or ledgers.
pub async fn survey(remote: &Remote) -> Result<Survey, Fault> {
    let (layout, geometry) = (&remote.layout, remote.layout.geometry);
    let slots = remote.read_words("survey", layout.slot(0), layout.slots()).await?;
    let owners = remote.read_words("survey", layout.owner(0), layout.segments).await?;
    let roots = remote.read_roots("survey").await?;
    let in_use =
        roots.iter().rposition(|root| root.state != SeatState::Vacant).map_or(0, |i| i + 1);
    let words = (in_use * Nameplate::LEN / 8) as u32;
    let plates = remote.read_words("survey", layout.nameplate(0), words).await?;
    let plates: Vec<u8> = plates.into_iter().flat_map(u64::to_le_bytes).collect();

    let mut seats = Vec::new();
    for ((seat, root), plate) in (0..).zip(&roots).zip(plates.chunks(Nameplate::LEN)) {
        let Nameplate { held, took, gave, name } = Nameplate::decode(plate).unwrap_or_default();
        let held = if root.newest == 0 { 0 } else { held.min(geometry.pages.into()) };
        let (state, tenure, beat) = (root.state, root.tenure, root.beat);
        if state != SeatState::Vacant {
            seats.push(SeatSurvey { seat, state, tenure, beat, name, held, took, gave });
        }
    }

    let root = |mark: &Mark| roots.get(usize::from(mark.seat));
    let closed = |mark: &Mark| root(mark).is_some_and(|root| root.has_closed(mark.tenure));
    let slots = slots.into_iter().map(Slot::from_word);
    let owners = owners.into_iter().filter_map(Mark::from_owner);
    let held = seats.iter().map(|seat| seat.held).sum();
    Ok(Survey {
        geometry,
        free: u64::from(geometry.pages).saturating_sub(held),
        held,
        slots_set_aside: slots.filter_map(Slot::mark).filter(closed).count() as u32,
        segments: layout.segments,
        segments_used: owners.count() as u32,
        seats,
    })
}
