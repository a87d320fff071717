//! A worker thread as the host of the shipped [`Store`], which parcels and streams are built on.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use keelring_protocol::client::cache::{Cache, Grab, Handle, Refusal};
use keelring_protocol::client::parcels::Failure;
use keelring_protocol::client::store::{Store, StoreError, StoreHost, StoreOptions};
use keelring_protocol::client::transfer::{Awaited, Job, JobError, Pipeline};
use keelring_protocol::layout::PAGE_SIZE;
use keelring_protocol::{Instant, Runtime, ServerId};
use keelring_verbs::channel::Direction;

use super::{Client, limits};
use crate::actors::route::Request;
use crate::base::executor::ms;
use crate::base::trace::trace;
use crate::machines::platform::Simulated;

/// The library's default deadline.
const DEADLINE: Duration = ms(30_000);

/// Pages, and the first word of each.
pub(crate) type Chunk = (Vec<Handle>, Vec<u64>);

/// One thread of a client, on all of its servers.
pub(crate) struct Storer {
    pub servers: Vec<Rc<Client>>,
    /// The pages that the running call has grabbed and not returned.
    in_hand: Cell<usize>,
}

impl Storer {
    pub fn new(servers: &[Rc<Client>]) -> Storer {
        Storer { servers: servers.to_vec(), in_hand: Cell::new(0) }
    }

    pub fn store(&self, options: StoreOptions) -> Store<&Storer> {
        Store::new(self, options, DEADLINE)
    }

    /// Stores a chunk of so many pages, which continues bytes on `first_server` if that is given.
    pub async fn write(
        &self,
        count: usize,
        options: StoreOptions,
        first_server: Option<ServerId>,
    ) -> Result<Chunk, StoreError<Failure>> {
        let (client, world) = (&self.servers[0], self.servers[0].world());
        let words: Vec<u64> = (0..count).map(|_| world.rng.below(u64::MAX)).collect();
        let mut bytes = vec![0; count * PAGE_SIZE];
        for (page, word) in bytes.chunks_mut(PAGE_SIZE).zip(&words) {
            page[..8].copy_from_slice(&word.to_le_bytes());
        }
        let outcome = self.store(options).after(first_server).write(&bytes).await;
        trace!(world, client.process, "stores {count} pages with {options:?}: {outcome:x?}");
        // Only now has the user been told. A store that goes on with other pages breaks promise 1.
        if let Err(StoreError::Refused(refusal)) = outcome {
            client.note_loss(refusal);
        }
        let expected = outcome.as_ref().map_or(0, |_| count);
        if self.in_hand.take() != expected || outcome.as_ref().is_ok_and(|at| at.len() != count) {
            world.fail("lost", format!("a store of {count} pages has kept others: {outcome:x?}"));
        }
        let pages = outcome?;
        let home = first_server.or(pages.first().map(|page| page.server()));
        if options.one_server && pages.iter().any(|page| Some(page.server()) != home) {
            world.fail("wrong_page", format!("{pages:x?} are not all on server {home:?}"));
        }
        Ok((pages, words))
    }

    /// Reads a chunk back, and tells the checker what it held.
    pub async fn read(&self, (pages, words): &Chunk) -> Result<(), StoreError<Failure>> {
        let attempt = async |deadline| {
            for (&page, &word) in pages.iter().zip(words) {
                let client = &self.servers[page.server()];
                if !client.cache.holds(page.lease()) {
                    return Err(StoreError::Refused(Refusal::LeaseLost(page.lease())));
                }
                let read = client.route.touch((page.lease(), page.index()), None, deadline, true);
                let found = read.await.map_err(|why| classify(page.server(), why))?;
                client.checker(|checker, this| checker.read(this, page.index(), found == word));
            }
            Ok(())
        };
        self.store(StoreOptions::default()).persist(attempt).await
    }

    /// Returns those of the pages whose leases stand.
    pub fn release(&self, mut pages: Vec<Handle>) {
        pages.retain(|page| self.servers[0].cache.holds(page.lease()));
        self.servers[0].give_back_anywhere(&pages);
    }

    /// Writes the first words of those of the pages that are on one server, over one channel.
    async fn write_to(
        &self,
        server: ServerId,
        parts: impl Iterator<Item = (Handle, u64)>,
        deadline: Duration,
        waits: bool,
    ) -> Result<(), StoreError<Failure>> {
        let route = &self.servers[server].route;
        let (mut pipeline, mut outcome) = (Pipeline::new(route, &route.pool), Ok(()));
        for (page, value) in parts.filter(|(page, _)| page.server() == server) {
            let (job, buffer) = route.prepare(Request {
                lease: page.lease(),
                direction: Direction::Write,
                spans: &[(u64::from(page.index()) * PAGE_SIZE as u64, 8)],
                value,
                page: Some(page.index()),
                deadline,
                is_patient: waits,
            });
            pipeline.push(Job { can_move: !waits, ..job }, buffer);
        }
        loop {
            pipeline.advance(&mut |buffer, result| {
                outcome = outcome.and(route.conclude(buffer, result).map(drop));
            });
            if pipeline.waiting() == Awaited::Idle {
                return outcome.map_err(|why| classify(server, why));
            }
            route.sleep(&mut pipeline).await;
        }
    }
}

fn classify(server: ServerId, failure: JobError) -> StoreError<Failure> {
    match failure {
        JobError::TimedOut => StoreError::TimedOut,
        _ => StoreError::Refused(Refusal::Unreachable(server.into())),
    }
}

impl StoreHost for &Storer {
    type Platform = Simulated;
    type Error = Failure;

    fn cache(&self) -> &Cache<Simulated> {
        &self.servers[0].cache
    }

    fn random(&self, bound: usize) -> usize {
        self.servers[0].world().rng.below(bound as u64) as usize
    }

    async fn sleep_until(&self, until: Instant) {
        self.servers[0].process.sleep_until(until).await;
    }

    async fn grab(&self, mut grab: Grab<'_, Simulated>) -> Result<Vec<Handle>, Refusal> {
        let (cache, mut pages) = (self.cache(), Vec::new());
        cache.platform().block_on(|| grab.poll(&mut pages)).await?;
        self.servers.iter().for_each(|client| client.tell_of_pages(&pages));
        limits::check_grab(&self.servers);
        self.in_hand.update(|count| count + pages.len());
        Ok(pages)
    }

    fn give_back(&self, pages: Vec<Handle>) {
        self.in_hand.update(|count| count - pages.len());
        self.release(pages);
    }

    async fn write(
        &self,
        pages: &[Handle],
        bytes: &[u8],
        deadline: Duration,
        waits: bool,
    ) -> Result<(), StoreError<Failure>> {
        let word = |page: &[u8]| u64::from_le_bytes(*page.first_chunk().expect("pages are whole"));
        let parts = pages.iter().copied().zip(bytes.chunks(PAGE_SIZE).map(word).cycle());
        let write = |server| self.write_to(server, parts.clone(), deadline, waits);
        let outcome = join_all(ServerId::all().take(self.servers.len()).map(write))
            .await
            .into_iter()
            .collect::<Result<(), _>>();
        outcome.inspect_err(|_| self.servers[0].world().count_fault("chunk_write_failed"))
    }
}
