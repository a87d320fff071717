//! Sealing a parcel.
//!
//! No move involves two servers, so a parcel of several parts is sealed from the leaves to the root. The
//! root is what makes a parcel exist. If a client dies on the way, the parts that it leaves are the
//! group's like any others, until a searcher finds that they have no root. A root with one copy shares its commit with
//! the leaves on its own server, if those are few.
//!
//! With two copies, every part has a twin. The second root is sealed like a leaf, and the first one names it.
//! The second root is then *paired*: a CAS tells it the first one's slot, so that it can stand in for that.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Weak;

use futures_util::future::{join, join_all};
use futures_util::{StreamExt, stream};

use super::calls::WINDOW;
use super::groups::Member;
use super::leftovers::Doubt;
use super::moves::parts_per_commit;
use super::remote::{Remote, Sought};
use super::request::{PartMove, PartRequest, Placed};
use super::rollback::sought;
use super::vacancies::lacks_slots;
use super::{Failure, ParcelError, ParcelRef, Parcels};
use crate::base::timing::RECONNECT;
use crate::client::cache::{Handle, Refusal};
use crate::client::servers::Need;
use crate::client::transfer::Delay;
use crate::council::within;
use crate::layout::{Copies, Link, Pair, Part, SealedBy, ServerState, Spot, short_format};
use crate::map::Map;
use crate::map::groups::{Change, Share};
use crate::{Branch, Connection, HeldPage, Instant, LeaseId, ServerId, planted};

/// One copy of a part, and the pages that it is to take over. A level has the copies of each part side by side.
type Draft = (LeaseId, Part, Vec<HeldPage>);

/// The servers that have had no room for an empty parcel, and what each has said.
type Cramped = BTreeMap<usize, ParcelError>;

/// The two servers of each part of a pair.
#[derive(Default)]
struct Twins(BTreeSet<[usize; 2]>);

impl Twins {
    fn of(parts: &[Draft]) -> Twins {
        Twins(parts.as_chunks().0.iter().map(|it| it.each_ref().map(|it| it.0.server())).collect())
    }

    /// A rack may have been declared since the pages were chosen.
    fn are_apart(&self, map: &Map) -> bool {
        self.0.iter().all(|&[one, other]| map.are_apart(one, other))
            || planted!("twins-share-a-rack")
    }
}

/// The slots that the leaves and the root of one copy need on each server.
fn slots_for(runs: &[(ServerId, usize)]) -> impl Iterator<Item = (ServerId, usize)> {
    let leaves = |&(_, pages): &(_, usize)| pages.div_ceil(Part::SUMMED_PAGES_MAX);
    let mut root = usize::from(runs.iter().map(leaves).sum::<usize>() > 1);
    runs.iter().map(move |run| (run.0, leaves(run) + std::mem::take(&mut root)))
}

/// The servers of these shares that a map calls silent. It fails if one of them has been lost.
fn silent_among(shares: &BTreeMap<usize, Share>, map: &Map) -> Result<BTreeSet<usize>, Failure> {
    let mut silent = BTreeSet::new();
    for (&server, share) in shares.iter().filter(|_| !planted!("covered-server-gets-a-pair")) {
        let is_replaced = map.latest_format_id(server).is_some_and(|id| id != share.format_id);
        if is_replaced || !map.lists(server) {
            return Err(Failure::unreachable(server));
        }
        silent.extend(map.silent.get(&server));
    }
    Ok(silent)
}

/// A seal that is under way.
struct Seal<'a> {
    member: &'a Member,
    copies: Copies,
    twins: &'a Twins,
    until: Instant,
    /// The parts that exist so far.
    sealed: Vec<Sought>,
    /// The leaves that wait for the root's commit.
    riders: Cell<Vec<Draft>>,
    /// The shares on draining servers that have got parts of which the wardens have not heard.
    unreported: &'a RefCell<BTreeMap<usize, Share>>,
}

impl Parcels {
    /// Says that some pages will be sealed before the `put` is dropped, so that their slots can be claimed while
    /// they are being written. Each copy has runs of so many pages on a server.
    pub fn announce(&self, member: &Member, copies: &[Vec<(ServerId, usize)>], put: &Weak<()>) {
        for (server, slots) in copies.iter().flat_map(|runs| slots_for(runs)) {
            if let Some(share) =
                self.sessions.conn(server.get()).and_then(|it| member.share_on(&it))
            {
                self.queues[server].announce((member.id, share.place), slots, put.clone());
            }
        }
    }

