//! Giving back the pages of groups that have ended. Any number of clients may do that at once, and
//! whoever dies on the way is replaced by the next watcher.
//!
//! The work is done under a reclaimer's short lease, which a client that is far from the server
//! cannot keep against a near one. So a far client first leaves the work to the others, and a client
//! that has lost that lease stops.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{join_all, select};

use super::directory::{look_up, read_records};
use super::entries::{Change, Entry, read_each, still_in, update};
use super::removals::is_given_up;
use super::watcher::Role;
use crate::base::timing::{LEASE_ROUND_TRIPS, PAUSE, RECLAIMER_LEASE, SCAN_PERIOD, TICK};
use crate::client::parcels::Parcels;
use crate::client::parcels::moves::{self, parts_per_commit};
use crate::client::parcels::queue::Placed;
use crate::connection::{BORROWED_SEATS_MAX, steps};
use crate::layout::{EntryId, GroupState, GroupWord, Link, SeatState, SlotState};
use crate::lease::Seat;
use crate::ring::{SlotRef, closed_claims};
use crate::{Branch, Connection, Fault, Unusable, map};

/// The first pause before another look at the work of others. It doubles up to a tick.
const RETRY: Duration = Duration::from_millis(2);

/// A further seat is worth taking for so many commits.
const COMMITS_PER_SEAT_MIN: usize = 16;

/// For how long an entry rests after its group's end. No WRITE can still hit the entry, since its
/// creator made it live only after the WRITE of the name. The rest keeps its generation from wrapping.
pub(super) const REST: Duration = Duration::from_secs(1);

/// For how long a tombstone rests. No remnant of its group on a watched server has more time than that.
/// One that may prove a loss stays until a creator [clears it away](super::tombstones).
const TOMBSTONE_REST: Duration = crate::client::parcels::KEEP_MAX;

/// Lets a tombstone go, because nobody needs to hear of it any more. A crash leaves it to its time.
pub(super) async fn forget(conn: &Connection, id: EntryId) -> Result<(), Fault> {
    let resting = |word: GroupWord| word.becoming(GroupState::Quarantined, REST).forgotten();
    update(conn, "group.end", (&[id], GroupState::Quarantined), resting).await.map(drop)
}

/// For how long a client with this round trip leaves the work to nearer ones.
pub(super) fn handicap(round_trip: Duration) -> Duration {
    match LEASE_ROUND_TRIPS * round_trip <= RECLAIMER_LEASE {
        true => Duration::ZERO,
        false => 2 * SCAN_PERIOD + 2 * round_trip,
    }
}

/// The word with which somebody begins, or goes on, to give a group's pages back.
pub(super) fn ending(word: GroupWord) -> GroupWord {
    word.becoming(GroupState::Ending, RECLAIMER_LEASE)
}

/// The word of a group that has ended, and whose pages any watcher may give back at once.
pub(super) fn ended(word: GroupWord) -> GroupWord {
    word.becoming(GroupState::Ending, Duration::ZERO)
}

/// The same after a close.
pub(super) fn closed(word: GroupWord) -> GroupWord {
    ended(word).closed()
}

/// Ends every group of a name on one server, as an operator may, and waits until the pages are back.
/// Says whether there was any. This is a close, so whoever sees it finishes it on the other servers.
///
/// # Errors
///
/// The session has failed. The group may then have ended or not.
pub async fn end_group(conn: &Connection, name: &str) -> Result<bool, Fault> {
    let mut namesakes = look_up(conn, name).await?.namesakes;
    namesakes.retain(|at| at.entry.word.may_have_parts());
    for at in &namesakes {
        end(conn, at.entry.id()).await?;
    }
    Ok(!namesakes.is_empty())
}

