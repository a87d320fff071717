//! Giving back the parts of seals that were cut off, while their groups live.
//!
//! A part that is not a root has a [`SealedBy`]: its sealer, and the server on which the root is to be.
//! The root is sealed under the lease that the sealer had there before it sealed any part. So once the
//! sealer has no seat on that server, the root is either in the table or never will be. A part
//! without a root is an *orphan*. No reference names it, and a *searcher* frees it. Each warden
//! is a searcher, and so is the client with the server's highest seat, and any that is nearer than all above it.
//!
//! A part is also an orphan once the pool's settings say that its root's format has been replaced. No
//! client uses that format again, so nobody can read the parcel, and no free can find the part.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::try_join;

use super::ending::lend_seat;
use super::freeing::{Role, free_from_any_seat};
use super::half_freed::{Parent, finish_frees, read_parents};
use super::strays::{heads, read_table};
use crate::base::timing::RENEWAL;
use crate::connection::steps;
use crate::layout::{ClientId, HolderWord, LeaseWord, SealedBy, SeatState, SequenceWord};
use crate::map::{self, Map, Revision};
use crate::ring::SlotRef;
use crate::{Connection, Fault, Unusable};

/// How often a searcher looks whether a client has left. That shares the wake-ups of its renewals.
const PERIOD: Duration = RENEWAL.saturating_mul(2);

/// About how many clients with lower seats look, in each period, whether they should search.
const PICKED: usize = 16;

/// Each seat's last client, and whether that seat may still commit a move or have one unfinished.
#[derive(Default, PartialEq, Eq)]
struct Seats(Vec<(HolderWord, bool)>);

impl Seats {
    async fn read(conn: &Connection) -> Result<Seats, Fault> {
        let words = conn.read_lease_words(steps::ORPHANS).await?;
        let holders = conn.read_holders(steps::ORPHANS, words.len()).await?;
        let is_open = |state| !matches!(state, SeatState::Free | SeatState::Quarantined);
        Ok(Seats(holders.into_iter().zip(words.iter().map(|word| is_open(word.state))).collect()))
    }

    /// Those of some clients that have no seat.
    fn absent(&self, clients: impl Iterator<Item = ClientId>) -> BTreeSet<ClientId> {
        let mut clients = BTreeSet::from_iter(clients);
        clients.retain(|id| !self.0.iter().any(|(holder, is_open)| *is_open && holder.names(*id)));
        clients
    }
}

/// A part whose root we have not seen.
#[derive(Clone, Copy)]
struct Suspect {
    at: SlotRef,
    nonce: u64,
    origin: SealedBy,
}

/// Frees one server's orphans, and finishes the frees of the dead, until the session fails. A crash
/// leaves at most a reclaimer's seat, and the next searcher begins again.
pub(super) async fn free_orphans(conn: &Connection, role: Role<'_>) -> Result<Infallible, Fault> {
    let (mut seats, mut seen, mut suspects) = (Seats::default(), BTreeMap::new(), Vec::new());
    let (mut rest, mut known, mut copy_read) = (PERIOD, Map::default(), None);
    let (mut parents, mut is_unfinished) = (Vec::<Parent>::new(), false);
    let mut is_candidate = false;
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
            parents.clear();
        }
        // Only a lost seat or a new format can leave an orphan, so the table is read only after those.
        let before = std::mem::replace(&mut seats, Seats::read(conn).await?);
        if let Role::Client(parcels) = role
            && seats.0.iter().all(|(_, is_open)| *is_open)
        {
            lend_seat(conn, parcels).await?;
        }
        if before != seats || has_new_format || is_unfinished {
            let table = read_table(conn).await?;
            let mut parts = table.clone();
            let now: BTreeMap<_, _> = parts.iter().map(|at| (at.slot, at.word.stamp)).collect();
            parts.retain(|at| seen.get(&at.slot) != Some(&at.word.stamp));
            seen = now;
            suspects.retain(|it: &Suspect| seen.get(&it.at.slot) == Some(&it.at.word.stamp));
            parents.retain(|it| seen.get(&it.at.slot) == Some(&it.at.word.stamp));
            let mut linking = Vec::new();
            for (&at, head) in parts.iter().zip(heads(conn, &parts).await?) {
                suspects.extend(head.origin.map(|origin| Suspect {
                    at,
                    nonce: head.nonce,
                    origin,
                }));
                linking.extend(head.has_links.then_some(at));
            }
            parents.append(&mut read_parents(conn, &linking).await?);
            is_unfinished = !finish_frees(conn, (role, &known), &table, &parents).await?;
        }

        let gone = seats.absent(suspects.iter().map(|it| it.origin.sealer));
        let is_lost = |it: &mut Suspect| {
            known.is_replaced(it.origin.server.into(), Revision(it.origin.revision))
        };
        let orphans = Vec::from_iter(suspects.extract_if(.., is_lost));
        suspects.append(&mut free(conn, role, orphans).await?);
        let mut by_root = BTreeMap::<usize, Vec<Suspect>>::new();
        for it in suspects.extract_if(.., |it| gone.contains(&it.origin.sealer)) {
            by_root.entry(it.origin.server.into()).or_default().push(it);
        }
        for (server, mut doubtful) in by_root {
            let orphans = match server == conn.server {
                true => judge(conn, &mut doubtful).await?,
                false => judge_from_afar(&known, (role, server), &mut doubtful).await,
            };
            suspects.append(&mut free(conn, role, orphans).await?);
            suspects.append(&mut doubtful);
        }
        // A slow search leaves half of the time to the link's other users.
        rest = conn.now() - began;
    }
}