    /// Seals pages that workers held into a parcel of `len` bytes, which just needs them all. No
    /// write to them may be outstanding. The key has at most [`Part::KEY_LEN_MAX`] bytes. The parcel has no
    /// checksums, so this is for simulations, whose pages have no contents.
    ///
    /// # Errors
    ///
    /// The pages are then on their way back to the ring. If a server fell silent, a lease was lost
    /// or the deadline passed, they come back once their servers answer, unless the whole parcel exists after all.
    pub async fn seal(
        &self,
        member: &Member,
        key: &[u8],
        (pages, len): (&[Handle], u64),
        until: Instant,
    ) -> Result<ParcelRef, Failure> {
        self.seal_copies(member, key, (&[pages], len), &[], until).await
    }

    /// The same for one copy of the bytes, or for two. The two pages at each position must be in different racks.
    /// `sums` has the [`Part::sum`] of each position.
    ///
    /// # Errors
    ///
    /// The same as for [`seal`](Self::seal). After [`Failure::MOVING`] there is no parcel, and other pages may do.
    pub async fn seal_copies(
        &self,
        member: &Member,
        key: &[u8],
        (pages, len): (&[&[Handle]], u64),
        sums: &[u32],
        until: Instant,
    ) -> Result<ParcelRef, Failure> {
        // An empty parcel has no pages that tie it to a server, so it turns from those that have no room.
        let mut cramped = Cramped::default();
        loop {
            let outcome = self.seal_once(member, key, (pages, len), sums, &cramped, until).await;
            match outcome {
                Err(Failure::Parcel(
                    why @ (ParcelError::TableFull { server }
                    | ParcelError::TooManyGroups { server }),
                )) if pages[0].is_empty()
                    && !cramped.contains_key(&server)
                    && self.runtime.now() < until
                    && !planted!("empty-put-stays-with-a-full-table") =>
                {
                    cramped.insert(server, why);
                }
                outcome => return outcome,
            }
        }
    }

    async fn seal_once(
        &self,
        member: &Member,
        key: &[u8],
        (pages, len): (&[&[Handle]], u64),
        sums: &[u32],
        cramped: &Cramped,
        until: Instant,
    ) -> Result<ParcelRef, Failure> {
        let (nonce, count) = (self.runtime.random(u64::MAX), pages.len());
        let copies = if count == 1 { Copies::One } else { Copies::Two };
        let mut level = self.cut_into_parts(pages, sums, Part::new(nonce, len, &[])).await;
        while level.len() < count {
            let lease = self.await_lender(level.first().map(|it| it.0), cramped, until).await?;
            level.push((lease, Part::new(nonce, len, &[]), Vec::new()));
        }
        let twins = &if count == 1 { Twins::default() } else { Twins::of(&level) };
        let (sealed, riders) = Default::default();
        let unreported = &RefCell::default();
        let mut seal = Seal { member, copies, twins, until, sealed, riders, unreported };
        let shares = self.admit(&seal, &level).await.inspect_err(|_| self.take_back(&level))?;
        let spot = |lease: LeaseId| {
            Spot::on(lease.server() as u16, short_format(shares[&lease.server()].format_id))
        };

        // Each level's first part has the leases of the first part below it, and so has the root.
        let (server, second_root) = (level[0].0.server(), spot(level[count - 1].0));
        let _seats = [server, second_root.server()].map(|at| self.queues[at].await_root());
        // Either the present session has the format of the root's lease, or that lease is lost.
        let format_id = shares[&server].format_id;
        let conn = self.sessions.conn(server).filter(|conn| conn.layout.format_id == format_id);
        let revision = conn.map_or(u64::MAX, |conn| conn.standing.format_revision);
        let origin = SealedBy { sealer: self.id, server: server as u16, format_id, revision };
        for height in 0.. {
            let is_root = level.len() == count;
            for (place, twins) in level.chunks_mut(count).enumerate() {
                let others = [spot(twins[count - 1].0), spot(twins[0].0)];
                for ((_, part, _), twin) in twins.iter_mut().zip(others) {
                    part.key = is_root.then(|| key.to_vec());
                    part.origin = Some(origin).filter(|_| !planted!("orphans-stay"));
                    part.pair = (count > 1).then(|| Pair {
                        number: Pair::number(height, place),
                        twin,
                        second_root,
                    });
                }
            }
            if is_root {
                break;
            }
            let leases = Vec::from_iter(level.iter().map(|(lease, ..)| *lease));
            let near = leases.iter().filter(|&&lease| lease == leases[0]).count();
            let room = self.sessions.conn(server).map_or(0, |conn| parts_per_commit(&conn) / 2);
            let has_riders = count == 1 && leases.len() <= Part::LINKS_MAX && near < room;
            if has_riders {
                seal.riders.set(level.extract_if(.., |(lease, ..)| *lease == leases[0]).collect());
            }
            let placed = self.seal_level(&mut seal, level, false).await;
            let placed = placed.inspect_err(|_| self.take_back(&seal.riders.take()))?;
            let links = Vec::<Link>::from_iter(placed.into_iter().map(|(_, link)| link));
            if has_riders {
                level = vec![(leases[0], Part::new(nonce, len, &links), Vec::new())];
                continue;
            }
            // A part of links goes to servers that the parcel depends on anyway.
            let parents = links.chunks(Part::LINKS_MAX).zip(leases.chunks(Part::LINKS_MAX));
            level = Vec::from_iter(parents.flat_map(|(links, leases)| {
                leases[..count]
                    .iter()
                    .map(move |&at| (at, Part::new(nonce, len, links), Vec::new()))
            }));
        }
        let reference = self.seal_roots(seal, level).await?;
        self.report_refills(unreported.take(), until).await?;
        let mut silent = BTreeSet::new();
        for root in reference.twin.iter().flat_map(|twin| [reference.server(), twin.server()]) {
            if !planted!("one-copy-is-confirmed-as-two") {
                silent.extend(self.expect_counted((member, twins), root, &shares, until).await?);
            }
        }
        if !silent.is_empty() {
            Box::pin(self.uncover(member, silent, &shares, until)).await?;
        }
        Ok(reference)
    }

