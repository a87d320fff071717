//! A worker thread that seals, reads, lists and frees parcels, and closes groups.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use keelring_protocol::client::cache::Handle;
use keelring_protocol::client::parcels::{
    Denial, Failure, Manifest, Member, ParcelError, Reads, Remote, Span,
};
use keelring_protocol::client::transfer::{Delay, Job};
use keelring_protocol::layout::{Forwardings, GroupId, Layout, PAGE_SIZE};
use keelring_protocol::{Runtime, ServerId, ServerSet};
use keelring_verbs::channel::Direction;

use crate::actors::client::Client;
use crate::actors::route::Request;
use crate::base::executor::ms;
use crate::base::trace::trace;
use crate::checker::{Attendance, CheckedServer, ParcelLog, REFUSAL_LIMIT, Verdict};
use crate::world::World;

/// Most calls have the default deadline. The others give up while their verbs are delayed.
const DEADLINES: [Duration; 4] = [ms(30_000), ms(30_000), ms(30_000), ms(200)];

/// A membership, as the protocol and the checker know it.
pub(crate) struct Joined(Rc<Member>, Rc<Attendance>);

/// One client on all of its servers.
#[derive(Clone)]
pub(crate) struct Shipper(pub Vec<Rc<Client>>);

impl Shipper {
    /// Acts at random until the pool calls for rest, and then leaves its group.
    pub async fn work(self) {
        let (world, mut group) = (self.world(), None);
        let rng = &world.rng;
        loop {
            world.sleep(rng.up_to(rng.pick(&[ms(1), world.scenario.wake_period, ms(400)]))).await;
            if self.0.iter().all(|at| at.world().workers_stopped.get()) || self.0[0].is_closing() {
                return;
            }
            // Most choices fall on the newest parcels, so that clients race for them.
            let count = world.parcels.borrow().sealed.len();
            let back = rng.within(1..=rng.pick(&[1, 3, 20]));
            let parcel = (count > 0).then(|| count.saturating_sub(back));
            match (rng.below(100), &group, parcel) {
                (0..30, None, _) => group = self.join(self.choose_job()).await,
                (0..30, Some(joined), _) => {
                    let outcome = self.seal(joined, rng.within(0..=rng.pick(&[2, 9]))).await;
                    if matches!(outcome, Err(Failure::Parcel(ParcelError::GroupEnded { .. }))) {
                        group = None;
                    }
                }
                (30..70, _, Some(parcel)) => self.read(parcel).await,
                (70..90, _, Some(parcel)) => self.free(parcel).await,
                (90..95, Some(joined), _) => self.list(joined).await,
                (95..98, Some(_), _) => group = None,
                (98.., Some(joined), _) => self.close(joined).await,
                _ => {}
            }
        }
    }

    fn choose_job(&self) -> usize {
        let (world, rng) = (self.world(), &self.world().rng);
        let mut log = world.parcels.borrow_mut();
        match log.open_jobs() {
            open if open.len() >= rng.pick(&[1, 1, 2]) => rng.pick(&open),
            _ => log.new_job(world, world.scenario.geometry.lease + ms(rng.pick(&[0, 2_000]))),
        }
    }

    pub async fn join(&self, job: usize) -> Option<Joined> {
        let attendance = self.world().parcels.borrow_mut().joining(&self.0[0].process, job);
        let keep = self.world().parcels.borrow().keep(job);
        let name = self.world().parcels.borrow().name(job);
        let outcome = self.0[0].parcels.join(&name, keep, self.0[0].until()).await;
        trace!(self.world(), self.0[0].process, "joins job {job}: {:?}", outcome.as_ref().err());
        let member = outcome.ok()?;
        self.log(|log, pool| log.joined(pool, &attendance, member.id));
        Some(Joined(member, attendance))
    }

    /// Grabs about so many pages, writes them and seals them.
    pub async fn seal(&self, group: &Joined, count: usize) -> Result<(), Failure> {
        let written = self.write_pages(count).await.ok_or(Failure::TimedOut)?;
        self.seal_pages(group, written, None).await
    }

    /// The same as a put does it, whose write takes so long. Unless it `seals`, it fails after that write.
    /// Gives the time that the seal has taken.
    pub async fn put(
        &self,
        group: &Joined,
        count: usize,
        write_time: Duration,
        seals: bool,
    ) -> Option<Duration> {
        let (written, put) = (self.write_pages(count).await?, std::sync::Arc::new(()));
        let mut runs = std::collections::BTreeMap::new();
        written.0.iter().for_each(|page| *runs.entry(page.server()).or_default() += 1);
        self.0[0].parcels.announce(
            &group.0,
            &[Vec::from_iter(runs)],
            &std::sync::Arc::downgrade(&put),
        );
        self.world().sleep(write_time).await;
        if seals {
            let began = self.world().now();
            return self
                .seal_pages(group, written, None)
                .await
                .ok()
                .map(|()| self.world().now() - began);
        }
        self.give_back(&written.0);
        None
    }

