//! Makes a body fail its checksum once its pages have left the slot.
//!
//! A slot's word has no checksum. If one flipped bit made an emptied slot FULL again, or made a committed take look
//! abandoned, an intact body would hand its pages out a second time. So whoever finishes a take also *defaces* the
//! body, by a CAS of its first word. The take is committed by then, and its slot still claimed, so readers take a
//! part for freed, and not for damaged. A crash leaves that to the seat's reclaimer.
//!
//! That also keeps late CASes out of a page that has held a part's body. A CAS that marks or pairs a part can come
//! at any later time. It would win on a word of which the page's next holder has written only the first bytes, if
//! those happen to be the old ones. So every word that such a CAS could expect is inverted.

use keelring_verbs::WorkList;

use super::seat::Seat;
use crate::connection::{CasOp, steps};
use crate::layout::{Layout, Part, Slot};
use crate::ring::SlotRef;
use crate::{Connection, Fault, planted};

/// The CASes that deface the part at `address`, even if it has been marked since it was read.
fn defacing(layout: &Layout, claim: SlotRef, address: u64, part: &Part) -> Vec<CasOp> {
    if planted!("freed-body-stays-intact") {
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
    /// Has the part at `address` defaced, if the next commit covers the claim.
    pub(crate) fn deface_after_commit(
        &mut self,
        layout: &Layout,
        claim: SlotRef,
        address: u64,
        part: &Part,
    ) {
        let cas_ops = defacing(layout, claim, address, part).into_iter();
        self.transaction.claims.defacing.extend(cas_ops.map(|cas_op| (claim.slot, cas_op)));
    }
}

/// The CASes that a dead client may have left undone, behind these committed moves.
pub(super) async fn left_by(conn: &Connection, moves: &[SlotRef]) -> Result<Vec<CasOp>, Fault> {
    let takes = moves.iter().filter(|at| !at.word.is_filling());
    let (batches, frees): (Vec<_>, Vec<_>) = takes.partition(|at| at.slot < conn.layout.slots());
    Ok([of_batches(conn, &batches).await?, of_parts(conn, &frees).await?].concat())
}

async fn of_batches(conn: &Connection, takes: &[SlotRef]) -> Result<Vec<CasOp>, Fault> {
    if takes.is_empty() || planted!("reclaimer-leaves-batches-intact") {
        return Ok(Vec::new());
    }
    // The bodies come first. If a slot then still has the take's stamp, no later giver has written there.
    let (layout, mut work) = (&conn.layout, WorkList::labelled(steps::ADOPT_READ));
    let bodies = Vec::from_iter(takes.iter().map(|at| work.read_word(layout.body(at.slot))));
    work.fence();
    let slots = Vec::from_iter(takes.iter().map(|at| work.read_word(layout.slot(at.slot))));
    let replies = conn.post(work).await?;
    let deface = |((take, body), slot): ((&SlotRef, _), _)| {
        let (first, found) = (replies.word(body), Slot::from_word(replies.word(slot)));
        (first != 0 && found.stamp == take.word.stamp).then(|| take.deface(layout, first))
    };
    Ok(takes.iter().zip(bodies).zip(slots).filter_map(deface).collect())
}

async fn of_parts(conn: &Connection, frees: &[SlotRef]) -> Result<Vec<CasOp>, Fault> {
    if frees.is_empty() {
        return Ok(Vec::new());
    }
    // The addresses come first. If a slot then still leads to the freed part, they were that part's.
    let addresses = conn.locate_parts(steps::ADOPT_READ, frees).await?;
    let parts = conn.read_parts(steps::ADOPT_READ, frees).await?;
    let deface = |((&claim, address), part): (_, Option<Part>)| {
        Some(defacing(&conn.layout, claim, address, &part?))
    };
    Ok(frees.iter().zip(addresses).zip(parts).filter_map(deface).flatten().collect())
}