/// Ends a group on one server, and waits until its pages are back. A crash leaves that to a watcher.
pub(crate) async fn end(conn: &Connection, id: EntryId) -> Result<(), Fault> {
    let (mut pause, mut seen) = (RETRY, (None, conn.now()));
    loop {
        let posted_at = conn.now();
        let entry = read_each(conn, &[id]).await?[0];
        let (word, handicap) = (entry.word, handicap(conn.now() - posted_at));
        if seen.0 != Some(word) {
            seen = (Some(word), conn.now());
        }
        let is_live = word.is(id, GroupState::Live);
        let wait = handicap + if is_live { Duration::ZERO } else { word.time_left() };
        if !is_live && !word.is(id, GroupState::Ending) {
            return Ok(());
        } else if conn.now() - seen.1 >= wait && (!is_live || wait.is_zero()) {
            let to = if is_live { ending(word).closed() } else { ending(word) };
            if (Change { step: "group.end", entry, to }).make(conn).await? {
                give_back(conn, vec![id]).await?;
            }
        } else if is_live {
            Change { step: "group.end", entry, to: closed(word) }.make(conn).await?;
        } else {
            conn.sleep(pause).await;
            pause = TICK.min(2 * pause);
        }
    }
}

/// Frees every part of some groups that are ENDING, and then lets their entries rest. It gives up if
/// its seat is reclaimed.
pub(super) async fn give_back(conn: &Connection, ids: Vec<EntryId>) -> Result<(), Fault> {
    // Renewing the words keeps other watchers from doing the same work. Nothing else depends on it.
    let renewing = async {
        loop {
            conn.sleep(TICK).await;
            update(conn, "group.end", (&ids, GroupState::Ending), ending).await?;
        }
    };
    match select(pin!(free_parts(conn, &ids)), pin!(renewing)).await.factor_first().0 {
        Err(Fault::Fenced) => Ok(()),
        outcome => outcome,
    }
}

/// Ends when the groups have no part and can get none, or when somebody else has seen to that.
async fn free_parts(conn: &Connection, ids: &[EntryId]) -> Result<(), Fault> {
    // A sealer that claims a slot after this READ finds its group ended, and commits nothing.
    let mut left = conn.read_table(steps::GROUP_READ).await?;
    // Had we been slow, an entry might belong to another group by now, and its parts with it.
    let ending = still_in(conn, GroupState::Ending, ids).await?;
    let mut ids: Vec<_> = ending.iter().map(|entry| entry.id()).collect();
    let entries: BTreeSet<u16> = ids.iter().map(|id| id.entry).collect();
    left.retain(|at| entries.contains(&at.word.stamp.group()));

    // Parcels that expire leave a tombstone. Its flag comes first, so a crash cannot hide them.
    let holders: BTreeSet<u16> = left.iter().map(|at| at.word.stamp.group()).collect();
    let expired = ending.iter().filter(|at| !at.word.is_closed);
    let (full, empty): (Vec<Entry>, Vec<_>) = expired.partition(|at| holders.contains(&at.number));
    let untold = Vec::from_iter(full.iter().map(Entry::id).chain(witnesses(conn, &empty).await?));
    update(conn, "group.end", (&untold, GroupState::Ending), GroupWord::with_parts).await?;

    let mut pause = RETRY;
    loop {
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
        let waiting: BTreeSet<u16> = left.iter().map(|at| at.word.stamp.group()).collect();
        let done: Vec<_> = ids.extract_if(.., |id| !waiting.contains(&id.entry)).collect();
        let resting = |word: GroupWord| {
            let rest = if word.is_closed || word.had_parts { TOMBSTONE_REST } else { REST };
            word.becoming(GroupState::Quarantined, rest)
        };
        update(conn, "group.end", (&done, GroupState::Ending), resting).await?;
        if ids.is_empty() {
            return Ok(());
        }
        conn.sleep(pause).await;
        pause = TICK.min(2 * pause);
    }
}

/// Those of some entries whose groups have lost parcels elsewhere, or may have. The job's next run can have
/// begun on the servers that lost them, so these leave a tombstone although they are empty.
async fn witnesses(conn: &Connection, entries: &[Entry]) -> Result<Vec<EntryId>, Fault> {
    let mut found = read_records(conn, entries).await?;
    found.retain(|at| at.record.tokens().any(|(server, _)| server != conn.server));
    if !found.is_empty() {
        let settings = map::load(conn).await?.map;
        found.retain(|at| {
            at.facts().lost_on.is_some() || at.record.tokens().any(|it| is_given_up(&settings, it))
        });
    }
    Ok(found.iter().map(|at| at.entry.id()).collect())
}

