//! Grabs: a pop from a reserve, or else a wait for the background thread.
//!
//! They avoid the heap. `malloc` has locks, and on full cores a thread that holds one may not run
//! again for far longer than a grab's deadline.

use std::cell::Cell;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use keelring_protocol::timing::EMPTY_AGE_MAX;
use keelring_protocol::{Availability, Fault, Instant, Unusable};

use crate::handoff::Reserve;
use crate::page::Handle;
use crate::shared::{Shared, Shelf};
use crate::{Busy, Error, LeaseId, Page, Pool, Result, clock};

/// A thread grabs about this many pages from one server before it goes on to the next. Each change
/// begins with cache misses.
const RUN: usize = 512;

/// The most pages in one pop. Its buffer is on the stack, which is cold when a thread has just woken.
const POP_MAX: usize = 64;

/// A worker that has waited this long for one server asks all that have pages.
const PATIENCE: Duration = Duration::from_millis(2);

/// After this long without a page, the servers that seem dry are asked too. They may have skipped
/// batches, while one that seems stocked may have fallen silent.
const DOUBT: Duration = Duration::from_millis(20);

/// After this long without a page, hurried grabs are refused without waiting. A shorter hitch is
/// better waited out: each refusal is a grab lost, and a waiting thread loses only one.
const FAMINE: Duration = Duration::from_millis(50);

/// A caller that allows longer than this has chosen to wait, and is never turned away early.
const HURRIED: Duration = Duration::from_millis(20);

/// A waiting worker spreads a large wish over the servers in parts of this size.
const WISH_PART: usize = 1024;

impl Shared {
    /// Grabs one page.
    #[inline]
    pub fn grab_one(&self, deadline: Duration) -> Result<Page> {
        self.tell_loss()?;
        let now = clock::now();
        let mut one = [0];
        if self.pop(&self.shelves[self.pick_server(1)], now, &mut one) == 1 {
            return Ok(Page(Handle(one[0])));
        }
        self.grab_one_elsewhere(now, deadline)
    }

    #[inline(never)]
    fn grab_one_elsewhere(&self, now: Instant, deadline: Duration) -> Result<Page> {
        let mut one = [0];
        let mut gather = |now| {
            usize::from(self.in_rotation().any(|(_, shelf)| self.pop(shelf, now, &mut one) == 1))
        };
        if gather(now) == 0 {
            self.grab_cold(1, 1, now, deadline, gather).map_err(|refusal| self.refuse(refusal))?;
        }
        Ok(Page(Handle(one[0])))
    }

    /// Appends from `least` to `most` pages to `into`, or none.
    pub fn grab_many(
        &self,
        least: usize,
        most: usize,
        deadline: Duration,
        into: &mut Vec<Page>,
    ) -> Result<usize> {
        self.tell_loss()?;
        let (now, start) = (clock::now(), into.len());
        let got = self.pop_all(now, most, into);
        let gather = |now| {
            self.pop_all(now, most - (into.len() - start), into);
            if into.len() - start >= least {
                self.put_back_stale(now, into, start);
            }
            into.len() - start
        };
        if got < least
            && let Err(refusal) = self.grab_cold(least, most, now, deadline, gather)
        {
            let partial = into.len() > start;
            into.drain(start..).for_each(|page| self.put_back(Handle(page.into_raw())));
            return Err(match refusal {
                Error::Empty if partial => self.refuse(Error::Busy(Busy::TooFew)),
                other => self.refuse(other),
            });
        }
        Ok(into.len() - start)
    }

    /// The server that this thread is at, which then counts `pages` more as grabbed.
    #[inline]
    fn pick_server(&self, pages: usize) -> usize {
        // A thread's count starts from its own address, so that threads differ.
        let count = GRABBED.with(|count| {
            count
                .replace(count.get().wrapping_add(pages))
                .wrapping_add(std::ptr::from_ref(count).addr() >> 6)
        });
        let hash = ((count / RUN) as u32).wrapping_mul(0x9e37_79b9);
        ((u64::from(hash) * self.shelves.len() as u64) >> 32) as usize
    }

    /// The shelves, starting with the one that this thread is at.
    fn in_rotation(&self) -> impl Iterator<Item = (usize, &Shelf)> + Clone {
        let first = self.pick_server(0);
        (first..self.shelves.len()).chain(0..first).map(|server| (server, &self.shelves[server]))
    }

