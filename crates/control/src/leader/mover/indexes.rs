//! The forwardings' indexes, as the leader keeps them in its memory.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::join_all;

use super::sight::{PARTS_AT_ONCE, Sight, slot_of, spot_of};
pub(super) use crate::moved_parts::read_pages;
use crate::moved_parts::{name_moved_parts, read_index};
use keelring_protocol::connection::steps;
use keelring_protocol::layout::{Forwarding, Index, IndexCopy, Name, SlotState, Spot, Strays};
use keelring_protocol::{Connection, Fault, map, planted};

/// One forwarding's index.
#[derive(Clone, Default)]
pub(super) struct Loaded {
    pub places: Index,
    pub strays: Strays,
    /// The stored copies for which it stands, and how many places those have.
    pub copies: Vec<IndexCopy>,
    pub stored: usize,
    /// Whether it was made from the parts, and has not been stored since.
    pub is_rebuilt: bool,
}

impl Loaded {
    /// Gives a name to a moved part. Its last bearer becomes a stray.
    pub fn insert(&mut self, sight: &Sight, name: Name, spot: Spot) {
        if let Some(earlier) = self.places.insert(name, spot).filter(|it| !sight.lacks(*it)) {
            self.strays.entry(name).or_default().push(earlier);
        }
    }

    pub fn entries(&self) -> usize {
        self.places.len() + self.strays.len()
    }

    /// Whether the map still has the index that this stands for. The wardens may adopt another map at any time.
    pub fn is_of(&self, forwarding: Option<&Forwarding>) -> bool {
        self.copies == forwarding.map_or(&[][..], |it| &it.index)
    }
}

#[derive(Default)]
pub(super) struct Indexes {
    /// The index of each forwarding that could be read.
    pub loaded: BTreeMap<usize, Loaded>,
    /// The forwardings that have a damaged or outdated copy, and those whose index must be rebuilt.
    pub damaged: BTreeSet<usize>,
    pub lost: BTreeSet<usize>,
    /// The moved parts in these indexes that may lack their marks.
    pub unnamed: BTreeSet<Spot>,
    /// The parts with damaged bodies. Nobody can free them, so only entries hide them. Their names may be damaged too.
    pub wrecks: BTreeSet<Spot>,
    /// The servers that this leader has searched for those. An earlier leader may have replaced one.
    searched: BTreeSet<usize>,
}

/// A forwarding's index has only silent copies, or is yet to be rebuilt.
pub(super) struct Unread;

/// Those of some moved parts whose servers answer, by server.
fn by_server(sight: &Sight, moved_parts: impl Iterator<Item = Spot>) -> BTreeMap<usize, Vec<Spot>> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    for spot in moved_parts.filter(|&it| sight.conn(it).is_some() && !sight.lacks(it)) {
        all.entry(spot.server()).or_default().push(spot);
    }
    all
}

/// Those of some moved parts that are seen to have been freed.
async fn freed(sight: &Sight, moved_parts: impl Iterator<Item = Spot>) -> BTreeSet<Spot> {
    let mut freed = BTreeSet::new();
    for (server, moved_parts) in by_server(sight, moved_parts) {
        let slots = Vec::from_iter(moved_parts.iter().copied().map(slot_of));
        let now = sight.conns[&server].reread_slots(steps::ORPHANS, &slots).await;
        let gone = moved_parts.into_iter().zip(now.unwrap_or_default()).filter(|(spot, now)| {
            now.word.stamp.0 != spot.link.stamp || now.word.state == SlotState::Empty
        });
        freed.extend(gone.map(|(spot, _)| spot));
    }
    freed
}

/// All parts of a server that have damaged bodies.
async fn find_wrecks(conn: &Connection) -> Result<Vec<Spot>, Fault> {
    let (mut table, mut wrecks) = (conn.read_table(steps::ORPHANS).await?, Vec::new());
    table.retain(|at| !at.word.is_filling());
    for slots in table.chunks(PARTS_AT_ONCE) {
        let parts = slots.iter().zip(conn.read_parts(steps::ORPHANS, slots).await?);
        wrecks.extend(parts.filter(|(_, it)| it.is_none()).map(|(&at, _)| spot_of(conn, at)));
    }
    Ok(wrecks)
}

