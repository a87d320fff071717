//! Moving parts between the ledger and the parcel table.
//!
//! The table's slots are slots like the ring's, which no ticket names. So a seal is a give and a
//! free is a take, with the same commit, and whoever recovers a seat treats them alike.
//!
//! | step      | seal                                             | free |
//! |-----------|--------------------------------------------------|------|
//! | 1. find   | READ some slots' words                           | the reference says where |
//! | 2. claim  | EMPTY to FILLING; then READ the share's word     | FULL to TAKING; READ the body |
//! | 3. commit | WRITE the body and a record; CAS the lease word  | WRITE a record; CAS the lease word |
//! | 4. finish | FILLING to FULL; then READ the share's word      | TAKING to EMPTY |

use keelring_verbs::WorkList;

use super::ParcelError;
use crate::connection::CasOp;
use crate::layout::{GroupId, GroupState, MOVES_MAX, Part, ShareWord, Slot, SlotState};
use crate::lease::Seat;
use crate::ring::{SlotRef, closed_claims};
use crate::{Branch, Connection, Fault, HeldPage};

/// How many slots a sealer reads at first, and by what factor that grows if none is empty.
const SLOTS_READ: u32 = 64;

/// The most parts that one commit moves. Their pages must fit a record, and a sealer that dies
/// must leave only a small share of the table quarantined.
pub(crate) fn parts_per_commit(conn: &Connection) -> usize {
    let geometry = conn.layout.geometry;
    let by_record = MOVES_MAX * geometry.batch as usize / Part::PAGES_MAX;
    let by_record = by_record.min(conn.pages_allowed() / Part::PAGES_MAX);
    by_record.min(geometry.parcel_slots as usize / 8).clamp(2, MOVES_MAX)
}

/// Seal 1 and 2. A crash after a claim leaves a slot that holds no page, and is quarantined
/// with our seat. Gives the slots for the first so many parts. If there are any, [`seal`] comes next.
pub(crate) async fn claim_for_parts(
    seat: &mut Seat,
    conn: &Connection,
    (group, place): (GroupId, u16),
    count: usize,
) -> Result<Result<Vec<SlotRef>, ParcelError>, Fault> {
    let server = conn.server;
    let empty = seat.keep_during(conn, find_empty_slots(conn, count)).await?;
    if empty.is_empty() {
        conn.took(Branch::TableFull);
        return Ok(Err(ParcelError::TableFull { server }));
    }
    let Some(tag) = seat.prepare_to_claim(conn).await? else { return Ok(Ok(Vec::new())) };
    let (layout, mut work) = (&conn.layout, WorkList::labelled("seal.claim"));
    let state = SlotState::Filling(tag);
    let claim = |at: &SlotRef| {
        let word = Slot { state, stamp: at.word.stamp.next_for_group(place) };
        (work.cas(layout.slot(at.slot), at.word.word(), word.word()), SlotRef { word, ..*at })
    };
    let (found, claims): (Vec<_>, Vec<_>) = empty.iter().map(claim).unzip();
    // The group is read after the claims have landed. So if we find it live, whoever ends it
    // finds our claims, and waits for them. No part can outlive its group.
    work.fence();
    let group_word = work.read_word(layout.group_word(place));
    let (replies, ours) = seat.claim(conn, work, &claims).await?;

    let has_won = found.iter().zip(&empty).map(|(&at, was)| replies.word(at) == was.word.word());
    let won: Vec<_> = has_won.zip(claims).filter_map(|(won, at)| won.then_some(at)).collect();
    ours.filling.clone_from(&won);
    if !ShareWord::from_word(replies.word(group_word)).is(group, GroupState::Live) {
        conn.took(Branch::SealedTooLate);
        return seat.unclaim(conn).await.map(|()| Err(ParcelError::GroupEnded { server }));
    }
    Ok(Ok(won))
}

/// Seal 3 and 4, with each claimed slot and its part. [`Seat::commits`] then says
/// whether the commit won. If the session breaks, it says so after the resume. This gives whether the share
/// was seen live after step 4.
///
/// A crash before the commit leaves the pages in our ledger, and they go back to the ring. A
/// crash after it leaves committed moves, which our reclaimer finishes.
pub(crate) async fn seal(
    seat: &mut Seat,
    conn: &Connection,
    (group, place): (GroupId, u16),
    parts: &[(SlotRef, &Part, &[HeldPage])],
) -> Result<bool, Fault> {
    let (layout, mut work) = (&conn.layout, WorkList::labelled("seal.commit"));
    for (at, part, _) in parts {
        work.write(layout.part(at.slot), &layout.encode_part(at.slot, at.word.stamp, part));
    }
    let pages: Vec<_> = parts.iter().flat_map(|(.., held)| *held).copied().collect();
    if !seat.commit_claims(conn, work, &pages).await? {
        return seat.finish(conn).await.map(|()| false);
    }
    // The group's count only informs. A crash here leaves it too low.
    let mut work = WorkList::labelled("seal.finish");
    work.faa(layout.group_pages(place), pages.len() as u64);
    let word = seat.finish_behind(conn, work, layout.group_word(place)).await?;
    Ok(ShareWord::from_word(word).is(group, GroupState::Live))
}

