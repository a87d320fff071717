//! A process's connection to a pool.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, SeqCst};
use std::thread::JoinHandle;
use std::time::Duration;

use keelring_protocol::{Fault, Unusable};

use crate::page::Handle;
use crate::shared::Shared;
use crate::{
    Error, Invalid, LeaseId, Options, PAGE_SIZE, Page, Pool, Result, Stats, background, clock, fork,
};

/// A connection to a pool, for all the threads of a process. Dropping it closes it.
///
/// It has one background thread, which does not survive a `fork`. In the child, every call on the
/// client or its pages fails with [`Error::Forked`], and dropping them does nothing. The child may
/// connect a client of its own.
pub struct Client {
    /// Its number in this process.
    number: usize,
    shared: Arc<Shared>,
    deadline: Duration,
    thread: Option<JoinHandle<Result<()>>>,
}

impl Client {
    /// Connects to the pool in a pool file, with the default options.
    pub fn open(pool_file: impl AsRef<Path>) -> Result<Client> {
        Client::connect(&Pool::load(pool_file)?, Options::default())
    }

    /// Connects to a pool. Servers that are down are used when they come back.
    ///
    /// It fails if the pool file does not match a server, or if servers answer and none of them
    /// can be used.
    pub fn connect(pool: &Pool, options: Options) -> Result<Client> {
        pool.check()?;
        options.policy.check().map_err(Invalid::Policy)?;
        let shared = Shared::register(pool)?;
        let (number, deadline) = (shared.lease(0).client(), options.deadline);
        let mut client = Client { number, shared: shared.clone(), deadline, thread: None };
        fork::opened(number)?;
        client.thread = Some(background::start(shared.clone(), options)?);
        loop {
            let news = shared.news.count();
            if shared.stopped.load(Acquire) {
                return client.stop().and(Err(Error::Closed));
            }
            if shared.shelves.iter().all(|shelf| shelf.tried.load(Acquire)) {
                return client.first_complaint().map_or(Ok(client), Err);
            }
            shared.news.wait(news, Duration::MAX);
        }
    }

    fn first_complaint(&self) -> Option<Error> {
        let shelves = &self.shared.shelves;
        let none_works = !shelves.iter().any(|shelf| shelf.in_validity_window(clock::now()));
        shelves.iter().enumerate().find_map(|(server, shelf)| {
            let problem = shelf.counters.problem.load_full()?;
            let Fault::Unusable(reason) = &*problem else { return None };
            let our_mistake = matches!(reason, Unusable::Refused(_) | Unusable::Foreign { .. });
            (our_mistake || none_works)
                .then(|| self.shared.pool.explain(server, (*problem).clone()))
        })
    }

    /// Grabs a page, within the deadline in the [`Options`].
    ///
    /// A refusal is [`Error::Empty`] or [`Error::Busy`]. After a lease is lost, one call fails with
    /// [`Error::LeaseLost`] before any further page of that server is given out.
    ///
    /// In a shortage, a deadline of 20 ms or less is not waited out if no page could come in time.
    #[inline]
    pub fn grab(&self) -> Result<Page> {
        self.shared()?.grab_one(self.deadline)
    }

    /// Grabs a page, within `deadline`.
    #[inline]
    pub fn grab_within(&self, deadline: Duration) -> Result<Page> {
        self.shared()?.grab_one(deadline)
    }

    /// Appends `count` pages to `into`, or none.
    pub fn grab_exact(&self, count: usize, deadline: Duration, into: &mut Vec<Page>) -> Result<()> {
        self.shared()?.grab_many(count, count, deadline, into).map(drop)
    }

    /// Appends as many of `count` pages as are at hand to `into`, and says how many. It waits only
    /// if there are none.
    pub fn grab_up_to(
        &self,
        count: usize,
        deadline: Duration,
        into: &mut Vec<Page>,
    ) -> Result<usize> {
        self.shared()?.grab_many(count.min(1), count, deadline, into)
    }

    /// Returns pages, and waits until they are in the ring, where they are safe whatever happens to
    /// this process. If it fails, they are still on their way, as if they had been dropped.
    pub fn return_confirmed(
        &self,
        pages: impl IntoIterator<Item = Page>,
        deadline: Duration,
    ) -> Result<()> {
        fork::check(self.number)?;
        let (mut leases, mut stale) = (Vec::new(), None);
        for page in pages {
            let lease = page.lease();
            if !leases.contains(&lease) {
                if !self.shared.holds(lease) {
                    stale.get_or_insert(lease);
                    continue;
                }
                leases.push(lease);
            }
            self.shared.send_back(Handle(page.into_raw()));
        }
        self.shared.flush(&leases, deadline)?;
        stale.map_or(Ok(()), |lease| self.shared.check(lease))
    }

    /// Waits until every page that any thread dropped before this call is in the ring.
    pub fn flush(&self, deadline: Duration) -> Result<()> {
        fork::check(self.number)?;
        let leases: Vec<_> =
            (0..self.shared.shelves.len()).map(|server| self.shared.lease(server)).collect();
        self.shared.tell_loss()?;
        self.shared.flush(&leases, deadline)
    }

    /// Reads whole pages into consecutive parts of `into`, many at a time.
    pub fn read_pages(&self, pages: &[Page], into: &mut [u8]) -> Result<()> {
        self.shared()?.read(pages, 0, PAGE_SIZE, into)
    }

    /// Writes consecutive parts of `from` to whole pages, many at a time. If this fails, any part
    /// of it may have happened.
    pub fn write_pages(&self, pages: &mut [Page], from: &[u8]) -> Result<()> {
        self.shared()?.write(pages, 0, PAGE_SIZE, from)
    }

    /// Whether the pages of a lease belong to this client, as far as it knows.
    pub fn holds(&self, lease: LeaseId) -> bool {
        !self.is_inherited() && self.shared.holds(lease)
    }

    /// The client's number in this process, which is below [`LeaseId::CLIENTS_MAX`]. A later client
    /// may get the same number once this client has closed.
    pub fn number(&self) -> usize {
        self.number
    }

    /// Whether this process got the client through a `fork`, so that every call on it fails.
    pub fn is_inherited(&self) -> bool {
        fork::is_inherited(self.number)
    }

    /// What this client has done so far. In a forked child, these are the figures at the fork.
    pub fn stats(&self) -> Stats {
        self.shared.stats()
    }

    /// Gives back every page, even those that are still held, and leaves the pool.
    ///
    /// That takes as long as the pages need. It fails if a server could not be reached, or took no
    /// page for 30 s. That server's pages are taken back as after a crash.
    pub fn close(mut self) -> Result<()> {
        self.stop()
    }

    #[inline]
    fn shared(&self) -> Result<&Shared> {
        fork::check(self.number).map(|()| &*self.shared)
    }

    fn stop(&mut self) -> Result<()> {
        fork::check(self.number)?;
        self.shared.closing.store(true, SeqCst);
        self.shared.bell.ring();
        self.thread.take().map_or(Ok(()), |thread| thread.join().unwrap_or(Err(Error::Closed)))
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        if self.is_inherited() {
            // The thread is the parent's, so it can be neither joined nor detached.
            return std::mem::forget(self.thread.take());
        }
        if let Err(error) = self.stop() {
            log::warn!("closing the client: {error:#}");
        }
        fork::closed(self.number);
        self.shared.unregister();
    }
}