impl Indexes {
    /// Where a part is, or `None` if it has not moved.
    pub fn find(&self, sight: &Sight, name: Name) -> Result<Option<Spot>, Unread> {
        let number = name.forwarding.into();
        match (self.loaded.get(&number), sight.map.forwardings().get(&number)) {
            _ if self.lost.contains(&number) => Err(Unread),
            (Some(index), forwarding) if index.is_of(forwarding) => {
                Ok(index.places.get(&name).copied())
            }
            (None, None) => Ok(None),
            _ => Err(Unread),
        }
    }

    /// The forwardings whose indexes are yet to be rebuilt, or to be stored after that.
    pub fn unstored(&self) -> BTreeSet<usize> {
        let rebuilt = self.loaded.iter().filter(|(_, it)| it.is_rebuilt).map(|(at, _)| at);
        rebuilt.chain(&self.lost).copied().collect()
    }

    /// The moved parts that are of the same parcel and forwarding as a part.
    pub fn siblings(&self, name: Name) -> impl Iterator<Item = Spot> {
        let all = Name { piece: 0, ..name }..=Name { piece: u32::MAX, ..name };
        let entries = self.loaded.get(&name.forwarding.into()).map(|it| it.places.range(all));
        entries.into_iter().flatten().map(|(_, spot)| *spot)
    }

    /// Whether an index says that this moved part has been replaced.
    pub fn is_stray(&self, name: Name, spot: Spot) -> bool {
        let strays = self.loaded.get(&name.forwarding.into()).and_then(|it| it.strays.get(&name));
        strays.is_some_and(|it| it.contains(&spot))
    }

    /// Forgets the indexes that the map no longer has, and says whether there were any.
    pub fn forget_replaced(&mut self, sight: &Sight) -> bool {
        let before = self.loaded.len();
        self.loaded.retain(|number, it| it.is_of(sight.map.forwardings().get(number)));
        self.loaded.len() < before
    }

    /// Reads the indexes that earlier leaders have written.
    pub async fn load(&mut self, sight: &Sight) {
        for (&number, forwarding) in sight.map.forwardings() {
            if self.loaded.contains_key(&number) {
                continue;
            }
            let (mut found, mut is_silent) =
                (forwarding.index.is_empty().then(Default::default), false);
            for &copy in forwarding.latest().iter().filter(|it| !sight.is_lost(it.root)) {
                let read = async { read_index(sight.conn(copy.root)?, number, copy).await.ok() };
                match read.await {
                    None => is_silent = true,
                    Some(None) => _ = self.damaged.insert(number),
                    Some(index) => found = index,
                }
            }
            let Some((places, strays)) = found else {
                self.lost.extend((!is_silent).then_some(number));
                continue;
            };
            self.unnamed.extend(places.values());
            let (copies, stored) = (forwarding.index.clone(), places.len());
            self.loaded
                .insert(number, Loaded { places, strays, copies, stored, is_rebuilt: false });
        }
    }

    /// Marks the moved parts that may lack their marks, on the servers that answer. Each gets the map first, so that
    /// wardens which have lost their disks find it for as long as the moved part lasts.
    pub async fn name_moved_parts(&mut self, sight: &Sight) {
        self.unnamed.retain(|&it| !sight.lacks(it) && !planted!("moved-parts-are-not-named"));
        let each = by_server(sight, self.unnamed.iter().copied()).into_iter();
        let each = each.map(async |(server, moved_parts)| {
            map::publish(&sight.conns[&server], &sight.map).await?;
            name_moved_parts(&sight.conns[&server], &moved_parts).await.map(|()| moved_parts)
        });
        for moved_part in join_all(each).await.into_iter().flatten().flatten() {
            self.unnamed.remove(&moved_part);
        }
    }

    pub fn entries(&self) -> usize {
        self.loaded.values().map(Loaded::entries).sum()
    }

