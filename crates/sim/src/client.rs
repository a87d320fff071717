//! A simulated client: the shipped link, and a desk that keeps the real one's rules.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures_util::future::select;
use keelring_protocol::timing::{EMPTY_AGE_MAX, REACH};
use keelring_protocol::{
    DataPath, Desk, Fault, Host, Instant, Link, Outlook, Planner, Policy, Supply, Tally,
};
use keelring_verbs::Pending;

use crate::executor::{Signal, Time, ms};
use crate::judge::{Judge, Verdict};
use crate::process::Process;
use crate::trace::trace;
use crate::world::World;

/// A grab that was refused counts as a waiting worker for this long.
const REFUSAL_AGE: Duration = ms(20);

/// Why a worker got no page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Refusal {
    Empty,
    Spoiled,
    Busy,
    Closed,
}

pub(crate) struct Client {
    pub process: Rc<Process>,
    this: Weak<Client>,

    reserve: RefCell<VecDeque<u32>>,
    outbox: RefCell<VecDeque<(u32, Instant)>>,
    handed_out: Cell<u64>,
    wanted: Cell<usize>,
    refused_at: Cell<Instant>,
    /// Pages that workers have ever returned, and how many of them have got how far.
    returned: Cell<usize>,
    delivered: Cell<usize>,
    last_collected: RefCell<Vec<u32>>,
    flush_to: Cell<usize>,
    pub closing: Cell<bool>,

    outlook: Cell<Outlook>,
    reach: Cell<Instant>,
    pub path: RefCell<Option<Rc<DataPath>>>,
    /// Rises when the pages are lost.
    pub lease: Cell<u32>,
    /// When the last renewal that it knows of was posted, or when it began to wait for a seat.
    pub renewed_at: Cell<Time>,
    /// When the link last got a seat, or got it back; `None` while it has none.
    pub opened_at: Cell<Option<Time>>,

    rung: Cell<bool>,
    bell: Signal,
    news: Signal,
}

impl Client {
    pub fn start(world: &Rc<World>, policy: Policy) -> Rc<Client> {
        let process = Process::new(world, "client");
        let client = Rc::new_cyclic(|this| Client {
            process: process.clone(),
            this: this.clone(),
            reserve: RefCell::default(),
            outbox: RefCell::default(),
            handed_out: Cell::new(0),
            wanted: Cell::new(0),
            refused_at: Cell::default(),
            returned: Cell::new(0),
            delivered: Cell::new(0),
            last_collected: RefCell::default(),
            flush_to: Cell::new(0),
            closing: Cell::new(false),
            outlook: Cell::new(Outlook {
                supply: Supply::Dry,
                refill_below: 0,
                give_at: 1,
                takes_at: None,
            }),
            reach: Cell::default(),
            path: RefCell::default(),
            lease: Cell::new(0),
            renewed_at: Cell::new(world.now()),
            opened_at: Cell::new(None),
            rung: Cell::new(false),
            bell: Signal::default(),
            news: Signal::default(),
        });
        process.client.replace(Rc::downgrade(&client));
        let (server, name) = (process.server(), process.to_string());
        let planner = Rc::new(RefCell::new(Planner::new(policy)));
        let link = Link { server, name, planner, desk: client.clone() };
        process.start(async move { link.run().await });
        trace!(world, process, "{policy:?}");
        client
    }

    pub fn world(&self) -> &Rc<World> {
        &self.process.world
    }

    pub fn is_in_reach(&self) -> bool {
        self.process.now() < self.reach.get() && !self.closing.get()
    }

    /// Grabs at least one page and up to `count`, or says why not.
    pub async fn grab(&self, count: usize, patience: Duration) -> Result<Vec<u32>, Refusal> {
        let (world, began) = (self.world(), self.process.time());
        let mut deadline = pin!(world.executor.sleep_until(began + patience));
        let (called_at, mut waiting) = (self.process.now(), false);
        let outcome = loop {
            // Finding the server empty ends the wait, if it was found during this very call.
            let expired = self.process.time() >= began + patience;
            match self.try_grab(count, if expired { Instant(0) } else { called_at }) {
                Err(Refusal::Busy) if !expired => {}
                outcome => break outcome,
            }
            if !std::mem::replace(&mut waiting, true) {
                self.wanted.update(|wanted| wanted + count);
                if self.outlook.get().takes_at.is_none() {
                    self.ring();
                }
            }
            select(pin!(self.news.wait()), &mut deadline).await;
        };
        self.wanted.update(|wanted| wanted - if waiting { count } else { 0 });
        if outcome.is_err() {
            self.refused_at.set(self.process.now());
        }
        trace!(world, self.process, "grabs up to {count}: {outcome:?}");
        self.judge(|judge, this| match &outcome {
            Ok(pages) => judge.grabbed(this, pages),
            Err(refusal) => judge.refused(this, *refusal, began),
        });
        outcome
    }

