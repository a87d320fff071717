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
//!
//! The body of an extended part lies in a page, which moves in the same commit as the part's other pages.

use keelring_verbs::WorkList;

use super::ParcelError;
use super::vacancies::{Reach, find_empty_slots};
use crate::connection::CasOp;
use crate::layout::{
    Copies, Extent, GroupId, GroupState, Layout, Link, MOVES_MAX, Part, ShareWord, Slot, SlotState,
};
use crate::lease::Seat;
use crate::ring::{SlotRef, closed_claims};
use crate::{Branch, Connection, Fault, HeldPage, planted};

/// The most parts that one commit moves. Their pages must fit a record, and a sealer that dies
/// must leave only a small share of the table quarantined.
pub fn parts_per_commit(conn: &Connection) -> usize {
    let geometry = conn.layout.geometry;
    let by_record = MOVES_MAX * geometry.batch as usize / Part::PAGES_MAX;
    let by_record = by_record.min(conn.pages_allowed() / Part::PAGES_MAX);
    by_record.min(geometry.parcel_slots as usize / 8).clamp(2, MOVES_MAX)
}

/// Why a sealer has got no slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unclaimed {
    /// The seal fails.
    Refused(ParcelError),
    /// The share is shut, has given its place up, or was opened again for other parts. The sealer must find it anew.
    Outdated,
}

/// Slots that have been claimed.
#[derive(Debug, Default)]
pub struct Claimed {
    /// Those for the first so many parts.
    pub slots: Vec<SlotRef>,
    /// The share's word afterwards. While a slot stays claimed, the share keeps its place and takes no less.
    pub word: Option<ShareWord>,
}

/// Seal 1 and 2. A crash after a claim leaves a slot that holds no page, and is quarantined
/// with our seat. If there are any slots, [`seal`] comes next. The share must take parts with so many `copies`, if those are known.
pub async fn claim_for_parts(
    seat: &mut Seat,
    conn: &Connection,
    (group, place): (GroupId, u16),
    (count, copies): (usize, Option<Copies>),
    reach: Reach,
) -> Result<Result<Claimed, Unclaimed>, Fault> {
    let server = conn.server;
    let empty = seat.keep_during(conn, find_empty_slots(conn, count, reach)).await?;
    if empty.is_empty() {
        conn.took(Branch::TableFull);
        return Ok(Err(Unclaimed::Refused(ParcelError::TableFull { server })));
    }
    let Some(tag) = seat.prepare_to_claim(conn).await? else { return Ok(Ok(Claimed::default())) };
    let (layout, mut work) = (&conn.layout, WorkList::labelled("seal.claim"));
    let state = SlotState::Filling(tag);
    let claim = |at: &SlotRef| {
        let word = Slot { state, stamp: at.word.stamp.next_for_group(place) };
        (work.cas(layout.slot(at.slot), at.word.word(), word.word()), SlotRef { word, ..*at })
    };
    let (found, claims): (Vec<_>, Vec<_>) = empty.iter().map(claim).unzip();
    // Whoever closes an extension after this READ finds our claims there, and so does whoever ends the group.
    let last = claims.iter().map(|at| at.slot).max().filter(|&slot| layout.is_extended(slot));
    let extent = last.filter(|_| !planted!("seal-into-a-closed-extension")).map(|last| {
        work.fence();
        (last, work.read_word(Layout::EXTENT))
    });
    // The group is read after the claims have landed. So if we find it live, whoever ends it
    // finds our claims, and waits for them. No part can outlive its group.
    work.fence();
    let group_word = work.read_word(layout.group_word(place));
    let replies = seat.claim(conn, work, &claims).await?;

    let has_won = found.iter().zip(&empty).map(|(&at, was)| replies.word(at) == was.word.word());
    let won: Vec<_> = has_won.zip(claims).filter_map(|(won, at)| won.then_some(at)).collect();
    seat.claims().filling.clone_from(&won);
    if won.len() < empty.len() {
        conn.groups.vacancies.take();
    }
    let word = ShareWord::from_word(replies.word(group_word));
    let is_open = (!word.is_shut || planted!("seal-into-a-shut-share"))
        && (copies.is_none_or(|it| word.takes(it)) || planted!("seal-of-another-kind"));
    if !word.is(group, GroupState::Live) || !is_open {
        conn.took(Branch::SealedTooLate);
        let why = match word.group == group && word.state != GroupState::Live {
            true => Unclaimed::Refused(ParcelError::GroupEnded { server }),
            false => Unclaimed::Outdated,
        };
        return seat.unclaim(conn).await.map(|()| Err(why));
    }
    if let Some((last, extent)) = extent
        && !layout.extended_slots(0..Extent(replies.word(extent)).open(layout)).contains(&last)
    {
        conn.took(Branch::ExtensionClosedOnSealer);
        conn.groups.extension.set(None);
        conn.groups.vacancies.take();
        return seat.unclaim(conn).await.map(|()| Ok(Claimed::default()));
    }
    Ok(Ok(Claimed { slots: won, word: Some(word) }))
}

