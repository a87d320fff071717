//! Freeing parts that are somebody else's to free: those of ended groups, and those that the dead have left.

use futures_util::future::join_all;

use super::moves::{self, parts_per_commit};
use crate::connection::BORROWED_SEATS_MAX;
use crate::layout::ClientId;
use crate::lease::Seat;
use crate::ring::{SlotRef, closed_claims};
use crate::{Connection, Fault, Server, Unusable, planted};

/// A further seat is worth taking for so many commits.
const COMMITS_PER_SEAT_MIN: usize = 16;

/// A warden's way to the server with some number, if it knows of one.
pub(super) type Dial<'a> = &'a dyn Fn(usize) -> Option<Server>;

/// Moves the parts' pages through borrowed seats to the ring, and leaves in `parts` those that may remain,
/// but for the damaged. A crash leaves those seats to be reclaimed after a reclaimer's short lease.
pub(super) async fn free_from_borrowed_seats(
    conn: &Connection,
    parts: &mut Vec<SlotRef>,
) -> Result<(), Fault> {
    // A seat is of no use while every part is in the hands of a freer that may be running.
    let freeing: Vec<_> =
        parts.iter().filter(|at| at.word.owner_tag().is_some()).copied().collect();
    if freeing.len() == parts.len() && closed_claims(conn, &freeing).await?.is_empty() {
        return Ok(());
    }
    // One seat's commits come one after another, so many parts are shared among several seats. Each of
    // those is then in quarantine for a while, so a small server gives only one.
    let commits = parts.len().div_ceil(parts_per_commit(conn));
    let seats = (commits / COMMITS_PER_SEAT_MIN).min(conn.layout.geometry.seats as usize / 16);
    let lot = parts.len().div_ceil(seats.clamp(1, BORROWED_SEATS_MAX));
    let mut lots = Vec::from_iter(parts.chunks(lot).map(Vec::from));
    let outcomes = join_all(lots.iter_mut().map(|lot| free_lot(conn, lot, true))).await;
    *parts = lots.concat();
    outcomes.into_iter().collect()
}

/// Does that through one seat. A nearer watcher ends a distant freer's `brief` lease, and frees nothing itself. So
/// the second attempt has a client's lease.
async fn free_lot(conn: &Connection, parts: &mut Vec<SlotRef>, brief: bool) -> Result<(), Fault> {
    let mut remaining = Vec::new();
    let steps = async {
        let _turn = conn.groups.borrowers.take().await;
        let mut seat = match brief {
            true => Seat::join_as_reclaimer(conn, "end of a group").await?,
            false => Seat::join_as_warden(conn, "end of a group", ClientId::default()).await?,
        };
        let mut due: Vec<_> = parts.iter().map(SlotRef::as_full).collect();
        // The first round undoes the frees of the dead, and the second frees those parts.
        for _ in 0..2 {
            remaining.clear();
            for chunk in due.chunks(parts_per_commit(conn)) {
                let outcomes = moves::free(&mut seat, conn, chunk).await?.into_iter().zip(chunk);
                remaining.extend(outcomes.filter(|(is, _)| *is == Ok(false)).map(|(_, at)| *at));
                seat.arrived.clear();
            }
            due.clone_from(&remaining);
        }
        seat.release(conn).await
    };
    match steps.await {
        Ok(()) => *parts = remaining,
        Err(Fault::Fenced) if brief && !planted!("distant-leader-frees-nothing") => {
            return Box::pin(free_lot(conn, parts, false)).await;
        }
        Err(Fault::Fenced | Fault::Unusable(Unusable::NoSeat(_))) => {}
        Err(fault) => return Err(fault),
    }
    Ok(())
}