    /// The wardens may have found a draining server empty before our claims landed. Lists then skip it, and its loss
    /// counts for nothing. A crash here leaves parts that nobody has been promised.
    async fn report_refills(
        &self,
        shares: BTreeMap<usize, Share>,
        until: Instant,
    ) -> Result<(), Failure> {
        for Share { server, format_id, .. } in shares.into_values() {
            let reply = self.groups.tell(Change::Refilled { server }, until).await?;
            let is_kept = reply
                .is_ok_and(|it| it.lists(server) && it.latest_format_id(server) == Some(format_id));
            if !is_kept && !planted!("late-report-hides-a-loss") {
                return Err(Failure::unreachable(server));
            }
        }
        Ok(())
    }

    /// The wardens may have searched for a server's pairs before ours existed. They tell the other servers first.
    /// So they do before they search for pairs that share a rack. Gives the seal's servers that they call silent.
    async fn expect_counted(
        &self,
        (member, twins): (&Member, &Twins),
        root: usize,
        shares: &BTreeMap<usize, Share>,
        until: Instant,
    ) -> Result<BTreeSet<usize>, Failure> {
        let read = async |conn: &Rc<Connection>| self.sessions.newer_map(conn).await;
        let newer = self.sessions.on_server(root, until - self.runtime.now(), read).await?;
        let are_apart = twins.are_apart(newer.as_ref().unwrap_or(&self.sessions.settings()));
        // A list may have shown the parcel, so it stays, and the wardens move a copy.
        if !are_apart && !planted!("late-rack-goes-untold") {
            _ = self.groups.tell(Change::SharesRack(member.id), until).await?;
        }
        silent_among(shares, newer.as_ref().unwrap_or(&self.sessions.settings()))
    }

    /// Tells the wardens that `silent` servers have a new pair. They cover a server again if its twin's is covered,
    /// so there must be one moment at which none of the seal's servers is. A crash here leaves a parcel that nobody
    /// has been promised.
    async fn uncover(
        &self,
        member: &Member,
        mut silent: BTreeSet<usize>,
        shares: &BTreeMap<usize, Share>,
        until: Instant,
    ) -> Result<(), Failure> {
        loop {
            let mut told = BTreeSet::new();
            while let Some(&server) = silent.difference(&told).next() {
                let reply = self.groups.tell(Change::Uncover { server }, until).await?;
                let map = reply.map_err(|_| Failure::unreachable(server))?;
                told.insert(server);
                // A silent server's own map is too old to name those that fell silent after it.
                if !planted!("old-map-names-all-covered-servers") {
                    silent.extend(silent_among(shares, &map)?);
                }
            }
            if told.len() == 1 || planted!("servers-are-uncovered-in-turn") {
                return Ok(());
            }
            let covered = self.groups.covered(member, until).await?;
            match covered.into_iter().find(|at| shares.contains_key(at)) {
                None => return Ok(()),
                Some(at) if self.runtime.now() >= until => return Err(Failure::unreachable(at)),
                Some(at) => _ = silent.insert(at),
            }
        }
    }

