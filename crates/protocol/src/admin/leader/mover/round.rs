//! One *round* of moves. Frees on its shelves wait during the hold, so a round copies only for a short time.
//!
//! | step | what the leader does | what a crash leaves |
//! |---|---|---|
//! | 1. copy   | seals guests | garbage |
//! | 2. hold   | commits that the shelves are moving, and publishes that | frees that wait for the next leader |
//! | 3. check  | READs each source again, and drops the guests of those that have changed | the same |
//! | 4. name   | writes new indexes | the same |
//! | 5. switch | commits and publishes those indexes | the replaced copies, as garbage |
//! | 6. free   | frees the replaced copies and the old indexes | less of it |
//! | 7. let go | commits and publishes the end of the hold | |
//!
//! A freer asks the source's server for its map after it has changed the source. So either step 3 sees the change,
//! or the freer sees step 2 or 5, and begins again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;

use super::Mover;
use super::guests::Guest;
use super::indexes::parts_of;
use super::porter::Porter;
use super::survey::Jobs;
use crate::council::Deposed;
use crate::layout::{Copies, IndexCopy, Shelf, Spot};
use crate::map::{self, Command, Order};
use crate::planted;

/// A silent server may come back with the copies that were replaced. So a hold lasts for this much longer, and
/// running clients have the new index before any free succeeds.
const NOTICE: Duration = Duration::from_secs(1);

