//! Sealing guests, and checking that they may replace what they were copied for.

mod sources;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::{StreamExt, stream};

use super::Mover;
use super::porter::Porter;
use super::sight::{PARTS_AT_ONCE, fetch, room};
use super::survey::{Job, Jobs, Kind};
use crate::council::Deposed;
use crate::layout::{Copies, GroupId, PAGE_SIZE, Part, Spot};
use crate::map::groups::{Change, Entered, INDEXES};
use crate::{Fault, Instant, planted};
use sources::Source;

/// For how long a round copies.
const ROUND: Duration = Duration::from_secs(5);

/// The most bytes that the leader copies in a second. That is a third of a link of 25 Gbit/s.
const RATE: f64 = 1e9;

/// How many servers get guests at once, and about how many pages each gets in one go.
const PORTERS: usize = 4;
const LOAD: usize = 4096;

/// A part that has been sealed for a job.
pub(super) struct Guest {
    pub kind: Kind,
    pub job: Job,
    pub spot: Spot,
    is_abandoned: bool,
}

/// A server that may get guests in this round.
struct Host {
    server: usize,
    /// The groups of which it takes no more.
    refused: Vec<GroupId>,
    /// The jobs that it has in hand.
    load: Option<(Kind, Vec<Job>)>,
    /// For how much longer it is offered jobs.
    time_left: Duration,
}

/// What the porters of one round share.
struct Copying<'a> {
    jobs: RefCell<&'a mut Jobs>,
    guests: RefCell<Vec<Guest>>,
    /// So many pages of each server are left for the indexes.
    reserve: usize,
    /// When the first load was taken that gave a guest. So hosts that are slow to refuse use up only their own time.
    began: Cell<Option<Instant>>,
    /// When the rate allows the next page to be read.
    next_at: Cell<Instant>,
    /// Whether a host may have missed jobs because another had them in hand.
    has_offered: Cell<bool>,
}