    fn try_grab(&self, count: usize, found_since: Instant) -> Result<Vec<u32>, Refusal> {
        if !self.is_in_reach() {
            return Err(if self.closing.get() { Refusal::Closed } else { Refusal::Busy });
        }
        let (mut reserve, outlook) = (self.reserve.borrow_mut(), self.outlook.get());
        let count = count.min(reserve.len());
        if count == 0 {
            let is_fresh = |at| at >= found_since && self.process.now() - at < EMPTY_AGE_MAX;
            return Err(match outlook.supply {
                Supply::Empty(at) if is_fresh(at) => Refusal::Empty,
                Supply::Spoiled(at) if is_fresh(at) => Refusal::Spoiled,
                _ => Refusal::Busy,
            });
        }
        if reserve.len() - count < outlook.refill_below {
            self.outlook.set(Outlook { refill_below: 0, ..outlook });
            self.ring();
        }
        self.handed_out.update(|total| total + count as u64);
        self.world().counts.borrow_mut().grabbed += count as u64;
        Ok(reserve.drain(..count).collect())
    }

    /// The deferred return.
    pub fn give_back(&self, pages: &[u32]) {
        trace!(self.world(), self.process, "returns {pages:?}");
        self.judge(|judge, this| judge.returned(this, pages));
        let (mut outbox, now) = (self.outbox.borrow_mut(), self.process.now());
        outbox.extend(pages.iter().map(|&page| (page, now)));
        self.returned.update(|total| total + pages.len());
        if outbox.len() >= self.outlook.get().give_at {
            self.ring();
        }
    }

    /// Waits until every page returned so far is in the ring, or is lost.
    pub async fn flush(&self) {
        let target = self.returned.get();
        self.flush_to.set(target);
        self.ring();
        while self.delivered.get() < target {
            self.news.wait().await;
        }
    }

    pub fn close(&self) {
        trace!(self.world(), self.process, "closes");
        self.closing.set(true);
        self.judge(|judge, this| judge.closing(this));
        self.ring();
        self.news.raise();
    }

    fn ring(&self) {
        self.rung.set(true);
        self.bell.raise();
    }

    /// What a process does in the poll in which it is killed never happened.
    fn judge(&self, hear: impl FnOnce(&mut Judge, &Rc<Client>) -> Verdict) {
        if let Some(this) = self.this.upgrade().filter(|_| !self.process.life.is_dead()) {
            self.world().judge(|judge| hear(judge, &this));
        }
    }
}

impl Desk for Client {
    fn tally(&self) -> Tally {
        self.outlook.update(|outlook| Outlook { takes_at: None, ..outlook });
        let (reserve, outbox) = (self.reserve.borrow().len(), self.outbox.borrow());
        let refused = self.process.now() - self.refused_at.get() < REFUSAL_AGE;
        Tally {
            reserve,
            room: self.world().scenario.reserve_max - reserve,
            reserves: reserve,
            handed_out: self.handed_out.get(),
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

    /// A simulated client has one link.
    fn rouse_others(&self) {}

    fn stock(&self, pages: &[u32]) {
        let room = self.world().scenario.reserve_max - self.reserve.borrow().len();
        assert!(pages.len() <= room, "the reserve overflows");
        if let Some(page) = pages.iter().find(|&&page| page >= self.world().scenario.geometry.pages)
        {
            return self.world().fail("wrong_page", format!("page {page} does not exist"));
        }
        self.judge(|judge, this| judge.stocked(this, pages));
        self.reserve.borrow_mut().extend(pages);
        self.news.raise();
    }

    fn unstock(&self, count: usize, out: &mut Vec<u32>) {
        let (mut reserve, from) = (self.reserve.borrow_mut(), out.len());
        let count = count.min(reserve.len());
        out.extend(reserve.drain(..count));
        self.judge(|judge, this| judge.collected(this, &out[from..]));
    }

    fn collect(&self, count: usize, out: &mut Vec<u32>) {
        let (mut outbox, from) = (self.outbox.borrow_mut(), out.len());
        let count = count.min(outbox.len());
        out.extend(outbox.drain(..count).map(|(page, _)| page));
        self.last_collected.replace(out[from..].to_vec());
        self.judge(|judge, this| judge.collected(this, &out[from..]));
    }

    fn delivered(&self, except: usize) {
        let done = (self.returned.get() - self.outbox.borrow().len()).saturating_sub(except);
        if self.delivered.get() < done {
            self.delivered.set(done);
            let last = self.last_collected.borrow();
            let unconfirmed = &last[last.len().saturating_sub(except)..];
            self.judge(|judge, this| judge.delivered(this, unconfirmed));
            self.news.raise();
        }
    }

    fn publish(&self, outlook: Outlook) {
        if self.outlook.replace(outlook).supply != outlook.supply {
            self.news.raise();
        }
    }

    fn open(&self, path: Rc<DataPath>) {
        trace!(self.world(), self.process, "has its seat");
        self.path.replace(Some(path));
        self.opened_at.set(Some(self.world().now()));
    }

    fn extend_reach(&self, until: Instant) {
        if self.reach.replace(until) != until {
            self.renewed_at.set(self.process.time_of(Instant(until.0 - REACH.as_nanos() as u64)));
            self.news.raise();
        }
    }

    fn shut(&self, why: &Fault) {
        trace!(self.world(), self.process, "cannot use the server: {why}");
        self.reach.take();
        self.path.take();
    }

    fn lose_lease(&self) {
        trace!(self.world(), self.process, "is told that its pages are gone");
        self.judge(|judge, this| judge.lost_lease(this));
        self.reserve.take();
        self.outbox.take();
        self.delivered.set(self.returned.get());
        self.lease.update(|lease| lease + 1);
        self.opened_at.take();
        self.renewed_at.set(self.process.time());
        self.news.raise();
    }
}
