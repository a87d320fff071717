//! One *round* of moves. Frees on its forwardings wait during the hold, so a round copies only for a short time.
//!
//! | step | what the leader does | what a crash leaves |
//! |---|---|---|
//! | 1. copy   | seals bookings for the indexes, and then moved parts | garbage |
//! | 2. hold   | commits that the forwardings are moving, and publishes that | frees that wait for the next leader |
//! | 3. check  | READs each source again, and drops the moved parts of those that have changed | the same |
//! | 4. index  | writes new indexes, in the room of their bookings | the same |
//! | 5. switch | commits and publishes those indexes | the replaced copies, as garbage |
//! | 6. name   | marks the moved parts | the same, which stays until the next leader has marked them |
//! | 7. free   | frees the replaced copies, the old indexes and the spare bookings | less of it |
//! | 8. let go | commits and publishes the end of the hold | |
//!
//! A freer asks the source's server for its map after it has changed the source. So either step 3 sees the change,
//! or the freer sees step 2 or 5, and begins again.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::join_all;

use super::Mover;
use super::copier::{Copier, spare_seats};
use super::indexes::Loaded;
use super::jobs::Jobs;
use super::moved_parts::{COPIERS, CREW, MovedPart};
use crate::moved_parts::parts_of;
use keelring_protocol::council::Deposed;
use keelring_protocol::layout::{Copies, Forwarding, IndexCopy, Name, Spot};
use keelring_protocol::map::{self, Command, Order};
use keelring_protocol::{Connection, planted};

/// So many parts to free are worth a copier.
const LOT: usize = 256;

impl MovedPart {
    fn forwarding(&self) -> usize {
        self.job.name.forwarding.into()
    }
}

fn forwardings_of(moved_parts: &[MovedPart]) -> BTreeSet<usize> {
    moved_parts.iter().map(MovedPart::forwarding).collect()
}

