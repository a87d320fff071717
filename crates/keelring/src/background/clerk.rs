//! One server's desk: what its driver sees of the workers.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::time::Duration;

use keelring_protocol::{CacheLevels, DataPath, Desk, Fault, Instant, RefillHint};
use keelring_verbs::Pending;

use super::office::{Office, Station};
use crate::page::Handle;
use crate::shared::Shelf;
use crate::stats::Counter;
use crate::{LeaseId, clock};

/// The chutes are emptied when a worker rings, and otherwise at most this often.
const GATHER_AGE: Duration = Duration::from_millis(10);

/// A grab that was refused counts as a waiting worker for this long.
const REFUSAL_AGE: Duration = Duration::from_millis(20);

pub(super) struct Clerk {
    pub office: Rc<Office>,
    pub server: usize,
    pub on_refill: Option<fn(LeaseId, usize)>,
}

impl Clerk {
    fn shelf(&self) -> &Shelf {
        &self.office.shared.shelves[self.server]
    }

    fn station(&self) -> &Station {
        &self.office.stations[self.server]
    }

    /// Counts the collected pages under `figure`, and completes the flushes that waited for them.
    fn book_collected(&self, figure: &Counter, except: usize) {
        let mut outbox = self.station().outbox.borrow_mut();
        let done = outbox.collected.saturating_sub(except as u64);
        if outbox.delivered < done {
            figure.add((done - outbox.delivered) as usize);
            outbox.delivered = done;
            self.office.settle(self.server, &mut outbox);
        }
    }

    /// Tells the hook that the reserve is about to gain so many pages.
    fn announce_refill(&self, pages: usize) {
        if let Some(hook) = self.on_refill {
            hook(self.office.shared.lease(self.server), self.shelf().reserve.len() + pages);
        }
    }

    fn tell_workers(&self) {
        self.office.shared.news.notify();
    }
}

impl Desk for Clerk {
    fn levels(&self) -> CacheLevels {
        let (shared, shelf, now) = (&self.office.shared, self.shelf(), clock::now());
        if now - self.office.gathered_at.get() >= GATHER_AGE {
            self.office.gather();
        }
        let outbox = self.station().outbox.borrow();
        // A worker makes its wish and then reads this, so either it rings or we see the wish.
        shelf.takes_at.store(0, SeqCst);
        // A refused grab leaves word before it withdraws its wish, so in this order we see one.
        let wanted = shelf.wanted.load(SeqCst);
        let refused = now - Instant(shelf.refused_at.load(Relaxed)) < REFUSAL_AGE;
        CacheLevels {
            reserve: shelf.reserve.len(),
            room: shelf.reserve.room(),
            reserves: shared.reserves(now),
            // Demand that went unmet still counts, or a short reserve would never grow.
            handed_out: shared.shelves.iter().map(Shelf::handed_out).sum::<u64>()
                + shared.figures.turned_away.get(),
            wanted: wanted.max(refused.into()),
            outbox: outbox.pages.len(),
            outbox_since: outbox.since,
            flushing: !outbox.flushes.is_empty(),
            closing: self.office.shared.closing.load(Acquire),
        }
    }

    fn has_returns(&self) -> bool {
        self.office.gather();
        !self.station().outbox.borrow().pages.is_empty()
    }

    fn bell(&self) -> Pending<'_, ()> {
        self.office.ask_for_returns();
        Box::pin(self.station().bell.notified())
    }

    fn rouse_others(&self) {
        let others = self.office.stations.iter().enumerate().filter(|(at, _)| *at != self.server);
        others.for_each(|(_, station)| station.bell.notify_one());
    }

    fn stock(&self, pages: &[u32]) {
        self.announce_refill(pages.len());
        let (shelf, lease) = (self.shelf(), self.office.shared.lease(self.server));
        let fitted = shelf.reserve.push(pages.iter().map(|&index| Handle::new(lease, index).0));
        if fitted < pages.len() {
            self.station().outbox.borrow_mut().pages.extend(&pages[fitted..]);
        }
        self.office.shared.starved_since.store(0, Relaxed);
        self.tell_workers();
    }

    fn unstock(&self, count: usize, out: &mut Vec<u32>) {
        let shelf = self.shelf();
        let mut popped = vec![0; count.min(shelf.reserve.len())];
        let (count, _) = shelf.reserve.pop(&mut popped);
        shelf.unstocked.add(count);
        out.extend(popped[..count].iter().map(|&page| Handle(page).index()));
    }

    fn collect(&self, count: usize, out: &mut Vec<u32>) {
        let mut outbox = self.station().outbox.borrow_mut();
        out.extend(outbox.pages.drain(..count));
        let left = outbox.pages.len();
        outbox.collected += count as u64;
        if outbox.pages.capacity() > 4 * left + (1 << 16) {
            outbox.pages.shrink_to(2 * left);
        }
    }

    fn reuse(&self, count: usize) {
        let mut pages = Vec::new();
        self.collect(count, &mut pages);
        self.stock(&pages);
        self.book_collected(&self.office.shared.figures.reused, 0);
    }

    fn delivered(&self, except: usize) {
        self.book_collected(&self.office.shared.figures.delivered, except);
    }

    fn publish(&self, hint: RefillHint) {
        let shelf = self.shelf();
        self.station().give_at.set(hint.give_at);
        self.office.shared.refill_below.store(hint.refill_below, Relaxed);
        shelf.takes_at.store(hint.takes_at.map_or(0, |at| at.0), Relaxed);
        if shelf.availability() != hint.availability {
            shelf.set_availability(hint.availability);
            self.tell_workers();
        }
    }

    fn open(&self, path: Arc<DataPath>) {
        self.station().is_seated.set(true);
        self.office.shared.io.attach(self.server, path);
        self.shelf().counters.set_problem(self.server, None);
    }

    fn extend_validity(&self, until: Instant) {
        self.announce_refill(0);
        let shelf = self.shelf();
        let was_in_validity_window = shelf.in_validity_window(clock::now());
        shelf.set_valid_until(until);
        if !was_in_validity_window {
            shelf.tried.store(true, Release);
            self.office.shared.starved_since.store(0, Relaxed);
            self.tell_workers();
        }
    }

    fn shut(&self, why: &Fault) {
        let shelf = self.shelf();
        shelf.set_valid_until(Instant(0));
        shelf.counters.set_problem(self.server, Some(why));
        shelf.tried.store(true, Release);
        self.tell_workers();
    }

    fn lose_lease(&self) {
        let shelf = self.shelf();
        log::warn!("server {}: the lease is lost, and with it every page there", self.server);
        self.office.shared.lose_lease(self.server);
        self.station().is_seated.set(false);
        self.unstock(usize::MAX, &mut Vec::new());
        shelf.not_held.set(shelf.handed_out());

        let mut outbox = self.station().outbox.borrow_mut();
        outbox.collected += std::mem::take(&mut outbox.pages).len() as u64;
        outbox.delivered = outbox.collected;
        self.office.settle(self.server, &mut outbox);
        self.tell_workers();
    }
}