impl Mover<'_> {
    /// Step 1 of a round.
    pub(super) async fn copy(&mut self, jobs: &mut Jobs) -> Vec<Guest> {
        let entries = jobs.names().count() + self.indexes.entries();
        let reserve =
            64 * entries / PAGE_SIZE + BTreeSet::from_iter(jobs.names().map(|it| it.shelf)).len();
        let ((guests, began, has_offered), next_at) =
            (Default::default(), self.leader.now().into());
        let all = Copying { jobs: jobs.into(), guests, reserve, began, next_at, has_offered };
        let hosts =
            self.sight.hosts().into_iter().filter(|at| room(&self.sight.conns[at]) > reserve);
        let (slow, prompt) = hosts.partition(|&at| self.sight.is_slow(at));
        self.copy_among(prompt, &all).await;
        // No guest counts until the round ends. So the slow hosts get only the urgent work that no other takes.
        let has_repairs = all.jobs.borrow().has_repairs();
        if all.guests.borrow().iter().all(|it| has_repairs && it.kind.replaces_source) {
            all.began.set(None);
            self.copy_among(slow, &all).await;
        }
        all.guests.into_inner()
    }

    async fn copy_among(&mut self, servers: Vec<usize>, all: &Copying<'_>) {
        let host = |server| Host { server, refused: Vec::new(), load: None, time_left: ROUND };
        let mut hosts = Vec::from_iter(servers.into_iter().map(host));
        // A host may put jobs back after the others have found none, so those look again.
        loop {
            let porters = stream::iter(std::mem::take(&mut hosts))
                .map(async |mut host| (self.copy_to(&mut host, all).await, host));
            for (outcome, host) in porters.buffer_unordered(PORTERS).collect::<Vec<_>>().await {
                if outcome.is_ok() {
                    hosts.push(host);
                    continue;
                }
                self.swept.remove(&host.server);
                if let Some((kind, jobs)) = host.load
                    && !planted!("failed-host-keeps-its-jobs")
                {
                    all.jobs.borrow_mut().add(kind, jobs);
                }
            }
            if !all.has_offered.take() || planted!("refused-jobs-are-not-offered-again") {
                return;
            }
        }
    }

    /// Gives a host its next load, if there is one, `until` its own time ends or the round's does.
    fn offer(&self, host: &mut Host, until: Instant, all: &Copying<'_>) {
        let now = self.leader.now();
        let has_time = now < until && all.began.get().is_none_or(|began| now < began + ROUND);
        let take = || all.jobs.borrow_mut().take(&self.sight.map, host.server, &host.refused);
        host.load = has_time.then(take).flatten();
        host.time_left = until.max(now) - now;
        all.has_offered.update(|has| has || host.load.is_some());
    }

    /// A fault leaves the host with its load, which other hosts can still take.
    async fn copy_to(&self, host: &mut Host, all: &Copying<'_>) -> Result<(), Fault> {
        let (leader, server) = (self.leader, host.server);
        let until = leader.now() + host.time_left;
        self.offer(host, until, all);
        if host.load.is_none() {
            return Ok(());
        }
        // This share tells later leaders to sweep the server, even if they have lost their disks.
        if !planted!("guests-leave-no-trace") {
            self.share(self.group_of_indexes().await?, server, Copies::One).await?;
        }
        Porter::on(leader, &self.sight.conns[&server], async |porter| {
            while let Some((kind, mut jobs)) = host.load.clone() {
                let (before, taken_at) = (jobs.len(), leader.now());
                if let Some(share) =
                    porter.during(self.share(kind.group, server, kind.copies)).await??
                {
                    self.carry(porter, (kind, share), &mut jobs, all).await?;
                }
                if !all.guests.borrow().is_empty() {
                    all.began.update(|began| began.or(Some(taken_at)));
                }
                host.refused.extend((jobs.len() == before).then_some(kind.group));
                all.jobs.borrow_mut().add(kind, jobs);
                self.offer(host, until, all);
            }
            Ok(())
        })
        .await
    }

    /// Seals a load of guests, and leaves in `jobs` those that are still to be done.
    async fn carry(
        &self,
        porter: &mut Porter,
        (kind, share): (Kind, (GroupId, u16)),
        jobs: &mut Vec<Job>,
        all: &Copying<'_>,
    ) -> Result<(), Fault> {
        let from = &self.sight.conns[&kind.from];
        let wanted = Vec::from_iter(jobs.iter().map(|it| (it.source, it.name.nonce)));
        let found = porter.during(fetch(from, &wanted)).await?.unwrap_or_default();
        let pages = found.iter().flatten().map(|it| it.pages.len()).sum::<usize>().min(LOAD);
        let most = porter.stock(pages + all.reserve).await?.saturating_sub(all.reserve).min(pages);
        let (mut load, mut count) = (Vec::new(), 0);
        for (job, part) in std::mem::take(jobs).into_iter().zip(found) {
            let make = if kind.replaces_source { Part::as_guest } else { Part::as_twin };
            let Some(part) = part else { continue };
            let Some(guest) = make(&part, job.source, part.pages.clone()) else { continue };
            if count + part.pages.len() > most {
                jobs.push(job);
                continue;
            }
            count += part.pages.len();
            load.push((job, guest, Source::new(job.source, part)));
        }
        let sources = Vec::from_iter(load.iter().flat_map(|(.., source)| source.pages()));
        let source = async |pages: std::ops::Range<usize>| {
            let start = all.next_at.get().max(from.now());
            all.next_at
                .set(start + Duration::from_secs_f64((pages.len() * PAGE_SIZE) as f64 / RATE));
            from.runtime.sleep_until(start).await;
            self.read_sources(kind.group, &sources[pages]).await
        };
        let Some(filled) = porter.fill(count, source).await? else { return Ok(()) };
        let (mut filled, mut held) = (&filled[..], Vec::new());
        let sound = load.into_iter().filter_map(|(job, mut guest, source)| {
            let own = filled.split_off(..guest.pages.len()).filter(|_| !source.has_failed.get())?;
            guest.pages = own.iter().map(|page| page.index()).collect();
            held.extend_from_slice(own);
            Some((job, guest))
        });
        let (mut load, parts): (Vec<_>, Vec<_>) = sound.unzip();
        let spots = porter.seal(share, &parts, &held).await?;
        jobs.extend(load.drain(spots.len()..));
        let sealed = load.into_iter().zip(spots).zip(parts);
        all.guests.borrow_mut().extend(sealed.map(|((job, spot), part)| Guest {
            kind,
            job,
            spot,
            is_abandoned: part.is_abandoned,
        }));
        Ok(())
    }

    /// Step 3. Says of each guest whether it is still there, and its source is unchanged on a server that was `told`
    /// of the hold. That also proves that the pages had the sealed bytes when they were read.
    pub(super) async fn check(&self, guests: &[Guest], told: &BTreeSet<usize>) -> Vec<bool> {
        let loads = guests.chunk_by(|one, other| {
            (one.kind.from, one.spot.link.server) == (other.kind.from, other.spot.link.server)
        });
        let check = async |load: &[Guest]| {
            let read = async |place: fn(&Guest) -> Spot| {
                let wanted = Vec::from_iter(load.iter().map(|it| (place(it), it.job.name.nonce)));
                fetch(&self.sight.conns[&wanted[0].0.link.server.into()], &wanted)
                    .await
                    .unwrap_or_default()
            };
            let (sources, copies) = (read(|it| it.job.source).await, read(|it| it.spot).await);
            let is_told = told.contains(&load[0].kind.from) || planted!("move-holds-no-free");
            let is_same = |parts: &[Option<Part>], at: usize| matches!(parts.get(at), Some(Some(it)) if it.is_abandoned == load[at].is_abandoned);
            Vec::from_iter((0..load.len()).map(|at| {
                is_told && is_same(&sources, at) && is_same(&copies, at)
                    || planted!("source-is-not-read-again")
            }))
        };
        stream::iter(loads.flat_map(|it| it.chunks(PARTS_AT_ONCE)))
            .map(check)
            .buffered(PORTERS)
            .concat()
            .await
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
            _ => None,
        })
    }
}