/// Seal 3 and 4, with each claimed slot and its part. [`Seat::commits`] then says
/// whether the commit won. If the session breaks, it says so after the resume. This gives whether the share
/// was seen open after step 4. A part for an extended slot has one more held page, the last, for its body.
///
/// A crash before the commit leaves the pages in our ledger, and they go back to the ring. A
/// crash after it leaves committed moves, which our reclaimer finishes.
pub async fn seal(
    seat: &mut Seat,
    conn: &Connection,
    (group, place): (GroupId, u16),
    parts: &[(SlotRef, &Part, &[HeldPage])],
) -> Result<bool, Fault> {
    let (layout, mut work) = (&conn.layout, WorkList::labelled("seal.commit"));
    for (at, part, held) in parts {
        assert_eq!(
            at.word.stamp.group(),
            place,
            "a slot is filled for the share that it was claimed for"
        );
        let pointer =
            held.get(part.pages.len()).map(|it| Layout::pointer_to(it.index(), part.nonce));
        let body = layout.encode_part(at.slot, at.word.stamp, part);
        work.write(layout.part_at(at.slot, pointer), &body);
        if let Some((address, pointer)) = layout.pointer(at.slot).zip(pointer) {
            work.write(address, &pointer.to_le_bytes());
        }
    }
    let pages: Vec<_> = parts.iter().flat_map(|(.., held)| *held).copied().collect();
    if !seat.commit_claims(conn, work, &pages).await? {
        return seat.finish(conn).await.map(|()| false);
    }
    // The group's count only informs. After a crash here, our reclaimer counts anew.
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
pub async fn free(
    seat: &mut Seat,
    conn: &Connection,
    parts: &[SlotRef],
) -> Result<Vec<Result<bool, ParcelError>>, Fault> {
    let mut parts = parts.to_vec();
    // A claim expects the exact word, and a link lacks the highest bits of its place.
    if conn.groups_used() > Link::PLACES && !planted!("free-trusts-a-links-place") {
        let found = seat.keep_during(conn, conn.reread_slots("free.claim", &parts)).await?;
        for (at, now) in parts.iter_mut().zip(found) {
            *at = if now == *at { now } else { *at };
        }
    }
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
    let read = |at: &SlotRef| match layout.pointer(at.slot) {
        Some(pointer) => work.read(pointer, 8),
        None => work.read(layout.part(at.slot), Part::LEN),
    };
    let reads = Vec::from_iter(parts.iter().map(read));
    let replies = seat.claim(conn, work, &claims).await?;

    // Only a pointer that was read after the claim is sure to be that of the claimed part.
    let mut work = WorkList::labelled("free.claim");
    let follow = |(at, &read): (&SlotRef, _)| {
        let pointer = replies.words(read).next().filter(|_| layout.is_extended(at.slot))?;
        let page = layout.pointed_page(pointer);
        Some((page, work.read(layout.page(page), Part::LEN)))
    };
    let extended = Vec::from_iter(parts.iter().zip(&reads).map(follow));
    let bodies = match work.is_empty() {
        true => None,
        false => Some(seat.claim(conn, work, &claims).await?),
    };
    let pages_of = |index: usize| {
        let extended = extended[index].zip(bodies.as_ref());
        let body = extended.map_or(replies.bytes(reads[index]), |((_, read), it)| it.bytes(read));
        let part = layout.decode_part(parts[index].slot, parts[index].word.stamp, body)?;
        let mut pages = part.pages.clone();
        pages.extend(extended.filter(|_| !planted!("free-forgets-the-body")).map(|it| it.0.0));
        Some((pages, extended.map(|((page, _), _)| (page, part))))
    };

    // The groups' counts fall along with the commit. If that loses, whoever undoes our claims counts anew.
    let mut work = WorkList::labelled("free.commit");
    let (mut outcomes, mut contenders) = (Vec::new(), Vec::new());
    for (index, (claim, found)) in claims.into_iter().zip(found).enumerate() {
        let has_won = replies.word(found) == parts[index].word.word();
        let (found, stamp) = (Slot::from_word(replies.word(found)), claim.word.stamp);
        outcomes.push(if found.is_garbled() {
            Some(Err(ParcelError::Corrupt { server: conn.server }))
        } else if found.stamp != stamp || found.state == SlotState::Empty {
            Some(Ok(true))
        } else if !has_won {
            contenders.push(SlotRef { word: found, ..claim });
            Some(Ok(false))
        } else if let Some((pages, in_page)) = pages_of(index) {
            if let Some((page, part)) = in_page {
                seat.deface_after_commit(layout, claim, page, &part);
            }
            work.faa(layout.group_pages(stamp.group()), (pages.len() as u64).wrapping_neg());
            seat.claims().taking.push((claim, pages));
            None
        } else {
            seat.claims().unreadable.push(claim);
            Some(Err(ParcelError::Corrupt { server: conn.server }))
        });
    }
    let is_committed = seat.commit_claims(conn, work, &[]).await?;
    seat.finish(conn).await?;
    seat.keep_during(conn, undo_abandoned_frees(conn, &contenders)).await?;
    Ok(outcomes.into_iter().map(|outcome| outcome.unwrap_or(Ok(is_committed))).collect())
}

/// Makes the slots FULL again whose freers will never commit.
async fn undo_abandoned_frees(conn: &Connection, claims: &[SlotRef]) -> Result<(), Fault> {
    let closed = closed_claims(conn, claims).await?.into_iter();
    let frees = closed.filter(|at| !at.word.is_filling());
    let frees = frees.inspect(|at| conn.doubt_count(at.slot, at.word));
    let undos: Vec<CasOp> = frees.map(|at| at.undo(&conn.layout)).collect();
    if conn.cas_all(&undos).await? > 0 {
        conn.took(Branch::FreeUndone);
    }
    Ok(())
}
