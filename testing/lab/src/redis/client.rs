//! The workers' side of the peer: grabs, returns, and the contents of pages.

use std::cell::Cell;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::Duration;

use keelring::parts::{Reserve, now};
use keelring::{Busy, Error, PAGE_SIZE, Policy, Pool, Result};
use keelring_check::PageId;
use keelring_protocol::Instant;
use redis::{Connection, FromRedisValue, Pipeline, RedisError, RedisResult};

use super::connect;
use super::front::{Front, Shelf};
use super::link::{self, Link};
use crate::agent::{Allocator, Counters};
use crate::workload::PoolSpec;

/// A thread grabs about this many pages from one server before it turns to the next.
const RUN: usize = 512;

/// One process's connection to the Redis servers, with one background thread.
pub(crate) struct Client {
    front: Arc<Front>,
    thread: JoinHandle<()>,
    /// For pages' contents, so that they do not hold up refills.
    data: Vec<Mutex<Connection>>,
}

impl Client {
    /// Joins every server. The background thread calls `on_failure` if it loses one, or a lease.
    pub(crate) fn connect(
        pool: &Pool,
        spec: &PoolSpec,
        policy: Policy,
        on_failure: impl FnOnce(RedisError) + Send + 'static,
    ) -> RedisResult<Self> {
        let (mut front, mut links, mut data) = (Front::default(), Vec::new(), Vec::new());
        for server in 0..pool.servers.len() {
            links.push(Link::join(connect(pool, server)?, server, spec.geometry())?);
            data.push(connect(pool, server)?.into());
            front.shelves.push(Shelf::new());
        }
        let front = Arc::new(front);
        let shared = front.clone();
        let thread = std::thread::Builder::new()
            .spawn(move || link::serve(&shared, links, policy).unwrap_or_else(on_failure))?;
        Ok(Self { front, thread, data })
    }

    fn ring(&self) {
        self.thread.thread().unpark();
    }

    /// Appends from `least` to `most` pages to `into`, or none. It never knows the pool to be empty.
    #[inline]
    fn grab_many(
        &self,
        least: usize,
        most: usize,
        deadline: Duration,
        into: &mut Vec<PageId>,
    ) -> Result<usize> {
        let (began, start) = (now(), into.len());
        let got = if most == 1 {
            self.pop::<1>(began, 1, into)
        } else {
            self.pop::<64>(began, most, into)
        };
        if got < least {
            self.wait(least - got, most - got, began + deadline, into)
                .inspect_err(|_| self.return_deferred(into.drain(start..)))?;
        }
        Ok(into.len() - start)
    }

    /// Pops up to `most` pages from the reserves, `N` at a time.
    #[inline]
    fn pop<const N: usize>(&self, now: Instant, most: usize, into: &mut Vec<PageId>) -> usize {
        thread_local!(static TURN: Cell<usize> = Cell::new(fastrand::usize(..1 << 30)));
        let (shelves, mut popped, mut got) = (&self.front.shelves, [0; N], 0);
        let first = TURN.get() / RUN % shelves.len();
        for server in (first..shelves.len()).chain(0..first) {
            let shelf = &shelves[server];
            while got < most && now.0 < shelf.reach.load(Relaxed) {
                let (count, left) = shelf.reserve.pop(&mut popped[..N.min(most - got)]);
                let refill_below = &self.front.refill_below;
                if Reserve::is_time_to_count(count, left)
                    && left < refill_below.load(Relaxed)
                    && self.front.reserves() < refill_below.load(Relaxed)
                    && refill_below.swap(0, Relaxed) != 0
                {
                    self.ring();
                }
                if count == 0 {
                    break;
                }
                let page = |&index| PageId { server: server as u32, index: index as u32 };
                into.extend(popped[..count].iter().map(page));
                got += count;
            }
        }
        TURN.set(TURN.get() + got);
        got
    }

    #[cold]
    fn wait(
        &self,
        least: usize,
        most: usize,
        until: Instant,
        into: &mut Vec<PageId>,
    ) -> Result<()> {
        let (front, mut got) = (&*self.front, 0);
        let wish = most.div_ceil(front.shelves.len());
        front.cold_grabs.fetch_add(1, Relaxed);
        front.wanted.fetch_add(wish, SeqCst);
        let outcome = self.await_news(until, || {
            got += self.pop::<64>(now(), most - got, into);
            got >= least
        });
        front.wanted.fetch_sub(wish, SeqCst);
        outcome
    }

    fn await_news(&self, until: Instant, mut is_done: impl FnMut() -> bool) -> Result<()> {
        loop {
            let news = self.front.news.count();
            if is_done() {
                return Ok(());
            }
            if now() >= until {
                return Err(Error::Busy(Busy::Contention));
            }
            self.ring();
            self.front.news.wait(news, until - now());
        }
    }

