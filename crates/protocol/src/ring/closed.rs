//! Telling which claims will never be committed.
//!
//! A claim is *closed* once its seat's lease word says so. But neither word has a checksum, and a running client's
//! take looks closed after one flipped bit in either. Undoing it would give away pages that workers have.
//! So a take that looks closed also waits for each seat that may have made it:
//!
//! | that seat | the wait |
//! |-----------|----------|
//! | It is in use, and it is the tag's seat, or has the tag's generation and a number that is one bit away. | Its holder tries three more CASes, by which it has committed the take and [defaced](crate::lease) the batch. |
//! | It is the tag's seat, and has been left or joined since, which a flipped state allows. | A lease passes, in which the old holder is told. |
//!
//! Neither applies to the usual case, which is the take of a client that has been reclaimed.

use std::collections::{BTreeMap, BTreeSet};

use keelring_verbs::{WORK_LIST_VERBS_MAX, WorkList};

use super::SlotRef;
use crate::base::timing::{LEASE, with_drift};
use crate::layout::{Geometry, HolderWord, LeaseWord, OwnerTag, SeatState, SequenceWord};
use crate::{Connection, Fault, planted};

/// One CAS may have been on its way, the second is the commit, and the third follows the finish.
const CASES_TO_FINISH: i64 = 3;

/// Reads the claimers' lease words, and gives the claims that will never be committed. A take that has
/// to wait is given by a later call.
pub(crate) async fn closed_claims(
    conn: &Connection,
    tagged: &[SlotRef],
) -> Result<Vec<SlotRef>, Fault> {
    let known = |at: &SlotRef| at.word.owner_tag().filter(|tag| conn.layout.has_seat_of(*tag));
    let mut closed = Vec::new();
    for tagged in tagged.chunks(WORK_LIST_VERBS_MAX / 8) {
        let mut claims = Vec::from_iter(tagged.iter().filter_map(|at| Some((*at, known(at)?))));
        let mut work = WorkList::labelled("sweep");
        let mut read = |tag: OwnerTag| work.read_word(conn.layout.lease_word(tag.seat));
        let reads = Vec::from_iter(claims.iter().map(|&(_, tag)| read(tag)));
        let replies = conn.post_and_read_counters(work).await?;
        let mut words = reads.into_iter().map(|read| LeaseWord::from_word(replies.word(read)));
        claims.retain(|(_, tag)| words.next().is_some_and(|it| it.has_closed(tag.generation)));
        closed.extend(claims);
    }
    let takes = closed.iter().filter(|(at, _)| !at.word.is_filling());
    let seats = Seats::read(conn, takes.flat_map(|&(_, tag)| near(conn, tag)).collect()).await?;
    closed.retain(|&(at, tag)| at.word.is_filling() || seats.have_let_go(conn, at, tag));
    Ok(closed.into_iter().map(|(at, _)| at).collect())
}

/// Whether a seat that is in use may have made a take that has this tag, by the words of all seats.
pub(crate) fn may_be_in_use(conn: &Connection, tag: OwnerTag, lease_words: &[LeaseWord]) -> bool {
    near(conn, tag).any(|seat| may_have_claimed(seat, lease_words[usize::from(seat)], tag))
}

/// The tag's seat, and those whose numbers are one bit away.
fn near(conn: &Connection, tag: OwnerTag) -> impl Iterator<Item = u16> {
    let others = (0..Geometry::SEATS_MAX.ilog2()).map(move |bit| tag.seat ^ 1 << bit);
    others.chain([tag.seat]).filter(|&seat| u32::from(seat) < conn.layout.geometry.seats)
}

fn may_have_claimed(seat: u16, word: LeaseWord, tag: OwnerTag) -> bool {
    let age = word.generation.wrapping_sub(tag.generation);
    if seat == tag.seat {
        (word.state == SeatState::Live || age == 0) && !planted!("flipped-generation-is-closed")
    } else {
        // A resume, an eviction and a fence each raise the generation before the takes are finished.
        let is_open = age <= 3 && !word.has_closed(tag.generation);
        is_open && word.state.is_leased() && !planted!("flipped-seat-is-closed")
    }
}

/// The words of some seats.
struct Seats(BTreeMap<u16, (LeaseWord, SequenceWord, HolderWord)>);

impl Seats {
    async fn read(conn: &Connection, seats: BTreeSet<u16>) -> Result<Seats, Fault> {
        let (layout, mut found) = (&conn.layout, BTreeMap::new());
        for seats in Vec::from_iter(seats).chunks(WORK_LIST_VERBS_MAX / 3) {
            let mut work = WorkList::labelled("sweep");
            let reads = Vec::from_iter(seats.iter().map(|&seat| {
                [layout.lease_word(seat), layout.sequence(seat), layout.holder(seat)]
                    .map(|address| work.read_word(address))
            }));
            let replies = conn.post(work).await?;
            for (&seat, reads) in seats.iter().zip(reads) {
                let [lease, sequence, holder] = reads.map(|read| replies.word(read));
                let words =
                    (LeaseWord::from_word(lease), SequenceWord(sequence), HolderWord(holder));
                found.insert(seat, words);
            }
        }
        Ok(Seats(found))
    }

    /// Whether every wait for this take is over. The first call for it begins them.
    fn have_let_go(&self, conn: &Connection, take: SlotRef, tag: OwnerTag) -> bool {
        let may_have = |seat: &u16| may_have_claimed(*seat, self.0[seat].0, tag);
        let claimers = near(conn, tag).filter(may_have).map(|seat| (seat, self.0[&seat].1));
        let (word, _, holder) = self.0[&tag.seat];
        let has_changed_hands = match word.state {
            SeatState::Live => !holder.has_had(tag.generation, word),
            state => state == SeatState::Free,
        } && !planted!("flipped-state-is-closed");

        let mut doubts = conn.ring.doubts.borrow_mut();
        let doubt = doubts.of(take.slot, take.word, conn.now());
        let is_busy = |(seat, now): (u16, SequenceWord)| {
            now.since(*doubt.sequences.entry(seat).or_insert(now)) < CASES_TO_FINISH
        };
        let waits = claimers.map(is_busy).filter(|&is_busy| is_busy).count() > 0
            || has_changed_hands && conn.now() < doubt.since + with_drift(LEASE);
        if !waits && doubt.sequences.is_empty() && !has_changed_hands {
            doubts.forget(take.slot);
        }
        !waits
    }
}
