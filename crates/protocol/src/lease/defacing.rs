//! Keeps late CASes out of a page that has held a part's body.
//!
//! A CAS that marks or pairs a part can come at any later time. It would win on a word of which the page's next
//! holder has written only the first bytes, if those happen to be the old ones. So whoever finishes a free first
//! inverts the words that such a CAS could expect. The free is committed by then, and its slot still claimed, so
//! readers take the part for freed, and not for damaged.

use super::seat::Seat;
use crate::connection::{CasOp, steps};
use crate::layout::{Layout, Part};
use crate::ring::SlotRef;
use crate::{Connection, Fault, planted};

/// The CASes that deface the body at `address`, even if it has been marked since it was read.
fn defacing(layout: &Layout, claim: SlotRef, address: u64, part: &Part) -> Vec<CasOp> {
    if part.key.is_none() && part.birth.is_none() || planted!("freed-body-stays-intact") {
        return Vec::new();
    }
    let body = layout.encode_part(claim.slot, claim.word.stamp, part);
    let word = |at: u64| u64::from_le_bytes(body.as_chunks().0[at as usize / 8]);
    let mut expected = vec![(0, word(0))];
    if part.birth.is_some() {
        expected.extend([Part::abandoned, Part::named].map(|mark| (0, mark(word(0)))));
    }
    if part.head().is_unpaired() {
        expected.push((Part::TWIN_AT, word(Part::TWIN_AT)));
    }
    let invert = |(at, from): (u64, u64)| CasOp {
        step: "free.deface",
        address: address + at,
        from,
        to: !from,
    };
    expected.into_iter().map(invert).collect()
}

impl Seat {
    /// Has the body in this page defaced, if the next commit covers the claim.
    pub(crate) fn deface_after_commit(
        &mut self,
        layout: &Layout,
        claim: SlotRef,
        page: u32,
        part: &Part,
    ) {
        self.transaction
            .defacing
            .insert(claim.slot, defacing(layout, claim, layout.page(page), part));
    }
}

/// The CASes that a dead client may have left undone, behind these committed moves.
pub(super) async fn left_by(conn: &Connection, moves: &[SlotRef]) -> Result<Vec<CasOp>, Fault> {
    let is_free = |at: &SlotRef| conn.layout.is_extended(at.slot) && !at.word.is_filling();
    let frees = Vec::from_iter(moves.iter().copied().filter(is_free));
    if frees.is_empty() {
        return Ok(Vec::new());
    }
    // The addresses come first. If a slot then still leads to the freed part, they were that part's.
    let addresses = conn.locate_parts(steps::ADOPT_READ, &frees).await?;
    let parts = conn.read_parts(steps::ADOPT_READ, &frees).await?;
    let deface = |((claim, address), part): (_, Option<Part>)| {
        Some(defacing(&conn.layout, claim, address, &part?))
    };
    Ok(frees.into_iter().zip(addresses).zip(parts).filter_map(deface).flatten().collect())
}