    /// Whether any two of these twins' servers share a rack, by the map that the first server has now.
    pub async fn share_a_rack(&self, twins: BTreeSet<[usize; 2]>, until: Instant) -> bool {
        let Some(&[server, _]) = twins.first() else { return false };
        self.shows_one_rack(server, &Twins(twins), until).await
    }

    /// A server whose table has no room for the parts of these copies, which have runs as in [`announce`](Self::announce).
    pub async fn find_full_table(
        &self,
        copies: &[Vec<(ServerId, usize)>],
        until: Instant,
    ) -> Option<usize> {
        let mut needs = BTreeMap::<usize, usize>::new();
        for (server, slots) in copies.iter().flat_map(|runs| slots_for(runs)) {
            *needs.entry(server.get()).or_default() += slots;
        }
        let looks = needs.into_iter().map(async |(server, slots)| {
            lacks_slots(&*self.sessions.conn(server)?, slots).await.ok()?.then_some(server)
        });
        let full = within(&*self.runtime, until - self.runtime.now(), join_all(looks)).await?;
        full.into_iter().flatten().next().filter(|_| !planted!("writer-ignores-a-full-table"))
    }

    /// Whether a server shows that some twins share a rack. A client hears of a new rack only as it renews.
    async fn shows_one_rack(&self, server: usize, twins: &Twins, until: Instant) -> bool {
        let look = async {
            let conn = self.sessions.conn(server)?;
            conn.read_counters().await.ok()?;
            let newer = self.sessions.newer_map(&conn).await.ok()?;
            Some(twins.are_apart(newer.as_ref().unwrap_or(&self.sessions.settings())))
        };
        !twins.0.is_empty()
            && !planted!("seal-trusts-its-own-racks")
            && within(&*self.runtime, until - self.runtime.now(), look).await == Some(Some(false))
    }

    async fn seal_roots(
        &self,
        mut seal: Seal<'_>,
        mut first: Vec<Draft>,
    ) -> Result<ParcelRef, Failure> {
        let (second, &Part { nonce, len, .. }) = (first.split_off(1), &first[0].1);
        let look = self.shows_one_rack(first[0].0.server(), seal.twins, seal.until);
        let (second, shares_a_rack) = join(self.seal_level(&mut seal, second, false), look).await;
        let twin =
            second.inspect_err(|_| self.take_back(&first))?.pop().map(|(id, at)| Spot::new(id, at));
        if shares_a_rack {
            self.take_back(&first);
            self.undo(&seal).await;
            return Err(Failure::MOVING);
        }
        if let (Some(pair), Some(twin)) = (&mut first[0].1.pair, twin) {
            pair.twin = pair.twin.at(twin.link.slot);
        }
        let (format_id, link) = self.seal_level(&mut seal, first, true).await?[0];
        let root = Spot::new(format_id, link);
        let Some(twin) = twin else { return Ok(ParcelRef { root, twin: None, nonce, len }) };
        // A crash here leaves a whole parcel, whose second root a searcher pairs.
        let reference = ParcelRef::of_pair([root, twin], nonce, len);
        self.pair(reference, seal.until).await.map(|()| reference)
    }

    /// Seals some parts together. Unless they are the last, a failure frees all that the seal has made.
    async fn seal_level(
        &self,
        seal: &mut Seal<'_>,
        level: Vec<Draft>,
        is_last: bool,
    ) -> Result<Vec<Placed>, Failure> {
        let heads = Vec::from_iter(level.iter().map(|(_, part, _)| part.head()));
        // After one failure, the parts that have not been begun only return their pages.
        let failed = Cell::new(None);
        let seals = stream::iter(level).map(async |draft| {
            if let Some(failure) = failed.get() {
                self.take_back(&[draft]);
                return Err(failure);
            }
            self.seal_part(seal, draft, is_last)
                .await
                .inspect_err(|&failure| failed.set(Some(failure)))
        });
        let outcomes: Vec<_> = seals.buffered(WINDOW).collect().await;
        let made =
            outcomes.iter().zip(&heads).filter_map(|(it, head)| Some(sought(head, it.ok()?.1)));
        seal.sealed.extend(made);
        let outcome: Result<Vec<_>, _> = outcomes.into_iter().collect();
        // A part with one copy is named after its slot, and a drain may have emptied that for a later part.
        let names = || BTreeSet::from_iter(seal.sealed.iter().map(|it| it.name)).len();
        let has_namesakes =
            !is_last && names() < seal.sealed.len() && !planted!("two-parts-share-a-name");
        let outcome = if has_namesakes { outcome.and(Err(Failure::MOVING)) } else { outcome };
        let outcome = match outcome {
            Ok(placed) if !is_last => {
                self.report_refills(seal.unreported.take(), seal.until).await.map(|()| placed)
            }
            outcome => outcome,
        };
        // A root whose commit is in doubt must not turn up without its parts. They are in the care of the background.
        if outcome.as_ref().is_err_and(|why| !is_last || matches!(why, Failure::Parcel(_))) {
            self.undo(seal).await;
        }
        outcome
    }