    /// Runs one command for each page, pipelined to the pages' servers, and returns the replies.
    fn on_pages<T: FromRedisValue + Default + Clone>(
        &self,
        pages: &[PageId],
        command: impl Fn(&mut Pipeline, String, usize),
    ) -> Result<Vec<T>> {
        let mut replies = vec![T::default(); pages.len()];
        for (server, connection) in self.data.iter().enumerate() {
            let here = || (0..pages.len()).filter(|&at| pages[at].server as usize == server);
            let mut pipe = redis::pipe();
            here().for_each(|at| command(&mut pipe, format!("page:{}", pages[at].index), at));
            if !pipe.is_empty() {
                let got: Vec<T> = pipe
                    .query(&mut *connection.lock().expect("nobody panics with a connection"))
                    .map_err(|_| {
                        Error::Busy(Busy::Unreachable(keelring::ServerSet::only(server)))
                    })?;
                here().zip(got).for_each(|(at, reply)| replies[at] = reply);
            }
        }
        Ok(replies)
    }

    fn store(&self, pages: &[PageId], from: &[u8], len: usize) -> Result<()> {
        self.on_pages::<()>(pages, |pipe, key, at| _ = pipe.set(key, &from[at * len..][..len]))
            .map(drop)
    }

    fn fetch(&self, pages: &[PageId], into: &mut [u8], len: usize) -> Result<()> {
        let contents = self.on_pages::<Vec<u8>>(pages, |pipe, key, _| _ = pipe.get(key))?;
        for (into, mut content) in into.chunks_mut(len).zip(contents) {
            content.resize(len, 0);
            into.copy_from_slice(&content);
        }
        Ok(())
    }
}

impl Allocator for Client {
    type Page = PageId;

    fn id(page: &PageId) -> PageId {
        *page
    }

    /// A client has one lease for its whole life.
    fn lease(_: &PageId) -> u32 {
        0
    }

    fn is_held(_: &PageId) -> bool {
        true
    }

    #[inline]
    fn grab(&self, count: usize, deadline: Duration, into: &mut Vec<PageId>) -> Result<()> {
        self.grab_many(count, count, deadline, into).map(drop)
    }

    fn grab_up_to(
        &self,
        count: usize,
        deadline: Duration,
        into: &mut Vec<PageId>,
    ) -> Result<usize> {
        self.grab_many(1, count, deadline, into)
    }

    fn return_deferred(&self, pages: impl Iterator<Item = PageId>) {
        let mut outboxes: Vec<_> = self.front.shelves.iter().map(Shelf::outbox).collect();
        for outbox in outboxes.iter_mut().filter(|outbox| outbox.pages.is_empty()) {
            outbox.since = now();
        }
        pages.for_each(|page| outboxes[page.server as usize].pages.push(page.index));
        let is_due = outboxes.into_iter().any(|outbox| outbox.pages.len() >= outbox.give_at);
        if is_due {
            self.ring();
        }
    }

    fn return_confirmed(
        &self,
        pages: impl Iterator<Item = PageId>,
        deadline: Duration,
    ) -> Result<()> {
        self.return_deferred(pages);
        self.flush(deadline)
    }

    fn flush(&self, deadline: Duration) -> Result<()> {
        let flush = self.front.flushes_asked.fetch_add(1, SeqCst) + 1;
        self.await_news(now() + deadline, || self.front.flushes_done.load(SeqCst) >= flush)
    }

    fn write(&self, page: &mut PageId, from: &[u8]) -> Result<()> {
        self.store(&[*page], from, from.len())
    }

    fn read(&self, page: &PageId, into: &mut [u8]) -> Result<()> {
        self.fetch(&[*page], into, into.len())
    }

    fn write_pages(&self, pages: &mut [PageId], from: &[u8]) -> Result<()> {
        self.store(pages, from, PAGE_SIZE)
    }

    fn read_pages(&self, pages: &[PageId], into: &mut [u8]) -> Result<()> {
        self.fetch(pages, into, PAGE_SIZE)
    }

    fn counters(&self) -> Counters {
        let front = &*self.front;
        Counters {
            returned: front.returned.load(Relaxed),
            atomics: 0,
            round_trips: front.round_trips.load(Relaxed),
            cold_grabs: front.cold_grabs.load(Relaxed),
            reserved: front.reserves() as u64,
        }
    }

    fn close(self) -> Result<()> {
        self.front.closing.store(true, SeqCst);
        self.ring();
        self.thread.join().map_err(|_| Error::Closed)
    }
}