/// Moves the parts' pages through seats of its own to the ring, and leaves in `parts` those that
/// may remain. A crash leaves those seats to be reclaimed after a reclaimer's short lease.
pub(super) async fn free_from_own_seat(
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
    let share = parts.len().div_ceil(seats.clamp(1, BORROWED_SEATS_MAX));
    let mut shares = Vec::from_iter(parts.chunks(share).map(Vec::from));
    let outcomes = join_all(shares.iter_mut().map(|share| free_share(conn, share))).await;
    *parts = shares.concat();
    outcomes.into_iter().collect()
}

/// Does that through one seat.
async fn free_share(conn: &Connection, parts: &mut Vec<SlotRef>) -> Result<(), Fault> {
    let mut remaining = Vec::new();
    let steps = async {
        let _turn = conn.groups.borrowers.take().await;
        let mut seat = Seat::join_as_reclaimer(conn, "end of a group").await?;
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
        Err(Fault::Unusable(Unusable::NoSeat(_))) => {}
        Err(fault) => return Err(fault),
    }
    Ok(())
}

/// The same for a searcher. If that is a client, it uses the seat that it holds when there is no other.
pub(crate) async fn free_from_any_seat(
    conn: &Connection,
    role: Role<'_>,
    parts: &mut Vec<SlotRef>,
) -> Result<(), Fault> {
    free_from_own_seat(conn, parts).await?;
    if let Role::Client(parcels) = role
        && !parts.is_empty()
        && !has_spare_seat(conn).await?
        && parcels.free_parts(placed(conn, parts), conn.now() + PAUSE).await.is_ok()
    {
        parts.clear();
    }
    Ok(())
}

async fn has_spare_seat(conn: &Connection) -> Result<bool, Fault> {
    let seats = conn.read_lease_words(steps::GROUP_READ).await?;
    Ok(seats.iter().any(|word| matches!(word.state, SeatState::Free | SeatState::Quarantined)))
}

/// The places of the parts in some slots.
pub(crate) fn placed(conn: &Connection, parts: &[SlotRef]) -> Vec<Placed> {
    let link =
        |at: &SlotRef| Link { server: conn.server as u16, slot: at.slot, stamp: at.word.stamp.0 };
    parts.iter().map(|at| (conn.layout.format_id, link(at))).collect()
}

/// Frees the parts of some ENDING groups through a client's own seat, if their ender can find none. These
/// are ordinary frees, and so is what a crash leaves. The ender sees the parts go, and does the rest.
pub(super) async fn lend_seat(
    conn: &Connection,
    parcels: &Parcels,
    ids: Vec<EntryId>,
) -> Result<(), Fault> {
    conn.sleep(SCAN_PERIOD).await;
    if conn.own.seat.get().is_none() || still_in(conn, GroupState::Ending, &ids).await?.is_empty() {
        return Ok(());
    }
    if has_spare_seat(conn).await? {
        return Ok(());
    }
    let mut parts = conn.read_table(steps::GROUP_READ).await?;
    // The entries are read after the table, so these parts are no later group's. Parcels that expire
    // must stay until the ender has set the flag for their tombstone.
    let mut ended = still_in(conn, GroupState::Ending, &ids).await?;
    ended.retain(|at| at.word.is_closed || at.word.had_parts);
    let entries = BTreeSet::from_iter(ended.iter().map(|at| at.number));
    parts.retain(|at| !at.word.is_filling() && entries.contains(&at.word.stamp.group()));
    // After a failure, the watcher's next scan starts this again.
    _ = parcels.free_parts(placed(conn, &parts), conn.now() + PAUSE).await;
    Ok(())
}

/// Those of the slots that still have the same part, or the same claim for one, with their words.
async fn read_again(conn: &Connection, slots: &[SlotRef]) -> Result<Vec<SlotRef>, Fault> {
    let mut left = Vec::new();
    for (before, now) in slots.iter().zip(conn.reread_slots(steps::GROUP_READ, slots).await?) {
        if now.word.stamp == before.word.stamp && now.word.state != SlotState::Empty {
            left.push(now);
        }
    }
    Ok(left)
}