/// Whether we search now. Only a few clients read the seats to know that: those whose failure detectors
/// watch the last seat, those that last found few ahead of them, and some others that are picked at random.
async fn is_searcher(
    conn: &Connection,
    role: Role<'_>,
    is_candidate: &mut bool,
) -> Result<bool, Fault> {
    let (Role::Client(_), Some(own)) = (role, conn.own.seat.get()) else {
        return Ok(matches!(role, Role::Warden(_)));
    };
    let is_high = u32::from(own) + 1 + conn.peers.watched_seats.get() >= conn.layout.geometry.seats;
    let is_picked = || {
        !conn.link.allowance.get().is_narrow()
            && conn.pick(conn.peers.clients.get().max(1)) < PICKED
    };
    if !is_high && !*is_candidate && !is_picked() {
        return Ok(false);
    }
    let (layout, count) = (&conn.layout, conn.layout.geometry.seats - u32::from(own));
    let read = |address| conn.read_words(steps::ORPHANS, address, count);
    let (words, sequences) =
        try_join(read(layout.lease_word(own)), read(layout.sequence(own))).await?;
    let distances = words.into_iter().zip(sequences).map(|(word, sequence)| {
        LeaseWord::from_word(word).state.is_clients().then(|| SequenceWord(sequence).distance())
    });
    let distances = Vec::from_iter(distances);
    let Some(own) = distances[0] else { return Ok(false) };
    let ahead = distances[1..].iter().flatten().filter(|&&other| other <= own).count();
    *is_candidate = ahead < PICKED;
    Ok(ahead == 0)
}

/// The revision of each server's latest format.
fn formats(map: &Map) -> Vec<Option<Revision>> {
    map.numbers().map(|server| Some(map.latest_format(server)?.revision)).collect()
}

/// Frees orphans, and gives those that may remain.
async fn free(
    conn: &Connection,
    role: Role<'_>,
    mut orphans: Vec<Suspect>,
) -> Result<Vec<Suspect>, Fault> {
    // We may have seen a part so long ago that its slot's stamp has come round to another part.
    let slots = Vec::from_iter(orphans.iter().map(|it| it.at));
    let mut now = heads(conn, &slots).await?.into_iter();
    orphans.retain(|it| now.next().is_some_and(|head| head.nonce == it.nonce));
    let mut left: Vec<_> = orphans.iter().map(|it| it.at.as_full()).collect();
    free_from_any_seat(conn, role, &mut left).await?;
    let left = BTreeSet::from_iter(left.iter().map(|at| at.slot));
    orphans.retain(|it| left.contains(&it.at.slot));
    Ok(orphans)
}

/// The same as [`judge`], on another server. One that cannot be used leaves every doubt.
async fn judge_from_afar(
    known: &Map,
    (role, server): (Role<'_>, usize),
    doubtful: &mut Vec<Suspect>,
) -> Vec<Suspect> {
    match role.visit(server).await {
        Some(visit) if known.admit(&visit.conn) != Err(Unusable::OtherFounding) => {
            judge(&visit.conn, doubtful).await.unwrap_or_default()
        }
        _ => Vec::new(),
    }
}

/// Asks the server of some parts' roots. Gives the orphans, and leaves in `doubtful` the parts whose
/// sealer still has a seat there.
async fn judge(conn: &Connection, doubtful: &mut Vec<Suspect>) -> Result<Vec<Suspect>, Fault> {
    let gone = Seats::read(conn).await?.absent(doubtful.iter().map(|it| it.origin.sealer));
    if gone.is_empty() {
        return Ok(Vec::new());
    }
    // The table is read after the seats, so it has every root that those sealers have committed.
    let heads = heads(conn, &read_table(conn).await?).await?;
    let roots = BTreeSet::from_iter(heads.iter().filter(|it| it.is_root).map(|it| it.nonce));
    // Another format proves nothing, since our address for that server number may be out of date.
    let is_orphan =
        |it: &Suspect| it.origin.format_id == conn.layout.format_id && !roots.contains(&it.nonce);
    Ok(doubtful.extract_if(.., |it| gone.contains(&it.origin.sealer)).filter(is_orphan).collect())
}
