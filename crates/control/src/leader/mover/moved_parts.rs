//! Sealing moved parts, and checking that they may replace what they were copied for.

mod sources;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use futures_util::{StreamExt, stream};

use super::Mover;
use super::bookings::Plan;
use super::copier::{Copier, Need, Pace, spare_seats};
use super::jobs::{Job, Jobs, Kind, Load};
use super::sight::{PARTS_AT_ONCE, fetch, room};
use keelring_protocol::base::turns::Turns;
use keelring_protocol::council::Deposed;
use keelring_protocol::layout::{Copies, GroupId, PAGE_SIZE, Part, Spot};
use keelring_protocol::map::groups::{Change, Entered, INDEXES};
use keelring_protocol::{Fault, HeldPage, Instant, planted};
use sources::Source;

/// For how long a round copies.
const ROUND: Duration = Duration::from_secs(5);

/// The pause in which another job can take the seat that a copier has left.
const GIVE_WAY: Duration = Duration::from_millis(50);

/// The most bytes that the leader copies in a second. That is a third of a link of 25 Gbit/s.
const RATE: f64 = 1e9;

/// How many servers get moved parts at once, and for how many of them pages are under way. The others' round trips for
/// batches and seals leave the link free.
pub(super) const COPIERS: usize = 8;
const FILLS: usize = 4;

/// The most copiers on one host. A seat seals only a few parts, of one group, in four round trips.
pub(super) const CREW: usize = 4;

/// A crew is worth its joins only if so many jobs are left. That is a load of full parts for each copier.
const CREW_JOBS_MIN: usize = CREW * LOAD / Part::SUMMED_PAGES_MAX;

/// About how many pages a host gets in one go.
const LOAD: usize = 4096;

/// A part that has been sealed for a job.
pub(super) struct MovedPart {
    pub kind: Kind,
    pub job: Job,
    pub spot: Spot,
    is_abandoned: bool,
}

/// Moved parts of one kind that are ready to be sealed, and all their pages.
#[derive(Default)]
struct Filled {
    jobs: Vec<Job>,
    parts: Vec<Part>,
    held: Vec<HeldPage>,
}

type Shares = BTreeMap<(GroupId, Copies), (GroupId, u16)>;

/// A server that may get moved parts in this round.
#[derive(Clone)]
struct Host<'a> {
    server: usize,
    /// The servers from which it takes nothing.
    shunned: &'a [usize],
    /// The groups of which it takes no more.
    refused: BTreeSet<GroupId>,
    /// Its share for bookings and indexes, if it can have one.
    share: Option<(GroupId, u16)>,
    /// The jobs that it has in hand.
    load: Load,
    /// For how much longer it is offered jobs.
    time_left: Duration,
    pace: Pace,
    /// How many copiers it has. One that mostly waits for round trips is replaced by several.
    crew: usize,
}

/// What the copiers of one round share.
struct Copying<'a> {
    jobs: RefCell<&'a mut Jobs>,
    moved_parts: RefCell<Vec<MovedPart>>,
    /// So many jobs are left to later rounds.
    left: usize,
    /// The room that the index of each forwarding needs.
    needs: BTreeMap<usize, Need>,
    /// When the first load was taken that gave a moved part. So hosts that are slow to refuse use up only their own time.
    began: Cell<Option<Instant>>,
    fills: Rc<Turns>,
    /// When the rate allows the next page to be read.
    next_at: Cell<Instant>,
    /// Whether a host may have missed jobs because another had them in hand.
    has_offered: Cell<bool>,
}

