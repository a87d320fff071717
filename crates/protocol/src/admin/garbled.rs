//! Mending the words that fail their parity checks, while no client is using the server.
//!
//! | A garbled word of | becomes |
//! |---|---|
//! | an extension's host | its mark again |
//! | a sealed part | FULL again, under the stamp that the part's checksum confirms |
//! | any other slot | EMPTY |
//! | a segment | free |
//!
//! Each is one CAS, so a crash leaves the others to the next repair. A garbled lease word reads as that of a corrupt
//! seat, and is repaired as one.

use crate::connection::CasOp;
use crate::layout::{Layout, Slot, SlotState, is_garbled};
use crate::ring::SlotRef;
use crate::{Connection, Fault, planted};

/// The CAS that mends a garbled slot, and whether that may discard a part. `missing` are the pages that are in no
/// other place, in rising order.
pub(super) async fn mend_slot(
    conn: &Connection,
    at: SlotRef,
    missing: &[u32],
) -> Result<(CasOp, bool), Fault> {
    let (layout, address) = (&conn.layout, conn.layout.slot(at.slot));
    let from = conn.read_words("repair", address, 1).await?[0];
    let mend = |to| CasOp { step: "repair", address, from, to };
    let empty = |stamp| mend(Slot { state: SlotState::Empty, stamp }.word());
    if at.slot < layout.slots() {
        // The flip may have hit the stamp, and no giver has had a later one than the tail's.
        let lane = at.slot / layout.lane_len;
        return Ok((empty(layout.locate(lane, conn.lanes()[lane as usize].tail).1), false));
    } else if Layout::is_marked(from) {
        return Ok((mend(Layout::MARK), false));
    }
    let originals =
        (0..u64::BITS).map(|bit| SlotRef { word: Slot::from_word(from ^ 1 << bit), ..at });
    let sealed = Vec::from_iter(originals.clone().filter(|it| it.word.state == SlotState::Full));
    for (original, part) in sealed.iter().zip(conn.read_parts("repair", &sealed).await?) {
        let is_missing = |page: &u32| missing.binary_search(page).is_ok();
        if part.is_some_and(|it| it.pages.iter().all(is_missing))
            && !planted!("garbled-part-is-discarded")
        {
            return Ok((mend(original.word.word()), false));
        }
    }
    Ok((empty(at.word.stamp), originals.clone().all(|it| it.word.state != SlotState::Empty)))
}

/// Frees the segments whose owner words are garbled. No ledger that can be read lies in one.
pub(super) async fn free_segments(conn: &Connection) -> Result<(), Fault> {
    let owners = conn.read_words("repair", conn.layout.owner(0), conn.layout.segments).await?;
    let free = |(at, from)| CasOp { step: "repair", address: conn.layout.owner(at), from, to: 0 };
    let garbled = (0..).zip(owners).filter(|&(_, word)| is_garbled(word));
    conn.cas_all(&Vec::from_iter(garbled.map(free))).await.map(drop)
}
