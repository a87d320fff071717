//! A simulated client. The cache, the refiller and the drivers are the shipped ones. This module
//! only starts them, makes the workers' calls, and tells the checker what happens.

mod errand;
mod grab;
mod groups;
mod limits;
mod listener;
mod store;

use std::cell::{Cell, RefCell};
use std::ops::Deref;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use keelring_protocol::client::cache::{self, Cache, Flush, Handle};
use keelring_protocol::client::parcels::Parcels;
use keelring_protocol::{Background, ClientConfig, Instant, LeaseId, Policy};

use listener::Sessions;
pub(crate) use store::{Chunk, Storer};

use crate::actors::line::ClientLine;
use crate::actors::pleas::Dialer;
use crate::actors::route::Route;
use crate::actors::{operator, voters};
use crate::base::executor::Time;
use crate::base::trace::trace;
use crate::checker::client_view::ClientView;
use crate::checker::{Checker, Verdict};
use crate::fabric;
use crate::machines::platform::Simulated;
use crate::machines::process::Process;
use crate::world::World;

/// One client as each of its servers sees it.
#[derive(Default)]
struct Servers {
    facets: RefCell<Vec<Weak<Client>>>,
    /// When it last returned pages while it may have been at its limit.
    left_limit_at: Cell<Option<Time>>,
}

impl Servers {
    fn all(&self) -> Vec<Rc<Client>> {
        self.facets.borrow().iter().filter_map(Weak::upgrade).collect()
    }

    fn get(&self, server: usize) -> Option<Rc<Client>> {
        self.facets.borrow().iter().filter_map(Weak::upgrade).find(|at| at.world().index == server)
    }
}

/// A client, as one server sees it.
pub(crate) struct Client {
    pub view: Rc<ClientView>,
    world: Rc<World>,
    pub parcels: Rc<Parcels>,
    pub route: Route,
    /// Whether the driver serves the workers now. The route keeps a path even after that has ended.
    pub is_served: Cell<bool>,
    servers: Rc<Servers>,
    last_collected: RefCell<Vec<u32>>,
    /// Whether the lease was lost and no worker's call has said so yet.
    is_loss_unreported: Cell<bool>,
}

impl Client {
    /// Starts a client that knows only one server.
    pub fn start(world: &Rc<World>, policy: Policy) -> Rc<Client> {
        Client::start_on(std::slice::from_ref(world), policy).remove(0)
    }

    /// Starts a client that may use each of these servers.
    pub fn start_on(worlds: &[Rc<World>], policy: Policy) -> Vec<Rc<Client>> {
        Client::start_for(None, worlds, policy)
    }

    /// The same, for a job.
    pub fn start_for(job: Option<&str>, worlds: &[Rc<World>], policy: Policy) -> Vec<Rc<Client>> {
        worlds.iter().for_each(voters::ensure_warden);
        let first = worlds[0].new_process("client");
        #[expect(clippy::arc_with_non_send_sync, reason = "the shipped cache is shared by an Arc")]
        let cache = Arc::new(Cache::new(Simulated::new(first.clone()), Arc::default()));
        let servers = Rc::<Servers>::default();
        let background = Background::new(ClientConfig {
            name: first.name().into(),
            id: first.id(),
            job: job.map(String::from),
            addresses: operator::pool_file(worlds),
            added: [].into(),
            term: worlds[0].scenario.term,
            policy,
            cache: cache.clone(),
            runtime: first.clone(),
            on_pages: servers.clone(),
            on_addresses: Box::new(|_| {}),
            wardens: Rc::new(ClientLine(worlds[0].clone(), first.clone())),
            pleas: Rc::new(Dialer(worlds[0].clone(), first.clone())),
        });

        first.spawn(background.clone().run_timers());
        let pleading = background.clone().plead();
        first.spawn(async move { match pleading.await {} });
        let (woken, shared, world) = (background.clone(), cache.clone(), first.env.clone());
        first.spawn(async move {
            loop {
                shared.platform().background_woken().await;
                // A thread takes a moment to wake, in which workers go on.
                world.sleep(world.rng.up_to(world.scenario.jitter)).await;
                world.counts.borrow_mut().wake_ups += 1;
                woken.review();
            }
        });

        let parcels = background.parcels();
        let others = worlds[1..].iter().map(|world| world.new_facet(&first));
        let facets = std::iter::once(first.clone()).chain(others);
        let clients: Vec<_> = facets
            .zip(worlds)
            .map(|(process, world)| Client::new(world, process, &cache, parcels, &servers))
            .collect();
        let (all, finisher) = (clients.clone(), background.clone());
        first.spawn(background.start_drivers(move |undriven| {
            let Some(client) = all.iter().find(|at| at.world().index == undriven.number().get())
            else {
                // This client is to keep to the servers that it was given.
                return undriven.decline();
            };
            let server = fabric::server(&client.world, &client.process);
            let driving = undriven.drive(server, Rc::new(Sessions(client.clone())));
            let (view, finisher) = (client.view.clone(), finisher.clone());
            client.process.start(async move {
                driving.await;
                let drivers = view.process.facets().into_iter().filter(Process::is_listed);
                if view.is_closing() && drivers.count() == 1 {
                    finisher.finish();
                }
            });
        }));
        trace!(first.env, first, "{policy:?}");
        clients
    }