    /// Frees the parts of a seal that has no root.
    async fn undo(&self, seal: &Seal<'_>) {
        self.runtime.report(crate::Event::Took(Branch::SealRolledBack));
        if self.free_alone(&seal.sealed, seal.until).await.is_err() {
            self.free_later(&seal.sealed);
        }
    }

    fn take_back(&self, drafts: &[Draft]) {
        drafts.iter().for_each(|(lease, _, held)| self.refiller.take_back(*lease, held));
    }

    /// Waits for a server that lends pages, as a parcel that has pages waits for its grab. Once a server
    /// has been `cramped`, it waits for no silent one.
    async fn await_lender(
        &self,
        twin: Option<LeaseId>,
        cramped: &Cramped,
        until: Instant,
    ) -> Result<LeaseId, Failure> {
        let (cache, sessions) = (self.refiller.cache(), &self.sessions);
        let is_active = |conn: Rc<Connection>| conn.settings_word().state() == ServerState::Active;
        let pick = |count: usize| self.runtime.random(count as u64) as usize;
        loop {
            let is_apart =
                |&at: &usize| twin.is_none_or(|it| sessions.settings().are_apart(at, it.server()));
            let may_have_room = |at: &usize| {
                cramped.is_empty()
                    || !cramped.contains_key(at)
                        && sessions.known.lends(ServerId::new(*at))
                        && sessions.delay(*at) != Delay::Silent
            };
            let servers = Vec::from_iter(sessions.pool().filter(is_apart).filter(may_have_room));
            let now = self.runtime.now();
            if let Some(&why) = cramped.values().next()
                && (servers.is_empty() || now >= until)
            {
                return Err(why.into());
            }
            let lends = |&at: &ServerId| {
                cache.is_valid(at, now) && sessions.conn(at.get()).is_some_and(is_active)
            };
            let lenders = servers.iter().copied().map(ServerId::new).filter(lends);
            match Vec::from_iter(lenders.filter_map(|at| cache.lease(at))) {
                leases if !leases.is_empty() => return Ok(leases[pick(leases.len())]),
                _ if cache.is_closing() => return Err(Failure::Refused(Refusal::Closed)),
                _ if cache.is_evicted() => return Err(Failure::Refused(Refusal::Evicted)),
                _ if now >= until => {
                    return Err(Failure::Refused(Refusal::Unreachable(
                        servers.into_iter().collect(),
                    )));
                }
                // All our homes may be in one rack, or be cramped.
                _ if (twin.is_some() || !cramped.is_empty()) && !servers.is_empty() => {
                    drop(sessions.known.want(servers[pick(servers.len())], Need::Seat));
                }
                _ => {}
            }
            self.runtime.sleep_until(until.min(now + RECONNECT)).await;
        }
    }

    /// Cuts a parcel's pages into clones of `empty`, each with the pages of one lease.
    async fn cut_into_parts(&self, copies: &[&[Handle]], sums: &[u32], empty: Part) -> Vec<Draft> {
        let (mut parts, mut newest) = (Vec::<Draft>::new(), BTreeMap::new());
        for position in 0..copies[0].len() {
            let pages = copies.iter().map(|copy| copy[position]);
            let push = |twins: &mut [Draft]| {
                pages.clone().zip(&*twins).all(|(page, (lease, ..))| *lease == page.lease())
                    && pages.clone().zip(twins).all(|(page, (_, part, held))| {
                        part.push_with(position as u32, page.index(), sums.get(position).copied())
                            .then(|| held.push(page.held()))
                            .is_some()
                    })
            };
            let servers = [0, copies.len() - 1].map(|at| copies[at][position].server());
            if !newest.get(&servers).is_some_and(|&at| push(&mut parts[at..])) {
                let at = parts.len();
                parts.extend(pages.clone().map(|page| (page.lease(), empty.clone(), Vec::new())));
                push(&mut parts[at..]);
                newest.insert(servers, at);
                if parts.len().is_multiple_of(WINDOW) {
                    self.runtime.yield_now().await;
                }
            }
        }
        parts
    }

