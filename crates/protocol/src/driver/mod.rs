//! One client's whole life on one server: connect, join or resume, serve the workers, and after
//! any fault begin again.

mod listener;
mod search;
mod serve;

use std::convert::Infallible;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, select};

pub use listener::SessionListener;
use serve::Service;

use crate::cache::Refiller;
use crate::lease::{FailureDetector, Seat};
use crate::timing::{MISPLACED_LEASES, RECONNECT, SCAN_PERIOD, VALIDITY_WINDOW};
use crate::{Connection, Fault, Server, Unusable};

/// A client's dealings with one server.
pub struct Driver {
    /// The server.
    pub server: Server,
    /// What operators see as the client's name.
    pub name: String,
    /// Says what to take and give. All of a client's drivers share it.
    pub refiller: Rc<Refiller>,
    /// Hears how the client stands with this server.
    pub listener: Rc<dyn SessionListener>,
}

impl Driver {
    /// Serves the workers until the client is closing and the seat has been left. Dropping this is a crash.
    pub async fn run(&self) {
        let (mut seat, mut detector) = (None, FailureDetector::default());
        // For how long other memory has answered since we last met our own.
        let mut misplaced = Duration::ZERO;
        loop {
            let began = self.server.runtime.now();
            let fault = match self.server.open().await {
                Err(fault) => fault,
                Ok(conn) => {
                    misplaced = Duration::ZERO;
                    let outcome = self.session(conn, &mut seat, &mut detector).await;
                    let Err(fault) = outcome else { return };
                    fault
                }
            };
            self.shut(&fault);
            let patience = seat.as_ref().map(|seat| MISPLACED_LEASES * seat.lease_len());
            if fault.ends_lease() || patience.is_some_and(|patience| misplaced >= patience) {
                self.lose(&mut seat);
            }
            if seat.is_none() && self.refiller.cache().is_closing() {
                return;
            }
            pause_after(&self.server, &fault).await;
            if fault.is_other_memory() {
                // A pause of our own says nothing about the server.
                misplaced += (self.server.runtime.now() - began).min(VALIDITY_WINDOW);
            }
        }
    }

    async fn session(
        &self,
        conn: Connection,
        seat: &mut Option<Seat>,
        detector: &mut FailureDetector,
    ) -> Result<(), Fault> {
        if seat.as_ref().is_some_and(|seat| seat.format_id() != conn.layout.format_id) {
            self.lose(seat);
        }
        // A failure detector without a seat reads every lease word, so we try to join first.
        let resumes = seat.is_some();
        if !resumes {
            *seat = self.try_to_join(&conn).await?;
        }
        conn.own_seat.set(seat.as_ref().map(Seat::index));
        let holding = pin!(self.hold(&conn, seat, resumes));
        let outcome = match select(holding, pin!(detector.run(&conn))).await {
            Either::Left((outcome, _)) => outcome,
            Either::Right((Err(fault), _)) => Err(fault),
        };
        conn.session.end();
        outcome
    }

    /// Gets the seat, and serves the workers from it.
    async fn hold(
        &self,
        conn: &Connection,
        seat: &mut Option<Seat>,
        resumes: bool,
    ) -> Result<(), Fault> {
        // While every seat is taken, the failure detector goes on, and may free one.
        while seat.is_none() && !self.refiller.cache().is_closing() {
            conn.sleep(SCAN_PERIOD).await;
            *seat = self.try_to_join(conn).await?;
        }
        let Some(seat) = seat else { return Ok(()) };
        if resumes {
            seat.resume(conn).await?;
        }
        conn.own_seat.set(Some(seat.index()));

        // If the node's memory went back in time, the clients that it has forgotten may use their
        // pages for one more validity window. By then they have stopped, or have poisoned the
        // server.
        let wait = (VALIDITY_WINDOW + VALIDITY_WINDOW / 20)
            .saturating_sub(conn.session.server_hello().uptime);
        seat.renew_until(conn, conn.opened_at + wait).await?;
        Service::new(self, conn, seat).run().await
    }

    /// Takes a seat, unless none is free or the client is closing.
    async fn try_to_join(&self, conn: &Connection) -> Result<Option<Seat>, Fault> {
        if self.refiller.cache().is_closing() {
            return Ok(None);
        }
        match Seat::join(conn, &self.name).await {
            Err(full @ Fault::Unusable(Unusable::NoSeat(_))) => {
                self.shut(&full);
                Ok(None)
            }
            outcome => outcome.map(Some),
        }
    }

    fn number(&self) -> usize {
        self.server.index as usize
    }

    fn shut(&self, why: &Fault) {
        self.refiller.shut(self.number());
        self.listener.shut(why);
    }

    fn lose(&self, seat: &mut Option<Seat>) {
        if seat.take().is_some() {
            self.listener.lease_lost();
            self.refiller.lose_lease(self.number());
        }
    }
}

/// Watches a server's seats and reclaims the dead ones, for ever. A warden holds no seat.
/// `on_change` hears each fault, and `None` each time that a session begins.
pub async fn run_warden(server: &Server, on_change: impl Fn(Option<&Fault>)) -> Infallible {
    let mut detector = FailureDetector::default();
    loop {
        let fault = match server.open().await {
            Err(fault) => fault,
            Ok(conn) => {
                on_change(None);
                let Err(fault) = detector.run(&conn).await;
                conn.session.end();
                fault
            }
        };
        on_change(Some(&fault));
        pause_after(server, &fault).await;
    }
}

/// Waits before the next session, by a random amount so that a fleet does not come back as one.
async fn pause_after(server: &Server, fault: &Fault) {
    let base = if matches!(fault, Fault::Unusable(_)) { 4 * RECONNECT } else { RECONNECT };
    let pause = base / 64 * (32 + server.runtime.random(64) as u32);
    server.runtime.sleep_until(server.runtime.now() + pause).await;
}
