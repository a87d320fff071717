//! A simulated client: for each server the shipped driver, and a desk that keeps the real one's
//! rules.

mod grab;

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use keelring_protocol::timing::VALIDITY_WINDOW;
use keelring_protocol::{
    Availability, CacheLevels, DataPath, Desk, Driver, Fault, Instant, Planner, Policy, RefillHint,
    Runtime,
};
use keelring_verbs::Pending;

pub(crate) use grab::Refusal;

use crate::checker::{Checker, Verdict};
use crate::executor::{Signal, Time, ms};
use crate::process::Process;
use crate::trace::trace;
use crate::world::World;

/// A grab that was refused counts as a waiting worker for this long.
const REFUSAL_AGE: Duration = ms(20);

/// What the desks of one client share.
#[derive(Default)]
struct Shared {
    desks: RefCell<Vec<Weak<Client>>>,
    handed_out: Cell<u64>,
    refill_below: Cell<usize>,
    /// When the first grab began that was refused since pages last arrived.
    starved_since: Cell<Option<Time>>,
    news: Signal,
}

/// A client's desk for one server.
pub(crate) struct Client {
    pub process: Rc<Process>,
    this: Weak<Client>,
    shared: Rc<Shared>,

    reserve: RefCell<VecDeque<u32>>,
    outbox: RefCell<VecDeque<(u32, Instant)>>,
    wanted: Cell<usize>,
    refused_at: Cell<Instant>,
    /// Pages that workers have ever returned, and how many of them have got how far.
    returned: Cell<usize>,
    delivered: Cell<usize>,
    last_collected: RefCell<Vec<u32>>,
    flush_to: Cell<usize>,
    pub closing: Cell<bool>,

    hint: Cell<RefillHint>,
    valid_until: Cell<Instant>,
    pub path: RefCell<Option<Arc<DataPath>>>,
    /// Rises when the pages are lost.
    pub lease: Cell<u32>,
    /// When the last renewal that it knows of was posted, or when it began to wait for a seat.
    pub renewed_at: Cell<Time>,
    /// When the driver last got a seat, or got it back; `None` while it has none.
    pub opened_at: Cell<Option<Time>>,

    rung: Cell<bool>,
    bell: Signal,
}

impl Client {
    /// Starts a client that knows only one server.
    pub fn start(world: &Rc<World>, policy: Policy) -> Rc<Client> {
        Client::start_on(std::slice::from_ref(world), policy).remove(0)
    }

    /// Starts a client with a driver to each of these servers, and one planner for them all.
    pub fn start_on(worlds: &[Rc<World>], policy: Policy) -> Vec<Rc<Client>> {
        let first = Process::new(&worlds[0], "client");
        let others = worlds[1..].iter().map(|world| first.facet_in(world));
        let (shared, planner) = (Rc::default(), Rc::new(RefCell::new(Planner::new(policy))));
        let start = |process| Client::start_driver(process, &shared, planner.clone());
        let desks = std::iter::once(first.clone()).chain(others).map(start).collect();
        trace!(first.world, first, "{policy:?}");
        desks
    }

    fn start_driver(
        process: Rc<Process>,
        shared: &Rc<Shared>,
        planner: Rc<RefCell<Planner>>,
    ) -> Rc<Client> {
        let world = &process.world;
        let client = Rc::new_cyclic(|this| Client {
            process: process.clone(),
            this: this.clone(),
            shared: shared.clone(),
            reserve: RefCell::default(),
            outbox: RefCell::default(),
            wanted: Cell::new(0),
            refused_at: Cell::default(),
            returned: Cell::new(0),
            delivered: Cell::new(0),
            last_collected: RefCell::default(),
            flush_to: Cell::new(0),
            closing: Cell::new(false),
            hint: Cell::new(RefillHint {
                availability: Availability::Dry,
                refill_below: 0,
                give_at: 1,
                takes_at: None,
            }),
            valid_until: Cell::default(),
            path: RefCell::default(),
            lease: Cell::new(0),
            renewed_at: Cell::new(world.now()),
            opened_at: Cell::new(None),
            rung: Cell::new(false),
            bell: Signal::default(),
        });
        shared.desks.borrow_mut().push(Rc::downgrade(&client));
        process.client.replace(Rc::downgrade(&client));
        let (server, name) = (process.server(), process.to_string());
        let driver = Driver { server, name, planner, desk: client.clone() };
        process.start(async move { driver.run().await });
        client
    }

    pub fn world(&self) -> &Rc<World> {
        &self.process.world
    }

    pub fn is_in_validity_window(&self) -> bool {
        self.process.now() < self.valid_until.get() && !self.closing.get()
    }

    /// The client's desks for its other servers, from the next one round.
    fn others(&self) -> Vec<Rc<Client>> {
        let desks = self.shared.desks.borrow();
        let own = desks.iter().position(|desk| desk.ptr_eq(&self.this)).expect("it is listed");
        desks[own + 1..].iter().chain(&desks[..own]).filter_map(Weak::upgrade).collect()
    }

    /// The pages in this reserve, and in the others that are in reach.
    fn reserves(&self) -> usize {
        let others = self.others().into_iter().filter(|desk| desk.is_in_validity_window());
        self.reserve.borrow().len() + others.map(|desk| desk.reserve.borrow().len()).sum::<usize>()
    }