    /// Checks that the group has room for these parts, and gives its share of each of their servers.
    async fn admit(
        &self,
        seal: &Seal<'_>,
        parts: &[Draft],
    ) -> Result<BTreeMap<usize, Share>, Failure> {
        let &Seal { member, copies, twins, until, .. } = seal;
        if !twins.are_apart(&self.sessions.settings()) {
            return Err(Failure::MOVING);
        }
        let pages = parts.iter().map(|(_, part, _)| part.pages.len()).sum();
        self.check_limit(member, pages).await?;
        self.team.seal(pages, &*self.runtime, until).await;
        let servers = BTreeSet::from_iter(parts.iter().map(|(at, ..)| at.server()));
        let shares =
            servers.into_iter().map(|server| self.groups.share(member, (server, copies), until));
        join_all(shares).await.into_iter().map(|share| share.map(|it| (it.server, it))).collect()
    }

    /// A group counts as one holder, under its own name. Seals that race may all pass this check.
    async fn check_limit(&self, member: &Member, pages: usize) -> Result<(), Failure> {
        let Some(limit) = self.sessions.settings().limit_of(&member.name) else { return Ok(()) };
        match self.groups.size(member).await.saturating_add(pages as u64) > limit {
            true => Err(ParcelError::OverLimit.into()),
            false => Ok(()),
        }
    }

    /// Gives the part's format and link. Otherwise its pages are returned, or the background finds out
    /// what has become of them. If the part is the last, that also decides about all the others.
    async fn seal_part(
        &self,
        &Seal { member, copies, until, ref sealed, ref riders, unreported, .. }: &Seal<'_>,
        draft: Draft,
        is_last: bool,
    ) -> Result<Placed, Failure> {
        let (lease, head, below) = (draft.0, draft.1.head(), is_last.then_some(&sealed[..]));
        let (server, mut drafts) =
            (lease.server(), if is_last { riders.take() } else { Vec::new() });
        drafts.push(draft);
        let give_up = |failure: &Failure| {
            if !matches!(failure, Failure::Parcel(_)) {
                self.free_later(below.unwrap_or_default());
            }
        };
        let found = self.groups.share(member, (server, copies), until).await;
        let mut share = found.inspect_err(|_| self.take_back(&drafts)).inspect_err(give_up)?;
        let parts = drafts.into_iter().map(|(_, part, held)| (part, held)).collect();
        let mut request =
            PartRequest::new(PartMove::Seal { lease, share: (member.id, share.place), parts });
        let mut outcome = loop {
            match self.queues[server].run(&self.sessions, (server, &request), until).await {
                Err(Failure::MOVING) => {}
                outcome => break outcome,
            }
            let found = self.groups.share_anew(member, (share, copies), until).await;
            share =
                found.inspect_err(|_| request.return_pages(&self.refiller)).inspect_err(give_up)?;
            request = request.redirected((member.id, share.place));
        };
        // A close does not wait for claims. So a part counts only if its share is open once it is FULL.
        if outcome.is_ok() && !request.was_live.get() && !crate::planted!("seal-outlasts-a-close") {
            outcome = self.groups.expect_live(member, share, until).await.and(outcome);
        }
        // The commit has read the settings word after our claims. Either that says so, or the wardens see those.
        let is_lending = |conn: Rc<Connection>| {
            conn.layout.format_id == share.format_id
                && conn.settings_word().state() == ServerState::Active
        };
        if !self.sessions.conn(server).is_some_and(is_lending) && !planted!("late-seal-goes-untold")
        {
            unreported.borrow_mut().insert(server, share);
        }
        if let Err(Failure::Parcel(ParcelError::GroupEnded { .. })) = outcome {
            outcome = Err(self.groups.why_gone(member, share, until).await);
        }
        outcome.inspect_err(|why| {
            if !matches!(why, Failure::Parcel(_)) {
                self.resolve_later(
                    server,
                    Doubt::Seal { request, head, below: below.map(Vec::from) },
                );
            }
        })
    }
}
