//! A client's connections to the wardens, on which it pleads for its seats while its renewals are late.
//!
//! This runs on the thread that renews, so a client that cannot renew because that thread is stuck does not plead either.
//! No other work of the client waits for any of this.
//!
//! A client finds the wardens in the map and in its pool file. While it can read no map, it asks the wardens that it knows.
//! It may reach none of them, so it also leaves [notes](super::seat_notes) in the seats that it can renew.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::select;
use futures_util::stream::FuturesUnordered;

use super::seat_notes::SeatNotes;
use super::servers::KnownPool;
use crate::base::jobs::alongside;
use crate::base::notify::Notify;
use crate::base::timing::{RECONNECT, RENEWAL, VALIDITY_WINDOW};
use crate::council::pleas::{Hello, Plea, PleaDialer, PleaLine, SeatId};
use crate::council::{PATIENCE, within};
use crate::layout::{ClientId, HolderWord, SeatNote};
use crate::{Runtime, planted};

/// The pause between two attempts to connect doubles up to this.
const REDIAL_MAX: Duration = Duration::from_secs(1);

/// How often a client that reads no map asks for the voters. A new voter's silence counts only a lease later.
const INQUIRY_PERIOD: Duration = RENEWAL.saturating_mul(3);

pub(crate) struct Pleader {
    client: u64,
    pool: Rc<KnownPool>,
    runtime: Rc<dyn Runtime>,
    dialer: Rc<dyn PleaDialer>,
    /// Our latest seat on each server.
    seats: RefCell<BTreeMap<usize, u16>>,
    /// The voters that a warden has named since we could last read a map.
    named: RefCell<BTreeSet<String>>,
    /// Each warden that a task attends to, and its connection while that stands.
    lines: RefCell<BTreeMap<String, Option<Rc<dyn PleaLine>>>>,
    serial: Cell<u64>,
    has_finished: Cell<bool>,
    listed: Notify,
    notes: SeatNotes,
}

impl Pleader {
    pub fn new(
        id: ClientId,
        pool: Rc<KnownPool>,
        runtime: Rc<dyn Runtime>,
        dialer: Rc<dyn PleaDialer>,
    ) -> Pleader {
        let (seats, named, lines, serial, has_finished, listed, notes) = Default::default();
        let client = HolderWord::new(id, 0).client();
        Pleader {
            client,
            pool,
            runtime,
            dialer,
            seats,
            named,
            lines,
            serial,
            has_finished,
            listed,
            notes,
        }
    }

    /// Hears that we have joined a server.
    pub fn note_seat(&self, server: usize, seat: u16) {
        self.seats.borrow_mut().insert(server, seat);
        self.notes.forget(server);
        self.listed.notify();
    }

    /// Keeps the connections, and pleads on them.
    pub async fn run(&self) -> Infallible {
        select(pin!(self.keep_pleading()), pin!(self.keep_inquiring())).await.factor_first().0
    }

    async fn keep_pleading(&self) -> Infallible {
        let (mut keepers, mut notes) = (FuturesUnordered::new(), FuturesUnordered::new());
        loop {
            let tick = self.runtime.next_tick(self.runtime.now(), RENEWAL);
            let due = select(self.runtime.sleep_until(tick), self.listed.notified());
            alongside(&mut keepers, alongside(&mut notes, due)).await;
            let unattended = |it: &String| !self.lines.borrow().contains_key(it);
            for address in self.wardens().into_iter().filter(unattended) {
                self.lines.borrow_mut().insert(address.clone(), None);
                keepers.push(self.keep(address));
            }
            if let Some(plea) = self.plea() {
                self.lines.borrow().values().flatten().for_each(|line| line.send(&plea));
            }
            // An older release neither reads nor writes that word, so its last seats need not be gone.
            let has_notes = self.pool.map.borrow().level() >= SeatNote::LEVEL;
            if has_notes && self.runtime.now() >= tick && self.dialer.may_leave_notes() {
                notes.extend(self.due_notes());
            }
        }
    }

    fn due_notes(&self) -> Vec<impl Future<Output = ()> + use<>> {
        let (late, timely): (Vec<_>, Vec<_>) =
            self.held().into_iter().partition(|it| self.is_late(it.server));
        let timely = timely.iter().filter_map(|it| Some((self.pool.session(it.server)?, it.seat)));
        self.notes.due(self.client, timely.collect(), late)
    }

    /// Follows the changes of the voters while all our renewals are late.
    async fn keep_inquiring(&self) -> Infallible {
        let mut inquiries = FuturesUnordered::new();
        loop {
            let tick = self.runtime.next_tick(self.runtime.now(), INQUIRY_PERIOD);
            alongside(&mut inquiries, self.runtime.sleep_until(tick)).await;
            if self.held().iter().any(|it| !self.is_late(it.server)) {
                self.named.take();
            } else if !self.held().is_empty() && !planted!("cut-off-client-learns-of-no-warden") {
                let lines = self.lines.borrow();
                if lines.values().all(Option::is_none) {
                    self.dialer.note_isolation();
                }
                let open = lines.iter().filter(|(_, line)| line.is_some());
                inquiries.extend(open.map(|(address, _)| self.inquire(address.clone())));
            }
        }
    }

    async fn inquire(&self, address: String) {
        let voters = within(&*self.runtime, 3 * PATIENCE, self.dialer.voters(&address)).await;
        self.named.borrow_mut().extend(voters.flatten().into_iter().flatten());
        self.listed.notify();
    }

    /// Tells the wardens that the client has closed. The seats that it could not release then expire early.
    pub fn finish(&self) {
        self.has_finished.set(true);
        self.lines.borrow().values().flatten().for_each(|line| line.finish());
    }

    /// Keeps a connection to one warden, for as long as we know of it.
    async fn keep(&self, address: String) {
        let mut pause = RECONNECT;
        while self.wardens().contains(&address) {
            let hello = Hello { client: self.client, serial: self.serial.get() + 1 };
            self.serial.set(hello.serial);
            let (began, dialling) = (self.runtime.now(), self.dialer.dial(&address, hello));
            if let Some(line) = dialling.await {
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

    /// The seats that we want.
    fn held(&self) -> Vec<SeatId> {
        let has_seat = |it: &SeatId| self.pool.servers[it.server].has_seat.get();
        let seats = self.seats.borrow();
        let seats = seats.iter().map(|(&server, &seat)| SeatId { server, seat });
        seats.filter(|it| has_seat(it) && !self.has_finished.get()).collect()
    }

    fn is_late(&self, server: usize) -> bool {
        let (session, now) = (self.pool.session(server), self.runtime.now());
        session.is_none_or(|conn| now > conn.own.renewed_at.get() + VALIDITY_WINDOW)
    }

    /// The listed wardens, and those that they have named. We need none without a seat.
    fn wardens(&self) -> BTreeSet<String> {
        if self.held().is_empty() {
            return BTreeSet::new();
        }
        let (map, in_file) = (self.pool.map.borrow(), self.dialer.listed());
        let known = &map.wardens().addresses | &self.named.borrow();
        // The file may be ahead of a change that never comes about, so the map's wardens stay.
        if in_file.is_later_than(map.wardens()) { &known | &in_file.addresses } else { known }
    }

    /// Names all our seats, if any renewal is late.
    fn plea(&self) -> Option<Plea> {
        let held = self.held();
        let is_late = held.iter().any(|it| self.is_late(it.server));
        (is_late && !planted!("late-client-never-pleads")).then_some(Plea(held))
    }
}
