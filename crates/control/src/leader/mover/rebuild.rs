//! Making an index again from the parts, if it is lost or lacks a moved part that [is named](keelring_protocol::layout::Part::is_named).
//!
//! That waits until every server answers or has been removed, since any of them may have a moved part.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::try_join_all;

use super::copier::has_copier;
use super::indexes::Loaded;
use super::sight::{PARTS_AT_ONCE, Sight, spot_of};
use super::{Mover, PAUSE_MIN};
use keelring_protocol::connection::steps;
use keelring_protocol::council::Deposed;
use keelring_protocol::layout::{Copies, Forwarding, Head, Spot};
use keelring_protocol::{Connection, Fault, planted};

/// The parts of a server that have a name or a twin on these forwardings, but for the moved parts that are not named.
async fn scan(
    conn: &Connection,
    forwardings: &BTreeSet<usize>,
) -> Result<Vec<(Spot, Head)>, Fault> {
    let (mut table, mut found) = (conn.read_table(steps::ORPHANS).await?, Vec::new());
    table.retain(|at| !at.word.is_filling());
    for slots in table.chunks(PARTS_AT_ONCE) {
        let parts = slots.iter().zip(conn.read_parts(steps::ORPHANS, slots).await?);
        found.extend(parts.filter_map(|(&at, part)| {
            let part = part?;
            let (spot, head) = (spot_of(conn, at), part.head());
            let mut names = head.twin().into_iter().chain([head.name(spot)]);
            let matters = names.any(|it| forwardings.contains(&it.forwarding.into()))
                || head.is_root && head.has_links;
            let counts =
                part.is_named || head.birth.is_none() || planted!("any-moved-part-is-indexed");
            (matters && counts).then_some((spot, head))
        }));
    }
    Ok(found)
}

/// The indexes of some forwardings, each with the kinds of strays on its own server.
async fn gather(
    sight: &Sight,
    forwardings: &BTreeSet<usize>,
) -> Option<BTreeMap<usize, (Loaded, BTreeSet<Copies>)>> {
    // An earlier leader's copier may yet free the one of two named moved parts that we would choose.
    let copiers = try_join_all(sight.conns.values().map(|it| has_copier(it))).await.ok()?;
    (!copiers.contains(&true)).then_some(())?;
    let parts =
        try_join_all(sight.conns.values().map(|it| scan(it, forwardings))).await.ok()?.concat();
    let mut all = BTreeMap::from_iter(
        forwardings.iter().map(|&at| (at, (Loaded::default(), BTreeSet::new()))),
    );
    for (spot, head) in parts.iter().filter(|(_, it)| it.birth.is_some()) {
        let name = head.name(*spot);
        all.entry(name.forwarding.into()).and_modify(|(index, _)| index.insert(sight, name, *spot));
    }
    // These scans come after the others, so they have every part of a parcel whose root was seen.
    let homes =
        forwardings.iter().filter_map(|at| sight.conns.get(at)).map(|it| scan(it, forwardings));
    let mut at_home = BTreeSet::new();
    for (spot, head) in try_join_all(homes).await.ok()?.concat() {
        let name = head.name(spot);
        if let Some((index, kinds)) = all.get_mut(&spot.server()).filter(|_| head.birth.is_none()) {
            let copies = head.pair.map_or(Copies::One, |_| Copies::Two);
            kinds.extend(index.places.contains_key(&name).then_some(copies));
            at_home.insert(name);
        }
    }
    // A twin that is nowhere was the moved part of a lost server. Only an entry tells a survey so.
    let roots = parts.iter().filter(|(_, it)| it.is_root && !it.is_unpaired());
    let sealed = BTreeSet::from_iter(roots.map(|(_, it)| it.nonce));
    for (name, pair) in parts.iter().filter_map(|(_, it)| it.twin().zip(it.pair)) {
        if let Some((index, _)) = all.get_mut(&name.forwarding.into())
            && sealed.contains(&name.nonce)
            && !(at_home.contains(&name) || sight.is_lost(pair.twin))
            && !planted!("rebuilt-index-hides-a-lost-moved-part")
        {
            index.places.entry(name).or_insert(pair.twin.at(Spot::NO_SLOT));
        }
    }
    Some(all)
}

impl Mover<'_> {
    /// Rebuilds the indexes in memory. They are then stored as damaged ones are, and a crash before that changes nothing.
    pub(super) async fn rebuild_indexes(&mut self) -> Result<(), Deposed> {
        let (leader, sight, forwardings) = (self.leader, &self.sight, &self.indexes.lost);
        if forwardings.is_empty() {
            return Ok(());
        }
        let silent = Vec::from_iter(sight.map.members().filter(|at| !sight.conns.contains_key(at)));
        if !silent.is_empty() && !planted!("index-is-rebuilt-without-a-server") {
            let advice = format!("start or remove servers {silent:?}");
            leader.warn(None, format!("an index of moved parcels must be rebuilt; {advice}"));
            return Ok(());
        }
        let Some(rebuilt) = gather(sight, forwardings).await else { return Ok(()) };
        let before = sight.map.clone();
        self.change_forwardings(|at, forwarding| {
            let Some((_, kinds)) = rebuilt.get(&at) else { return forwarding.cloned() };
            let forwarding = forwarding.cloned().unwrap_or_default();
            Some(Forwarding { has_strays: true, stray_kinds: kinds.clone(), ..forwarding })
        })
        .await?;
        for (number, (index, _)) in rebuilt {
            let copies = before.forwardings().get(&number).map(|it| it.index.clone());
            self.indexes.loaded.insert(
                number,
                Loaded { copies: copies.unwrap_or_default(), is_rebuilt: true, ..index },
            );
            self.indexes.damaged.insert(number);
        }
        self.indexes.lost.clear();
        self.swept.clear();
        self.pairs_at = (leader.now(), PAUSE_MIN);
        Ok(())
    }
}
