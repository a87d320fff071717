//! A reserve and an outbox for each server, and one background thread, as in the library.

use std::cell::Cell;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Condvar, Mutex};
use std::time::{Duration, Instant};

use futures_util::future::{join, join_all};
use keelring::{Busy, Error, Policy, Pool, Result};
use tokio::sync::Notify;

use crate::group::GroupTable;
use crate::latched::LatchedTable;
use crate::lease::{self, REACH};
use crate::page::PageTable;
use crate::remote::{Remote, Search};
use crate::reserve::Reserve;
use crate::{Scheme, Table};

/// Pages move about this many at a time, as in the library.
const BATCH: usize = 1024;
/// The most pages that move at once.
const MOVE_MAX: usize = 16 * BATCH;
/// A client that has grabbed nothing for this long keeps no reserve.
const IDLE: Duration = Duration::from_millis(300);
/// How often a client that finds nothing looks again.
const DRY_PAUSE: Duration = Duration::from_millis(1);

/// A page that a worker holds: its server in the high half.
pub struct Page(u64);

impl Page {
    /// Its server's place in the pool file.
    pub fn server(&self) -> u32 {
        (self.0 >> 32) as u32
    }

    /// Its number on that server.
    pub fn index(&self) -> u32 {
        self.0 as u32 & u32::MAX >> 1
    }
}

/// A process's connection to the pool.
pub struct Client {
    shelves: Vec<Shelf>,
    born: Instant,
    news: (Mutex<()>, Condvar),
    /// Pages that became free for other clients.
    pub returned: AtomicU64,
    /// Grabs that found the reserves empty.
    pub cold_grabs: AtomicU64,
}

struct Shelf {
    reserve: Reserve,
    refill_below: AtomicUsize,
    wanted: AtomicUsize,
    outbox: Mutex<Vec<u32>>,
    /// Pages that are in the outbox or on their way.
    owed: AtomicUsize,
    stranded: AtomicUsize,
    /// Microseconds after `born`.
    reach_ends: AtomicU64,
    bell: Notify,
}

impl Client {
    /// Connects to servers of so many pages each.
    pub fn connect(pool: Pool, pages: u32, scheme: Scheme, policy: Policy) -> Arc<Client> {
        let shelf = |_| Shelf {
            reserve: Reserve::new(1 << 17),
            refill_below: 0.into(),
            wanted: 0.into(),
            outbox: Mutex::default(),
            owed: 0.into(),
            stranded: 0.into(),
            reach_ends: 0.into(),
            bell: Notify::new(),
        };
        let client = Arc::new(Client {
            shelves: (0..pool.servers.len()).map(shelf).collect(),
            born: Instant::now(),
            news: Default::default(),
            returned: 0.into(),
            cold_grabs: 0.into(),
        });
        let ours = client.clone();
        let background = move || async move {
            let serve = async |server| {
                let at = (&pool, server, pages);
                match scheme {
                    Scheme::Page => ours.serve(at, PageTable(Search::new()), policy).await,
                    Scheme::Group => ours.serve(at, GroupTable::new(pages), policy).await,
                    Scheme::Latched => ours.serve(at, LatchedTable(Search::new()), policy).await,
                }
            };
            join_all((0..pool.servers.len()).map(serve)).await;
        };
        std::thread::spawn(move || lease::block_on(background()));
        client
    }

    /// Appends from `least` to `most` pages, or none.
    pub fn grab(
        &self,
        least: usize,
        most: usize,
        deadline: Duration,
        into: &mut Vec<Page>,
    ) -> Result<usize> {
        let (began, had) = (Instant::now(), into.len());
        self.pop(began, most, into);
        if into.len() - had < least {
            self.cold_grabs.fetch_add(1, Relaxed);
            let wish = most.div_ceil(self.shelves.len());
            self.shelves.iter().for_each(|shelf| _ = shelf.wanted.fetch_add(wish, SeqCst));
            let served = self.wait(began + deadline, || {
                self.pop(Instant::now(), most - (into.len() - had), into);
                into.len() - had >= least
            });
            self.shelves.iter().for_each(|shelf| _ = shelf.wanted.fetch_sub(wish, SeqCst));
            served.inspect_err(|_| self.send_back(into.drain(had..)))?;
        }
        Ok(into.len() - had)
    }

    fn pop(&self, now: Instant, mut most: usize, into: &mut Vec<Page>) {
        thread_local!(static TURN: Cell<usize> = Cell::new(fastrand::usize(..1 << 20)));
        let (now, first) = ((now - self.born).as_micros() as u64, TURN.get() / 64);
        for server in (first..first + self.shelves.len()).map(|n| n % self.shelves.len()) {
            let (shelf, mut popped) = (&self.shelves[server], [0; 16]);
            while most > 0 && now < shelf.reach_ends.load(Relaxed) {
                let (count, left) = shelf.reserve.pop(&mut popped[..most.min(16)]);
                if left < shelf.refill_below.load(Relaxed) && shelf.refill_below.swap(0, SeqCst) > 0
                {
                    shelf.bell.notify_one();
                }
                if count == 0 {
                    break;
                }
                into.extend(popped[..count].iter().map(|page| Page((server as u64) << 32 | page)));
                TURN.set(TURN.get() + count);
                most -= count;
            }
            if most == 0 {
                return;
            }
        }
    }