    /// Seals pages that have been written. The deadline is random unless one is given.
    pub async fn seal_pages(
        &self,
        Joined(member, attendance): &Joined,
        (pages, words): (Vec<Handle>, Vec<u64>),
        until: Option<keelring_protocol::Instant>,
    ) -> Result<(), Failure> {
        let (world, first) = (self.world(), &self.0[0]);
        for page in &pages {
            self.0[page.server()].offer(*page);
        }
        let mut key = vec![0; world.rng.within(0..=64)];
        key.fill_with(|| world.rng.below(256) as u8);
        world.parcels.borrow_mut().sealing(attendance, &pages);
        let len = (pages.len() * PAGE_SIZE) as u64;
        let until = until.unwrap_or_else(|| self.deadline());
        let outcome = first.parcels.seal(member, &key, (&pages, len), until).await;
        trace!(world, first.process, "seals {pages:x?} into job {}: {outcome:?}", attendance.job);
        let reference = outcome.inspect_err(|&failure| self.note(attendance, failure))?;
        if pages.iter().any(|page| page.server() != pages[0].server()) {
            world.count_fault("parcel_spanned_servers");
        }
        self.log(|log, _| {
            log.seal_succeeded(attendance, reference, key, (&pages, words));
            Ok(())
        });
        Ok(())
    }

    async fn write_pages(&self, count: usize) -> Option<(Vec<Handle>, Vec<u64>)> {
        let mut pages = match count {
            0 => Vec::new(),
            _ => self.0[0].grab_anywhere(count.div_ceil(2)..=count, REFUSAL_LIMIT).await.ok()?,
        };
        self.world().rng.shuffle(&mut pages);
        let mut words = Vec::new();
        for page in &pages {
            let (client, word) = (&self.0[page.server()], self.world().rng.below(u64::MAX));
            let page = (page.lease(), page.index());
            words.extend(client.route.touch(page, Some(word), DEADLINES[0], false).await);
        }
        if words.len() == pages.len() {
            return Some((pages, words));
        }
        self.give_back(&pages);
        None
    }

    fn give_back(&self, pages: &[Handle]) {
        for (client, page) in pages.iter().map(|page| (&self.0[page.server()], page)) {
            if client.cache.holds(page.lease()) {
                client.give_back(&[page.index()]);
            }
        }
    }

    /// Opens a parcel, and reads some of its pages then and a little later.
    pub async fn read(&self, parcel: usize) {
        let (world, rng) = (self.world(), &self.world().rng);
        let reference = world.parcels.borrow().sealed[parcel].reference;
        let reads = async {
            let manifest = Manifest::load(self, reference).await?;
            for _ in 0..2 {
                let (began, pages) = (world.now(), reference.len() as usize / PAGE_SIZE);
                let first = rng.pick(&[0, rng.within(0..=pages)]);
                let mut bytes = vec![0; (pages - first) * PAGE_SIZE];
                manifest.read(self, (first * PAGE_SIZE) as u64, &mut bytes).await?;
                let word =
                    |page: &[u8]| u64::from_le_bytes(*page.first_chunk().expect("it is whole"));
                let words: Vec<u64> = bytes.chunks(PAGE_SIZE).map(word).collect();
                world.count_fault("parcel_read");
                self.log(|log, pool| log.read(pool, parcel, began, (first, &words)));
                world.sleep(rng.up_to(ms(200))).await;
            }
            Ok(())
        };
        let outcome: Result<(), Failure> = reads.await;
        trace!(world, self.0[0].process, "reads {reference:?}: {outcome:?}");
        match outcome {
            Err(Failure::Parcel(ParcelError::Gone)) => self.log(|log, pool| log.gone(pool, parcel)),
            Err(Failure::Parcel(ParcelError::Corrupt { server })) => {
                self.0[server].found_corruption()
            }
            _ => {}
        }
    }

    pub async fn free(&self, parcel: usize) {
        let (world, first) = (self.world(), &self.0[0]);
        let reference = world.parcels.borrow().sealed[parcel].reference;
        world.parcels.borrow_mut().freeing(&first.process, parcel);
        let outcome = first.parcels.free(&[reference], self.deadline()).await;
        trace!(world, first.process, "frees {reference:?}: {outcome:?}");
        self.log(|log, _| {
            outcome.iter().for_each(|()| log.freed(parcel, first.process.time()));
            Ok(())
        });
    }

    pub async fn list(&self, Joined(member, attendance): &Joined) {
        let began = self.world().now();
        match self.0[0].parcels.list(member, self.0[0].until()).await {
            Ok(listing) => self.log(|log, pool| log.listed(pool, attendance, began, &listing)),
            Err(failure) => self.note(attendance, failure),
        }
    }

