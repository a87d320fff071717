//! A client's connections to the wardens, on which it pleads for its seats while its renewals are late.
//!
//! This runs on the thread that renews, so a client that cannot renew because that thread is stuck does not plead either.
//! No other work of the client waits for any of this.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::select;
use futures_util::stream::FuturesUnordered;

use super::servers::KnownPool;
use crate::base::jobs::alongside;
use crate::base::notify::Notify;
use crate::base::timing::{RECONNECT, RENEWAL, VALIDITY_WINDOW};
use crate::council::pleas::{Hello, Plea, PleaDialer, PleaLine, SeatId};
use crate::council::{PATIENCE, within};
use crate::layout::{ClientId, HolderWord};
use crate::{Runtime, planted};

/// The pause between two attempts to connect doubles up to this.
const REDIAL_MAX: Duration = Duration::from_secs(1);

pub(crate) struct Pleader {
    client: u64,
    pool: Rc<KnownPool>,
    runtime: Rc<dyn Runtime>,
    dialer: Rc<dyn PleaDialer>,
    /// Our latest seat on each server, and the wardens that the server has listed.
    seats: RefCell<BTreeMap<usize, (u16, BTreeSet<String>)>>,
    /// Each warden that a task attends to, and its connection while that stands.
    lines: RefCell<BTreeMap<String, Option<Rc<dyn PleaLine>>>>,
    serial: Cell<u64>,
    has_finished: Cell<bool>,
    listed: Notify,
}

impl Pleader {
    pub fn new(
        id: ClientId,
        pool: Rc<KnownPool>,
        runtime: Rc<dyn Runtime>,
        dialer: Rc<dyn PleaDialer>,
    ) -> Pleader {
        let (seats, lines, serial, has_finished, listed) = Default::default();
        let client = HolderWord::new(id, 0).client();
        Pleader { client, pool, runtime, dialer, seats, lines, serial, has_finished, listed }
    }

    /// Hears that we have joined a server.
    pub fn note_seat(&self, server: usize, seat: u16) {
        self.seats.borrow_mut().entry(server).or_default().0 = seat;
    }

    /// Hears which wardens a server lists.
    pub fn note_wardens(&self, server: usize, addresses: BTreeSet<String>) {
        self.seats.borrow_mut().entry(server).or_default().1 = addresses;
        self.listed.notify();
    }

    /// Keeps the connections, and pleads on them.
    pub async fn run(&self) -> Infallible {
        let mut keepers = FuturesUnordered::new();
        loop {
            let tick = self.runtime.next_tick(self.runtime.now(), RENEWAL);
            let due = select(self.runtime.sleep_until(tick), self.listed.notified());
            alongside(&mut keepers, due).await;
            for address in self.unattended() {
                self.lines.borrow_mut().insert(address.clone(), None);
                keepers.push(self.keep(address));
            }
            if let Some(plea) = self.plea() {
                self.lines.borrow().values().flatten().for_each(|line| line.send(&plea));
            }
        }
    }

    /// Tells the wardens that the client has closed. The seats that it could not release then expire early.
    pub fn finish(&self) {
        self.has_finished.set(true);
        self.lines.borrow().values().flatten().for_each(|line| line.finish());
    }

    /// Keeps a connection to one warden, until none of our servers lists it.
    async fn keep(&self, address: String) {
        let mut pause = RECONNECT;
        while self.is_listed(&address) {
            let hello = Hello { client: self.client, serial: self.serial.get() + 1 };
            self.serial.set(hello.serial);
            let (began, dialling) = (self.runtime.now(), self.dialer.dial(&address, hello));
            if let Some(line) = within(&*self.runtime, 3 * PATIENCE, dialling).await.flatten() {
                self.plea().iter().for_each(|plea| line.send(plea));
                self.lines.borrow_mut().insert(address.clone(), Some(line.clone()));
                line.broken().await;
                self.lines.borrow_mut().insert(address.clone(), None);
            }
            if planted!("broken-plea-line-stays-broken") {
                std::future::pending::<()>().await;
            }
            let jitter = Duration::from_micros(self.runtime.random(pause.as_micros() as u64));
            let retry_at = began + (pause + jitter) / 2;
            let has_lasted = self.runtime.now() > began + 3 * PATIENCE;
            pause = if has_lasted { RECONNECT } else { REDIAL_MAX.min(2 * pause) };
            self.runtime.sleep_until(retry_at).await;
        }
        self.lines.borrow_mut().remove(&address);
    }

    fn has_seat(&self, server: usize) -> bool {
        self.pool.servers[server].has_seat.get() && !self.has_finished.get()
    }

    fn is_listed(&self, address: &str) -> bool {
        self.seats
            .borrow()
            .iter()
            .any(|(&at, (_, list))| self.has_seat(at) && list.contains(address))
    }

    /// The wardens that one of our servers lists, and that have no task yet.
    fn unattended(&self) -> BTreeSet<String> {
        let (seats, lines) = (self.seats.borrow(), self.lines.borrow());
        let listed = seats.iter().filter(|(at, _)| self.has_seat(**at)).flat_map(|(_, it)| &it.1);
        listed.filter(|address| !lines.contains_key(*address)).cloned().collect()
    }

    /// Names all our seats, if any renewal is late.
    fn plea(&self) -> Option<Plea> {
        let (seats, now) = (self.seats.borrow(), self.runtime.now());
        let is_late = |server| {
            let session = self.pool.session(server);
            session.is_none_or(|conn| now > conn.own.renewed_at.get() + VALIDITY_WINDOW)
        };
        let held = seats.iter().filter(|(at, _)| self.has_seat(**at));
        (held.clone().any(|(&at, _)| is_late(at)) && !planted!("late-client-never-pleads"))
            .then(|| Plea(held.map(|(&server, &(seat, _))| SeatId { server, seat }).collect()))
    }
}
