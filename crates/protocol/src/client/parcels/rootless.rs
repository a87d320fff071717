//! Deciding whether a part's root exists, or ever will.
//!
//! A part has a [`SealedBy`]: its sealer, and the server on which the first root is to be. That root is
//! sealed last, under the lease that the sealer had there before it sealed any part. So once the sealer
//! has no seat on that server, the root is in the table or in the forwarding's index, or else never will be.
//!
//! If that server's format has left the map, only the index or a second root can lead to the part. No seal
//! is confirmed any more once the second root's server has such a map.

use std::collections::{BTreeMap, BTreeSet};

use super::Failure;
use super::lookup::{Goal, Lookup};
use super::remote::{Sought, Source, Wanted};
use super::sessions::READS_MAX;
use super::strays::{heads, read_table};
use super::trees::Freer;
use super::visits::Visits;
use crate::connection::{CasOp, steps};
use crate::layout::{
    ClientId, Head, HolderWord, Name, Pair, Part, SealedBy, SeatState, Spot, short_format,
};
use crate::map::{Map, Revision};
use crate::ring::SlotRef;
use crate::{Connection, Fault, ServerSet, planted};

/// Each seat's last client, and whether that seat may still commit a move or have one unfinished.
#[derive(Default, PartialEq, Eq)]
pub(super) struct Seats(pub Vec<(HolderWord, bool)>);

impl Seats {
    pub async fn read(conn: &Connection) -> Result<Seats, Fault> {
        let words = conn.read_lease_words(steps::ORPHANS).await?;
        let holders = conn.read_holders(steps::ORPHANS, words.len()).await?;
        let is_open = |state| !matches!(state, SeatState::Free | SeatState::Quarantined);
        Ok(Seats(holders.into_iter().zip(words.iter().map(|word| is_open(word.state))).collect()))
    }

    /// Those of some clients that have no seat.
    pub fn absent(&self, clients: impl Iterator<Item = ClientId>) -> BTreeSet<ClientId> {
        let mut clients = BTreeSet::from_iter(clients);
        clients.retain(|id| !self.0.iter().any(|(holder, is_open)| *is_open && holder.names(*id)));
        clients
    }
}

/// A part whose root we have not seen, or a second root that is unpaired.
#[derive(Clone, Copy)]
pub(super) struct Suspect {
    pub at: SlotRef,
    pub head: Head,
    pub origin: SealedBy,
}

impl Suspect {
    /// Whether the format on which the first root was to be has left this map.
    pub fn has_lost_root(&self, map: &Map) -> bool {
        let is_replaced =
            map.is_replaced(self.origin.server.into(), Revision(self.origin.revision));
        is_replaced && !planted!("parts-outlive-their-root") || is_removed(map, self.first_root())
    }

    fn first_root(&self) -> Spot {
        Spot::on(self.origin.server, short_format(self.origin.format_id))
    }
}

/// A map that merely lacks a server may be older than that server.
fn is_removed(map: &Map, spot: Spot) -> bool {
    !map.lists(spot.server())
        && map.latest_format_id(spot.server()).map(short_format) == Some(spot.format)
}

/// What is known of one copy of a root.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    /// It exists, and was sealed in this slot.
    Sealed(u32),
    /// Its server lacks it for good.
    Missing,
    /// Its server has been lost.
    Lost,
    Unknown,
}

/// Gives the orphans, and leaves in `doubtful` the parts of which that is not known yet. A second root whose
/// first root exists is paired.
pub(super) async fn judge(
    visits: &Visits<'_>,
    doubtful: &mut Vec<Suspect>,
) -> Result<Vec<Suspect>, Fault> {
    let (mut orphans, mut pairings, mut bereft) = (Vec::new(), Vec::new(), Vec::new());
    let firsts = doubtful.drain(..).map(|it| (it.first_root(), it)).collect();
    for (it, fate) in ask_all(visits, firsts).await {
        match (fate, it.head.pair) {
            (Fate::Sealed(slot), _)
                if it.head.is_root && !planted!("second-root-stays-unpaired") =>
            {
                pairings.push(Pairing { second: it.at, nonce: it.head.nonce, first_slot: slot });
            }
            (Fate::Sealed(_), _) => {}
            // A repair may have discarded the first root.
            (Fate::Lost | Fate::Missing, Some(pair))
                if !it.head.is_root && !planted!("second-root-is-forgotten") =>
            {
                bereft.push((pair.second_root, it));
            }
            (Fate::Lost | Fate::Missing, _) => orphans.push(it),
            (Fate::Unknown, _) => doubtful.push(it),
        }
    }
    for (it, fate) in ask_all(visits, bereft).await {
        match fate {
            Fate::Sealed(_) => {}
            Fate::Lost | Fate::Missing => orphans.push(it),
            Fate::Unknown => doubtful.push(it),
        }
    }
    pair_all(visits.own, &pairings).await.map(|()| orphans)
}

/// A second root, and the slot in which its first root was sealed.
pub(super) struct Pairing {
    pub second: SlotRef,
    pub nonce: u64,
    pub first_slot: u32,
}