    /// The deferred return.
    pub fn give_back(&self, pages: &[u32]) {
        trace!(self.world(), self.process, "returns {pages:?}");
        self.checker(|checker, this| checker.returned(this, pages));
        let (mut outbox, now) = (self.outbox.borrow_mut(), self.process.now());
        outbox.extend(pages.iter().map(|&page| (page, now)));
        self.returned.update(|total| total + pages.len());
        if outbox.len() >= self.hint.get().give_at {
            self.ring();
        }
    }

    /// Waits until every page returned so far is in the ring, or is lost.
    pub async fn flush(&self) {
        let target = self.returned.get();
        self.flush_to.set(target);
        self.ring();
        while self.delivered.get() < target {
            self.shared.news.wait().await;
        }
    }

    pub fn close(&self) {
        trace!(self.world(), self.process, "closes");
        self.closing.set(true);
        self.checker(|checker, this| checker.closing(this));
        self.ring();
        self.shared.news.raise();
    }

    /// The workers' bell, which every driver hears.
    fn ring(&self) {
        self.rouse();
        self.others().iter().for_each(|desk| desk.rouse());
    }

    fn rouse(&self) {
        self.rung.set(true);
        self.bell.raise();
    }

    /// What a process does in the poll in which it is killed never happened.
    fn checker(&self, hear: impl FnOnce(&mut Checker, &Rc<Client>) -> Verdict) {
        if let Some(this) = self.this.upgrade().filter(|_| !self.process.life.is_dead()) {
            self.world().checker(|checker| hear(checker, &this));
        }
    }
}

impl Desk for Client {
    fn levels(&self) -> CacheLevels {
        self.hint.update(|hint| RefillHint { takes_at: None, ..hint });
        let (reserve, outbox) = (self.reserve.borrow().len(), self.outbox.borrow());
        let refused = self.process.now() - self.refused_at.get() < REFUSAL_AGE;
        CacheLevels {
            reserve,
            room: self.world().scenario.reserve_max - reserve,
            reserves: self.reserves(),
            handed_out: self.shared.handed_out.get(),
            wanted: self.wanted.get().max(refused.into()),
            outbox: outbox.len(),
            outbox_since: outbox.front().map_or(self.process.now(), |(_, since)| *since),
            flushing: self.delivered.get() < self.flush_to.get(),
            closing: self.closing.get(),
        }
    }

    fn has_returns(&self) -> bool {
        !self.outbox.borrow().is_empty()
    }

    fn bell(&self) -> Pending<'_, ()> {
        Box::pin(async {
            while !self.rung.take() {
                self.bell.wait().await;
            }
        })
    }

    fn rouse_others(&self) {
        self.world().count_fault("dealt_to_others");
        self.others().iter().for_each(|desk| desk.rouse());
    }

    fn stock(&self, pages: &[u32]) {
        let room = self.world().scenario.reserve_max - self.reserve.borrow().len();
        assert!(pages.len() <= room, "the reserve overflows");
        if let Some(page) = pages.iter().find(|&&page| page >= self.world().scenario.geometry.pages)
        {
            return self.world().fail("wrong_page", format!("page {page} does not exist"));
        }
        self.checker(|checker, this| checker.stocked(this, pages));
        self.reserve.borrow_mut().extend(pages);
        self.shared.starved_since.take();
        self.shared.news.raise();
    }

    fn unstock(&self, count: usize, out: &mut Vec<u32>) {
        let (mut reserve, from) = (self.reserve.borrow_mut(), out.len());
        let count = count.min(reserve.len());
        out.extend(reserve.drain(..count));
        self.checker(|checker, this| checker.collected(this, &out[from..]));
    }

    fn collect(&self, count: usize, out: &mut Vec<u32>) {
        let (mut outbox, from) = (self.outbox.borrow_mut(), out.len());
        let count = count.min(outbox.len());
        out.extend(outbox.drain(..count).map(|(page, _)| page));
        self.last_collected.replace(out[from..].to_vec());
        self.checker(|checker, this| checker.collected(this, &out[from..]));
    }

    fn delivered(&self, except: usize) {
        let done = (self.returned.get() - self.outbox.borrow().len()).saturating_sub(except);
        if self.delivered.get() < done {
            self.delivered.set(done);
            let last = self.last_collected.borrow();
            let unconfirmed = &last[last.len().saturating_sub(except)..];
            self.checker(|checker, this| checker.delivered(this, unconfirmed));
            self.shared.news.raise();
        }
    }

    fn publish(&self, hint: RefillHint) {
        self.shared.refill_below.set(hint.refill_below);
        if self.hint.replace(hint).availability != hint.availability {
            self.shared.news.raise();
        }
    }

    fn open(&self, path: Arc<DataPath>) {
        trace!(self.world(), self.process, "has its seat");
        self.path.replace(Some(path));
        self.opened_at.set(Some(self.world().now()));
    }

    fn extend_validity(&self, until: Instant) {
        if self.valid_until.replace(until) != until {
            self.renewed_at
                .set(self.process.time_of(Instant(until.0 - VALIDITY_WINDOW.as_nanos() as u64)));
            self.shared.news.raise();
        }
    }

    fn shut(&self, why: &Fault) {
        trace!(self.world(), self.process, "cannot use the server: {why}");
        self.valid_until.take();
        self.path.take();
    }

    fn lose_lease(&self) {
        trace!(self.world(), self.process, "is told that its pages are gone");
        self.checker(|checker, this| checker.lost_lease(this));
        self.reserve.take();
        self.outbox.take();
        self.delivered.set(self.returned.get());
        self.lease.update(|lease| lease + 1);
        self.opened_at.take();
        self.renewed_at.set(self.process.time());
        self.shared.news.raise();
    }
}
