//! Giving back the pages of a group that has ended. Any number of clients may do that at once, and
//! whoever dies on the way is replaced by the next watcher.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{select, try_join};

use super::entries::{quarantined, read_entry, update};
use crate::layout::{GroupId, GroupState, GroupWord, SlotState};
use crate::lease::{Freed, Seat, parts_per_commit};
use crate::notify::Notify;
use crate::ring::{SlotRef, closed_claims};
use crate::timing::{RECLAIMER_LEASE, TICK};
use crate::{Branch, Connection, Fault, Unusable};

/// The first pause before another look at the slots that others have claimed. It doubles up to a tick.
const RETRY: Duration = Duration::from_millis(2);

/// The word with which somebody begins, or goes on, to give a group's pages back.
pub(super) fn ending(word: GroupWord) -> GroupWord {
    word.becoming(GroupState::Ending, RECLAIMER_LEASE)
}

/// Frees every part of a group that is ENDING, and then begins the entry's quarantine.
pub(super) async fn give_back(conn: &Connection, id: GroupId) -> Result<(), Fault> {
    let (group, is_done, done) = ((id, GroupState::Ending), Cell::new(false), Notify::default());
    let working = async {
        free_parts(conn, id).await?;
        is_done.set(true);
        done.notify();
        Ok(())
    };
    // Renewing the word keeps other watchers from doing the same work. Nothing else depends on it.
    let renewing = async {
        loop {
            select(done.notified(), pin!(conn.sleep(TICK))).await;
            if is_done.get() || !update(conn, "group.end", group, ending).await? {
                return Ok::<(), Fault>(());
            }
        }
    };
    try_join(working, renewing).await?;
    update(conn, "group.end", group, |word| quarantined(conn, word)).await.map(drop)
}

/// Ends when the group has no part and can get none, or when somebody else has seen to that.
async fn free_parts(conn: &Connection, id: GroupId) -> Result<(), Fault> {
    // A sealer that claims a slot after this READ finds the group ended, and commits nothing.
    let mut left = conn.read_slots("group.read", conn.layout.table()).await?;
    left.retain(|at| at.word.state != SlotState::Empty && at.word.stamp.group() == id.entry);
    // Had we been slow, the entry might belong to another group by now, and those parts with it.
    if !read_entry(conn, id.entry).await?.word.is(id, GroupState::Ending) {
        return Ok(());
    }

    let mut pause = RETRY;
    while !left.is_empty() {
        let (sealing, mut sealed): (Vec<_>, Vec<_>) =
            left.into_iter().partition(|at| at.word.is_filling());
        let is_abandoned = closed_claims(conn, &sealing).await?;
        if !sealing.is_empty() {
            conn.took(Branch::EndWaitedForSeal);
        }
        free_from_own_seat(conn, &mut sealed).await?;

        // A slot that is still FILLING after its generation was closed will never have a part.
        left = read_again(conn, &[sealing, sealed].concat()).await?;
        left.retain(|at| !is_abandoned.contains(at));
        if !left.is_empty() {
            conn.sleep(pause).await;
            pause = TICK.min(2 * pause);
        }
    }
    Ok(())
}

/// Moves the parts' pages through a seat of its own to the ring, and leaves in `parts` those that
/// may remain. A crash leaves that seat to be reclaimed after a reclaimer's short lease.
async fn free_from_own_seat(conn: &Connection, parts: &mut Vec<SlotRef>) -> Result<(), Fault> {
    // A seat is of no use while every part is in the hands of a freer that may be running.
    let freeing: Vec<_> =
        parts.iter().filter(|at| at.word.owner_tag().is_some()).copied().collect();
    if freeing.len() == parts.len() && closed_claims(conn, &freeing).await?.is_empty() {
        return Ok(());
    }
    let mut remaining = Vec::new();
    let steps = async {
        let mut seat = Seat::join_as_reclaimer(conn, "end of a group").await?;
        let mut due: Vec<_> = parts.iter().map(SlotRef::as_full).collect();
        // The first round undoes the frees of the dead, and the second frees those parts.
        for _ in 0..2 {
            remaining.clear();
            for chunk in due.chunks(parts_per_commit(conn)) {
                let outcomes = seat.free(conn, chunk).await?.into_iter().zip(chunk);
                remaining
                    .extend(outcomes.filter(|(is, _)| *is == Freed::NotYet).map(|(_, at)| *at));
                seat.arrived.clear();
            }
            due.clone_from(&remaining);
        }
        seat.release(conn).await
    };
    match steps.await {
        Ok(()) => *parts = remaining,
        Err(Fault::Fenced | Fault::Unusable(Unusable::NoSeat(_))) => {}
        Err(fault) => return Err(fault),
    }
    Ok(())
}

/// Those of the slots that still have the same part, or the same claim for one, with their words.
async fn read_again(conn: &Connection, slots: &[SlotRef]) -> Result<Vec<SlotRef>, Fault> {
    let mut left = Vec::new();
    for (before, now) in slots.iter().zip(conn.reread_slots("group.read", slots).await?) {
        if now.word.stamp == before.word.stamp && now.word.state != SlotState::Empty {
            left.push(now);
        }
    }
    Ok(left)
}