impl Mover<'_> {
    /// Does some of the jobs, and says whether any part has moved.
    pub(super) async fn round(&mut self, jobs: &mut Jobs) -> Result<bool, Deposed> {
        let sealed = self.copy(jobs).await;
        if sealed.is_empty() {
            return self.leader.leadership.confirm().await.map(|()| false);
        }
        let forwardings = forwardings_of(&sealed);
        let told = self.hold(&forwardings).await?;
        let (mut moved_parts, mut garbage) = (Vec::new(), Vec::new());
        let verdicts = self.check(&sealed, &told).await;
        for (moved_part, is_good) in sealed.into_iter().zip(verdicts) {
            if is_good { moved_parts.push(moved_part) } else { garbage.push(moved_part.spot) }
        }
        let (mut due, mut moved, mut has_moved) = (forwardings, Vec::new(), false);
        // A drain's index needs more room than a repair's, so the repairs are then tried alone.
        while !due.is_empty() {
            let done = self.replace_indexes(&due, &moved_parts).await?;
            has_moved |= !done.is_empty();
            moved.extend(moved_parts.extract_if(.., |it| done.contains(&it.forwarding())));
            let drains = Vec::from_iter(moved_parts.extract_if(.., |it| it.kind.replaces_source));
            due = &forwardings_of(&drains) & &forwardings_of(&moved_parts);
            garbage.extend(drains.iter().map(|it| it.spot));
        }
        garbage.extend(moved_parts.iter().map(|it| it.spot));
        self.indexes.unnamed.extend(moved.iter().map(|it| it.spot));
        self.indexes.name_moved_parts(&self.sight).await;
        for MovedPart { kind, job, spot, .. } in &moved {
            match kind.replaces_source {
                true if !self.indexes.unnamed.contains(spot) => garbage.push(job.source),
                false
                    if !self.may_keep_strays(kind.replaced)
                        || planted!("returned-server-is-not-swept") => {}
                _ => _ = self.swept.remove(&kind.replaced),
            }
        }
        garbage.extend(self.bookings.take_all());
        self.discard(garbage).await;
        self.end_hold().await.map(|()| has_moved)
    }

    /// Whether the copies that a repair replaces on a server may still be there.
    fn may_keep_strays(&self, server: usize) -> bool {
        self.sight.silent.contains(&server)
            || self.sight.map.forwardings().get(&server).is_some_and(|it| !it.doubted.is_empty())
    }

    /// Step 2. Gives the servers that were told.
    pub(super) async fn hold(
        &mut self,
        forwardings: &BTreeSet<usize>,
    ) -> Result<BTreeSet<usize>, Deposed> {
        let hold = |at, forwarding: Option<&Forwarding>| match forwardings.contains(&at)
            && !planted!("move-holds-no-free")
        {
            true => Some(Forwarding { is_moving: true, ..forwarding.cloned().unwrap_or_default() }),
            false => forwarding.cloned(),
        };
        let told = self.change_forwardings(hold).await?;
        let is_held = |at| self.sight.map.forwardings().get(at).is_some_and(|it| it.is_moving);
        // That is no news if they have been held for a rebuild.
        let was_held = told.is_empty() && forwardings.iter().all(is_held);
        Ok(if was_held { self.sight.publish().await } else { told })
    }

    /// Step 8. A forwarding whose stored index lacks some moved parts stays held.
    pub(super) async fn end_hold(&mut self) -> Result<(), Deposed> {
        let (swept, unstored) = (self.swept.clone(), self.indexes.unstored());
        let release = |at, forwarding: Option<&Forwarding>| {
            let is_moving = forwarding?.is_moving && unstored.contains(&at);
            let mut next = Forwarding { is_moving, ..forwarding?.clone() };
            next.stray_kinds.retain(|_| !swept.contains(&at));
            Some(next)
        };
        self.change_forwardings(release).await.map(drop)
    }

    /// Steps 4 and 5, and step 7 for the old indexes. Gives the forwardings that have new indexes, with their moved parts.
    pub(super) async fn replace_indexes(
        &mut self,
        forwardings: &BTreeSet<usize>,
        moved_parts: &[MovedPart],
    ) -> Result<BTreeSet<usize>, Deposed> {
        let (before, mut next, mut copies) = (self.sight.map.clone(), BTreeMap::new(), Vec::new());
        for &number in forwardings {
            let forwarding = before.forwardings().get(&number);
            let mut index = self.indexes.loaded.get(&number).cloned().unwrap_or_default();
            if !index.is_of(forwarding) || self.indexes.lost.contains(&number) {
                continue;
            }
            let moved_parts =
                Vec::from_iter(moved_parts.iter().filter(|it| it.forwarding() == number));
            moved_parts.iter().for_each(|it| index.insert(&self.sight, it.job.name, it.spot));
            let forwarding = self.write_index(number, &index, &moved_parts).await?;
            copies.extend(index.copies.iter().chain(forwarding.iter().flat_map(|it| &it.index)));
            if forwarding.as_ref().is_none_or(|it| self.is_stored(number, it, &moved_parts)) {
                next.insert(number, (forwarding, index));
            }
        }
        let now = self.leader.map();
        next.retain(|number, (_, index)| index.is_of(now.forwardings().get(number)));
        self.change_forwardings(|at, forwarding| {
            next.get(&at).map_or(forwarding, |it| it.0.as_ref()).cloned()
        })
        .await?;
        let now = self.sight.map.clone();
        next.retain(|number, (forwarding, _)| now.forwardings().get(number) == forwarding.as_ref());
        let done = BTreeSet::from_iter(next.keys().copied());
        for (number, (forwarding, index)) in next {
            let (copies, stored) = (forwarding.unwrap_or_default().index, index.places.len());
            self.indexes
                .loaded
                .insert(number, Loaded { copies, stored, is_rebuilt: false, ..index });
            self.indexes.damaged.remove(&number);
        }
        let used =
            BTreeSet::from_iter(now.forwardings().values().flat_map(|it| &it.index).copied());
        let mut garbage = Vec::new();
        for copy in &BTreeSet::from_iter(copies) - &used {
            match async { parts_of(self.sight.conn(copy.root)?, copy).await.ok() }.await {
                Some(parts) => garbage.extend(parts.into_iter().map(|(spot, _)| spot)),
                None => _ = self.swept.remove(&copy.root.link.server.into()),
            }
        }
        self.discard(garbage).await;
        Ok(done)
    }

    /// Step 4 for one forwarding. Gives what the map is to say of it.
    async fn write_index(
        &mut self,
        number: usize,
        index: &Loaded,
        moved_parts: &[&MovedPart],
    ) -> Result<Option<Forwarding>, Deposed> {
        let mut forwarding = self.sight.map.forwardings().get(&number).cloned().unwrap_or_default();
        if index.places.is_empty() {
            return Ok(forwarding.without_index());
        }
        let nonce = self.leader.around.runtime.random(u64::MAX);
        let bytes = Forwarding::encode(&index.places, &index.strays, nonce);
        forwarding.is_moving =
            !moved_parts.is_empty() && !planted!("hold-ends-before-the-sources-go");
        forwarding.has_strays |= !moved_parts.is_empty();
        let kinds = moved_parts.iter().map(|it| it.kind).filter(|it| it.replaced == number);
        let kinds = kinds.filter(|it| it.replaces_source || self.may_keep_strays(number));
        forwarding.stray_kinds.extend(kinds.map(|it| it.copies));
        forwarding.buckets = (bytes.len() / Forwarding::BUCKET_LEN) as u32;
        forwarding.index = self.store(number, nonce, &bytes, forwarding.is_moving).await?;
        if self.sight.spread(&forwarding).0 == 1
            && self.has_pairs()
            && !planted!("older-index-is-dropped")
        {
            self.keep_older(&mut forwarding.index, &index.copies);
        }
        Ok(Some(forwarding))
    }

    /// A rack that has no room for the new index keeps its old one. So its parts are found while the other is out.
    fn keep_older(&self, copies: &mut Vec<IndexCopy>, older: &[IndexCopy]) {
        let (sight, hosts) = (&self.sight, self.sight.index_hosts());
        for old in
            older.iter().filter(|it| !sight.is_lost(it.root) && !sight.must_leave(it, &hosts))
        {
            let is_apart =
                |it: &IndexCopy| sight.map.are_apart(it.root.server(), old.root.server());
            if copies.len() < sight.index_copies && copies.iter().all(is_apart) {
                copies.push(*old);
            }
        }
    }

    fn has_pairs(&self) -> bool {
        !self.groups(|it| !it.exposure.pairs.is_empty()).is_empty()
    }

    /// Whether a forwarding's next index has enough copies. A repair needs only one. A pair that can bear the loss of a
    /// rack must still do so after its move, and no index leaves its second rack for less than a repair.
    fn is_stored(&self, number: usize, next: &Forwarding, moved_parts: &[&MovedPart]) -> bool {
        let (sight, hosts) = (&self.sight, self.sight.hosts());
        let moves_a_pair =
            moved_parts.iter().any(|it| it.kind.replaces_source && it.kind.copies == Copies::Two);
        let repairs = moved_parts.iter().any(|it| !it.kind.replaces_source)
            && !planted!("repair-waits-for-a-second-index");
        let guards_pairs =
            sight.map.forwardings().get(&number).is_some_and(|it| sight.spread(it).0 > 1)
                && sight.spread_of(&sight.index_hosts()).0 > 1
                && self.has_pairs();
        let needs_two =
            (moves_a_pair || guards_pairs && !repairs) && !planted!("pairs-hang-on-one-index");
        // A draining server may be removed at any time, so it never has the only copy.
        let lasts = next.latest().iter().any(|it| hosts.contains(&it.root.server()));
        next.buckets == 0 || lasts && sight.spread(next).0 > usize::from(needs_two)
    }

    /// Writes an index in as many racks as it needs and can have. If it `is_urgent`, a slow third rack gets it later.
    async fn store(
        &mut self,
        number: usize,
        nonce: u64,
        bytes: &[u8],
        is_urgent: bool,
    ) -> Result<Vec<IndexCopy>, Deposed> {
        let (group, mut hosts, mut copies) =
            (self.group_of_indexes().await?, self.sight.index_hosts(), BTreeMap::new());
        let (lasting, keepers) = (self.sight.hosts(), self.bookings.keepers(number));
        hosts.sort_by_cached_key(|at| {
            (!lasting.contains(at), self.sight.is_slow(*at), !keepers.contains(at))
        });
        loop {
            // Those that would be tried one after another, if none failed, are tried together.
            let mut chosen = Vec::new();
            loop {
                let spread = |more: Option<usize>| {
                    let all = copies.keys().chain(&chosen).copied().chain(more);
                    self.sight.spread_of(&Vec::from_iter(all))
                };
                let skips_the_slow = is_urgent && spread(None).0 > 1;
                let left = hosts.iter().filter(|&&at| !(skips_the_slow && self.sight.is_slow(at)));
                let best = left.rev().copied().max_by_key(|&at| spread(Some(at)));
                let Some(host) = best.filter(|_| spread(best) > spread(None)) else { break };
                hosts.retain(|&at| at != host);
                chosen.push(host);
            }
            if chosen.is_empty() {
                return Ok(copies.into_values().collect());
            }
            let stores = chosen.iter().map(async |&host| {
                let Some(share) = self.share(group, host, Copies::One).await? else {
                    return Ok(None);
                };
                let booking = self.bookings.take(number, host);
                let work = async |it: &mut Copier| {
                    Ok((it.redeem(&booking).await?, it.store(share, nonce, bytes).await?))
                };
                let outcome = Copier::on(self.leader, &self.sight.conns[&host], work).await;
                Ok::<_, Deposed>(Some((host, outcome.unwrap_or_default())))
            });
            for outcome in join_all(stores).await {
                let Some((host, (is_redeemed, copy))) = outcome? else { continue };
                self.swept.retain(|&at| at != host || is_redeemed && copy.is_some());
                copies.extend(copy.map(|it| (host, it)));
            }
        }
    }

    /// Step 7. A reader that misses a part must find the map that says where it is.
    pub(super) async fn discard(&mut self, mut garbage: Vec<Spot>) {
        garbage.sort_by_key(|at| at.link.server);
        let frees = garbage.chunk_by(|one, other| one.link.server == other.link.server).map(
            async |parts| {
                let conn = &self.sight.conns[&parts[0].link.server.into()];
                let is_told = map::publish(conn, &self.sight.map).await.is_ok();
                // The servers share the further copiers, since each copier takes one of the leader's files.
                let most = (COPIERS * CREW * parts.len()).div_ceil(garbage.len());
                (conn.server, if is_told { Some(self.free(conn, parts, most).await) } else { None })
            },
        );
        for (server, outcome) in join_all(frees).await {
            let (are_gone, damaged) = outcome.unwrap_or_default();
            self.swept.retain(|&at| at != server || are_gone);
            self.indexes.wrecks.extend(damaged.into_iter().map(|(spot, _)| spot));
        }
    }

    /// Frees parts on one server, and gives what [`Copier::free`] does. A seat frees only a few in three round trips. So
    /// there are several copiers, up to `most`.
    async fn free(
        &self,
        conn: &Connection,
        parts: &[Spot],
        most: usize,
    ) -> (bool, Vec<(Spot, Name)>) {
        let mut count = parts.len().div_ceil(LOT).min(most);
        if count > 1 {
            count = count.min(
                1 + if planted!("one-seat-frees-a-drain") { 0 } else { spare_seats(conn).await },
            );
        }
        let (lots, damaged) = (RefCell::new(parts.chunks(LOT)), RefCell::new(Vec::new()));
        let next = || lots.borrow_mut().next();
        let work = async |copier: &mut Copier| {
            let mut are_all_gone = true;
            while let Some(lot) = next() {
                let (are_gone, wrecks) = copier.free(lot).await?;
                are_all_gone &= are_gone;
                damaged.borrow_mut().extend(wrecks);
            }
            Ok(are_all_gone)
        };
        let copiers = (0..count).map(|_| Copier::on(self.leader, conn, &work));
        let are_gone = join_all(copiers).await.into_iter().all(|it| it == Ok(true));
        (are_gone, damaged.into_inner())
    }

    /// Commits what `change` makes of each server's forwarding, if that is news. Gives the servers that have it then.
    pub(super) async fn change_forwardings(
        &mut self,
        change: impl Fn(usize, Option<&Forwarding>) -> Option<Forwarding>,
    ) -> Result<BTreeSet<usize>, Deposed> {
        let map = &self.sight.map;
        let changes = map.numbers().map(|at| (at, change(at, map.forwardings().get(&at))));
        let changes = Vec::from_iter(
            changes.filter(|(at, forwarding)| forwarding.as_ref() != map.forwardings().get(at)),
        );
        if changes.is_empty() {
            return Ok(BTreeSet::new());
        }
        self.change_map(Command::Forward { changes }).await
    }

    pub(super) async fn change_map(
        &mut self,
        command: Command,
    ) -> Result<BTreeSet<usize>, Deposed> {
        let leader = self.leader;
        let order = Order { nonce: leader.around.runtime.random(u64::MAX), command };
        if let Err(why) = leader.decide(order).await? {
            leader.warn(None, format!("parcels cannot be moved: {why}"));
            return Ok(BTreeSet::new());
        }
        self.sight.see_map(leader.map());
        Ok(self.sight.publish().await)
    }
}