/// Frees the parts in these FULL slots, whose pages are then in `arrived`. Says of each part whether it
/// is gone, by whoever's doing. If not, another free is under way, or ours could not be committed yet.
///
/// A crash before the commit leaves tagged slots, which the next free makes FULL again once our
/// generation is closed. A crash after it leaves the pages in our ledger.
pub(crate) async fn free(
    seat: &mut Seat,
    conn: &Connection,
    parts: &[SlotRef],
) -> Result<Vec<Result<bool, ParcelError>>, Fault> {
    let Some(tag) = seat.prepare_to_claim(conn).await? else {
        return Ok(vec![Ok(false); parts.len()]);
    };
    let (layout, mut work) = (&conn.layout, WorkList::labelled("free.claim"));
    let state = SlotState::Taking(tag);
    let claims: Vec<_> =
        parts.iter().map(|at| SlotRef { word: Slot { state, ..at.word }, ..*at }).collect();
    let claim = |(at, claim): (&SlotRef, &SlotRef)| {
        work.cas(layout.slot(at.slot), at.word.word(), claim.word.word())
    };
    let found: Vec<_> = parts.iter().zip(&claims).map(claim).collect();
    work.fence();
    let bodies: Vec<_> =
        parts.iter().map(|at| work.read(layout.part(at.slot), Part::LEN)).collect();
    let (replies, ours) = seat.claim(conn, work, &claims).await?;

    // The groups' counts fall along with the commit. If that loses, they are too low.
    let mut work = WorkList::labelled("free.commit");
    let (mut outcomes, mut contenders) = (Vec::new(), Vec::new());
    for ((claim, found), body) in claims.into_iter().zip(found).zip(bodies) {
        let (found, stamp) = (Slot::from_word(replies.word(found)), claim.word.stamp);
        outcomes.push(if found.stamp != stamp || found.state == SlotState::Empty {
            Some(Ok(true))
        } else if found.state != SlotState::Full {
            contenders.push(SlotRef { word: found, ..claim });
            Some(Ok(false))
        } else if let Some(part) = layout.decode_part(claim.slot, stamp, replies.bytes(body)) {
            let pages = part.pages.len() as u64;
            work.faa(layout.group_pages(stamp.group()), pages.wrapping_neg());
            ours.taking.push((claim, part.pages));
            None
        } else {
            ours.unreadable.push(claim);
            Some(Err(ParcelError::Corrupt { server: conn.server }))
        });
    }
    let is_committed = seat.commit_claims(conn, work, &[]).await?;
    seat.finish(conn).await?;
    seat.keep_during(conn, undo_abandoned_frees(conn, &contenders)).await?;
    Ok(outcomes.into_iter().map(|outcome| outcome.unwrap_or(Ok(is_committed))).collect())
}

/// Finds up to `count` empty slots of the table, and at least one if there is any.
async fn find_empty_slots(conn: &Connection, count: usize) -> Result<Vec<SlotRef>, Fault> {
    let (table, mut len) = (conn.layout.table(), 0);
    let slots = table.len() as u32;
    while len < slots {
        len = slots.min(len.max(1) * SLOTS_READ);
        let first = table.start + (conn.pick(slots as usize) as u32 / len * len).min(slots - len);
        let mut empty = conn.read_slots("seal.find", first..first + len).await?;
        empty.retain(|at| at.word.state == SlotState::Empty);
        if !empty.is_empty() {
            // Other sealers may have read the same slots. Start somewhere else than they do.
            let start = conn.pick(empty.len());
            empty.rotate_left(start);
            empty.truncate(count);
            return Ok(empty);
        }
    }
    Ok(Vec::new())
}

/// Makes the slots FULL again whose freers will never commit.
async fn undo_abandoned_frees(conn: &Connection, claims: &[SlotRef]) -> Result<(), Fault> {
    let closed = closed_claims(conn, claims).await?.into_iter();
    let frees = closed.filter(|at| !at.word.is_filling());
    let undos: Vec<CasOp> = frees.map(|at| at.undo(&conn.layout)).collect();
    if conn.cas_all(&undos).await? > 0 {
        conn.took(Branch::FreeUndone);
    }
    Ok(())
}