impl Mover<'_> {
    /// Step 1 of a round. It shrinks if no host has room for an ample booking.
    pub(super) async fn copy(&mut self, jobs: &mut Jobs) -> Vec<MovedPart> {
        let most = self.sight.hosts().first().map_or(0, |at| room(&self.sight.conns[at]));
        let lean = (most > 0 && !planted!("round-never-shrinks")).then_some(Plan::Lean(most));
        for plan in [Plan::Ample].into_iter().chain(lean) {
            let moved_parts = self.copy_by(plan, jobs).await;
            if !moved_parts.is_empty() {
                return moved_parts;
            }
            self.discard(self.bookings.take_all()).await;
        }
        Vec::new()
    }

    async fn copy_by(&mut self, plan: Plan, jobs: &mut Jobs) -> Vec<MovedPart> {
        let needs = plan.needs(jobs, &self.indexes);
        let left = if let Plan::Lean(most) = plan { jobs.len().saturating_sub(most) } else { 0 };
        let mut hosts = self.sight.hosts();
        let least = needs.values().map(|it| it.pages).min().unwrap_or(0);
        hosts.retain(|at| room(&self.sight.conns[at]) >= least);
        let ((moved_parts, began, has_offered), next_at) =
            (Default::default(), self.leader.now().into());
        let (jobs, fills) = (jobs.into(), Turns::new(FILLS));
        let all = Copying { jobs, moved_parts, left, needs, began, fills, next_at, has_offered };
        let sources =
            self.sight.conns.keys().copied().filter(|_| !planted!("slow-source-holds-a-round-up"));
        let slow_sources = Vec::from_iter(sources.filter(|&at| self.sight.is_slow(at)));
        let mut untried = hosts.clone();
        loop {
            let chosen = all.jobs.borrow_mut().keep_together(&self.sight, &self.indexes, &untried);
            let (slow, prompt): (Vec<_>, _) = hosts.iter().partition(|&&at| self.sight.is_slow(at));
            // No moved part counts until the round ends. So slow servers take part only if the others have no work that is as urgent.
            for (hosts, shunned) in [(&prompt, &slow_sources[..]), (&prompt, &[]), (&slow, &[])]
                .into_iter()
                .skip(slow_sources.is_empty().into())
            {
                let has_repairs = all.jobs.borrow().has_repairs();
                if all.moved_parts.borrow().iter().all(|it| has_repairs && it.kind.replaces_source)
                {
                    all.began.set(None);
                    self.copy_among(hosts, shunned, &all).await;
                }
            }
            if chosen.is_empty() || !all.moved_parts.borrow().is_empty() {
                return all.moved_parts.into_inner();
            }
            untried.retain(|at| !chosen.contains(at));
        }
    }

    async fn copy_among(&mut self, servers: &[usize], shunned: &[usize], all: &Copying<'_>) {
        let host = |server| Host {
            server,
            shunned,
            refused: BTreeSet::new(),
            share: None,
            load: Load::new(),
            time_left: ROUND,
            pace: Pace::default(),
            crew: 1,
        };
        let mut hosts = Vec::from_iter(servers.iter().copied().map(host));
        // A host may put jobs back after the others have found none, so those look again.
        loop {
            let crews = stream::iter(std::mem::take(&mut hosts)).map(|host| self.employ(host, all));
            for crew in crews.buffer_unordered(COPIERS).collect::<Vec<_>>().await {
                let (done, failed): (Vec<_>, Vec<_>) =
                    crew.into_iter().partition(|it| it.0.is_ok());
                let host = done.into_iter().map(|it| it.1).reduce(|mut one, other| {
                    one.refused.extend(other.refused);
                    Host { time_left: one.time_left.min(other.time_left), crew: 1, ..one }
                });
                hosts.extend(host.filter(|_| failed.is_empty()));
                for (_, host) in failed {
                    self.swept.remove(&host.server);
                    if !planted!("failed-host-keeps-its-jobs") {
                        all.jobs.borrow_mut().add(host.load);
                    }
                }
            }
            if !all.has_offered.take() || planted!("refused-jobs-are-not-offered-again") {
                return;
            }
        }
    }

    /// Copies to one host, and says how each of its copiers has ended.
    async fn employ<'h>(
        &self,
        host: Host<'h>,
        all: &Copying<'_>,
    ) -> Vec<(Result<(), Fault>, Host<'h>)> {
        let copy = async |mut host| (self.copy_to(&mut host, all).await, host);
        match copy(host).await {
            (Ok(()), host) if host.crew > 1 => {
                join_all(vec![host.clone(); host.crew].into_iter().map(copy)).await
            }
            alone => vec![alone],
        }
    }

    /// Whether a host has room for the loads of a whole crew, and for as much again.
    fn is_roomy(&self, server: usize) -> bool {
        room(&self.sight.conns[&server]) > 2 * CREW * LOAD
    }

    /// How many copiers would keep pages on their way to a host, if one `took` so long for a load.
    async fn crew_for(&self, server: usize, took: Duration, filling: Duration) -> usize {
        let wanted = (took.div_duration_f64(filling).round() as usize).min(CREW);
        match wanted > 1 && !planted!("host-has-one-copier") {
            true => wanted.min(1 + spare_seats(&self.sight.conns[&server]).await),
            false => 1,
        }
    }

    /// Gives a host its next load, if there is one, `until` its own time ends or the round's does.
    fn offer(&self, host: &mut Host<'_>, until: Instant, all: &Copying<'_>) {
        let now = self.leader.now();
        let has_time = now < until && all.began.get().is_none_or(|began| now < began + ROUND);
        let wants =
            |it: &Kind| !host.refused.contains(&it.group) && !host.shunned.contains(&it.from);
        // A host that is nearly full picks the parts that fit from as many as it can.
        let most = (all.left, if self.is_roomy(host.server) { LOAD } else { usize::MAX });
        let take = || all.jobs.borrow_mut().take(&self.sight.map, host.server, most, wants);
        host.load = has_time.then(take).unwrap_or_default();
        host.time_left = until.max(now) - now;
        all.has_offered.update(|has| has || !host.load.is_empty());
    }

    /// A fault leaves the host with its load, which other hosts can still take. A lone copier also ends to make way for a crew.
    async fn copy_to(&self, host: &mut Host<'_>, all: &Copying<'_>) -> Result<(), Fault> {
        let (leader, server) = (self.leader, host.server);
        let until = leader.now() + host.time_left;
        self.offer(host, until, all);
        if host.load.is_empty() {
            return Ok(());
        }
        // This share tells later leaders to sweep the server, even if they have lost their disks.
        if !planted!("moved-parts-leave-no-trace") {
            host.share = self.share(self.group_of_indexes().await?, server, Copies::One).await?;
        }
        let mut turn = async |copier: &mut Copier| {
            copier.pace = host.pace;
            while !host.load.is_empty() && !copier.must_give_way().await? {
                let (mut load, taken_at) = (host.load.clone(), leader.now());
                let shares = copier.during(self.shares(&load, server)).await??;
                let refused = self.carry(copier, host, &shares, &mut load, all).await?;
                self.sight.note_backlog(server, std::mem::take(&mut copier.pace.backlog));
                if !all.moved_parts.borrow().is_empty() || planted!("refusals-use-up-the-round") {
                    all.began.update(|began| began.or(Some(taken_at)));
                }
                host.refused.extend(refused);
                if load.len() == host.load.len() {
                    host.refused.extend(load.iter().map(|(kind, _)| kind.group));
                }
                let (is_done, filling) = (load.is_empty(), std::mem::take(&mut copier.filling));
                all.jobs.borrow_mut().add(load);
                (host.load, host.pace) = (Load::new(), copier.pace);
                let has_plenty = all.jobs.borrow().len() > all.left + CREW_JOBS_MIN;
                if host.crew == 1 && is_done && has_plenty && self.is_roomy(server) {
                    host.crew = copier
                        .during(self.crew_for(server, leader.now() - taken_at, filling))
                        .await?;
                    if host.crew > 1 {
                        host.time_left = until.max(leader.now()) - leader.now();
                        break;
                    }
                }
                self.offer(host, until, all);
            }
            Ok(host.load.is_empty())
        };
        while !Copier::on(leader, &self.sight.conns[&server], &mut turn).await? {
            leader.around.runtime.sleep_until(leader.now() + GIVE_WAY).await;
        }
        Ok(())
    }

    /// The shares on a host that a load needs and can have.
    async fn shares(&self, load: &Load, host: usize) -> Result<Shares, Deposed> {
        let wanted = BTreeSet::from_iter(load.iter().map(|(kind, _)| (kind.group, kind.copies)));
        let shares = wanted.into_iter().map(async |(group, copies)| {
            Ok(Some((group, copies)).zip(self.share(group, host, copies).await?))
        });
        Ok(try_join_all(shares).await?.into_iter().flatten().collect())
    }

    /// Makes the bookings that some jobs of these sizes lack, if a job fits beside each. Gives the forwardings that have one.
    async fn book(
        &self,
        copier: &mut Copier,
        host: &Host<'_>,
        sizes: &[(&Job, usize)],
        all: &Copying<'_>,
    ) -> Result<BTreeSet<u16>, Fault> {
        let mut smallest = BTreeMap::new();
        for &(job, pages) in sizes {
            let least = smallest.entry(job.name.forwarding).or_insert(pages);
            *least = pages.min(*least);
        }
        // A host that can have no index takes no room from one.
        let Some(share) = host.share else { return Ok(smallest.into_keys().collect()) };
        let (mut covered, mut booked) = (BTreeSet::new(), 0);
        for (forwarding, pages) in smallest {
            let (number, need) = (forwarding.into(), all.needs[&forwarding.into()]);
            let is_covered = || self.bookings.cover(&self.sight, number, host.server);
            let wanted = booked + pages + need.pages;
            if !is_covered() && copier.stock(wanted).await? >= wanted {
                self.bookings.make(copier, share, (number, host.server), need).await?;
                booked += pages;
            }
            covered.extend(is_covered().then_some(forwarding));
        }
        Ok(covered)
    }

    /// Seals moved parts, and leaves in the `load` the jobs that are still to be done. Gives the groups that were refused.
    async fn carry(
        &self,
        copier: &mut Copier,
        host: &Host<'_>,
        shares: &Shares,
        load: &mut Load,
        all: &Copying<'_>,
    ) -> Result<Vec<GroupId>, Fault> {
        let share = |kind: Kind| shares.get(&(kind.group, kind.copies)).copied();
        let from = &self.sight.conns[&load[0].0.from];
        if !planted!("leader-keeps-a-clients-window") {
            from.widen_window();
        }
        let jobs = Vec::from_iter(load.extract_if(.., |(kind, _)| share(*kind).is_some()));
        let mut refused = Vec::from_iter(load.iter().map(|(kind, _)| kind.group));
        let wanted = Vec::from_iter(jobs.iter().map(|(_, it)| (it.source, it.name.nonce)));
        let found = copier.during(fetch(from, &wanted)).await?.unwrap_or_default();
        let sizes = jobs
            .iter()
            .zip(&found)
            .filter_map(|((_, job), part)| Some((job, part.as_ref()?.pages.len())));
        let sizes = Vec::from_iter(sizes);
        let body = if planted!("bodies-are-not-counted") { 0 } else { copier.pages_for_a_body() };
        let covered = self.book(copier, host, &sizes, all).await?;
        let taken = sizes.iter().filter(|(job, _)| covered.contains(&job.name.forwarding));
        let pages = taken.map(|(_, pages)| pages + body).sum::<usize>().min(LOAD);
        let most = copier.stock(pages).await?.min(pages);
        let (mut copies, mut ends, mut count) = (Vec::new(), Vec::new(), 0);
        for ((kind, job), part) in jobs.into_iter().zip(found) {
            let make = if kind.replaces_source { Part::as_moved_part } else { Part::as_twin };
            let Some(part) = part else { continue };
            let Some(moved_part) = make(&part, job.source, part.pages.clone()) else { continue };
            // The last part may find a slot that needs no page for its body.
            if count + part.pages.len() + body * copies.len() > most
                || !covered.contains(&job.name.forwarding)
            {
                load.push((kind, job));
                continue;
            }
            count += part.pages.len();
            ends.push(count);
            copies.push(((kind, job), moved_part, Source::new(kind, job.source, part)));
        }
        let sources = Vec::from_iter(copies.iter().flat_map(|(.., source)| source.pages()));
        let source = async |pages: std::ops::Range<usize>| {
            let start = all.next_at.get().max(from.now());
            all.next_at
                .set(start + Duration::from_secs_f64((pages.len() * PAGE_SIZE) as f64 / RATE));
            from.runtime.sleep_until(start).await;
            self.leader.copied.update(|bytes| bytes + (pages.len() * PAGE_SIZE) as u64);
            self.read_sources(&sources[pages]).await
        };
        let began = from.now();
        let turn = copier.during(all.fills.take()).await?;
        let Some(filled) = copier.fill(&ends, source).await? else { return Ok(refused) };
        drop(turn);
        copier.filling += from.now() - began;
        let unfilled = copies.drain(ends.partition_point(|&end| end <= filled.len())..);
        load.extend(unfilled.map(|(job, ..)| job));
        let (mut filled, mut sound) = (&filled[..], BTreeMap::<_, Filled>::new());
        for ((kind, job), mut moved_part, source) in copies {
            let own =
                filled.split_off(..moved_part.pages.len()).filter(|_| !source.has_failed.get());
            let Some((own, share)) = own.zip(share(kind)) else { continue };
            moved_part.pages = own.iter().map(|page| page.index()).collect();
            let Filled { jobs, parts, held } = sound.entry((kind, share)).or_default();
            jobs.push(job);
            parts.push(moved_part);
            held.extend_from_slice(own);
        }
        for ((kind, share), Filled { mut jobs, parts, held }) in sound {
            let spots = copier.seal(share, &parts, &held).await?;
            refused.extend(spots.is_empty().then_some(kind.group));
            load.extend(jobs.drain(spots.len()..).map(|job| (kind, job)));
            let sealed = jobs.into_iter().zip(spots).zip(parts);
            all.moved_parts.borrow_mut().extend(sealed.map(|((job, spot), part)| MovedPart {
                kind,
                job,
                spot,
                is_abandoned: part.is_abandoned,
            }));
        }
        Ok(refused)
    }

    /// Step 3. Says of each moved part whether it is still there, and its source is unchanged on a server that was `told`
    /// of the hold. That also proves that the pages had the sealed bytes when they were read.
    pub(super) async fn check(
        &self,
        moved_parts: &[MovedPart],
        told: &BTreeSet<usize>,
    ) -> Vec<bool> {
        let both = |(at, it): (usize, &MovedPart)| [(it.job.source, at), (it.spot, at)];
        let mut places = Vec::from_iter(moved_parts.iter().enumerate().flat_map(both));
        places.sort_by_key(|(spot, _)| spot.server());
        let changed = async |places: &[(Spot, usize)]| {
            let wanted = places.iter().map(|&(spot, at)| (spot, moved_parts[at].job.name.nonce));
            let conn = &self.sight.conns[&places[0].0.server()];
            let mut found =
                fetch(conn, &Vec::from_iter(wanted)).await.unwrap_or_default().into_iter();
            Vec::from_iter(places.iter().map(|&(_, at)| at).filter(|&at| {
                found
                    .next()
                    .flatten()
                    .is_none_or(|it| it.is_abandoned != moved_parts[at].is_abandoned)
            }))
        };
        let servers = places.chunk_by(|one, other| one.0.server() == other.0.server());
        let reads = stream::iter(servers.flat_map(|it| it.chunks(PARTS_AT_ONCE))).map(changed);
        let changed = BTreeSet::from_iter(reads.buffer_unordered(COPIERS).concat().await);
        Vec::from_iter(moved_parts.iter().enumerate().map(|(at, it)| {
            let is_told = told.contains(&it.kind.from) || planted!("move-holds-no-free");
            is_told && !changed.contains(&at) || planted!("source-is-not-read-again")
        }))
    }

    pub(super) async fn group_of_indexes(&self) -> Result<GroupId, Deposed> {
        let group = || self.leader.read_groups(|it| it.named(INDEXES));
        if group().is_none() {
            let random = self.leader.around.runtime.random(u64::MAX);
            self.leader.change_groups(Change::MakeIndexes { random }).await?;
        }
        Ok(group().unwrap_or_default())
    }

    pub(super) async fn share(
        &self,
        group: GroupId,
        host: usize,
        copies: Copies,
    ) -> Result<Option<(GroupId, u16)>, Deposed> {
        Ok(match self.leader.enter(group, host, copies).await? {
            Entered::Open(share) => Some((group, share.place)),
            Entered::Full => {
                self.leader.post(host).inspect(|it| _ = it.turned_away.borrow_mut().insert(group));
                None
            }
            _ => None,
        })
    }
}
