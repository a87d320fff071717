//! Giving back the parts of seals that were cut off, while their groups live.
//!
//! A part that [has no root](super::rootless) is an *orphan*. No reference names it, and a *searcher* frees it. Each warden
//! is a searcher, and so is the client with the server's highest seat, and any that is nearer than all above it.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::try_join;

use super::ending::lend_seat;
use super::freeing::{Role, free_from_any_seat};
use super::half_freed::{Root, finish_frees};
use super::rootless::{Seats, Suspect, judge};
use super::strays::{heads, read_table};
use super::visits::Visits;
use crate::base::timing::RENEWAL;
use crate::connection::steps;
use crate::layout::{Head, LeaseWord, SequenceWord};
use crate::map::{self, Map, Revision};
use crate::{Connection, Fault, planted};

/// How often a searcher looks whether a client has left. That shares the wake-ups of its renewals.
const PERIOD: Duration = RENEWAL.saturating_mul(2);

/// About how many clients with lower seats look, in each period, whether they should search.
const PICKED: usize = 16;

/// Frees one server's orphans, and finishes the frees of the dead, until the session fails. A crash
/// leaves at most a reclaimer's seat, and the next searcher begins again.
pub(super) async fn free_orphans(conn: &Connection, role: Role<'_>) -> Result<Infallible, Fault> {
    let (mut seats, mut seen, mut suspects) = (Seats::default(), BTreeMap::new(), Vec::new());
    let (mut rest, mut known, mut copy_read) = (PERIOD, Map::default(), None);
    let (mut roots, mut is_unfinished) = (Vec::<Root>::new(), false);
    let mut is_candidate = planted!("searcher-waits-to-be-picked").then_some(false);
    loop {
        conn.runtime.sleep_until(conn.runtime.next_tick(conn.now() + rest, PERIOD)).await;
        if !is_searcher(conn, role, &mut is_candidate).await? {
            continue;
        }
        let began = conn.now();
        let formats_before = formats(&known);
        if copy_read != Some(conn.settings_word().current) {
            let stored = map::load(conn).await?;
            (copy_read, known) = (Some(stored.word.current), stored.map);
        }
        let has_new_format = formats(&known) != formats_before;
        if has_new_format {
            seen.clear();
            suspects.clear();
            roots.clear();
        }
        // Only a lost seat or a new format can leave an orphan, so the table is read only after those.
        let before = std::mem::replace(&mut seats, Seats::read(conn).await?);
        if let Role::Client(parcels) = role
            && seats.0.iter().all(|(_, is_open)| *is_open)
        {
            lend_seat(conn, parcels).await?;
        }
        let visits = Visits::new(conn, role, &known);
        if before != seats || has_new_format || is_unfinished {
            let table = read_table(conn).await?;
            let mut parts = table.clone();
            let now: BTreeMap<_, _> = parts.iter().map(|at| (at.slot, at.word.stamp)).collect();
            parts.retain(|at| seen.get(&at.slot) != Some(&at.word.stamp));
            seen = now;
            suspects.retain(|it: &Suspect| seen.get(&it.at.slot) == Some(&it.at.word.stamp));
            roots.retain(|it| seen.get(&it.at.slot) == Some(&it.at.word.stamp));
            for (&at, head) in parts.iter().zip(heads(conn, &parts).await?) {
                let origin = head.origin.filter(|_| !head.is_root || head.is_unpaired());
                suspects.extend(origin.map(|origin| Suspect { at, head, origin }));
                let is_ever_marked = head.is_root && (head.has_links || head.pair.is_some());
                roots.extend(is_ever_marked.then_some(Root { at, unmarked: None }));
            }
            is_unfinished = !finish_frees(&visits, &table, &mut roots).await?;
        }

        let gone = seats.absent(suspects.iter().map(|it| it.origin.sealer));
        let is_due =
            |it: &mut Suspect| gone.contains(&it.origin.sealer) || it.has_lost_root(&known);
        let mut doubtful = Vec::from_iter(suspects.extract_if(.., is_due));
        let orphans = judge(&visits, &mut doubtful).await?;
        suspects.append(&mut free(conn, role, orphans).await?);
        suspects.append(&mut doubtful);
        // A slow search leaves half of the time to the link's other users.
        rest = conn.now() - began;
    }
}

/// Whether we search now. Only a few clients read the seats to know that: those whose failure detectors
/// watch the last seat, those that last found few ahead of them, and some others that are picked at random.
/// At first, each other client reads the seats that it watches, in case it is nearer than most of those.
async fn is_searcher(
    conn: &Connection,
    role: Role<'_>,
    is_candidate: &mut Option<bool>,
) -> Result<bool, Fault> {
    let (Role::Client(_), Some(own)) = (role, conn.own.seat.get()) else {
        return Ok(matches!(role, Role::Warden(_)));
    };
    let is_high = u32::from(own) + 1 + conn.peers.watched_seats.get() >= conn.layout.geometry.seats;
    let is_wide = !conn.link.allowance.get().is_narrow();
    let is_picked = || is_wide && conn.pick(conn.peers.clients.get().max(1)) < PICKED;
    let above = conn.layout.geometry.seats - u32::from(own);
    if is_high || *is_candidate == Some(true) || is_picked() {
        let ahead = count_ahead(conn, own, above).await?;
        *is_candidate = Some(ahead < PICKED);
        return Ok(ahead == 0);
    } else if is_candidate.is_none() && is_wide {
        let watched = above.min(1 + conn.peers.watched_seats.get());
        *is_candidate = Some(count_ahead(conn, own, watched).await? < PICKED / 4);
    }
    Ok(false)
}

/// How many clients that are no farther than we are sit above us, among so many seats from our `own`.
async fn count_ahead(conn: &Connection, own: u16, count: u32) -> Result<usize, Fault> {
    let layout = &conn.layout;
    let read = |address| conn.read_words(steps::ORPHANS, address, count);
    let (words, sequences) =
        try_join(read(layout.lease_word(own)), read(layout.sequence(own))).await?;
    let distances = words.into_iter().zip(sequences).map(|(word, sequence)| {
        LeaseWord::from_word(word).state.is_clients().then(|| SequenceWord(sequence).distance())
    });
    let distances = Vec::from_iter(distances);
    let Some(own) = distances[0] else { return Ok(usize::MAX) };
    Ok(distances[1..].iter().flatten().filter(|&&other| other <= own).count())
}

/// The revision of each member's latest format.
fn formats(map: &Map) -> Vec<(usize, Option<Revision>)> {
    map.members().map(|server| (server, map.latest_format(server).map(|it| it.revision))).collect()
}

/// Frees orphans, and gives those that may remain.
async fn free(
    conn: &Connection,
    role: Role<'_>,
    mut orphans: Vec<Suspect>,
) -> Result<Vec<Suspect>, Fault> {
    // We may have seen a part so long ago that its slot's stamp has come round to another part. And a
    // second root may have been paired since.
    let slots = Vec::from_iter(orphans.iter().map(|it| it.at));
    let mut now = heads(conn, &slots).await?.into_iter();
    orphans.retain(|it| {
        now.next()
            .is_some_and(|head: Head| head == it.head || planted!("orphan-known-by-its-stamp"))
    });
    let mut left: Vec<_> = orphans.iter().map(|it| it.at.as_full()).collect();
    free_from_any_seat(conn, role, &mut left).await?;
    let left = BTreeSet::from_iter(left.iter().map(|at| at.slot));
    orphans.retain(|it| left.contains(&it.at.slot));
    Ok(orphans)
}