impl Mover<'_> {
    /// Does some of the jobs, and says whether any part has moved.
    pub(super) async fn round(&mut self, jobs: &mut Jobs) -> Result<bool, Deposed> {
        let sealed = self.copy(jobs).await;
        if sealed.is_empty() {
            return self.leader.leadership.confirm().await.map(|()| false);
        }
        let shelves = BTreeSet::from_iter(sealed.iter().map(|it| usize::from(it.job.name.shelf)));
        let hold = |at, shelf: Option<&Shelf>| match shelves.contains(&at)
            && !planted!("move-holds-no-free")
        {
            true => Some(Shelf { is_moving: true, ..shelf.cloned().unwrap_or_default() }),
            false => shelf.cloned(),
        };
        let told = self.change_shelves(hold).await?;
        let (mut guests, mut garbage) = (Vec::new(), Vec::new());
        let verdicts = self.check(&sealed, &told).await;
        for (guest, is_good) in sealed.into_iter().zip(verdicts) {
            if is_good { guests.push(guest) } else { garbage.push(guest.spot) }
        }
        let has_moved = self.replace_indexes(&shelves, &guests).await?;
        for Guest { kind, job, spot, .. } in &guests {
            match (has_moved, kind.replaces_source) {
                (false, _) => garbage.push(*spot),
                (true, true) => garbage.push(job.source),
                (true, false)
                    if !self.may_keep_strays(kind.replaced)
                        || planted!("returned-server-is-not-swept") => {}
                (true, false) => _ = self.swept.remove(&kind.replaced),
            }
        }
        self.discard(garbage).await;
        self.end_hold(guests.iter().any(|it| !self.swept.contains(&it.kind.replaced))).await?;
        Ok(has_moved)
    }

    /// Whether the copies that a repair replaces on a server may still be there.
    fn may_keep_strays(&self, server: usize) -> bool {
        self.sight.silent.contains(&server)
            || self.sight.map.shelves().get(&server).is_some_and(|it| !it.doubted.is_empty())
    }

    /// Step 7.
    pub(super) async fn end_hold(&mut self, has_strays: bool) -> Result<(), Deposed> {
        if has_strays && self.sight.map.shelves().values().any(|it| it.is_moving) {
            self.leader.around.runtime.sleep_until(self.leader.now() + NOTICE).await;
        }
        let swept = self.swept.clone();
        let release = |at, shelf: Option<&Shelf>| {
            let mut next = Shelf { is_moving: false, ..shelf?.clone() };
            next.stray_kinds.retain(|_| !swept.contains(&at));
            Some(next)
        };
        self.change_shelves(release).await.map(drop)
    }

    /// Steps 4 and 5, and step 6 for the old indexes. Says whether the shelves have new indexes with these guests.
    pub(super) async fn replace_indexes(
        &mut self,
        shelves: &BTreeSet<usize>,
        guests: &[Guest],
    ) -> Result<bool, Deposed> {
        let (before, mut next) = (self.sight.map.clone(), BTreeMap::new());
        let is_moving = !guests.is_empty() && !planted!("hold-ends-before-the-sources-go");
        let mut replaced = Vec::new();
        for Guest { job, spot, .. } in guests {
            replaced.push(
                self.indexes
                    .loaded
                    .entry(job.name.shelf.into())
                    .or_default()
                    .0
                    .insert(job.name, *spot),
            );
        }
        for &number in shelves {
            let index =
                self.indexes.loaded.get(&number).map(|it| &it.0).filter(|it| !it.is_empty());
            let nonce = self.leader.around.runtime.random(u64::MAX);
            let mut shelf = before.shelves().get(&number).cloned().unwrap_or_default();
            let Some(bytes) = index.map(|it| Shelf::encode(it, nonce)) else {
                next.extend(shelf.without_index().map(|rest| (number, rest)));
                continue;
            };
            shelf.has_strays |= !guests.is_empty();
            let kinds = guests.iter().map(|it| it.kind).filter(|it| it.replaced == number);
            let kinds = kinds.filter(|it| it.replaces_source || self.may_keep_strays(number));
            shelf.stray_kinds.extend(kinds.map(|it| it.copies));
            let (index, buckets) =
                (self.store(nonce, &bytes).await?, (bytes.len() / Shelf::BUCKET_LEN) as u32);
            next.insert(number, Shelf { index, buckets, is_moving, ..shelf });
        }
        // A draining server may be removed at any time, so it never has the only copy.
        let hosts = self.sight.hosts();
        let is_stored = |(&number, shelf): (&usize, &Shelf)| {
            let lasts = shelf.index.iter().any(|it| hosts.contains(&it.root.server()));
            shelf.buckets == 0
                || lasts && self.sight.spread(shelf).0 >= self.racks_needed(number, guests)
        };
        if next.iter().all(is_stored) {
            self.change_shelves(|at, shelf| {
                if shelves.contains(&at) { next.get(&at) } else { shelf }.cloned()
            })
            .await?;
        }
        let is_done = shelves.iter().all(|at| self.sight.map.shelves().get(at) == next.get(at));
        if is_done {
            self.indexes
                .loaded
                .iter_mut()
                .filter(|it| shelves.contains(it.0))
                .for_each(|(_, it)| it.1 = it.0.len());
            self.indexes.damaged.retain(|at| !shelves.contains(at));
        }
        for (guest, earlier) in guests.iter().zip(replaced).filter(|_| !is_done) {
            let (name, (index, _)) = (
                guest.job.name,
                self.indexes.loaded.entry(guest.job.name.shelf.into()).or_default(),
            );
            index.remove(&name);
            index.extend(earlier.map(|spot| (name, spot)));
        }
        let (unused, mut garbage) = (if is_done { before.shelves() } else { &next }, Vec::new());
        for &copy in shelves.iter().filter_map(|at| unused.get(at)).flat_map(|it| &it.index) {
            match async { parts_of(self.sight.conn(copy.root)?, copy).await.ok() }.await {
                Some(parts) => garbage.extend(parts.into_iter().map(|(spot, _)| spot)),
                None => _ = self.swept.remove(&copy.root.link.server.into()),
            }
        }
        self.discard(garbage).await;
        Ok(is_done)
    }

    /// In how many racks a shelf's next index must lie. A pair that can bear the loss of a rack now must
    /// still do so afterwards, so its move waits for room. So does a repair, if the index lies in two racks now.
    fn racks_needed(&self, number: usize, guests: &[Guest]) -> usize {
        let sight = &self.sight;
        let moves_a_pair =
            guests.iter().any(|it| it.kind.replaces_source && it.kind.copies == Copies::Two);
        let guards_pairs =
            sight.map.shelves().get(&number).is_some_and(|it| sight.spread(it).0 > 1)
                && sight.spread_of(&sight.index_hosts()).0 > 1
                && !self.groups(|it| !it.exposure.pairs.is_empty()).is_empty();
        1 + usize::from((moves_a_pair || guards_pairs) && !planted!("pairs-hang-on-one-index"))
    }

    /// Writes an index in as many racks as it needs and can have.
    async fn store(&mut self, nonce: u64, bytes: &[u8]) -> Result<Vec<IndexCopy>, Deposed> {
        let (group, mut hosts, mut copies) =
            (self.group_of_indexes().await?, self.sight.index_hosts(), BTreeMap::new());
        loop {
            let spread = |more: Option<usize>| {
                self.sight.spread_of(&Vec::from_iter(copies.keys().copied().chain(more)))
            };
            let best = hosts.iter().rev().copied().max_by_key(|&at| spread(Some(at)));
            let Some(host) = best.filter(|_| spread(best) > spread(None)) else {
                return Ok(copies.into_values().collect());
            };
            hosts.retain(|&at| at != host);
            let Some(share) = self.share(group, host, Copies::One).await? else { continue };
            match Porter::on(self.leader, &self.sight.conns[&host], async |it| {
                it.store(share, nonce, bytes).await
            })
            .await
            {
                Ok(Some(copy)) => _ = copies.insert(host, copy),
                _ => _ = self.swept.remove(&host),
            }
        }
    }

    /// Step 6. A reader that misses a part must find the map that says where it is.
    pub(super) async fn discard(&mut self, mut garbage: Vec<Spot>) {
        garbage.sort_by_key(|at| at.link.server);
        let frees = garbage.chunk_by(|one, other| one.link.server == other.link.server).map(
            async |parts| {
                let conn = &self.sight.conns[&parts[0].link.server.into()];
                let free = Porter::on(self.leader, conn, async |it| it.free(parts).await);
                (
                    conn.server,
                    map::publish(conn, &self.sight.map).await.is_ok() && free.await == Ok(true),
                )
            },
        );
        for (server, are_gone) in join_all(frees).await {
            self.swept.retain(|&at| at != server || are_gone);
        }
    }

    /// Commits what `change` makes of each server's shelf, if that is news. Gives the servers that have it then.
    pub(super) async fn change_shelves(
        &mut self,
        change: impl Fn(usize, Option<&Shelf>) -> Option<Shelf>,
    ) -> Result<BTreeSet<usize>, Deposed> {
        let map = &self.sight.map;
        let changes = map.numbers().map(|at| (at, change(at, map.shelves().get(&at))));
        let changes =
            Vec::from_iter(changes.filter(|(at, shelf)| shelf.as_ref() != map.shelves().get(at)));
        if changes.is_empty() {
            return Ok(BTreeSet::new());
        }
        self.change_map(Command::Shelve { changes }).await
    }

    pub(super) async fn change_map(
        &mut self,
        command: Command,
    ) -> Result<BTreeSet<usize>, Deposed> {
        let leader = self.leader;
        let order = Order { nonce: leader.around.runtime.random(u64::MAX), command };
        if let Err(why) = leader.leadership.commit(order).await? {
            leader.warn(None, format!("parcels cannot be moved: {why}"));
            return Ok(BTreeSet::new());
        }
        self.sight.see_map(leader.map());
        Ok(self.sight.publish().await)
    }
}