    fn new(
        world: &Rc<World>,
        process: Rc<Process>,
        cache: &Arc<Cache<Simulated>>,
        parcels: &Rc<Parcels>,
        servers: &Rc<Servers>,
    ) -> Rc<Client> {
        let client = Rc::new(Client {
            route: Route::new(world, &process, cache),
            is_served: Cell::new(false),
            view: Rc::new(ClientView::new(process, cache.clone())),
            world: world.clone(),
            parcels: parcels.clone(),
            servers: servers.clone(),
            last_collected: RefCell::default(),
            is_loss_unreported: Cell::new(false),
        });
        servers.facets.borrow_mut().push(Rc::downgrade(&client));
        world.add_client(&client.view);
        client
    }

    pub fn world(&self) -> &Rc<World> {
        &self.world
    }

    /// The id of the current lease on this server.
    pub fn lease(&self) -> LeaseId {
        self.cache.lease(self.world().id()).unwrap_or_default()
    }

    /// The deferred return.
    pub fn give_back(&self, pages: &[u32]) {
        trace!(self.world(), self.process, "returns {pages:?}");
        if limits::may_be_at_limit(&self.servers.all(), self.world().now()) {
            self.servers.left_limit_at.set(Some(self.world().now()));
        }
        self.checker(|checker, this| checker.returned(this, pages));
        if self.world.scenario.checked {
            self.world.demand.borrow_mut().returned(&self.process, pages.len());
        }
        self.give_back_under(self.lease(), pages);
    }

    /// The deferred return of pages of any servers. Their leases must still be current.
    pub fn give_back_anywhere(&self, pages: &[Handle]) {
        for page in pages {
            self.servers
                .get(page.server().get())
                .inspect(|client| client.give_back(&[page.index()]));
        }
    }

    /// Returns pages without telling the checker. If the lease is lost, that must do nothing.
    pub fn give_back_under(&self, lease: LeaseId, pages: &[u32]) {
        pages.iter().for_each(|&page| self.cache.give_back(self.route.take_handle((lease, page))));
    }

    /// Tells the checker that a worker hands a page in, to be sealed.
    pub fn offer(&self, page: Handle) {
        if self.cache.holds(page.lease()) {
            self.checker(|checker, this| checker.offered(this, page.index()));
        }
    }

    /// Tells the checker that a read has found a part that fails its checksum.
    pub fn found_corruption(&self) {
        let event = keelring_protocol::Event::CorruptBatch { slot: u32::MAX };
        self.checker(|checker, this| checker.reported(&this.process, &event));
    }

    /// Waits until every page returned so far is in the ring, or is lost.
    pub async fn flush(&self) {
        let (began, mut returned) = (self.world().now(), Vec::new());
        self.checker(|checker, this| checker.list_returned(this, &mut returned));
        for facet in self.servers.all() {
            let pages = if facet.world.index == self.world.index { &returned[..] } else { &[] };
            facet.checker(|checker, this| checker.confirms(this, pages));
        }
        let Some(lease) = self.cache.lease(self.world().id()) else { return };
        let flush = Flush::new(&*self.cache, [lease], Instant::NEVER);
        match self.cache.platform().block_on(|| flush.poll()).await {
            Ok(()) if self.cache.lease(self.world().id()).is_some_and(|now| now != lease) => {
                self.world().fail("guessed", format!("{} flushed a lost lease", self.process));
            }
            Ok(()) => self.checker(|checker, this| checker.flushed(this, &returned, began)),
            Err(refusal) => self.note_loss(refusal),
        }
    }

    /// Closes the client on all of its servers.
    pub fn close(&self) {
        self.world.close(self);
    }

    /// Notes that a worker has been told of a lost lease, if that is what the refusal says.
    fn note_loss(&self, refusal: cache::Refusal) {
        if let cache::Refusal::LeaseLost(lease) = refusal
            && let Some(client) = self.servers.get(lease.server())
        {
            client.is_loss_unreported.set(false);
        }
    }

    /// What a process does in the poll in which it is killed never happened.
    fn checker(&self, hear: impl FnOnce(&mut Checker, &Rc<ClientView>) -> Verdict) {
        if !self.process.life.is_dead() {
            self.world().checker(|checker| hear(checker, &self.view));
        }
    }
}

impl Deref for Client {
    type Target = ClientView;

    fn deref(&self) -> &ClientView {
        &self.view
    }
}
