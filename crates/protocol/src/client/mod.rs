//! Builds the part of a client that runs on its background thread. The library and the simulator
//! both use this constructor, so they run the same parts with the same wiring.
//!
//! | module | idea |
//! |---|---|
//! | `servers` | the record of each server that drivers and parcels share |
//! | `policy` | how many pages a client takes from which server, and when it gives |
//! | [`cache`] | the reserves and outboxes between the workers and the background thread |
//! | `board` | what wardens tell clients of each server's spare pages |
//! | `homes` | the few servers that a client uses |
//! | [`transfer`] | reading and writing the contents of pages |
//! | [`parcels`] | groups, and the pages that are sealed into them |
//! | [`store`] | how parcels and streams get pages, and wait for their servers |
//! | `pleader` | how a client that cannot renew keeps its seats |
//! | `seat_notes` | what it tells the wardens through the seats that it can renew |
//! | `driver` | one client's whole life on one server |

mod board;
pub mod cache;
pub(crate) mod driver;
mod homes;
pub mod parcels;
mod pleader;
pub(crate) mod policy;
mod seat_notes;
mod servers;
pub mod store;
pub mod transfer;

use std::convert::Infallible;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;

use futures_util::future::select;

pub use self::board::{SMALL_POOL, Survey};
use self::cache::{Cache, PageListener, Platform, Refiller};
use self::driver::{AddressListener, DialReason, Driver, Membership, SessionListener};
use self::homes::Homes;
use self::parcels::Parcels;
use self::pleader::Pleader;
use self::servers::KnownPool;
use crate::council::Wardens;
use crate::council::pleas::PleaDialer;
use crate::layout::{ClientId, Term};
use crate::map::AddedServers;
use crate::{Policy, Runtime, Server, ServerId};

/// What a client's [`Background`] is built from.
pub struct ClientConfig {
    /// The name under which operators see the client.
    pub name: String,
    /// Tells the client apart from others of that name.
    pub id: ClientId,
    /// The clients of one job prefer the same servers. Without a name, the client is a job of its own.
    pub job: Option<String>,
    /// The pool file's addresses, by server number. An unused number has an empty address.
    pub addresses: Vec<String>,
    /// The servers that the pool file says were added.
    pub added: AddedServers,
    /// The lease that the client has chosen.
    pub term: Term,
    /// How the client keeps its reserves.
    pub policy: Policy,
    /// The cache that the client's workers use. No other client may have had it.
    pub cache: Arc<Cache<dyn Platform>>,
    /// The client's clock and randomness.
    pub runtime: Rc<dyn Runtime>,
    /// Hears of the pages that pass between the cache and the servers.
    pub on_pages: Rc<dyn PageListener>,
    /// Hears the pool's addresses each time that they change.
    pub on_addresses: AddressListener,
    /// The way to the wardens, which only the calls on groups take.
    pub wardens: Rc<dyn Wardens>,
    /// Makes the connections on which the client pleads with them.
    pub pleas: Rc<dyn PleaDialer>,
}

/// A client's refiller, parcels and membership, and the source of its drivers.
///
/// The owner runs [`run_timers`](Self::run_timers), [`plead`](Self::plead) and [`start_drivers`](Self::start_drivers) as
/// tasks, and calls [`review`](Self::review) whenever the [`Platform`] wakes the background thread.
#[derive(Clone)]
pub struct Background {
    runtime: Rc<dyn Runtime>,
    refiller: Rc<Refiller>,
    parcels: Rc<Parcels>,
    membership: Rc<Membership>,
    pleader: Rc<Pleader>,
    term: Term,
}

