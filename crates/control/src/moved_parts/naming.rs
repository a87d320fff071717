//! A moved part's own mark that it *is named*: a committed index has led to it.
//!
//! No copy is freed before the moved part that replaces it has the mark, and no free is confirmed while a marked root is
//! left. So the parts alone say what has moved, and an index is only the quick way to find it.

use keelring_verbs::WorkList;

use super::{PARTS_AT_ONCE, slot_of};
use keelring_protocol::connection::{CasOp, steps};
use keelring_protocol::layout::{Part, SlotState, Spot};
use keelring_protocol::{Connection, Fault};

/// Marks those of these moved parts that are still there. A crash leaves the others to the next leader.
pub async fn name_moved_parts(conn: &Connection, moved_parts: &[Spot]) -> Result<(), Fault> {
    for moved_parts in moved_parts.chunks(PARTS_AT_ONCE) {
        // A CAS loses if a freer has marked that root meanwhile.
        loop {
            let marks = missing_marks(conn, moved_parts).await?;
            if conn.cas_all(&marks).await? == marks.len() {
                break;
            }
        }
    }
    Ok(())
}

async fn missing_marks(conn: &Connection, moved_parts: &[Spot]) -> Result<Vec<CasOp>, Fault> {
    let (step, slots) =
        (steps::PARCEL_READ, Vec::from_iter(moved_parts.iter().copied().map(slot_of)));
    let (bodies, mut work) = (conn.locate_parts(step, &slots).await?, WorkList::labelled(step));
    let reads = Vec::from_iter(bodies.into_iter().map(|at| (at, work.read(at, Part::LEN))));
    let (replies, now) = (conn.post(work).await?, conn.reread_slots(step, &slots).await?);
    let marks = slots.iter().zip(now).zip(reads).filter_map(|((at, now), (address, read))| {
        let body = replies.bytes(read);
        let part = conn.layout.decode_part(at.slot, at.word.stamp, body)?;
        let from = u64::from_le_bytes(*body.first_chunk()?);
        let is_there = now.word.stamp == at.word.stamp && now.word.state != SlotState::Empty;
        let mark = CasOp { step: "root.mark", address, from, to: Part::named(from) };
        (is_there && part.birth.is_some() && !part.is_named).then_some(mark)
    });
    Ok(marks.collect())
}