/// Pairs those of some second roots that are there and unpaired. A crash leaves the others as they were.
pub(super) async fn pair_all(conn: &Connection, pairings: &[Pairing]) -> Result<(), Fault> {
    for pairings in pairings.chunks(READS_MAX) {
        let slots = Vec::from_iter(pairings.iter().map(|it| it.second));
        let bodies = conn.locate_parts(steps::ORPHANS, &slots).await?;
        let swaps = pairings.iter().zip(bodies).map(|(it, body)| {
            let [from, to] = [Spot::NO_SLOT, it.first_slot].map(|slot| Pair::word(it.nonce, slot));
            CasOp { step: "root.pair", address: body + Part::TWIN_AT, from, to }
        });
        conn.cas_all(&Vec::from_iter(swaps)).await?;
    }
    Ok(())
}

/// A server that cannot be used leaves every doubt.
async fn ask_all(visits: &Visits<'_>, all: Vec<(Spot, Suspect)>) -> Vec<(Suspect, Fate)> {
    let (mut by_root, mut judged) = (BTreeMap::<Spot, Vec<_>>::new(), Vec::new());
    all.into_iter().for_each(|(root, it)| by_root.entry(root).or_default().push(it));
    for (root, suspects) in by_root {
        let fates = ask(visits, root, &suspects).await.unwrap_or_default();
        judged.extend(
            suspects.into_iter().zip(fates.into_iter().chain(std::iter::repeat(Fate::Unknown))),
        );
    }
    judged
}

/// What has become of the roots that some parts were to have under one format.
async fn ask(visits: &Visits<'_>, root: Spot, suspects: &[Suspect]) -> Result<Vec<Fate>, Failure> {
    let is_known_lost = |it: &Suspect| it.first_root() == root && it.has_lost_root(visits.map);
    let is_lost = is_removed(visits.map, root) || suspects.iter().all(is_known_lost);
    let (server, mut fates) = (root.server(), vec![Fate::Lost; suspects.len()]);
    if !is_lost {
        let is_second = suspects[0].first_root() != root;
        let map = if is_second { visits.map_of(server).await? } else { Map::default() };
        fates =
            visits.on_server(server, async |conn| scan(conn, root, suspects, &map).await).await?;
    }

    let lookup = Lookup::new(visits, ServerSet::default());
    let sought = |it: &Suspect| {
        Sought::new(
            root.link,
            Name::ROOT,
            (it.head.nonce, it.head.len),
            Source::Format(root.format),
        )
    };
    let absent =
        fates.iter_mut().zip(suspects).filter(|(it, _)| matches!(it, Fate::Lost | Fate::Missing));
    let (absent, mut roots): (Vec<_>, Vec<_>) = absent.map(|(fate, it)| (fate, sought(it))).unzip();
    if roots.is_empty() || planted!("moved-root-is-no-root") {
        return Ok(fates);
    }
    let witness = if is_lost { visits.own.server } else { server };
    visits.expect_unmoved(witness, &lookup.premise(&roots)).await?;
    lookup.locate(roots.iter_mut()).await?.into_values().try_for_each(Err)?;
    let moved = absent.into_iter().zip(roots).filter(|(_, root)| root.is_moved_part);
    let (moved, moved_parts): (Vec<_>, Vec<_>) =
        moved.map(|(fate, it)| (fate, Wanted::from_iter([it]))).unzip();
    for (fate, finding) in moved.into_iter().zip(lookup.find(&moved_parts, Goal::All).await?) {
        let birth = finding.map(|it| it.found.first().and_then(|root| root.part.birth));
        *fate = birth
            .map_or(Fate::Unknown, |it| it.map_or(Fate::Lost, |it| Fate::Sealed(it.link.slot)));
    }
    Ok(fates)
}

/// Looks for the roots where they were to be sealed. That server has had the `map` since before this call.
async fn scan(
    conn: &Connection,
    root: Spot,
    suspects: &[Suspect],
    map: &Map,
) -> Result<Vec<Fate>, Fault> {
    if short_format(conn.layout.format_id) != root.format {
        // Any other format proves nothing, since our address for that server number may be out of date.
        let is_later = conn.standing.earlier_formats.contains(&root.format)
            && map.latest_format_id(conn.server) == Some(conn.layout.format_id);
        return Ok(vec![if is_later { Fate::Lost } else { Fate::Unknown }; suspects.len()]);
    }
    let gone = Seats::read(conn).await?.absent(suspects.iter().map(|it| it.origin.sealer));
    let is_over = |it: &Suspect| {
        gone.contains(&it.origin.sealer)
            || it.has_lost_root(map)
            || planted!("orphan-of-a-running-sealer")
    };
    // The table is read after the seats, so it has every root that those sealers have committed.
    let table = if suspects.iter().any(is_over) { read_table(conn).await? } else { Vec::new() };
    let roots = table.iter().zip(heads(conn, &table).await?);
    let roots =
        roots.filter(|(_, it)| it.is_root && it.birth.is_none() && !planted!("orphan-has-a-root"));
    let roots = BTreeMap::from_iter(roots.map(|(at, it)| {
        (it.nonce, if it.is_unpaired() { Fate::Unknown } else { Fate::Sealed(at.slot) })
    }));
    let fate = |it: &Suspect| match roots.get(&it.head.nonce) {
        Some(&fate) => fate,
        None if is_over(it) => Fate::Missing,
        None => Fate::Unknown,
    };
    Ok(suspects.iter().map(fate).collect())
}