impl Background {
    /// Builds a client. It posts no verb until its drivers run.
    pub fn new(config: ClientConfig) -> Background {
        let ClientConfig {
            name,
            id,
            job,
            addresses,
            added,
            term,
            policy,
            cache,
            runtime,
            on_pages,
            on_addresses,
            wardens,
            pleas,
        } = config;
        let (phase, seed) = (runtime.phase(), runtime.random(u64::MAX));
        let refiller = Rc::new(Refiller::new(cache, on_pages, policy, phase, seed));
        let pool = Rc::<KnownPool>::default();
        pool.term.set(term);
        let parcels = Rc::new(Parcels::new(
            (id, &name),
            pool.clone(),
            refiller.clone(),
            runtime.clone(),
            wardens,
        ));
        let homes =
            Homes::new((id, job.as_deref()), pool.clone(), refiller.clone(), runtime.clone());
        let pleader = Rc::new(Pleader::new(id, pool.clone(), runtime.clone(), pleas));
        let membership = Membership::new(
            (name, id),
            homes,
            (addresses, added),
            refiller.clone(),
            parcels.clone(),
            pool,
            on_addresses,
        );
        Background { runtime, refiller, parcels, membership: Rc::new(membership), pleader, term }
    }

    /// The client's groups and parcels.
    pub fn parcels(&self) -> &Rc<Parcels> {
        &self.parcels
    }

    /// Gathers the workers' returns, and wakes the drivers that have work.
    pub fn review(&self) {
        self.refiller.review();
    }

    /// Reviews the levels and the homes whenever a timer calls for that, and keeps the wardens informed of
    /// the client's groups. Ends once the client is closing, and has left those.
    pub async fn run_timers(self) {
        let timers = async {
            select(pin!(self.refiller.run(&*self.runtime)), pin!(self.membership.homes.run()))
                .await;
        };
        self.parcels.attend_during(timers).await;
    }

    /// Pleads with the wardens whenever a renewal is late. Dropping the future tells them nothing.
    pub async fn plead(self) -> Infallible {
        self.pleader.run().await
    }

    /// Tells the wardens that the client has ended. This must be its last act, when all its drivers have ended or are
    /// given up.
    pub fn finish(&self) {
        self.pleader.finish();
    }

    /// Calls `start` at once for each of the client's homes. The future, which never ends, does the
    /// same for each server that the client needs later.
    pub fn start_drivers<F: Fn(UndrivenServer)>(
        self,
        start: F,
    ) -> impl Future<Output = ()> + use<F> {
        let membership = self.membership.clone();
        let start_all = move || {
            while let Some((number, address)) = self.membership.take_undriven() {
                start(UndrivenServer { number, address, client: self.clone() });
            }
        };
        start_all();
        async move {
            loop {
                membership.pool.undriven.notified().await;
                start_all();
            }
        }
    }

    /// Waits until the client should read the keys in its pool file again: when it first meets a
    /// server, when an operator asks, and when a node refuses its keys.
    pub fn keys_wanted(&self) -> impl Future<Output = ()> + Unpin {
        self.membership.keys_wanted()
    }

    /// The numbers of the servers with which the client has a session.
    pub fn sessions(&self) -> impl Iterator<Item = usize> + use<> {
        self.membership.pool.sessions().map(|conn| conn.server)
    }

    /// Waits for a turn in the client's queue of dials, behind all that matter more.
    pub async fn await_spare_dial(&self) {
        self.membership.dials.turn(&*self.runtime, DialReason::Chance).await;
    }
}

/// A server of the pool for which the client has no driver yet.
pub struct UndrivenServer {
    number: ServerId,
    address: String,
    client: Background,
}

impl UndrivenServer {
    /// The server's number in the pool.
    pub fn number(&self) -> ServerId {
        self.number
    }

    /// Serves the workers from this server until the client has closed, is evicted or no longer needs
    /// the server, or until that is removed. Dropping the future is a crash.
    pub async fn drive(self, server: Server, listener: Rc<dyn SessionListener>) {
        let Background { refiller, membership, pleader, term, .. } = self.client;
        let (address, prober) = (self.address, Default::default());
        Driver { server, address, membership, refiller, listener, prober, pleader, term }
            .run()
            .await;
    }

    /// Makes the client do without this server.
    pub fn decline(self) {
        self.client.membership.decline(self.number);
    }
}
