//! One client's whole life on one server: connect, join or resume, serve the workers, and after
//! any fault begin again.

mod data;
mod desk;
mod search;
mod serve;

use std::cell::RefCell;
use std::convert::Infallible;
use std::pin::pin;
use std::rc::Rc;

use futures_util::future::{Either, select};

pub use data::{DataError, DataPath};
pub use desk::{Desk, Outlook, Supply};
use serve::Service;

use crate::seat::Seat;
use crate::timing::{REACH, RECONNECT, WATCH};
use crate::watch::Watcher;
use crate::{Fault, Planner, Remote, Server, Unusable};

/// A client's dealings with one server.
pub struct Link {
    /// The server.
    pub server: Server,
    /// What operators see as the client's name.
    pub name: String,
    /// Says what to take and give. All of a client's links share it.
    pub planner: Rc<RefCell<Planner>>,
    /// The workers.
    pub desk: Rc<dyn Desk>,
}

impl Link {
    /// Serves the desk until it is closing and the seat has been left. Dropping this is a crash.
    pub async fn run(&self) {
        let (mut seat, mut watcher) = (None, Watcher::default());
        loop {
            let Err(fault) = self.session(&mut seat, &mut watcher).await else { return };
            self.desk.shut(&fault);
            // Only silence and a refused session leave our pages as they were.
            if !matches!(fault, Fault::Unreachable(_) | Fault::Unusable(Unusable::Refused(_))) {
                self.lose(&mut seat);
            }
            if seat.is_none() && self.desk.tally().closing {
                return;
            }
            pause_after(&self.server, &fault).await;
        }
    }

    async fn session(&self, seat: &mut Option<Seat>, watcher: &mut Watcher) -> Result<(), Fault> {
        let remote = self.server.open().await?;
        if seat.as_ref().is_some_and(|seat| seat.epoch != remote.layout.epoch) {
            self.lose(seat);
        }
        remote.own_seat.set(seat.as_ref().map(|seat| seat.index));
        let outcome = match select(pin!(self.hold(&remote, seat)), pin!(watcher.run(&remote))).await
        {
            Either::Left((outcome, _)) => outcome,
            Either::Right((Err(fault), _)) => Err(fault),
        };
        remote.session.end();
        outcome
    }

    /// Gets the seat, and serves the desk from it.
    async fn hold(&self, remote: &Remote, seat: &mut Option<Seat>) -> Result<(), Fault> {
        let seat = match seat {
            Some(seat) => seat.resume(remote).await.map(|()| seat)?,
            None => match self.join(remote).await? {
                Some(joined) => seat.insert(joined),
                None => return Ok(()),
            },
        };
        remote.own_seat.set(Some(seat.index));

        // If the node's memory went back in time, the clients that it has forgotten may use their
        // pages for one more reach. By then they have stopped, or have condemned the server.
        let wait = (REACH + REACH / 20).saturating_sub(remote.session.greeting().uptime);
        while remote.now() < remote.opened_at + wait {
            remote.host.sleep_until(seat.renewal_at(remote).min(remote.opened_at + wait)).await;
            seat.pace(remote).await?;
        }
        Service::new(self, remote, seat).run().await
    }

    /// Waits for a seat, unless the client closes first. The watch goes on, and may free one.
    async fn join(&self, remote: &Remote) -> Result<Option<Seat>, Fault> {
        while !self.desk.tally().closing {
            match Seat::join(remote, &self.name).await {
                Err(full @ Fault::Unusable(Unusable::NoSeat(_))) => self.desk.shut(&full),
                outcome => return outcome.map(Some),
            }
            remote.sleep(WATCH).await;
        }
        Ok(None)
    }

    fn lose(&self, seat: &mut Option<Seat>) {
        if seat.take().is_some() {
            self.desk.lose_lease();
        }
    }
}

/// Watches a server's seats and adopts the dead ones, for ever. A warden holds no seat.
/// `on_change` hears each fault, and `None` each time that a session begins.
pub async fn run_warden(server: &Server, on_change: impl Fn(Option<&Fault>)) -> Infallible {
    let mut watcher = Watcher::default();
    loop {
        let fault = match server.open().await {
            Err(fault) => fault,
            Ok(remote) => {
                on_change(None);
                let Err(fault) = watcher.run(&remote).await;
                remote.session.end();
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
    let pause = base / 64 * (32 + server.host.random(64) as u32);
    server.host.sleep_until(server.host.now() + pause).await;
}