    /// Pops pages that a worker may have. This is the fast path.
    #[inline]
    fn pop(&self, shelf: &Shelf, now: Instant, out: &mut [u64]) -> usize {
        if !shelf.in_validity_window(now) {
            return 0;
        }
        let (count, left) = shelf.reserve.pop(out);
        if Reserve::is_time_to_count(count, left) && left < self.refill_below.load(Relaxed) {
            self.ring_if_low(now);
        }
        // We may have stalled since the check above. The oldest page tells for all of them.
        if count > 0 && !self.may_hand_out(Handle(out[0]).lease()) {
            out[..count].iter().for_each(|&page| self.put_back(Handle(page)));
            return 0;
        }
        count
    }

    #[inline(never)]
    fn ring_if_low(&self, now: Instant) {
        let is_low = self.reserves(now) < self.refill_below.load(Relaxed);
        if is_low && self.refill_below.swap(0, Relaxed) != 0 {
            self.bell.ring();
        }
    }

    #[inline]
    fn may_hand_out(&self, lease: LeaseId) -> bool {
        self.leases.is_settled(lease.server(), lease.0)
    }

    /// Pops up to `most` pages from all the reserves.
    fn pop_all(&self, now: Instant, most: usize, into: &mut Vec<Page>) -> usize {
        let (mut popped, mut got) = ([0; POP_MAX], 0);
        for (_, shelf) in self.in_rotation() {
            while got < most {
                let count = self.pop(shelf, now, &mut popped[..POP_MAX.min(most - got)]);
                if count == 0 {
                    break;
                }
                into.extend(popped[..count].iter().map(|&page| Page(Handle(page))));
                got += count;
            }
        }
        self.pick_server(got);
        got
    }

    /// A slow grab's first pages may have come long ago, and their server or lease gone since.
    fn put_back_stale(&self, now: Instant, pages: &mut Vec<Page>, start: usize) {
        let stale = |page: &mut Page| {
            !self.shelves[page.server()].in_validity_window(now) || !self.may_hand_out(page.lease())
        };
        pages.extract_if(start.., stale).for_each(|page| self.put_back(Handle(page.into_raw())));
    }

    /// Waits until `gather`, which pops what it can and says how many pages it has, has `least`.
    #[cold]
    fn grab_cold(
        &self,
        least: usize,
        most: usize,
        began: Instant,
        deadline: Duration,
        mut gather: impl FnMut(Instant) -> usize,
    ) -> Result<()> {
        self.figures.cold_grabs.add(1);
        if self.is_hopeless(began, deadline) {
            self.figures.turned_away.add(least.min(WISH_PART));
            self.shelves.iter().for_each(|shelf| shelf.refused_at.store(began.0, Relaxed));
            return Err(self.refusal(began, self.empty_since(began).is_some()));
        }
        let mut wish = Wish::new(self);
        loop {
            let (news, now) = (self.news.count(), clock::now());
            self.tell_loss()?;
            let got = gather(now);
            if got >= least {
                return Ok(());
            }
            let widens_in = wish.ask(now, most - got, began);
            // Finding every server empty ends the wait, if it was found during this very call.
            let expired = now + time_to_put_back(got) >= began + deadline;
            let empty_since = self.empty_since(now);
            if expired || empty_since.is_some_and(|since| since >= began) {
                wish.leave_word();
                _ = self.starved_since.compare_exchange(0, began.0, Relaxed, Relaxed);
                return Err(self.refusal(now, empty_since.is_some()));
            }
            let left = (began + deadline) - (now + time_to_put_back(got));
            self.news.wait(news, left.min(widens_in));
        }
    }

    /// Whether no driver will even ask for pages in time; or none has come for long, and a sibling
    /// is waiting already. If all workers slept out their deadlines, call after call, the wake-ups
    /// alone would take the processors from the threads that could end the shortage.
    fn is_hopeless(&self, now: Instant, deadline: Duration) -> bool {
        let since = self.starved_since.load(Relaxed);
        let is_famine = since != 0 && now - Instant(since) >= FAMINE;
        let in_validity_window = self.shelves.iter().filter(|shelf| shelf.in_validity_window(now));
        let first_take =
            in_validity_window.map(|shelf| Instant(shelf.takes_at.load(Relaxed))).min();
        let is_pausing = first_take.is_some_and(|at| at > now + HURRIED);
        deadline <= HURRIED && (is_pausing || is_famine && self.waiting.load(Relaxed) > 0)
    }

    /// When the oldest of the servers' findings was made, if all are recent and say "no pages".
    fn empty_since(&self, now: Instant) -> Option<Instant> {
        self.shelves.iter().try_fold(now, |oldest, shelf| {
            let (Availability::Empty(at) | Availability::Corrupt(at)) = shelf.availability() else {
                return None;
            };
            let stands = now - at < EMPTY_AGE_MAX
                && shelf.in_validity_window(now)
                && shelf.reserve.len() == 0;
            stands.then_some(oldest.min(at))
        })
    }