    /// The moved parts that the silence of one other rack would hide, since no index outside it leads to them.
    pub async fn hanging(&self, sight: &Sight) -> BTreeSet<Spot> {
        let mut hanging = BTreeSet::new();
        for (&number, forwarding) in sight.map.forwardings() {
            let Some(Loaded { places, .. }) = self.loaded.get(&number) else { continue };
            let (latest, older) = forwarding.index.split_at(forwarding.latest().len());
            let answering = latest.iter().filter_map(|it| sight.conn(it.root));
            let servers = Vec::from_iter(answering.map(|it| it.server));
            if sight.spread_of(&servers).0 > 1 || planted!("thin-index-is-not-counted") {
                continue;
            }
            let mut others = Vec::new();
            for &copy in older {
                let read = async { read_index(sight.conn(copy.root)?, number, copy).await.ok()? };
                others.extend(read.await.map(|(index, _)| (copy.root.server(), index)));
            }
            for (name, spot) in places {
                let leading = others.iter().filter(|(_, index)| index.get(name) == Some(spot));
                let all = Vec::from_iter(servers.iter().copied().chain(leading.map(|it| it.0)));
                hanging.extend((!sight.suffice_for(&all, spot.server())).then_some(*spot));
            }
        }
        hanging
    }

    /// Forgets the moved parts that have gone. While a stray or a wreck may bear its name, a freed moved part's entry must stay.
    pub async fn prune(&mut self, sight: &Sight, keeps_lost: bool) {
        let gone = freed(sight, self.wrecks.iter().copied()).await;
        self.wrecks.retain(|at| {
            !gone.contains(at) && !sight.lacks(*at) && !planted!("freed-pair-turns-corrupt")
        });
        let wrecks = BTreeSet::from_iter(self.wrecks.iter().map(|it| it.server()));
        for (number, Loaded { places, strays, .. }) in &mut self.loaded {
            let gone = freed(sight, strays.values().flatten().copied()).await;
            strays.retain(|_, all| {
                all.retain(|it| !gone.contains(it) && !sight.lacks(*it));
                !all.is_empty()
            });
            // Frees would go on needing those strays' servers.
            self.damaged.extend((!gone.is_empty()).then_some(number));
            if sight.map.forwardings().get(number).is_some_and(|it| it.has_strays) {
                continue;
            }
            let gone = freed(sight, places.values().copied()).await;
            let is_needed = |name: &Name, spot: &Spot| {
                strays.contains_key(name)
                    || !gone.contains(spot) && (keeps_lost || !sight.lacks(*spot))
            };
            if wrecks.contains(number) || places.iter().all(|(name, spot)| is_needed(name, spot)) {
                continue;
            }
            if sight.map.lists(*number)
                && !self.searched.contains(number)
                && !planted!("new-leader-forgets-a-wreck")
            {
                let Some(conn) = sight.conns.get(number) else { continue };
                let Ok(found) = find_wrecks(conn).await else { continue };
                self.searched.insert(*number);
                // The next look tells these from parts that were freed as they were read.
                if !found.is_empty() {
                    self.wrecks.extend(found);
                    continue;
                }
            }
            places.retain(|name, spot| is_needed(name, spot));
        }
    }

    /// The forwardings whose indexes are mostly of freed moved parts, or could lie on better servers.
    pub fn outdated(&self, sight: &Sight) -> BTreeSet<usize> {
        let hosts = sight.index_hosts();
        let best = sight.spread_of(&hosts);
        let is_due = |(number, forwarding): &(&usize, &Forwarding)| {
            self.loaded.get(number).filter(|_| !forwarding.has_only_doubts()).is_some_and(|index| {
                2 * index.places.len() <= index.stored
                    || self.damaged.contains(number)
                    || forwarding.index.iter().any(|it| sight.must_leave(it, &hosts))
                    || sight.spread(forwarding) < best && !planted!("index-is-never-repaired")
            })
        };
        sight.map.forwardings().iter().filter(is_due).map(|(number, _)| *number).collect()
    }
}