    /// Returns pages without waiting.
    pub fn send_back(&self, pages: impl Iterator<Item = Page>) {
        let mut sorted = vec![Vec::new(); self.shelves.len()];
        pages.for_each(|page| sorted[page.server() as usize].push(page.0 as u32));
        for (shelf, mut pages) in self.shelves.iter().zip(sorted) {
            shelf.owed.fetch_add(pages.len(), SeqCst);
            let mut outbox = shelf.outbox.lock().unwrap();
            let was_short = outbox.len() < BATCH;
            outbox.append(&mut pages);
            if was_short && outbox.len() >= BATCH {
                shelf.bell.notify_one();
            }
        }
    }

    /// Waits until the outboxes are empty, which takes up to a linger.
    pub fn flush(&self, deadline: Duration) -> Result<()> {
        let is_done = || self.shelves.iter().all(|shelf| shelf.owed.load(SeqCst) == 0);
        self.wait(Instant::now() + deadline, is_done)
    }

    /// Pages in the reserves, and stranded ones.
    pub fn idle_pages(&self) -> usize {
        self.shelves.iter().map(|shelf| shelf.reserve.len() + shelf.stranded.load(Relaxed)).sum()
    }

    fn wait(&self, until: Instant, mut is_done: impl FnMut() -> bool) -> Result<()> {
        let mut guard = self.news.0.lock().unwrap();
        while !is_done() {
            let left = until.checked_duration_since(Instant::now());
            let left = left.ok_or(Error::Busy(Busy::Contention))?;
            self.shelves.iter().for_each(|shelf| shelf.bell.notify_one());
            guard = self.news.1.wait_timeout(guard, left).unwrap().0;
        }
        Ok(())
    }

    fn announce(&self) {
        drop(self.news.0.lock());
        self.news.1.notify_all();
    }

    async fn serve<T: Table>(&self, at: (&Pool, usize, u32), table: T, policy: Policy) {
        let (pool, server, pages) = at;
        let (shelf, mut remote) =
            (&self.shelves[server], Remote::open(pool, server, pages, T::len(pages)).await);
        lease::sit(&mut remote).await;
        let renewed = |posted: Instant| {
            shelf.reach_ends.store((posted + REACH - self.born).as_micros() as u64, Relaxed);
            self.announce();
        };
        join(lease::renew(&remote, renewed), self.trade(shelf, &remote, &table, policy)).await;
    }

    /// The library's refill policy: keep what workers grab in `policy.reserve`, refill at three
    /// quarters of that, and give by the batch or after a linger.
    async fn trade(&self, shelf: &Shelf, remote: &Remote, table: &impl Table, policy: Policy) {
        let (mut demand, mut popped) = (0.0, 0);
        let [mut planned, mut gave, mut active] = [Instant::now(); 3];
        loop {
            let now = Instant::now();
            let grabbed = shelf.reserve.popped() - popped;
            let wanted = shelf.wanted.load(SeqCst);
            let faded = (now - planned).div_duration_f64(policy.reserve);
            demand = demand * (1.0 - faded).max(0.0) + grabbed as f64 / faded.max(1.0);
            (popped, planned) = (popped + grabbed, now);
            if grabbed > 0 || wanted > 0 {
                active = now;
            }
            let is_idle = now - active > IDLE;
            let target = if is_idle { 0 } else { (demand as usize).clamp(2 * BATCH, 1 << 16) };
            let (stock, refill_below) = (shelf.reserve.len(), target - target / 4);

            let mut back = Vec::new();
            let must_take = stock < refill_below.max(wanted);
            {
                let mut outbox = shelf.outbox.lock().unwrap();
                let batch = if must_take { BATCH / 2 } else { BATCH };
                if outbox.len() >= batch || now >= gave + policy.linger {
                    (back, gave) = (std::mem::take(&mut *outbox), now);
                }
            }
            let owed = back.len();
            if is_idle {
                let mut spare = vec![0; stock];
                let (count, _) = shelf.reserve.pop(&mut spare);
                back.extend(spare[..count].iter().map(|&page| page as u32));
                popped += count as u64;
            }
            if !must_take && back.is_empty() {
                shelf.refill_below.store(refill_below, SeqCst);
                if shelf.reserve.len() >= refill_below {
                    let due = (gave + policy.linger).into();
                    let _ = tokio::time::timeout_at(due, shelf.bell.notified()).await;
                }
                continue;
            }

            let want = (target + wanted).saturating_sub(stock).next_multiple_of(BATCH);
            let give = async {
                let freed = table.give(remote, back).await;
                self.returned.fetch_add(freed as u64, Relaxed);
                shelf.owed.fetch_sub(owed, SeqCst);
            };
            let take = async {
                let pages = match want {
                    0 => return 0,
                    _ => table.take(remote, want.min(MOVE_MAX)).await,
                };
                assert_eq!(shelf.reserve.push(pages.iter().map(|&page| page.into())), pages.len());
                pages.len()
            };
            let ((), got) = join(give, take).await;
            shelf.stranded.store(table.stranded(), Relaxed);
            self.announce();
            if must_take && got == 0 {
                tokio::time::sleep(DRY_PAUSE).await;
            }
            tokio::task::consume_budget().await;
        }
    }
}
