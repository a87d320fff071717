//! Everything in one run that concerns one server. A pool of several servers has a world for each.

pub mod council;
pub mod failpoints;
pub mod injection;

use std::cell::RefCell;
use std::ops::Deref;
use std::rc::{Rc, Weak};

use self::failpoints::Failpoints;
use self::injection::Injection;
use crate::base::scenario::Scenario;
use crate::base::trace::trace;
use crate::checker::client_view::ClientView;
use crate::checker::{CheckedServer, DemandLog, ParcelLog, Verdict};
use crate::machines::environment::Environment;
use crate::machines::process::{OPERATOR, Process};
use keelring_protocol::ServerId;

/// Carries a fault out. A fault may start a client, so the code for that lies above the fabric.
type Injector = fn(&World, Injection, &Rc<Process>);

pub(crate) struct World {
    server: Rc<CheckedServer>,
    pool: RefCell<Vec<Weak<World>>>,
    pub failpoints: Failpoints,
    injector: Injector,
    /// The warden that watches this server until a script starts one.
    pub default_warden: RefCell<Option<Rc<Process>>>,
    /// The groups and parcels of the whole pool.
    pub parcels: Rc<RefCell<ParcelLog>>,
    /// The grabs and returns of the whole pool.
    pub demand: Rc<RefCell<DemandLog>>,
    /// The wardens of the whole pool.
    pub council: Rc<council::Council>,
}

impl World {
    /// The id of this world's server.
    pub fn id(&self) -> ServerId {
        ServerId::new(self.index)
    }

    /// The worlds of a pool that has one server for each scenario.
    pub fn create(scenarios: Vec<Scenario>, traced: bool, injector: Injector) -> Vec<Rc<World>> {
        let (parcels, demand, council, voters) = Default::default();
        let create = |env| World {
            server: Rc::new(CheckedServer::new(env, Rc::clone(&voters))),
            pool: RefCell::default(),
            failpoints: Failpoints::default(),
            injector,
            default_warden: RefCell::default(),
            parcels: Rc::clone(&parcels),
            demand: Rc::clone(&demand),
            council: Rc::clone(&council),
        };
        let envs = Environment::of_pool(scenarios, traced);
        let pool: Vec<_> = envs.into_iter().map(create).map(Rc::new).collect();
        for world in &pool {
            world.pool.replace(pool.iter().map(Rc::downgrade).collect());
        }
        pool
    }

    /// The worlds of all the servers, in order.
    pub fn pool(&self) -> Vec<Rc<World>> {
        self.pool.borrow().iter().filter_map(Weak::upgrade).collect()
    }

    /// The world of this pool in which a process lives.
    pub fn of(&self, process: &Process) -> Rc<World> {
        self.pool.borrow()[process.env.index].upgrade().expect("the run keeps all its worlds")
    }

    /// A process that has not started yet.
    pub fn new_process(&self, role: &str) -> Rc<Process> {
        Process::new(self.server.clone(), role)
    }

    /// A process that runs an operator's command. No fault is aimed at it.
    pub fn new_operator(&self) -> Rc<Process> {
        self.new_process(OPERATOR)
    }

    /// A process of another world, as this server sees it.
    pub fn new_facet(&self, process: &Process) -> Rc<Process> {
        process.facet_on(self.server.clone())
    }

    /// Closes a client on all of its servers.
    pub fn close(&self, client: &ClientView) {
        trace!(client.env(), client.process, "closes");
        client.cache.close();
        for facet in client.process.facets().iter().filter(|facet| !facet.life.is_dead()) {
            let world = self.of(facet);
            world.client(facet).inspect(|client| world.checker(|checker| checker.closing(client)));
        }
    }

    /// Makes a fault befall a process of any of the pool's worlds.
    pub fn inject(&self, injection: Injection, victim: &Rc<Process>) {
        (self.injector)(self, injection, victim);
    }

    /// Tells the log of groups and parcels something, and ends the run if it objects.
    pub fn parcel_log(&self, hear: impl FnOnce(&mut ParcelLog, &[Rc<CheckedServer>]) -> Verdict) {
        let servers: Vec<_> = self.pool().iter().map(|world| world.server.clone()).collect();
        let verdict = hear(&mut self.parcels.borrow_mut(), &servers);
        if let Err((name, detail)) = verdict {
            self.fail(name, detail);
        }
    }
}

impl Deref for World {
    type Target = CheckedServer;

    fn deref(&self) -> &CheckedServer {
        &self.server
    }
}
