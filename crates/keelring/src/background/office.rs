//! The background thread's side of the hand-off: it gathers the workers' returns into an outbox
//! for each server, and keeps track of flushes.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use keelring_protocol::Instant;
use tokio::sync::Notify;

use crate::clock;
use crate::page::Handle;
use crate::shared::Shared;

pub(super) struct Office {
    pub shared: Arc<Shared>,
    pub stations: Box<[Station]>,
    pub gathered_at: Cell<Instant>,
    /// The pages that workers had been given when there were last any leftovers.
    grabbed: Cell<u64>,
}

/// What the thread keeps for one server.
#[derive(Default)]
pub(super) struct Station {
    pub outbox: RefCell<Outbox>,
    /// The driver wants to hear when the outbox has this many pages.
    pub give_at: Cell<usize>,
    /// Whether the current lease has had a session.
    pub is_seated: Cell<bool>,
    pub bell: Notify,
}

impl Station {
    pub fn is_seated(&self) -> bool {
        self.is_seated.get()
    }
}

/// Returned pages on their way to the ring, in order.
#[derive(Default)]
pub(super) struct Outbox {
    /// Those that the driver has not collected.
    pub pages: VecDeque<u32>,
    /// The oldest of those was returned no earlier than this.
    pub since: Instant,
    /// Pages that ever left `pages`, and how many of those have since reached the ring.
    pub collected: u64,
    pub delivered: u64,
    /// Flushes in progress, and the value of `delivered` that completes each.
    pub flushes: VecDeque<(u64, u64)>,
    last_flush: u64,
}

impl Office {
    pub fn new(shared: Arc<Shared>) -> Office {
        let stations = shared.shelves.iter().map(|_| Station::default()).collect();
        Office { shared, stations, gathered_at: Cell::new(clock::now()), grabbed: Cell::new(0) }
    }

    /// Has every driver look at its desk. They trade together, and so share their wake-ups.
    pub fn answer(&self) {
        self.gather();
        self.stations.iter().for_each(|station| station.bell.notify_one());
    }

    /// Empties the chutes into the outboxes, and the leftovers there or into the reserves.
    pub fn gather(&self) {
        let (shared, now) = (&*self.shared, clock::now());
        // A flush covers what was returned before it was asked for, so read the requests first.
        let mut books: Vec<_> = (self.stations.iter().enumerate())
            .map(|(server, station)| {
                let outbox = station.outbox.borrow_mut();
                let asked = shared.shelves[server].flushes.last_asked();
                (shared.lease(server), asked, outbox.pages.len(), outbox)
            })
            .collect();
        shared.in_chutes.store(0, Relaxed);
        let mut sort = |page| {
            let page = Handle(page);
            if let Some((lease, .., outbox)) = books.get_mut(page.lease().server())
                && *lease == page.lease()
            {
                outbox.pages.push_back(page.index());
            }
        };
        self.sort_leftovers(&mut sort);
        for tray in shared.workers.iter() {
            tray.returns.lock().expect("only this thread locks it").drain(&mut sort);
        }

        let since = self.gathered_at.replace(now);
        for (server, (_, asked, before, mut outbox)) in books.into_iter().enumerate() {
            shared.shelves[server].not_held.add(outbox.pages.len() - before);
            if before == 0 {
                outbox.since = since;
            }
            if asked > std::mem::replace(&mut outbox.last_flush, asked) {
                let end = outbox.collected + outbox.pages.len() as u64;
                outbox.flushes.push_back((asked, end));
            }
            self.settle(server, &mut outbox);
        }
    }

    /// While other grabs succeed, the pages of a refused one go back to the reserves: by way of the
    /// ring they would reach no worker for hundreds of milliseconds. Otherwise they are `given`, so
    /// that a caller who keeps asking for more than there is cannot keep them from other clients.
    fn sort_leftovers(&self, mut given: impl FnMut(u64)) {
        let (shared, mut leftovers) = (&*self.shared, Vec::new());
        shared.leftovers.drain(|page| leftovers.push(page));
        if leftovers.is_empty() {
            return;
        }
        let grabbed = shared.grabbed();
        if grabbed <= self.grabbed.replace(grabbed) {
            return leftovers.into_iter().for_each(given);
        }
        for (server, shelf) in shared.shelves.iter().enumerate() {
            let lease = shared.lease(server);
            let mut pages = leftovers.iter().copied().filter(|&at| Handle(at).lease() == lease);
            let restocked = shelf.reserve.push(&mut pages);
            shelf.not_held.add(restocked);
            shared.figures.restocked.add(restocked);
            pages.for_each(&mut given);
        }
        shared.news.notify();
    }

    /// Completes the flushes whose pages have been delivered.
    pub fn settle(&self, server: usize, outbox: &mut Outbox) {
        let shelf = &self.shared.shelves[server];
        shelf.outbox.set(outbox.pages.len() as u64 + outbox.collected - outbox.delivered);
        let done = outbox.flushes.partition_point(|(_, end)| *end <= outbox.delivered);
        if let Some((flush, _)) = outbox.flushes.drain(..done).next_back() {
            shelf.flushes.finish(flush);
            self.shared.news.notify();
        }
    }

    /// Tells the workers after how many more returns some driver is likely to want them.
    pub fn ask_for_returns(&self) {
        let lacking = |station: &Station| {
            station
                .give_at
                .get()
                .checked_sub(station.outbox.borrow().pages.len())
                .filter(|&n| n > 0)
        };
        let gather_at = match self.stations.iter().filter_map(lacking).min() {
            None => usize::MAX,
            Some(1) => 1,
            Some(pages) => pages * self.stations.len(),
        };
        // A return that came while nobody was asked to ring would wait for the next renewal.
        if self.shared.gather_at.load(Relaxed) != gather_at {
            self.shared.gather_at.store(gather_at, SeqCst);
            if gather_at == 1 {
                self.gather();
                let waiting = |station: &&Station| !station.outbox.borrow().pages.is_empty();
                self.stations.iter().filter(waiting).for_each(|station| station.bell.notify_one());
            }
        }
    }
}
