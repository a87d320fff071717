//! Telling which claims will never be committed.

use keelring_verbs::{WORK_LIST_VERBS_MAX, WorkList};

use super::SlotRef;
use crate::layout::{LeaseWord, OwnerTag};
use crate::{Connection, Fault};

/// Reads the claimers' lease words, and gives the claims whose generations are closed.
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
        closed.extend(claims.into_iter().map(|(at, _)| at));
    }
    Ok(closed)
}
