//! Finishing the frees of clients that died in them. A free begins by marking its roots, so each root's
//! server alone shows that.

use keelring_verbs::{WORK_LIST_VERBS_MAX, WorkList};

use super::ParcelRef;
use super::freeing::free_from_borrowed_seats;
use super::sessions::READS_MAX;
use super::strays::placed;
use super::trees::Felling;
use super::visits::Visits;
use crate::connection::steps;
use crate::layout::Spot;
use crate::ring::{SlotRef, closed_claims};
use crate::{Fault, planted};

/// A root that has links or a twin.
pub(super) struct Root {
    pub at: SlotRef,
    /// The address of its body, and the word that is there while it has no mark. `None` until it has been read so.
    pub unmarked: Option<(u64, u64)>,
}

/// Frees the parts of a `table` that dead freers have claimed, and the parcels whose roots are marked.
/// Says whether that is done. Like any free, it leaves the same signs if it is cut off.
pub(super) async fn finish_frees(
    visits: &Visits<'_>,
    table: &[SlotRef],
    roots: &mut [Root],
) -> Result<bool, Fault> {
    let conn = visits.own;
    let claims = Vec::from_iter(table.iter().filter(|at| at.word.owner_tag().is_some()).copied());
    let mut claimed = closed_claims(conn, &claims).await?;
    free_from_borrowed_seats(conn, &mut claimed).await?;

    let mut known =
        Vec::from_iter(roots.iter_mut().map(|it| &mut it.unmarked).filter(|it| it.is_some()));
    for known in known.chunks_mut(WORK_LIST_VERBS_MAX) {
        let mut work = WorkList::labelled(steps::ORPHANS);
        let reads =
            Vec::from_iter(known.iter().flat_map(|it| **it).map(|(at, _)| work.read_word(at)));
        let replies = conn.post(work).await?;
        for (unmarked, read) in known.iter_mut().zip(reads) {
            unmarked.take_if(|(_, word)| *word != replies.word(read));
        }
    }
    let (mut unknown, mut begun) =
        (Vec::from_iter(roots.iter_mut().filter(|it| it.unmarked.is_none())), Vec::new());
    for roots in unknown.chunks_mut(READS_MAX) {
        let slots = Vec::from_iter(roots.iter().map(|it| it.at));
        let parts = conn.read_parts(steps::ORPHANS, &slots).await?;
        let places =
            placed(conn, &slots).into_iter().zip(conn.locate_parts(steps::ORPHANS, &slots).await?);
        for ((root, part), ((format_id, link), address)) in roots.iter_mut().zip(parts).zip(places)
        {
            match part {
                Some(part) if part.is_abandoned && !planted!("half-freed-parcel-stays") => {
                    begun.extend(ParcelRef::of_root(&part, Spot::new(format_id, link)));
                }
                Some(part) => {
                    let body = conn.layout.encode_part(link.slot, root.at.word.stamp, &part);
                    let word = u64::from_le_bytes(body.as_chunks().0[0]);
                    root.unmarked = Some((address, word));
                }
                None => {}
            }
        }
    }
    let mut is_done = claimed.is_empty();
    if Felling::new(visits).free(&begun).await.is_err() {
        // A parcel that needs a silent server must hold up no other.
        for one in begun.chunks(1) {
            is_done &= Felling::new(visits).free(one).await.is_ok();
        }
    }
    Ok(is_done)
}
