//! Finding the copies that are damaged or discarded, by the names that their twins have for them.
//!
//! Such a copy cannot be trusted to say what it is called, and its server answers as before. A free that is under way
//! also leaves one twin without the other. Copying that one is as harmless as after the loss of a server.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::join_all;

use super::Mover;
use super::sight::spot_of;
use keelring_protocol::client::parcels::{heads, read_places};
use keelring_protocol::connection::steps;
use keelring_protocol::layout::{GroupId, Head, Name, SlotState, Spot};
use keelring_protocol::{Connection, Fault, planted};

/// The parts of some groups that bear their names, on the servers that have answered.
#[derive(Default)]
struct Scan {
    servers: BTreeSet<usize>,
    /// These include the parts that are being sealed or freed.
    names: BTreeSet<Name>,
    /// The nonces of the whole parcels.
    sealed: BTreeSet<u64>,
    /// The twin of each sealed part, and where that was first sealed.
    twins: BTreeMap<Name, Spot>,
}

impl Mover<'_> {
    /// The groups with pairs of which `audit --repair` has discarded a part.
    pub(super) async fn repaired_groups(&self) -> BTreeSet<GroupId> {
        let flagged = self.groups(|it| it.lost_on.is_some() && !it.exposure.pairs.is_empty());
        if flagged.is_empty() || planted!("discarded-copy-stays-away") {
            return BTreeSet::new();
        }
        let places = join_all(self.sight.conns.values().map(|conn| read_places(conn))).await;
        let marked = places.into_iter().flatten().flatten().filter(|at| at.word.is_damaged);
        &BTreeSet::from_iter(marked.map(|at| at.word.group)) & &BTreeSet::from_iter(flagged)
    }

    /// The names in these groups that no sound part bears, although a whole parcel has their twins.
    pub(super) async fn find_missing(&self, groups: &BTreeSet<GroupId>) -> Vec<Name> {
        let Scan { names, sealed, mut twins, .. } = self.scan(groups).await;
        twins.retain(|name, _| sealed.contains(&name.nonce) && !names.contains(name));
        if twins.is_empty() {
            return Vec::new();
        }
        // This scan comes after the other, so it has every part of a parcel whose root was seen.
        let Scan { servers, names, .. } = self.scan(groups).await;
        twins.retain(|name, home| {
            let Ok(moved_part) = self.indexes.find(&self.sight, *name) else { return false };
            let place = moved_part.unwrap_or(*home);
            !names.contains(name)
                && (servers.contains(&place.server()) || self.sight.is_lost(place))
        });
        twins.into_keys().collect()
    }

    async fn scan(&self, groups: &BTreeSet<GroupId>) -> Scan {
        let mut scan = Scan::default();
        let each = join_all(self.sight.conns.values().map(|it| self.read_heads(it, groups))).await;
        for (&server, parts) in self.sight.conns.keys().zip(each) {
            let Ok(parts) = parts else { continue };
            scan.servers.insert(server);
            for (spot, state, head) in parts {
                let Some(name) = self.name_at(spot, head) else { continue };
                scan.names.insert(name);
                if state == SlotState::Full && !head.is_unpaired() {
                    scan.sealed.extend(head.is_root.then_some(head.nonce));
                    scan.twins.extend(head.twin().zip(head.pair.map(|it| it.twin)));
                }
            }
        }
        scan
    }

    async fn read_heads(
        &self,
        conn: &Connection,
        groups: &BTreeSet<GroupId>,
    ) -> Result<Vec<(Spot, SlotState, Head)>, Fault> {
        let places = self.leader.read_groups(|all| {
            let place = |&group: &GroupId| all.get(group)?.shares.get(&conn.server).copied();
            BTreeSet::from_iter(groups.iter().filter_map(place))
        });
        if places.is_empty() {
            return Ok(Vec::new());
        }
        let mut table = conn.read_table(steps::ORPHANS).await?;
        table.retain(|at| places.contains(&at.word.stamp.group()));
        let parts = table.iter().zip(heads(conn, &table).await?);
        Ok(parts.map(|(&at, head)| (spot_of(conn, at), at.word.state, head)).collect())
    }

    /// The name of a part, unless another bears it or its body is damaged.
    pub(super) fn name_at(&self, spot: Spot, head: Head) -> Option<Name> {
        let place = self.indexes.find(&self.sight, head.name(spot)).ok()?;
        let is_in_place = place.map_or(head.birth.is_none(), |it| it == spot);
        (is_in_place && !self.indexes.wrecks.contains(&spot) && !planted!("damaged-copy-stays"))
            .then(|| head.name(spot))
    }
}