    pub async fn close(&self, Joined(member, attendance): &Joined) {
        self.world().parcels.borrow_mut().closing(attendance);
        let outcome = self.0[0].parcels.close(member, self.0[0].until()).await;
        trace!(self.world(), self.0[0].process, "closes job {}: {outcome:?}", attendance.job);
        self.log(|log, _| {
            outcome.iter().for_each(|()| log.closed(attendance));
            Ok(())
        });
    }

    fn world(&self) -> &Rc<World> {
        self.0[0].world()
    }

    fn deadline(&self) -> keelring_protocol::Instant {
        self.0[0].process.now() + self.world().rng.pick(&DEADLINES)
    }

    fn note(&self, attendance: &Attendance, failure: Failure) {
        if let Failure::Parcel(ParcelError::GroupEnded { .. }) = failure {
            self.log(|log, pool| log.group_ended(pool, attendance));
        }
    }

    /// Tells the log something. What a process does in the poll in which it is killed never happened.
    fn log(&self, hear: impl FnOnce(&mut ParcelLog, &[Rc<CheckedServer>]) -> Verdict) {
        if !self.0[0].process.life.is_dead() {
            self.world().parcel_log(hear);
        }
    }
}

/// READs on the channels of the client's sessions. A simulated page has only its first word.
impl Remote for Shipper {
    type Error = Failure;

    fn forwardings(&self) -> Arc<Forwardings> {
        self.0[0].cache.forwardings.load_full()
    }

    fn delay(&self, server: usize) -> Delay {
        let session = self.0[server].route.path.borrow().as_ref().map(|path| path.delay());
        Delay::of(&self.0[0].cache, ServerId::new(server), session)
    }

    async fn is_absent(&self, server: usize) -> Result<bool, Failure> {
        self.0[0].parcels.is_absent(server).await
    }

    async fn expect_current(&self, denial: &Denial) -> Result<(), Failure> {
        self.0[0].parcels.expect_current(denial).await
    }

    async fn group_lives(&self, group: GroupId) -> Result<bool, Failure> {
        self.0[0].parcels.group_lives(group, self.0[0].process.now() + ms(2_000)).await
    }

    async fn layout(&self, server: usize) -> Result<Layout, Failure> {
        self.0[server]
            .route
            .path
            .borrow()
            .as_ref()
            .map(|path| *path.layout())
            .ok_or(Failure::TimedOut)
    }

    async fn read(&self, spans: &[Span], into: &mut [u8]) -> Result<(), Failure> {
        self.fetch((spans, into), ServerSet::default()).await
    }

    async fn read_in_turn(
        &self,
        first: Vec<Reads<'_>>,
        last: Reads<'_>,
        hurried: ServerSet,
    ) -> Result<(), Failure> {
        for reads in first {
            self.fetch(reads, hurried).await?;
        }
        self.fetch(last, hurried).await
    }
}

impl Shipper {
    async fn fetch(&self, (spans, into): Reads<'_>, hurried: ServerSet) -> Result<(), Failure> {
        let starts = spans.iter().scan(0, |at, span| Some(std::mem::replace(at, *at + span.len)));
        let placed: Vec<_> = spans.iter().zip(starts).collect();
        for (server, client) in self.0.iter().enumerate() {
            let here = placed.iter().filter(|(span, _)| span.server == server);
            let first_page = client.world().node.layout.page(0);
            let from_pages =
                |(span, _): &(&Span, _)| (span.address.wrapping_sub(first_page), span.len);
            let spans = &here.clone().map(from_pages).collect::<Vec<_>>();
            if spans.is_empty() {
                continue;
            }
            let (lease, direction, deadline) = (client.lease(), Direction::Read, DEADLINES[0]);
            let request = Request {
                lease,
                direction,
                spans,
                value: 0,
                page: None,
                deadline,
                is_patient: false,
            };
            // The library's patience grows with the age of its call. Ours grows until a READ succeeds.
            let (spent, (job, buffer)) = (&client.route.hedged_for, client.route.prepare(request));
            let patience = self.delay(server).patience(into.len(), spent.take());
            let hedge_after = hurried.contains(server).then_some(patience);
            let bytes =
                client.route.run_job(Job { hedge_after, ..job }, buffer).await.map_err(|_| {
                    spent.set(hedge_after.unwrap_or_default().min(DEADLINES[0]));
                    Failure::TimedOut
                })?;
            let mut rest = &bytes[..];
            for &(span, start) in here {
                into[start..][..span.len]
                    .copy_from_slice(rest.split_off(..span.len).expect("it was read"));
            }
        }
        Ok(())
    }
}