    fn refusal(&self, now: Instant, empty: bool) -> Error {
        let unreachable = self.unreachable(now, |_| true);
        let none_left = unreachable.len() == self.shelves.len();
        let unusable = |(server, shelf): (usize, &Shelf)| {
            // A thread's first load allocates.
            let problem = none_left.then(|| shelf.counters.problem.load_full()).flatten();
            let fault = match problem.as_deref() {
                Some(fault @ Fault::Unusable(_)) => fault.clone(),
                _ if empty && matches!(shelf.availability(), Availability::Corrupt(_)) => {
                    Unusable::CorruptBatches.into()
                }
                _ => return None,
            };
            Some(self.pool.explain(server, fault))
        };
        self.in_rotation().find_map(unusable).unwrap_or(match unreachable.is_empty() {
            false => Error::Busy(Busy::Unreachable(unreachable)),
            true if empty => Error::Empty,
            true => Error::Busy(Busy::Contention),
        })
    }

    /// Counts a refusal.
    fn refuse(&self, refusal: Error) -> Error {
        let figures = &self.figures;
        match refusal {
            Error::Empty => figures.refused_empty.add(1),
            Error::Busy(Busy::Contention) => figures.refused_contention.add(1),
            Error::Busy(Busy::Unreachable(_)) => figures.refused_unreachable.add(1),
            Error::Busy(Busy::TooFew) => figures.refused_too_few.add(1),
            _ => {}
        }
        refusal
    }
}

/// A grab of millions of pages that fails must give up early enough to put them back in time.
fn time_to_put_back(pages: usize) -> Duration {
    Duration::from_nanos(50 * pages.saturating_sub(1 << 19) as u64)
}

thread_local! {
    /// Pages that this thread has grabbed.
    static GRABBED: Cell<usize> = const { Cell::new(0) };
}

/// What a waiting worker has asked of each server. Dropping it withdraws the wish.
struct Wish<'a> {
    shared: &'a Shared,
    asked: [usize; Pool::SERVERS_MAX],
}

impl Wish<'_> {
    fn new(shared: &Shared) -> Wish<'_> {
        shared.waiting.fetch_add(1, Relaxed);
        Wish { shared, asked: [0; _] }
    }

    /// Asks servers that have pages, at first as few as will do; or all, if none has.
    /// Says how soon it would ask more of them.
    fn ask(&mut self, now: Instant, pages: usize, began: Instant) -> Duration {
        let (shared, waited) = (self.shared, now - began);
        let starved = match shared.starved_since.load(Relaxed) {
            0 => waited,
            since => waited.max(now - Instant(since)),
        };
        let pages = pages.min(u32::MAX as usize);
        let stocked = |shelf: &Shelf| {
            shelf.in_validity_window(now) && shelf.availability() == Availability::Available
        };
        let choice = shared.shelves.iter().filter(|shelf| stocked(shelf)).count();
        let parts = pages.div_ceil(WISH_PART).min(choice).max(1);
        let width = if waited < PATIENCE { parts } else { choice };
        let asks_all = choice == 0 || starved >= DOUBT;

        let (mut chosen, mut is_news) = (0, false);
        for (server, shelf) in shared.in_rotation() {
            let ask = asks_all || chosen < width && stocked(shelf);
            chosen += usize::from(ask);
            let more = self.set(server, if ask { pages.div_ceil(parts) } else { 0 });
            is_news |= more && shelf.in_validity_window(now) && shelf.takes_at.load(SeqCst) == 0;
        }
        if is_news {
            shared.bell.ring();
        }
        match (asks_all || width == shared.shelves.len(), width < choice) {
            (true, _) => Duration::MAX,
            (false, true) => PATIENCE,
            (false, false) => DOUBT - starved,
        }
    }

    /// Leaves a wish for one page behind, so that a caller whose deadline is shorter than a refill
    /// finds a page, or the truth, when it tries again.
    fn leave_word(&self) {
        for (shelf, _) in self.shared.shelves.iter().zip(self.asked).filter(|(_, asked)| *asked > 0)
        {
            shelf.refused_at.store(clock::now().0, Relaxed);
        }
    }

    /// Changes what is asked of one server, and says whether that is more than before.
    fn set(&mut self, server: usize, pages: usize) -> bool {
        let before = std::mem::replace(&mut self.asked[server], pages);
        if pages != before {
            self.shared.shelves[server].wanted.fetch_add(pages.wrapping_sub(before), SeqCst);
        }
        pages > before
    }
}

impl Drop for Wish<'_> {
    fn drop(&mut self) {
        self.shared.waiting.fetch_sub(1, Relaxed);
        for server in 0..self.shared.shelves.len() {
            self.set(server, 0);
        }
    }
}
